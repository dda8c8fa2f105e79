package fault

import (
	"bytes"
	"net"
	"sync"
	"time"
)

const (
	// deliveryTimeout replaces the caller's write deadline, which assumes no delay.
	deliveryTimeout = 10 * time.Second
	// linkQuantum is how long one connection occupies a limited link before the next one's turn.
	// The link may catch up by as much, which compensates for late timers.
	linkQuantum = 2 * time.Millisecond
)

type delayedWrite struct {
	data    []byte
	written time.Time
	// randomDelay adds to the connection's constant delay, until the settings change.
	randomDelay time.Duration
	// lossDelay replaces the retransmission timeout in randomDelay once a later write reveals the loss.
	lossDelay time.Duration
}

// sharedLink is the bandwidth that the connections of a node use in turns.
type sharedLink struct {
	mutex  sync.Mutex
	freeAt time.Time
}

// reserveTime returns when a packet that occupies the link for duration has been sent.
func (l *sharedLink) reserveTime(duration time.Duration) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if earliest := time.Now().Add(-linkQuantum); l.freeAt.Before(earliest) {
		l.freeAt = earliest
	}
	l.freeAt = l.freeAt.Add(duration)
	return l.freeAt
}

func (l *sharedLink) clearReservations() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.freeAt = time.Time{}
}

// queueWrite draws the random delays of data. The caller holds c.mutex.
func (c *conn) queueWrite(data []byte) {
	write := delayedWrite{data: bytes.Clone(data), written: time.Now()}
	segmentCount, last := CountSegments(len(data)), len(c.queue)-1
	if last >= 0 && c.queue[last].lossDelay > 0 {
		previous := &c.queue[last]
		previous.randomDelay = min(previous.randomDelay, write.written.Sub(previous.written)+previous.lossDelay)
		c.signalChange()
	} else if last >= 0 && c.queue[0].randomDelay >= RetransmissionTimeout {
		// A connection that waits for a timeout sends nothing, and packs its backlog into full segments afterwards.
		segmentCount = CountSegments(c.queuedBytes+len(data)) - CountSegments(c.queuedBytes)
	}
	if write.lossDelay = DrawLossDelay(c.random, c.faults.lossPercent, segmentCount); write.lossDelay > 0 {
		write.randomDelay = max(write.lossDelay, RetransmissionTimeout)
	}
	if delay := c.faults.lateMessages.DrawDelay(c.random); delay > 0 {
		write.randomDelay, write.lossDelay = max(delay, write.lossDelay), 0
	}
	c.queue = append(c.queue, write)
	c.queuedBytes += len(data)
}

func (c *conn) getDueTime(write *delayedWrite) time.Time {
	return write.written.Add(c.faults.delay + write.randomDelay)
}

// deliverWrites passes each queued write to the socket when its delay has passed.
func (c *conn) deliverWrites() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	waitUntil := func(deadline time.Time) {
		timer.Reset(time.Until(deadline))
		c.mutex.Unlock()
		select {
		case <-timer.C:
		case <-c.changed:
		}
		c.mutex.Lock()
	}
	c.mutex.Lock()
	for len(c.queue) > 0 {
		due, sizeBytes := c.takeDueWrites()
		if len(due) == 0 {
			waitUntil(c.getDueTime(&c.queue[0]))
			continue
		}
		if rate := c.faults.bitsPerSecond; rate > 0 {
			for sentAt := c.injector.link.reserveTime(ComputeSendDuration(sizeBytes, rate)); c.faults.bitsPerSecond == rate && time.Now().Before(sentAt); {
				waitUntil(sentAt)
			}
		}
		c.mutex.Unlock()
		_ = c.Conn.SetWriteDeadline(time.Now().Add(deliveryTimeout)) // fails only if WriteTo does
		_, err := due.WriteTo(c.Conn)
		c.mutex.Lock()
		if err != nil {
			c.Conn.Close()
			c.queue, c.queuedBytes = nil, 0
			c.hasCapacity.Broadcast()
		}
	}
	_ = c.Conn.SetWriteDeadline(c.writeDeadline) // fails only on a closed socket
	c.delivering = false
	c.updateIntercepted()
	closed := c.closed
	c.mutex.Unlock()
	if closed {
		_ = c.closeSocket() // Close has already returned
	}
}

// takeDueWrites removes the bytes whose delay has passed: on a limited link, at most one turn's worth.
func (c *conn) takeDueWrites() (due net.Buffers, sizeBytes int) {
	limitBytes := maxDelayedBytes
	if rate := c.faults.bitsPerSecond; rate > 0 {
		limitBytes = max(SegmentBytes, int(float64(rate)/8*linkQuantum.Seconds()))
	}
	for now := time.Now(); len(c.queue) > 0 && sizeBytes < limitBytes && !c.getDueTime(&c.queue[0]).After(now); {
		head := &c.queue[0]
		size := min(len(head.data), limitBytes-sizeBytes)
		due, sizeBytes = append(due, head.data[:size]), sizeBytes+size
		if head.data = head.data[size:]; len(head.data) == 0 {
			head.data, c.queue = nil, c.queue[1:]
		}
	}
	c.queuedBytes -= sizeBytes
	c.hasCapacity.Broadcast()
	return due, sizeBytes
}
