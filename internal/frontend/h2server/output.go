package h2server

import (
	"bytes"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// DATA frames wait at maxDataOutputBytes. Other frames answer input, which waits at maxOutputBytes.
	maxDataOutputBytes = 256 << 10
	maxOutputBytes     = 1 << 20
	// minBatchBytes is the output below which the writer yields once, so that more responses share a write.
	minBatchBytes = 2 << 10
	// discardTimeout is how long the end of a response waits for the end of its request.
	discardTimeout = 250 * time.Millisecond
)

// outputBuffers keeps idle connections from retaining the capacity of their largest write.
var outputBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// outputWriter is the destination of a connection's framer.
type outputWriter struct{ *connection }

func (w outputWriter) Write(frame []byte) (int, error) {
	if w.isClosed {
		return len(frame), nil
	}
	if w.output.Len() == 0 {
		w.output = outputBuffers.Get().(*bytes.Buffer)
		w.hasOutput.Signal()
	}
	w.outputMeter.Add(len(frame))
	return w.output.Write(frame)
}

// mustQueue checks a write to memory, which fails only for invalid arguments.
func mustQueue(err error) {
	if err != nil {
		panic(err)
	}
}

// writeOutput writes all queued frames with each system call. It takes the mutex.
func (c *connection) writeOutput() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		for c.output.Len() == 0 {
			if c.isClosed {
				return
			}
			c.lingerIfDrained()
			c.hasOutput.Wait()
		}
		if c.output.Len() < minBatchBytes {
			c.mutex.Unlock()
			runtime.Gosched()
			c.mutex.Lock()
		}
		batch, sizeBytes := c.output, c.output.Len()
		c.output = &c.emptyOutput
		c.resumeStreams()
		c.hasCapacity.Signal()
		c.mutex.Unlock()
		_, err := batch.WriteTo(c.socket)
		batch.Reset()
		outputBuffers.Put(batch)
		c.mutex.Lock()
		c.writeAge = 0
		if c.outputMeter.Add(-sizeBytes); err != nil {
			c.abort()
			return
		}
	}
}

// waitForCapacity stops input while the peer does not read its output.
func (c *connection) waitForCapacity() error {
	for c.output.Len() >= maxOutputBytes && !c.isClosed {
		c.permit.Release()
		c.hasCapacity.Wait()
	}
	if c.isClosed {
		return net.ErrClosed
	}
	return nil
}

func (c *connection) canSendData() bool {
	return c.sendWindow > 0 && c.output.Len() < maxDataOutputBytes
}

// resumeStreams serves sendQueue in order.
func (c *connection) resumeStreams() {
	for c.sendQueue.Len() > 0 && c.canSendData() {
		s := c.sendQueue.Front().Value.(*stream)
		s.leaveSendQueue()
		s.sendPending()
	}
}

func (s *stream) leaveSendQueue() {
	if s.queueElement != nil {
		s.connection.sendQueue.Remove(s.queueElement)
		s.queueElement = nil
	}
}

// growSendWindow reports whether the window is still valid.
func (s *stream) growSendWindow(deltaBytes int) bool {
	if s.sendWindow += deltaBytes; s.sendWindow > maxWindowBytes {
		return false
	}
	if len(s.pendingData) > 0 {
		s.sendPending()
	}
	return true
}

// encodeFields fills headerBlock. fields must not be empty, or change later.
func (c *connection) encodeFields(fields []hpack.HeaderField) {
	if encoded := c.blocks.findBlock(fields); encoded != "" {
		c.headerBlock.WriteString(encoded)
		return
	}
	for _, field := range fields {
		mustQueue(c.headerEncoder.WriteField(field))
	}
	c.blocks.recordBlock(fields, c.headerBlock.Bytes())
}

func (s *stream) sendHeaders(fields []hpack.HeaderField, endsStream bool) {
	if s.isClosed {
		return
	}
	c := s.connection
	c.encodeFields(fields)
	c.encoderMeter.Add(2*c.headerBlock.Cap() - c.encoderMeter.GetBytes())
	fragment := c.headerBlock.Next(initialMaxFrameBytes)
	mustQueue(c.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: s.id, BlockFragment: fragment, EndStream: endsStream, EndHeaders: c.headerBlock.Len() == 0,
	}))
	for c.headerBlock.Len() > 0 {
		fragment = c.headerBlock.Next(initialMaxFrameBytes)
		mustQueue(c.framer.WriteContinuation(s.id, c.headerBlock.Len() == 0, fragment))
	}
	if endsStream {
		s.endResponse()
	}
}

// sendPending queues as much of pendingData as the windows allow, and then the end of a complete response.
func (s *stream) sendPending() {
	c := s.connection
	for len(s.pendingData) > 0 && !s.isClosed {
		if s.sendWindow <= 0 {
			return
		}
		if !c.canSendData() {
			if s.queueElement == nil {
				s.queueElement = c.sendQueue.PushBack(s)
			}
			return
		}
		sizeBytes := min(len(s.pendingData), s.sendWindow, c.sendWindow, initialMaxFrameBytes)
		mustQueue(c.framer.WriteData(s.id, false, s.pendingData[:sizeBytes]))
		s.pendingData, s.sendWindow, c.sendWindow = s.pendingData[sizeBytes:], s.sendWindow-sizeBytes, c.sendWindow-sizeBytes
	}
	s.pendingData, s.writeAge = nil, 0
	s.changed.Broadcast()
	switch {
	case s.isClosed || !s.isResponseComplete:
	case len(s.trailers) > 0:
		s.sendHeaders(s.trailers, true)
	case s.isRequestComplete:
		s.endBody()
	default:
		// curl 7.88 drops the response, or hangs, if it ends while the request is being sent.
		s.discardTimer = time.AfterFunc(discardTimeout, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			s.endBody()
		})
	}
}

// endBody ends a response without trailers.
func (s *stream) endBody() {
	if !s.isClosed {
		mustQueue(s.connection.framer.WriteData(s.id, true, nil))
		s.endResponse()
	}
}

func (s *stream) endResponse() {
	if !s.isRequestComplete {
		mustQueue(s.connection.framer.WriteRSTStream(s.id, http2.ErrCodeNo))
	}
	s.close()
}
