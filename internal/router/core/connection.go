package core

import (
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
)

const (
	// maxBacklogBytes keeps the link's queue from filling: a request refused
	// here is known to be unsent, while a frame refused there closes the connection.
	maxBacklogBytes = 8 << 20
	// pingID is no attemptID, because generations start at 1.
	pingID = 0
)

// Link is the host's side of a Connection: an ordered stream of frames that loses none until it
// fails. Its methods must not block or call back into the Core.
type Link interface {
	// NotePendingRequests asks the host to call Connection.TakeFrame.
	NotePendingRequests()
	// CountQueuedBytes returns the size of the frames that were taken and are not yet sent.
	CountQueuedBytes() int
	// Close makes the link fail. It may be called more than once.
	Close()
}

// Connection batches the requests to one node: whatever is enqueued until the host takes a
// frame goes into that frame. The host may send and receive concurrently, each from one goroutine.
type Connection struct {
	session  *Session
	link     Link
	openedAt time.Duration
	connectionHealth
	pacer framePacer

	mutex        sync.Mutex
	pending      []byte
	pendingCount int
	isClosed     atomic.Bool // set under mutex
	isUsed       atomic.Bool // carried an operation since the monitor last looked

	// result is reused by ReceiveFrame.
	result command.Result
}

func newConnection(owner *Session, link Link, now time.Duration) *Connection {
	conn := &Connection{session: owner, link: link, openedAt: now}
	conn.lastReceivedAt.Store(now)
	conn.lastUsedAt = now
	return conn
}

// enqueue adds request to the next frame. If it returns false, request is never sent.
func (c *Connection) enqueue(request *command.SessionRequest) bool {
	c.mutex.Lock()
	backlogBytes := len(c.pending)
	isAccepted := !c.isClosed.Load() && c.pendingCount < command.MaxFrameRequests && backlogBytes+c.link.CountQueuedBytes() < maxBacklogBytes
	if isAccepted {
		c.pending = request.AppendTo(c.pending)
		c.pendingCount++
	}
	c.mutex.Unlock()
	if isAccepted && backlogBytes == 0 {
		c.link.NotePendingRequests()
	}
	if request.ID != pingID && !c.isUsed.Load() {
		c.isUsed.Store(true)
	}
	return isAccepted
}

// ReserveFrame returns how long the host should wait before TakeFrame.
func (c *Connection) ReserveFrame(now time.Duration) time.Duration {
	// Writes and turns add no read sample, so one from a pause could otherwise pace them for good.
	if now-c.readAnsweredAt.Load() > admission.Interval {
		return 0
	}
	return c.pacer.reserveFrame(now, c.readLatency.Load(), c.session.core.baseline.Load())
}

// TakeFrame returns the pending requests, which may be none, and keeps spare as the next buffer.
func (c *Connection) TakeFrame(spare []byte, now time.Duration) (frame []byte) {
	c.mutex.Lock()
	frame, c.pending, c.pendingCount = c.pending, spare[:0], 0
	c.mutex.Unlock()
	if len(frame) > 0 {
		c.awaitingSince.value.CompareAndSwap(0, int64(now))
	}
	return frame
}

// ReceiveFrame handles the responses in frame. After an error the host must close the link.
func (c *Connection) ReceiveFrame(frame []byte, now time.Duration) error {
	r, result := c.session.core, &c.result
	silence := now - c.lastReceivedAt.Load()
	c.lastReceivedAt.Store(now)
	c.endWait(now)
	var response command.SessionResponse
	var sample latencySample
	prefetcher := newResponsePrefetcher(r, frame)
	for reader := codec.NewReader(frame); reader.Len() > 0; {
		if err := response.Decode(&reader); err != nil {
			return err
		}
		prefetcher.prefetchNext()
		if err := result.Decode(response.Body); err != nil {
			return err
		}
		if response.ID == pingID {
			c.notePingResponse(now)
			if result.AssignMapVersion(); result.MapVersion > r.host.GetMap().Version {
				r.host.NoteStaleMap()
			}
			continue
		}
		if attemptID(response.ID).getGeneration() == 0 {
			r.handleProbeResponse(c.session, response.ID, result, now)
			continue
		}
		if isCongested(result) {
			c.congestedUntil.Store(now + admission.Interval)
		}
		r.handleResponse(c, attemptID(response.ID), result, now, &sample)
	}
	if sample.read > 0 {
		c.readAnsweredAt.Store(now)
	}
	c.readLatency.add(sample.read)
	if sample.write > 0 {
		c.lowerStaleReadLatency(sample.write, now)
		r.writeMargin.addFrame(min(silence, sample.longestWrite) > c.getWriteSilenceLimit())
	}
	c.writeLatency.add(sample.write)
	return nil
}

// NoteClosed releases the attempts on the connection. The host calls it once, after the last ReceiveFrame.
func (c *Connection) NoteClosed(now time.Duration) {
	s := c.session
	s.conn.Store(nil)
	// After this no attempt can start on c, so the loop below finds them all.
	c.mutex.Lock()
	c.isClosed.Store(true)
	c.mutex.Unlock()
	for index := range s.core.partitions {
		s.core.partitions[index].dropAttempts(c, now)
	}
	s.startQueuedOperations(now)
	if now-c.openedAt > maxDialBackoff {
		s.dialBackoff = 0
	}
	s.scheduleDial(now)
}
