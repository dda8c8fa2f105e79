package port

// The response of a Watch has no end, so the timeout of a write measures a lack of progress, and not the time for a message.

import (
	"context"
	"net"
	"net/http"
	"syscall"

	"bunting.example/wqkv/internal/frontend/h2server"
	"bunting.example/wqkv/internal/network/poll"
)

const (
	watchPath = dataPathPrefix + "/Watch"
	// watchWriteBytes is what a consumer must take within the timeout. Receivers open their windows in steps of about this size.
	watchWriteBytes = 64 << 10
)

type connKey struct{}

func attachConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// prepareWatch makes the stream of request end when its consumer is dead or has stopped reading, and no sooner.
func (g *stallGuard) prepareWatch(writer *guardedWriter, request *http.Request) {
	writer.maxWriteBytes = watchWriteBytes
	h2server.MarkRepeatable(request.Context())
	conn, _ := request.Context().Value(connKey{}).(net.Conn)
	if socket, ok := findSystemSocket(conn); ok {
		setWatchSocketOptions(socket, g.timeout)
	}
}

// findSystemSocket returns the lowest layer of conn, unless that is no socket.
func findSystemSocket(conn net.Conn) (syscall.Conn, bool) {
	if socket, ok := poll.FindLayer[*poll.Socket](conn); ok {
		conn = socket.Conn
	}
	return poll.FindLayer[syscall.Conn](conn)
}
