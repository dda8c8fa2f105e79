// Package poll lets one goroutine wait for, read and write many sockets by itself.
//
// With a goroutine per socket and direction, a frame passes through three threads in
// each process, and their wake-ups cost more than the work; journal/event-loop.md has
// the figures. Only Linux has a poller. Elsewhere Attach returns nil, and callers
// keep their goroutines.
package poll

import (
	"net"
	"os"
)

// ErrWouldBlock is the result of reading an attached socket that has no data. It is
// a timeout, which is the one error after which crypto/tls resumes a partial record.
var ErrWouldBlock = os.ErrDeadlineExceeded

// Priority selects the waits that serve a socket.
type Priority uint8

const (
	// Prompt sockets are served by Poller.Wait and Poller.WaitPrompt.
	Prompt Priority = iota
	// Deferred sockets are served by Poller.Wait only.
	Deferred
)

type listener struct{ net.Listener }

// WrapListener applies WrapConn to every accepted connection.
func WrapListener(inner net.Listener) net.Listener { return listener{inner} }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return WrapConn(conn), nil
}

// FindLayer returns the first layer of type T in a connection whose wrappers have a NetConn method, as tls.Conn does.
func FindLayer[T comparable](conn net.Conn) (layer T, found bool) {
	for {
		if layer, found = conn.(T); found {
			return layer, true
		}
		wrapper, isWrapper := conn.(interface{ NetConn() net.Conn })
		if !isWrapper {
			return layer, false
		}
		conn = wrapper.NetConn()
	}
}
