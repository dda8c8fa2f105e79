package h2server

import (
	"errors"
	"time"
)

// stallCheckCount is the number of checks per ReadTimeout. Sampling keeps timers off the path of a call.
const stallCheckCount = 4

// enforceTimeouts runs until ended is closed. It takes the mutex.
func (c *connection) enforceTimeouts(ended <-chan struct{}) {
	idleTicks, stallTicks := time.Tick(c.server.httpServer.IdleTimeout), time.Tick(c.server.httpServer.ReadTimeout/stallCheckCount)
	for previousStreamID := uint32(0); ; {
		select {
		case <-ended:
			return
		case <-stallTicks:
			c.endStalledTransmissions()
		case <-idleTicks:
			previousStreamID = c.endIfIdle(previousStreamID)
		}
	}
}

// endIfIdle drains the connection if it has had no request since previousStreamID.
// It returns the last stream ID and takes the mutex.
func (c *connection) endIfIdle(previousStreamID uint32) uint32 {
	c.mutex.Lock()
	lastStreamID, isIdle := c.lastStreamID, len(c.streams) == 0 && c.lastStreamID == previousStreamID
	if isIdle && !c.wasIdle && !c.isClosed {
		c.wasIdle = true
		// The peer may never read the GOAWAY.
		_ = c.socket.SetWriteDeadline(time.Now().Add(drainPingTimeout + c.server.httpServer.IdleTimeout)) // It fails only on a closed socket.
	}
	c.mutex.Unlock()
	if isIdle {
		c.beginDrain()
	}
	return lastStreamID
}

// endStalledTransmissions resets each stream whose request, or one write of whose response, has waited for
// the peer for ReadTimeout. It closes the connection if a write to the socket or an incomplete frame has. It takes the mutex.
func (c *connection) endStalledTransmissions() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if age := c.frameAge.Load(); age > 0 && c.frameAge.CompareAndSwap(age, age+1) && age > stallCheckCount {
		c.abort()
	}
	if c.outputMeter.GetBytes() > 0 {
		if c.writeAge++; c.writeAge > stallCheckCount {
			c.abort()
		}
	}
	for _, s := range c.streams {
		if !s.isRequestComplete && !s.isRequestUnbounded {
			s.requestAge++
		}
		if len(s.pendingData) > 0 {
			s.writeAge++
		}
		if max(s.requestAge, s.writeAge) > stallCheckCount {
			s.reset()
		}
	}
}

// SetReadDeadline takes only the zero time, with which a handler exempts a streaming request from ReadTimeout.
func (w *responseWriter) SetReadDeadline(deadline time.Time) error {
	if !deadline.IsZero() {
		return errors.ErrUnsupported
	}
	w.stream.connection.mutex.Lock()
	defer w.stream.connection.mutex.Unlock()
	w.stream.isRequestUnbounded = true
	return nil
}
