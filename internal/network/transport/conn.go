package transport

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
)

// A connection is closed if the other end accepts less than writeChunkBytes in writeTimeout.
const (
	writeTimeout    = 10 * time.Second
	writeChunkBytes = 1 << 20
)

// Conn is a framed connection. Send and Close are safe for concurrent use; Receive has one caller.
type Conn struct {
	queue   *sendQueue
	reader  frameReader
	stream  io.Closer
	version protocol.Version
	// network is nil for a Pipe, and polled is nil unless Attach has succeeded.
	network     net.Conn
	polled      *polledStream
	startWriter sync.Once
}

// newConn takes over stream, and the bytes that the handshake read ahead into buffered.
func newConn(stream net.Conn, buffered *bufio.Reader, version protocol.Version) *Conn {
	readAhead, _ := buffered.Peek(buffered.Buffered())
	conn := &Conn{queue: newSendQueue(), reader: frameReader{source: stream, buffer: bytes.Clone(readAhead)}, stream: stream, network: stream, version: version}
	// Closing a TLS connection writes an alert, which can block. Frames detect truncation themselves.
	if secure, ok := stream.(*tls.Conn); ok {
		conn.stream = secure.NetConn()
	}
	return conn
}

// Pipe returns the two ends of an in-memory connection. It starts no goroutine.
func Pipe() (*Conn, *Conn) {
	forward, backward := newSendQueue(), newSendQueue()
	return &Conn{queue: forward, reader: frameReader{source: backward}, stream: backward, version: protocol.Latest},
		&Conn{queue: backward, reader: frameReader{source: forward}, stream: forward, version: protocol.Latest}
}

// Send copies payload into the send queue and never blocks. It returns false, and sends
// nothing of payload, if the connection is closed, the queue is full or payload
// exceeds maxFrameBytes.
func (c *Conn) Send(payload []byte) bool {
	if c.polled != nil {
		return c.polled.sendFrame(payload)
	}
	if c.network != nil {
		c.startWriter.Do(func() { go c.writeBatches() })
	}
	return c.queue.pushFrame(payload)
}

// CountQueuedBytes returns the size of the frames that wait behind the write in progress.
func (c *Conn) CountQueuedBytes() int {
	if c.polled != nil {
		return c.polled.topQueue.CountQueuedBytes()
	}
	return int(c.queue.pendingBytes.Load())
}

// Receive returns the next payload, which is valid until the next call.
// After an error the connection is closed.
func (c *Conn) Receive() ([]byte, error) {
	payload, err := c.reader.readFrame()
	if err != nil {
		c.Close()
	}
	return payload, err
}

// TakeReadProgress reports whether any byte arrived since the last call, even part of a frame.
func (c *Conn) TakeReadProgress() bool { return c.reader.progress.Swap(false) }

// Close discards unsent frames and interrupts Receive. It never blocks and may be repeated.
func (c *Conn) Close() error {
	c.queue.Close()
	c.stream.Close()
	if c.polled != nil {
		c.polled.socket.Close() // a fault injector delays its own Close
	}
	return nil
}

func (c *Conn) writeBatches() {
	for batch := c.queue.takeBatch(); batch != nil && c.writeChunks(batch); {
		batch = c.queue.takeBatch()
	}
}

func (c *Conn) writeChunks(data []byte) bool {
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		err := c.network.SetWriteDeadline(time.Now().Add(writeTimeout))
		if err == nil {
			_, err = c.network.Write(chunk)
		}
		if err != nil {
			c.Close()
			return false
		}
	}
	return true
}
