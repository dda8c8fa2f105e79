package h2server

import "time"

// enforceTimeouts runs until ended is closed. Sampling keeps timers off the path of a unary call,
// so each timeout takes effect after one to two periods. It takes the mutex.
func (c *connection) enforceTimeouts(ended <-chan struct{}) {
	idleTicks, stallTicks := time.Tick(c.server.httpServer.IdleTimeout), time.Tick(c.server.httpServer.ReadHeaderTimeout)
	for previousStreamID := uint32(0); ; {
		select {
		case <-ended:
			return
		case <-stallTicks:
			c.resetStalledStreams()
		case <-idleTicks:
			previousStreamID = c.endIfIdle(previousStreamID)
		}
	}
}

// endIfIdle drains the connection if it has had no request since previousStreamID.
// It returns the last stream ID and takes the mutex.
func (c *connection) endIfIdle(previousStreamID uint32) uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.streams) == 0 && c.lastStreamID == previousStreamID && !c.wasIdle && !c.isClosed {
		c.wasIdle = true
		c.queueGoAway()
		// The peer may never read the GOAWAY.
		_ = c.socket.SetWriteDeadline(time.Now().Add(lingerTimeout)) // It fails only on a closed socket.
	}
	return c.lastStreamID
}

// resetStalledStreams resets the unary calls that wait for the peer to send their request or to
// accept their response, and did so at the last check too. It takes the mutex.
func (c *connection) resetStalledStreams() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.streams {
		isWaiting := s.unaryHandler != nil && (s.isResponseComplete || !s.isRequestComplete)
		if isWaiting && s.wasWaitingForPeer {
			s.reset()
		}
		s.wasWaitingForPeer = isWaiting
	}
}

// SetWriteDeadline resets the stream at deadline, unless that is zero. The reset also ends a read of the request body.
func (w *responseWriter) SetWriteDeadline(deadline time.Time) error {
	s := w.stream
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.setTimer(deadline, s.reset)
	return nil
}

// setTimer replaces the stream's timer with one that calls expire under the mutex. A zero deadline only stops it.
func (s *stream) setTimer(deadline time.Time, expire func()) {
	if s.timer != nil {
		s.timer.Stop()
	}
	if !deadline.IsZero() && !s.isClosed {
		s.timer = time.AfterFunc(time.Until(deadline), func() {
			s.connection.mutex.Lock()
			defer s.connection.mutex.Unlock()
			expire()
		})
	}
}
