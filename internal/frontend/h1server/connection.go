package h1server

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"bunting.example/wqkv/internal/base/bufferlimit"
)

const (
	// deadlineSlack is how much later than its timeout a deadline may be, so that a busy connection rarely sets one.
	deadlineSlack = 10
	// requestStartBytes end a connection's idle time in net/http, which discards the line breaks that lead them after a POST.
	requestStartBytes = 4
)

// connection is served by one goroutine.
type connection struct {
	server   *Server
	socket   net.Conn
	ctx      context.Context
	tlsState *tls.ConnectionState
	account  *bufferlimit.Account
	routes   map[string]*route
	// input has the unread bytes. Its capacity is at least maxHeadBytes + maxBodyBytes.
	input []byte

	// mutex orders the deadlines with a shutdown.
	mutex                       sync.Mutex
	readDeadline, writeDeadline time.Time
	isIdle, isStopping          bool
}

// hijack takes the connection from net/http and registers it, unless the server is stopping.
func (c *connection) hijack(writer http.ResponseWriter) bool {
	socket, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return false
	}
	unread, _ := buffered.Peek(buffered.Reader.Buffered())
	c.input = append(make([]byte, 0, maxHeadBytes+maxBodyBytes), unread...)
	if returned, isReturned := socket.(interface {
		unwrap() (net.Conn, []byte, context.Context)
	}); isReturned {
		// Without this, each change of hands would add a layer to the socket and to the context.
		socket, unread, c.ctx = returned.unwrap()
		c.input = append(c.input, unread...)
	}
	c.socket, c.account = socket, c.server.options.SelectBudget(c.tlsState).NewAccount(c.abort)
	return true
}

// serve starts after the header block of the first request.
func (c *connection) serve(current *route) {
	for headBytes, startTime := 0, time.Now(); ; {
		for len(c.input) < headBytes+current.bodyBytes {
			if !c.readInput(startTime, c.server.httpServer.ReadTimeout) {
				return
			}
		}
		if !c.serveRequest(current, c.input[headBytes:][:current.bodyBytes]) {
			c.socket.Close()
			return
		}
		c.input = slices.Delete(c.input, 0, headBytes+current.bodyBytes)
		if !c.waitForRequest() {
			return
		}
		// An incomplete header block has no route, so net/http reads the rest, and refuses a malformed line at once.
		headBytes, startTime = measureHead(c.input), time.Now()
		if current = c.findRoute(c.input[:headBytes]); current == nil {
			c.returnToServer()
			return
		}
	}
}

// waitForRequest reads the start of a request, or closes the connection and returns false.
func (c *connection) waitForRequest() bool {
	c.setIdle(true)
	defer c.setIdle(false)
	for startTime := time.Now(); len(c.input) < requestStartBytes; {
		if !c.readInput(startTime, c.server.httpServer.IdleTimeout) {
			return false
		}
	}
	c.input = slices.Delete(c.input, 0, requestStartBytes-len(bytes.TrimLeft(c.input[:requestStartBytes], "\r\n")))
	return true
}

func (c *connection) setIdle(isIdle bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isIdle = isIdle
}

// readInput reads at least one byte by timeout after startTime, or closes the connection and returns false.
func (c *connection) readInput(startTime time.Time, timeout time.Duration) bool {
	c.mutex.Lock()
	if c.isIdle && c.isStopping {
		timeout = 0
	}
	updateDeadline(&c.readDeadline, startTime, timeout, c.socket.SetReadDeadline)
	c.mutex.Unlock()
	count, err := io.ReadAtLeast(c.socket, c.input[len(c.input):cap(c.input)], 1)
	if c.input = c.input[:len(c.input)+count]; err != nil {
		c.socket.Close()
	}
	return err == nil
}

func updateDeadline(current *time.Time, startTime time.Time, timeout time.Duration, set func(time.Time) error) {
	if remaining, slack := current.Sub(startTime), timeout/deadlineSlack; remaining < timeout || remaining > timeout+slack {
		*current = startTime.Add(timeout + slack)
		_ = set(*current) // It fails only on a closed socket.
	}
}

func (c *connection) beginShutdown() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopping = true; c.isIdle {
		updateDeadline(&c.readDeadline, time.Now(), 0, c.socket.SetReadDeadline)
	}
}

// abort closes the layer below TLS, whose own Close can block.
func (c *connection) abort() {
	if secure, isSecure := c.socket.(*tls.Conn); isSecure {
		secure.NetConn().Close()
	} else {
		c.socket.Close()
	}
}

// returnToServer makes the http.Server accept the connection again.
func (c *connection) returnToServer() {
	_ = c.socket.SetDeadline(time.Time{}) // It fails only on a closed socket.
	plain := &returnedConn{Conn: c.socket, unread: bytes.Clone(c.input), ctx: c.ctx}
	listener := &singleListener{conn: plain, address: c.socket.LocalAddr()}
	if c.tlsState != nil {
		listener.conn = returnedTLSConn{plain, c.tlsState}
	}
	// Serve fails at the second Accept, or before the first if the server is stopping.
	if _ = c.server.httpServer.Serve(listener); listener.conn != nil {
		c.socket.Close()
	}
}
