package transport

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/network/poll"
)

// SocketSet is a poll.Poller or a poll.NestedPoller.
type SocketSet interface {
	Attach(conn net.Conn, priority poll.Priority) *poll.Socket
}

// queueCounter is a layer of a connection that contains unsent bytes.
type queueCounter interface{ CountQueuedBytes() int }

// polledStream is the state of a connection whose socket never blocks.
type polledStream struct {
	socket *poll.Socket
	// topQueue is the highest layer that contains bytes: the socket, or a fault injector, which counts the socket's too.
	topQueue queueCounter

	mutex    sync.Mutex
	stream   io.Writer
	frame    []byte
	recycler Recycler
}

// Attach makes Send write on its caller's goroutine, and Serve read on poller's, if the
// connection was wrapped by package poll. Call it before any other method.
func (c *Conn) Attach(poller SocketSet, priority poll.Priority) {
	if c.network == nil {
		return
	}
	if socket := poller.Attach(c.network, priority); socket != nil {
		topQueue, _ := poll.FindLayer[queueCounter](c.network)
		c.polled = &polledStream{socket: socket, topQueue: topQueue, stream: c.network}
	}
}

func (s *polledStream) sendFrame(payload []byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(payload) > maxFrameBytes || s.topQueue.CountQueuedBytes()+headerBytes+len(payload) > MaxQueuedBytes {
		return false
	}
	s.frame = appendFrame(s.frame, payload, computeChecksum(payload))
	_, err := s.stream.Write(s.frame)
	s.frame = s.recycler.Recycle(s.frame)
	return err == nil
}

func (s *polledStream) sendEncoded(frames []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, _ = s.stream.Write(frames) // the reader sees the failure too
}

// Serve passes each received payload to handleFrame, which borrows it and must not block,
// until that or the connection fails. It then closes the connection and returns the error.
// If pauseBytes is positive, nothing is read while more than that is unsent.
func (c *Conn) Serve(pauseBytes int, handleFrame func(payload []byte) error) error {
	defer c.Close()
	if c.polled == nil {
		return c.receiveFrames(func(payload []byte) error {
			// The write timeout ends this wait if the other end never reads.
			for pauseBytes > 0 && c.CountQueuedBytes() > pauseBytes {
				time.Sleep(time.Millisecond)
			}
			return handleFrame(payload)
		})
	}
	var cause atomic.Pointer[error]
	<-c.polled.socket.Watch(func() {
		if err := c.receiveFrames(handleFrame); !errors.Is(err, poll.ErrWouldBlock) {
			failure := err
			cause.CompareAndSwap(nil, &failure)
			c.Close()
		}
	}, pauseBytes)
	if err := cause.Load(); err != nil {
		return *err
	}
	return net.ErrClosed
}

func (c *Conn) receiveFrames(handleFrame func(payload []byte) error) error {
	for {
		payload, err := c.reader.readFrame()
		if err == nil {
			err = handleFrame(payload)
		}
		if err != nil {
			return err
		}
	}
}
