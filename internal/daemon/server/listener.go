package server

import (
	"net"

	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/network/poll"
)

// checkListenAddress resolves the listen address and checks that it is free, before the data directory
// is touched. The port is closed again: while the node replays its log, callers must be refused
// at once, not wait in the kernel's accept queue.
func (c *Config) checkListenAddress() (net.Addr, error) {
	if c.Listener != nil {
		return c.Listener.Addr(), nil
	}
	listener, err := port.ListenTCP(c.ListenAddress)
	if err != nil {
		return nil, err
	}
	return listener.Addr(), listener.Close()
}

// openListener returns the node's listener, with injected faults and the connection limit.
func (s *server) openListener(maxPendingCount int) (listener net.Listener, err error) {
	listener = s.config.Listener
	s.config.Listener = nil // the caller closes it, and an admitted copy listens a second time
	if listener == nil {
		if listener, err = port.ListenTCP(s.address.String()); err != nil {
			return nil, err
		}
	}
	listener = s.faults.WrapListener(poll.WrapListener(listener))
	if s.config.TLS.IsSet() {
		listener = s.connections.WrapListener(listener, maxPendingCount)
	}
	return listener, nil
}
