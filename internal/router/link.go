package router

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/network/poll"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router/core"
)

// maxRetainedFrameBytes bounds the buffers that a connection keeps between frames.
const maxRetainedFrameBytes = 256 << 10

// link implements core.Link on a socket of a loop.
type link struct {
	loop   *loop
	stream *transport.Conn

	// conn is nil before the session is open and after it has ended.
	conn atomic.Pointer[core.Connection]
	// receiveMutex is held during ReceiveFrame, which must not overlap with the end.
	receiveMutex sync.Mutex

	// The loop owns the remaining fields.
	frame []byte
	// sendAt is the time that the connection has reserved for its next frame, or 0.
	sendAt time.Duration
}

func (l *link) NotePendingRequests()  { l.loop.queueLink(l) }
func (l *link) CountQueuedBytes() int { return l.stream.CountQueuedBytes() }
func (l *link) Close()                { l.stream.Close() }

// runSession dials the session's node, and serves the connection until it fails or a frame is malformed.
func (r *Router) runSession(session *core.Session) {
	defer r.noteSessionEnd()
	socket, err := r.openLink(session)
	if err != nil {
		r.requestMapRefresh(backgroundRefreshInterval) // the address may have changed
		// Config.Dial uses a node's credential: to that node's callers, a denial means that the shard is unavailable.
		session.FailDial(err, r.config.Dial == nil && transport.IsDenial(err), r.now())
		return
	}
	conn := session.Open(socket, r.now())
	socket.conn.Store(conn)
	socket.NotePendingRequests() // the loop has skipped those that Open queued
	defer context.AfterFunc(r.ctx, socket.Close)()
	_ = socket.stream.Serve(0, func(frame []byte) error { return socket.receiveFrame(frame, r.now()) }) // every error ends the session alike
	socket.stopReceiving()
	conn.NoteClosed(r.now())
}

func (r *Router) openLink(session *core.Session) (*link, error) {
	selected, err := r.selectLoop()
	if err != nil {
		return nil, err
	}
	stream, err := r.dialNode(session.GetNodeID())
	if err != nil {
		return nil, err
	}
	stream.Attach(selected.poller, poll.Prompt)
	return &link{loop: selected, stream: stream}, nil
}

// stopReceiving waits for the frame that the loop may still be handling after another goroutine has closed the socket.
func (l *link) stopReceiving() {
	l.receiveMutex.Lock()
	defer l.receiveMutex.Unlock()
	l.conn.Store(nil)
}

func (l *link) receiveFrame(frame []byte, now time.Duration) error {
	l.receiveMutex.Lock()
	defer l.receiveMutex.Unlock()
	conn := l.conn.Load()
	if conn == nil {
		return net.ErrClosed
	}
	return conn.ReceiveFrame(frame, now)
}

// sendFrame sends the pending requests, or returns false if they must wait until l.sendAt.
func (l *link) sendFrame(now time.Duration) bool {
	conn := l.conn.Load()
	if conn == nil {
		return true
	}
	if l.sendAt == 0 {
		l.sendAt = now + conn.ReserveFrame(now)
	}
	if now < l.sendAt {
		return false
	}
	l.sendAt = 0
	l.frame = conn.TakeFrame(l.frame, now)
	if len(l.frame) > 0 && !l.stream.Send(l.frame) {
		l.Close()
	}
	if cap(l.frame) > maxRetainedFrameBytes {
		l.frame = nil
	}
	return true
}
