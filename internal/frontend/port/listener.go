package port

import (
	"fmt"
	"net"
)

// ListenTCP names address in its error.
func ListenTCP(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("cannot listen on %s: %w", address, err)
	}
	return listener, nil
}

// IsLoopback reports whether only this machine can reach a TCP address.
func IsLoopback(address net.Addr) bool {
	tcpAddress, isTCP := address.(*net.TCPAddr)
	return isTCP && tcpAddress.IP.IsLoopback()
}
