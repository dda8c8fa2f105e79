package h2server

// A connection has one goroutine that reads frames and one that writes the output buffer
// to the socket. Invariants:
//   - The mutex guards the streams, the windows, the HPACK encoder and the output, and is
//     never held during I/O or a call of a handler. So any goroutine may respond without blocking.
//   - Methods without "takes the mutex" in their comment require it.
//   - All memory that waits for the peer is charged to the connection's account: see memory.go.
//   - A peer that stops reading or writing keeps that memory only until a timeout: see timeouts.go.
//   - A reset stream counts in handlerCount until its handler ends, so resets cannot multiply work.

import (
	"bufio"
	"bytes"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"bunting.example/wqkv/internal/base/bufferlimit"
)

const (
	// maxStreams exceeds what the router of a node or a proxy admits by default. So overload is refused here, and the calls
	// to a stopped shard do not make a gRPC library queue all others. The account bounds the streams' memory.
	maxStreams  = 96 << 10
	maxHandlers = 2 * maxStreams
	// streamWindowBytes admits a request with the largest value without a WINDOW_UPDATE.
	streamWindowBytes     = 128 << 10
	connectionWindowBytes = 16 << 20
	readBufferBytes       = 32 << 10
	// anonymousBufferBytes replaces readBufferBytes and MaxHeaderBytes for Options.IsAnonymous.
	anonymousBufferBytes = 8 << 10
	// lingerTimeout lets the peer read the last frames, which closing with unread input could discard.
	lingerTimeout = time.Second

	// Initial values and limits of RFC 9113.
	initialWindowBytes      = 65535
	initialMaxFrameBytes    = 16 << 10
	initialHeaderTableBytes = 4096
	maxWindowBytes          = 1<<31 - 1
)

type connection struct {
	server   *Server
	socket   net.Conn
	tlsState *tls.ConnectionState
	handler  http.Handler
	// ctx is the parent of each request's context.
	ctx context.Context

	inputBufferBytes, maxHeaderBytes int
	// frameAge is 0 between frames, and else 1 plus the stall checks since the current frame or header block began.
	frameAge atomic.Int32

	// Used only by the reading goroutine.
	permit              IntakePermit
	input               inputReader
	backlog             backlogMonitors
	unaryRoutes         map[unaryRoute]UnaryHandler
	unacknowledgedBytes uint32 // of the connection's receive window

	mutex        sync.Mutex
	streams      map[uint32]*stream
	lastStreamID uint32
	handlerCount int
	drainBegan   chan struct{} // closed with the first GOAWAY
	drainTimer   *time.Timer   // set once the first GOAWAY has been queued
	isDraining   bool          // the final GOAWAY has been queued
	wasIdle      bool          // endIfIdle has set the write deadline
	isLingering  bool          // the drain is complete
	isClosed     bool

	// streamMeter has the sum of the streams' chargedBytes. outputMeter includes the write in progress.
	streamMeter, outputMeter bufferlimit.Meter
	// encoderMeter has the buffers of headerBlock and headerEncoder, which keep the size of the largest block.
	encoderMeter bufferlimit.Meter
	// writeAge counts the stall checks since the write in progress began.
	writeAge int

	output        *bytes.Buffer
	emptyOutput   bytes.Buffer  // stands for output while nothing is queued
	framer        *http2.Framer // writes to output
	headerBlock   bytes.Buffer
	headerEncoder *hpack.Encoder // writes to headerBlock
	blocks        blockCache
	hasOutput     sync.Cond
	hasCapacity   sync.Cond
	// sendQueue contains the streams that wait for sendWindow or for capacity in output.
	sendQueue         list.List
	sendWindow        int
	initialSendWindow int
}

func newConnection(server *Server, socket net.Conn, tlsState *tls.ConnectionState, handler http.Handler) *connection {
	c := &connection{
		server: server, socket: socket, tlsState: tlsState, handler: handler, ctx: context.Background(),
		unaryRoutes: map[unaryRoute]UnaryHandler{}, streams: map[uint32]*stream{},
		sendWindow: initialWindowBytes, initialSendWindow: initialWindowBytes,
		inputBufferBytes: readBufferBytes, maxHeaderBytes: server.httpServer.MaxHeaderBytes,
	}
	if isAnonymous := server.options.IsAnonymous; isAnonymous != nil && isAnonymous(tlsState) {
		c.inputBufferBytes, c.maxHeaderBytes = anonymousBufferBytes, anonymousBufferBytes
	}
	if buildContext := server.httpServer.ConnContext; buildContext != nil {
		c.ctx = buildContext(c.ctx, socket)
	}
	account := server.options.SelectBudget(tlsState).NewAccount(c.abortLocking)
	c.streamMeter.Account, c.outputMeter.Account, c.encoderMeter.Account, c.drainBegan = account, account, account, make(chan struct{})
	c.ctx = context.WithValue(bufferlimit.WithAccount(c.ctx, account), drainSignalKey{}, c.drainBegan)
	c.permit.gate = server.intake
	c.input.permit, c.input.meter.Account, c.input.changed.L = &c.permit, account, &c.input.mutex
	c.output = &c.emptyOutput
	c.hasOutput.L, c.hasCapacity.L = &c.mutex, &c.mutex
	c.framer, c.headerEncoder = http2.NewFramer(outputWriter{c}, nil), hpack.NewEncoder(&c.headerBlock)
	_ = socket.SetReadDeadline(time.Now().Add(server.httpServer.ReadHeaderTimeout)) // It fails only on a closed socket.
	mustQueue(c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(c.maxHeaderBytes)},
	))
	mustQueue(c.framer.WriteWindowUpdate(0, connectionWindowBytes-initialWindowBytes))
	return c
}

// serve returns when the connection has ended. It takes the mutex.
func (c *connection) serve(input io.Reader, preface string) {
	ended := make(chan struct{})
	var workers sync.WaitGroup
	workers.Go(c.writeOutput)
	workers.Go(func() { c.enforceTimeouts(ended) })
	c.input.source = input
	defer c.input.close()
	err := c.readFrames(bufio.NewReaderSize(&c.input, c.inputBufferBytes), preface)
	c.permit.Release()
	if errors.Is(err, http2.ErrFrameTooLarge) {
		err = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	code, isProtocolError := errors.AsType[http2.ConnectionError](err)

	c.mutex.Lock()
	if isProtocolError {
		mustQueue(c.framer.WriteGoAway(c.lastStreamID, http2.ErrCode(code), nil))
	}
	if !c.isClosed {
		_ = c.socket.SetDeadline(time.Now().Add(lingerTimeout)) // It fails only on a closed socket.
	}
	c.close()
	c.mutex.Unlock()
	close(ended)
	workers.Wait()
	c.outputMeter.Clear()
	c.encoderMeter.Clear()
	if socket, canHalfClose := c.socket.(interface{ CloseWrite() error }); isProtocolError && canHalfClose && socket.CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, &c.input) // The peer's close or the deadline ends it.
	}
}

// close cancels every stream and ends writeOutput after the queued frames.
func (c *connection) close() {
	c.isClosed = true
	if c.drainTimer != nil {
		c.drainTimer.Stop()
	}
	for _, s := range c.streams {
		s.close()
	}
	c.hasOutput.Signal()
	c.hasCapacity.Signal()
}

// abort ends both goroutines of the connection through an expired deadline: closing a TLS socket could block.
func (c *connection) abort() {
	c.close()
	_ = c.socket.SetDeadline(time.Now()) // It fails only on a closed socket.
}

// abortLocking is abort that takes the mutex.
func (c *connection) abortLocking() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.abort()
}
