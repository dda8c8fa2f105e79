package server

import (
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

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
	s.socket = listener
	listener = s.faults.WrapListener(poll.WrapListener(listener))
	if s.config.TLS.IsSet() {
		listener = s.connections.WrapListener(listener, maxPendingCount)
	}
	return listener, nil
}

// duplicateListener returns a listener that keeps the socket of original open, and so its queue of connections.
// TCPListener.File would put that socket, on which an Accept is waiting, into blocking mode.
func duplicateListener(original syscall.Conn) (net.Listener, error) {
	raw, err := original.SyscallConn()
	if err != nil {
		return nil, err
	}
	var descriptor int
	controlErr := raw.Control(func(fd uintptr) { descriptor, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, err); err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), "listener")
	defer file.Close()
	return net.FileListener(file)
}
