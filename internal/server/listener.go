package server

import (
	"crypto/tls"
	"fmt"
	"net"

	"bunting.example/wqkv/internal/poll"
)

// probeAddress resolves the listen address and checks that it is free, before the data directory
// is touched. The port is closed again: while the node replays its log, callers must be refused
// at once, not wait in the kernel's accept queue.
func (c *Config) probeAddress() (net.Addr, error) {
	if c.Listener != nil {
		return c.Listener.Addr(), nil
	}
	listener, err := listenTCP(c.ListenAddress)
	if err != nil {
		return nil, err
	}
	return listener.Addr(), listener.Close()
}

// openListener returns the node's listener, with injected faults, the connection limit and TLS.
func (s *server) openListener() (listener net.Listener, err error) {
	if listener = s.config.Listener; listener == nil {
		if listener, err = listenTCP(s.address.String()); err != nil {
			return nil, err
		}
	}
	listener = s.faults.WrapListener(poll.WrapListener(listener))
	if s.config.TLS.IsSet() {
		listener = tls.NewListener(s.connections.WrapListener(listener, s.computeMaxPendingCount()), s.credential.BuildServerConfig())
	}
	return listener, nil
}

func listenTCP(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("cannot listen on %s: %w", address, err)
	}
	return listener, nil
}

func isLoopback(address net.Addr) bool {
	tcpAddress, isTCP := address.(*net.TCPAddr)
	return isTCP && tcpAddress.IP.IsLoopback()
}
