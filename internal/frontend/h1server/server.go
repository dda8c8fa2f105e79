// Package h1server serves selected small POST requests on the HTTP/1.1 connections of an http.Server, with one
// read, one write and no further goroutine per request. It has no parser: a header block is either
// equal to one that the connection has already had, or parsed by net/http. At the first other request the
// connection returns to the http.Server, with the unread bytes, so only that ever refuses or streams.
// See journal/interfaces.md for what it saves.
package h1server

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"bunting.example/wqkv/internal/base/bufferlimit"
	"bunting.example/wqkv/internal/frontend/connset"
)

// attachRequestCount is how many requests a connection has before each attempt to take it over. One that
// mixes selected and other requests therefore changes hands rarely, and one with few requests never.
const attachRequestCount = 4

// Handler appends the JSON response to body to buffer. It may block, and must not retain body.
type Handler func(body, buffer []byte) (statusCode int, response []byte)

// Options are all required.
type Options struct {
	// Select returns nil to leave a request to the http.Handler. Its result is cached per connection and header block.
	Select func(*http.Request) Handler
	// ShouldClose reports that the connection of ctx is to end after the current response.
	ShouldClose func(ctx context.Context) bool
	// SelectBudget returns the budget of a connection. tlsState is nil without TLS.
	SelectBudget func(tlsState *tls.ConnectionState) *bufferlimit.Budget
}

// Server serves the connections that it has taken from one http.Server.
type Server struct {
	// ReadTimeout and IdleTimeout of httpServer apply, and must be set. ReadTimeout also bounds a write.
	httpServer *http.Server
	options    Options

	connections connset.Set[*connection]
}

type requestCountKey struct{}

// Attach wraps the Handler and the ConnContext of httpServer, which must both be set. Call it before Serve.
func Attach(httpServer *http.Server, options Options) *Server {
	s := &Server{httpServer: httpServer, options: options}
	handler, buildContext := httpServer.Handler, httpServer.ConnContext
	httpServer.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		if returned, isReturned := socket.(interface{ getContext() context.Context }); isReturned {
			return returned.getContext()
		}
		return context.WithValue(buildContext(ctx, socket), requestCountKey{}, new(uint))
	}
	httpServer.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !s.takeOver(writer, request) {
			handler.ServeHTTP(writer, request)
		}
	})
	return s
}

// takeOver reports whether it has served request, and the later ones of its connection until that ended or was returned.
func (s *Server) takeOver(writer http.ResponseWriter, request *http.Request) bool {
	if request.ProtoMajor != 1 {
		return false
	}
	requestCount := request.Context().Value(requestCountKey{}).(*uint)
	if *requestCount++; *requestCount%attachRequestCount != 0 {
		return false
	}
	first := s.selectRoute(request)
	if first == nil {
		return false
	}
	c := &connection{server: s, ctx: context.WithoutCancel(request.Context()), tlsState: request.TLS, routes: map[string]*route{}}
	if !s.connections.Add(c, func() bool { return c.hijack(writer) }) {
		return false
	}
	defer s.connections.Remove(c)
	c.serve(first)
	return true
}

// Shutdown closes the idle connections, and waits for the others to answer their request. Call http.Server.Shutdown too.
func (s *Server) Shutdown(ctx context.Context) error {
	s.connections.Stop((*connection).beginShutdown)
	return s.connections.Wait(ctx)
}

// Close closes the connections. Like http.Server.Close it does not wait for handlers.
func (s *Server) Close() { s.connections.Stop((*connection).abort) }
