package h2server

import (
	"bufio"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

func TestBlockedConnectionsHoldNoIntakePermit(t *testing.T) {
	server := startServer(t, time.Minute)
	// All permits but one are taken, so a leak of that one blocks the last call.
	for range cap(server.intake) - 1 {
		server.intake <- struct{}{}
	}
	idle := server.dialFrames(t)
	idle.sendCall(1, "/unary/Echo")
	readNext[*http2.DataFrame](idle)

	// Each call precedes enough pings that this connection's output fills while it holds the permit.
	unread := server.dialFrames(t)
	output := bufio.NewWriterSize(unread.socket, 1<<20)
	unread.Framer = http2.NewFramer(output, nil)
	for streamID := uint32(1); ; {
		for ; output.Buffered() < 1<<19; streamID += 2 {
			unread.sendCall(streamID, "/unary/Echo")
			for range 100 {
				requireNoError(t, unread.WritePing(false, [8]byte{}))
			}
		}
		requireNoError(t, unread.socket.SetWriteDeadline(time.Now().Add(time.Second)))
		if output.Flush() != nil {
			break
		}
	}
	c := server.dialFrames(t)
	requireNoError(t, c.socket.SetDeadline(time.Now().Add(20*time.Second)))
	c.sendCall(1, "/unary/Echo")
	readNext[*http2.DataFrame](c)
}
