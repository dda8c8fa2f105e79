// Package h2server is an HTTP/2 server for a net/http server's port. It serves selected
// unary gRPC methods by callback, with no goroutine, timer or system call per request,
// and every other request through an http.Handler. The two kinds can share a connection.
// Framing, HPACK and header validation are those of golang.org/x/net/http2.
// See journal/interfaces.md for the libraries that it was measured against.
package h2server

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/time/rate"

	"bunting.example/wqkv/internal/base/bufferlimit"
	"bunting.example/wqkv/internal/frontend/connset"
)

// Options are the settings that an http.Server lacks. All but IsAnonymous are required.
type Options struct {
	SelectUnary UnarySelector
	// SelectBudget returns the budget of a new connection. tlsState is nil without TLS.
	SelectBudget func(tlsState *tls.ConnectionState) *bufferlimit.Budget
	// IsAnonymous selects the connections that need only health checks, and so get smaller buffers.
	IsAnonymous func(tlsState *tls.ConnectionState) bool
	Logger      *slog.Logger
}

// Server serves the HTTP/2 connections of one http.Server.
type Server struct {
	// Handler, MaxHeaderBytes, ReadHeaderTimeout, ReadTimeout and IdleTimeout of httpServer apply. All must be set.
	// ReadTimeout also bounds each write of a response. ConnContext applies if it is set.
	httpServer *http.Server
	options    Options
	intake     intakeGate
	// panicLog limits the stack traces of a panic that callers can repeat.
	panicLog rate.Sometimes

	connections connset.Set[*connection]
}

// Attach replaces the HTTP/2 server of httpServer, with and without TLS.
// Call it after setting httpServer.Handler and before Serve.
func Attach(httpServer *http.Server, options Options) *Server {
	s := &Server{httpServer: httpServer, options: options, intake: newIntakeGate(), panicLog: rate.Sometimes{Interval: 10 * time.Second}}
	handler := httpServer.Handler
	httpServer.Protocols = new(http.Protocols)
	httpServer.Protocols.SetHTTP1(true)
	httpServer.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		http2.NextProtoTLS: func(_ *http.Server, socket *tls.Conn, _ http.Handler) {
			s.serveConnection(socket, socket, http2.ClientPreface, new(socket.ConnectionState()), handler)
		},
	}
	httpServer.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// net/http parses the start of a plaintext HTTP/2 preface as a request.
		if request.Method != "PRI" || request.ProtoMajor != 2 || request.TLS != nil {
			handler.ServeHTTP(writer, request)
		} else if socket, buffered, err := http.NewResponseController(writer).Hijack(); err == nil {
			s.serveConnection(socket, io.MultiReader(io.LimitReader(buffered, int64(buffered.Reader.Buffered())), socket), "SM\r\n\r\n", nil, handler)
		}
	})
	httpServer.RegisterOnShutdown(func() { s.connections.Stop((*connection).beginDrain) })
	return s
}

func (s *Server) serveConnection(socket net.Conn, input io.Reader, preface string, tlsState *tls.ConnectionState, handler http.Handler) {
	defer socket.Close()
	c := newConnection(s, socket, tlsState, handler)
	if !s.connections.Add(c, nil) {
		return
	}
	defer s.connections.Remove(c)
	c.serve(input, preface)
}

// DrainConnections tells the peers of the connections whose context isSelected accepts to reconnect. No request fails.
func (s *Server) DrainConnections(isSelected func(context.Context) bool) {
	s.connections.Visit(func(c *connection) {
		if isSelected(c.ctx) {
			c.beginDrain()
		}
	})
}

// Shutdown is http.Server.Shutdown that also waits for the HTTP/2 requests in flight.
func (s *Server) Shutdown(ctx context.Context) error {
	if err := s.httpServer.Shutdown(ctx); err != nil {
		return err
	}
	s.connections.Stop((*connection).beginDrain)
	return s.connections.Wait(ctx)
}

// Close is http.Server.Close that also closes the HTTP/2 connections.
func (s *Server) Close() error {
	s.connections.Stop((*connection).abortLocking)
	err := s.httpServer.Close()
	_ = s.connections.Wait(context.Background()) // only a context fails it
	return err
}
