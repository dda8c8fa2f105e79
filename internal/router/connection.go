package router

import (
	"context"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/codec"
	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/transport"
	"bunting.example/wqkv/internal/wire"
)

const (
	// maxBacklogBytes keeps the transport's queue from filling: a request refused
	// here is known to be unsent, while a frame refused there closes the connection.
	maxBacklogBytes = 8 << 20
	// maxRetainedFrameBytes bounds the buffers that a connection keeps between frames.
	maxRetainedFrameBytes = 256 << 10
	// With minPacedOperations in flight, a connection pauses after each frame. Without the pause,
	// a busy client sends five requests per frame: see journal/event-loop.md.
	minPacedOperations = 256
	pacedFrameInterval = 100 * time.Microsecond
	// pingID is no attemptID, because generations start at 1.
	pingID = 0
)

// connection batches the requests to one node: whatever is enqueued while the
// writer goroutine wakes up or sends goes into its next frame.
type connection struct {
	session *session
	stream  *transport.Conn
	connectionHealth
	throttle

	mutex        spinMutex
	pending      []byte
	pendingCount int
	hasPending   chan struct{}
	isClosed     atomic.Bool // set under mutex
	isUsed       atomic.Bool // carried an operation since the monitor last looked
}

func newConnection(owner *session, stream *transport.Conn, now time.Duration) *connection {
	conn := &connection{session: owner, stream: stream, hasPending: make(chan struct{}, 1)}
	conn.lastReceivedAt.Store(now)
	conn.lastUsedAt = now
	return conn
}

// enqueue adds request to the next frame. If it returns false, request is never sent.
func (c *connection) enqueue(request *wire.Request) bool {
	c.mutex.Lock()
	backlogBytes := len(c.pending)
	isAccepted := !c.isClosed.Load() && c.pendingCount < wire.MaxFrameRequests && backlogBytes+c.stream.CountQueuedBytes() < maxBacklogBytes
	if isAccepted {
		c.pending = request.AppendTo(c.pending)
		c.pendingCount++
	}
	c.mutex.Unlock()
	if isAccepted && backlogBytes == 0 {
		notify(c.hasPending)
	}
	if request.ID != pingID && !c.isUsed.Load() {
		c.isUsed.Store(true)
	}
	return isAccepted
}

// serve runs the connection until it closes, then releases its attempts.
func (c *connection) serve() {
	r := c.session.router
	ctx, cancel := context.WithCancel(r.ctx)
	context.AfterFunc(ctx, func() { c.stream.Close() })
	r.startWorker(func() { c.writeFrames(ctx) })
	r.sessionMutex.Lock()
	r.unmonitored = append(r.unmonitored, c)
	r.sessionMutex.Unlock()
	c.sendPing(r.now())
	c.session.conn.Store(c)

	c.readFrames()

	cancel()
	c.session.conn.Store(nil)
	// After this no attempt can start on c, so the loop below finds them all.
	c.mutex.Lock()
	c.isClosed.Store(true)
	c.mutex.Unlock()
	for index := range r.partitions {
		r.partitions[index].dropAttempts(c, r.now())
	}
}

func (c *connection) writeFrames(ctx context.Context) {
	var frame []byte
	var pacer framePacer
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.hasPending:
		}
		r := c.session.router
		time.Sleep(pacer.reserveFrame(r.now(), c.readLatency.Load(), r.baseline.Load()))
		c.mutex.Lock()
		frame, c.pending, c.pendingCount = c.pending, frame[:0], 0
		c.mutex.Unlock()
		if len(frame) == 0 {
			continue
		}
		c.awaitingSince.value.CompareAndSwap(0, int64(c.session.router.now()))
		if !c.stream.Write(frame) {
			c.stream.Close()
			return
		}
		if cap(frame) > maxRetainedFrameBytes {
			frame = nil
		} else if c.session.router.inFlight.Load() >= minPacedOperations {
			time.Sleep(pacedFrameInterval)
		}
	}
}

// readFrames returns when the connection fails or a frame is malformed.
func (c *connection) readFrames() {
	r := c.session.router
	var response wire.Response
	var result command.Result
	for {
		frame, err := c.stream.Receive()
		if err != nil {
			return
		}
		now := r.now()
		c.lastReceivedAt.Store(now)
		c.awaitingSince.Store(0)
		var sample latencySample
		answerCount := 0
		for reader := codec.NewReader(frame); reader.Len() > 0; {
			if response.Decode(&reader) != nil || result.Decode(response.Body) != nil {
				return
			}
			if response.ID != pingID {
				if result.Status == command.StatusExhausted && result.Message == wire.OverloadMessage {
					c.noteOverload(now)
				} else {
					answerCount++
				}
				r.handleResponse(c, attemptID(response.ID), &result, now, &sample)
				continue
			}
			c.notePingResponse(now)
			if result.Version > r.GetMap().Version {
				r.requestMapRefresh(backgroundRefreshInterval)
			}
		}
		c.noteAnswers(answerCount, now)
		if sample.read > 0 {
			c.readAnsweredAt.Store(now)
		}
		c.readLatency.add(sample.read)
		c.writeLatency.add(sample.write)
	}
}
