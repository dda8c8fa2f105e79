package router

import (
	"context"
	"time"

	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router/core"
)

const (
	// maxRetainedFrameBytes bounds the buffers that a connection keeps between frames.
	maxRetainedFrameBytes = 256 << 10
	// With minPacedOperations in flight, a connection pauses for pacedFrameInterval after each frame.
	minPacedOperations = 256
)

// link implements core.Link on a socket.
type link struct {
	stream     *transport.Conn
	hasPending chan struct{}
}

func (l *link) NotePendingRequests()  { notify(l.hasPending) }
func (l *link) CountQueuedBytes() int { return l.stream.CountQueuedBytes() }
func (l *link) Close()                { l.stream.Close() }

// runSession dials the session's node, and serves the connection until it fails or a frame is malformed.
func (r *Router) runSession(session *core.Session) {
	defer r.noteSessionEnd()
	stream, err := r.dialNode(session.GetNodeID())
	if err != nil {
		r.requestMapRefresh(backgroundRefreshInterval) // the address may have changed
		// Config.Dial uses a node's credential: to that node's callers, a denial means that the shard is unavailable.
		session.FailDial(err, r.config.Dial == nil && transport.IsDenial(err), r.now())
		return
	}
	socket := &link{stream: stream, hasPending: make(chan struct{}, 1)}
	conn := session.Open(socket, r.now())
	ctx, cancel := context.WithCancel(r.ctx)
	context.AfterFunc(ctx, socket.Close)
	r.startWorker(func() { r.writeFrames(ctx, conn, socket) })
	for {
		frame, err := stream.Receive()
		if err != nil || conn.ReceiveFrame(frame, r.now()) != nil {
			break
		}
	}
	cancel()
	conn.NoteClosed(r.now())
}

func (r *Router) writeFrames(ctx context.Context, conn *core.Connection, socket *link) {
	var frame []byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-socket.hasPending:
		}
		now := r.now()
		if delay := conn.ReserveFrame(now); delay > 0 {
			time.Sleep(delay)
			now = r.now()
		}
		if frame = conn.TakeFrame(frame, now); len(frame) == 0 {
			continue
		}
		if !socket.stream.Write(frame) {
			socket.Close()
			return
		}
		if cap(frame) > maxRetainedFrameBytes {
			frame = nil
		} else if r.core.CountInFlight() >= minPacedOperations {
			time.Sleep(pacedFrameInterval)
		}
	}
}
