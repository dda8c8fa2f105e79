package port

// crypto/tls and net/http parse a handshake and a header block before any handler runs, into
// structures many times their size. So the input of a caller without a role is charged as it is read.

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"bunting.example/wqkv/internal/base/bufferlimit"
)

const (
	// parsedBytesPerInputByte bounds the memory of the densest input: empty headers, or one-letter ALPN names.
	parsedBytesPerInputByte = 20
	// unchargedHandshakeBytes admits a post-quantum key share and a chain of three RSA certificates.
	unchargedHandshakeBytes = 8 << 10
	// maxChargedRequestBytes is the most that net/http reads for a header block. It discards the body of a refused request.
	maxChargedRequestBytes = maxHeaderBytes + 4<<10
	// maxReadAheadBytes bounds the part of a pipelined request that is released with its predecessor.
	maxReadAheadBytes = 512
)

// inputCharge charges the bytes that a connection has read beyond unchargedBytes, up to maxBytes.
type inputCharge struct {
	unchargedBytes, maxBytes int

	mutex     sync.Mutex
	meter     bufferlimit.Meter
	readBytes int
	isEnded   atomic.Bool
}

func (c *inputCharge) readFrom(socket net.Conn, buffer []byte) (int, error) {
	count, err := socket.Read(buffer)
	if c.isEnded.Load() {
		return count, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readBytes = min(c.readBytes+count, c.maxBytes)
	if !c.isEnded.Load() && !c.meter.Reserve(max(c.readBytes-c.unchargedBytes, 0)*parsedBytesPerInputByte-c.meter.GetBytes()) {
		// The bytes are lost, so no later read may continue the stream.
		return 0, errors.Join(ErrUploadRefused, socket.Close())
	}
	return count, err
}

func (c *inputCharge) release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readBytes = 0
	c.meter.Clear()
}

func (c *inputCharge) end() {
	c.isEnded.Store(true)
	c.release()
}

// handshakeConn is the socket below TLS. Its input is charged until the handshake ends.
type handshakeConn struct {
	net.Conn
	charge   inputCharge
	deadline time.Time
	// slotQueue is the queue of which the handshake holds a slot. It is nil once the handshake has ended.
	slotQueue *handshakeQueue
}

func (c *handshakeConn) Read(buffer []byte) (int, error) { return c.charge.readFrom(c.Conn, buffer) }

// Write ends the slot, since a server replies to a ClientHello before it reads again.
func (c *handshakeConn) Write(buffer []byte) (int, error) {
	c.releaseSlot()
	return c.Conn.Write(buffer)
}

func (c *handshakeConn) acquireSlot(queue *handshakeQueue) error {
	if !queue.acquire(func() bool { return time.Now().After(c.deadline) || hasEndedInput(c.Conn) }) {
		return errHandshakeAbandoned
	}
	c.slotQueue = queue
	return nil
}

func (c *handshakeConn) releaseSlot() {
	if c.slotQueue != nil {
		c.slotQueue.release()
		c.slotQueue = nil
	}
}

// NetConn returns the wrapped connection.
func (c *handshakeConn) NetConn() net.Conn { return c.Conn }

// anonymousConn is an HTTP/1 connection without a role. Each request is charged until its response has ended.
type anonymousConn struct {
	*tls.Conn
	charge inputCharge
}

func (c *anonymousConn) Read(buffer []byte) (int, error) {
	return c.charge.readFrom(c.Conn, buffer[:min(len(buffer), maxReadAheadBytes)])
}

// releaseAnonymousInput is the ConnState hook of the http.Server.
func releaseAnonymousInput(conn net.Conn, state http.ConnState) {
	switch anonymous, isAnonymous := conn.(*anonymousConn); {
	case !isAnonymous:
	case state == http.StateIdle:
		anonymous.charge.release()
	case state == http.StateClosed || state == http.StateHijacked:
		anonymous.charge.end()
	}
}

// handshakeListener returns each connection after its handshake. net/http logs and closes one whose handshake failed.
type handshakeListener struct {
	net.Listener
	config *tls.Config
	stalls *stallGuard

	ctx          context.Context
	cancel       context.CancelFunc
	conns        chan net.Conn
	acceptErrors chan error
}

func newHandshakeListener(inner net.Listener, config *tls.Config, stalls *stallGuard) net.Listener {
	l := &handshakeListener{Listener: inner, config: buildQueuedConfig(config, runtime.GOMAXPROCS(0)), stalls: stalls, conns: make(chan net.Conn), acceptErrors: make(chan error)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go l.acceptSockets()
	return l
}

// buildQueuedConfig returns config with a queue of slotCount slots, for handshakes over a handshakeConn.
func buildQueuedConfig(config *tls.Config, slotCount int) *tls.Config {
	queue, queued := &handshakeQueue{freeSlotCount: slotCount}, config.Clone()
	queued.GetConfigForClient = func(hello *tls.ClientHelloInfo) (selected *tls.Config, err error) {
		// This precedes the slot because it may read the certificate from a disk.
		if config.GetConfigForClient != nil {
			if selected, err = config.GetConfigForClient(hello); err != nil {
				return nil, err
			}
		}
		return selected, hello.Conn.(*handshakeConn).acquireSlot(queue)
	}
	return queued
}

func (l *handshakeListener) acceptSockets() {
	for l.ctx.Err() == nil {
		socket, err := l.Listener.Accept()
		if err == nil {
			go l.runHandshake(socket)
			continue
		}
		select {
		case l.acceptErrors <- err:
		case <-l.ctx.Done():
		}
	}
}

func (l *handshakeListener) runHandshake(socket net.Conn) {
	closeSocket := func() { socket.Close() }
	defer context.AfterFunc(l.ctx, closeSocket)()
	meter := bufferlimit.Meter{Account: l.stalls.anonymous.NewAccount(closeSocket)}
	inner := &handshakeConn{
		Conn: socket, deadline: time.Now().Add(l.stalls.timeout),
		charge: inputCharge{meter: meter, unchargedBytes: unchargedHandshakeBytes, maxBytes: math.MaxInt},
	}
	secure := tls.Server(inner, l.config)
	_ = socket.SetDeadline(inner.deadline) // It fails only on a closed socket.
	err := secure.Handshake()
	inner.releaseSlot()
	_ = socket.SetDeadline(time.Time{}) // It fails only on a closed socket.
	handshakeBytes := inner.charge.readBytes
	inner.charge.end()

	var conn net.Conn = secure
	if state := secure.ConnectionState(); err == nil && isAnonymous(&state) {
		if handshakeBytes > 2*unchargedHandshakeBytes {
			closeSocket() // crypto/tls keeps the buffer of the largest handshake message.
			return
		}
		if state.NegotiatedProtocol != http2.NextProtoTLS {
			conn = &anonymousConn{secure, inputCharge{meter: meter, maxBytes: maxChargedRequestBytes}}
		}
	}
	select {
	case l.conns <- conn:
	case <-l.ctx.Done():
		closeSocket()
	}
}

func (l *handshakeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case err := <-l.acceptErrors:
		return nil, err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *handshakeListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
