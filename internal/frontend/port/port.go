// Package port serves HTTP/1.1 and HTTP/2 on a listener, as a node and a proxy both do: with bounds on
// slow callers, a guard against browsers, health checks, and a way to send callers to another server.
package port

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/frontend/h1server"
	"bunting.example/wqkv/internal/frontend/h2server"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router"
)

const (
	// IdleTimeout closes a connection, or ends a stream of operations, that has had no request.
	IdleTimeout    = 5 * time.Minute
	maxHeaderBytes = 32 << 10
)

// Config configures a Server.
type Config struct {
	Handler http.Handler
	// SelectUnary and SelectJSON, if set, select the gRPC and the JSON calls that bypass Handler. The guard against browsers precedes all three.
	SelectUnary h2server.UnarySelector
	SelectJSON  func(*http.Request) h1server.Handler
	// Health is the one that Handler serves.
	Health *Health
	// TLS is nil for a plaintext port.
	TLS *tls.Config
	// ConnContext is optional. It is called after the TLS handshake.
	ConnContext func(context.Context, net.Conn) context.Context
	// ChecksHost is for a loopback address without TLS. With TLS, a rebound name fails the browser's certificate check.
	ChecksHost bool

	// BufferBytes bounds the memory that waits for slow callers: see ComputeBufferBytes.
	BufferBytes int
	// StallTimeout bounds the upload of a request, and each write of a response. Zero selects defaultStallTimeout.
	StallTimeout time.Duration
	// UnchargedPathPrefix, if set, names the handlers that consume a body as it arrives, and bound that themselves.
	UnchargedPathPrefix string

	Logger *slog.Logger
}

// Server serves one listener.
type Server struct {
	config     Config
	httpServer *http.Server
	http1      *h1server.Server
	combined   *h2server.Server
	stalls     *stallGuard
	shedder    shedder
	// beginShutdown closes the channel of GetShutdownSignal.
	beginShutdown func()
}

type shutdownSignalKey struct{}

// GetShutdownSignal returns a channel that is closed when the server of a request begins to wait for the requests in flight.
func GetShutdownSignal(ctx context.Context) <-chan struct{} {
	signal, _ := ctx.Value(shutdownSignalKey{}).(chan struct{})
	return signal
}

// New returns a Server, which the caller closes. Each connection has a router.CallerID in its requests' contexts.
func New(config Config) *Server {
	s := &Server{config: config, stalls: newStallGuard(&config)}
	shutdownSignal := make(chan struct{})
	s.beginShutdown = sync.OnceFunc(func() { close(shutdownSignal) })
	s.httpServer = &http.Server{
		Handler:           s.stalls.wrapHandler(http.HandlerFunc(s.serveHTTP)),
		ReadHeaderTimeout: s.stalls.timeout,
		ReadTimeout:       s.stalls.timeout,
		IdleTimeout:       IdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          newErrorLog(config.Logger),
		ConnState:         releaseAnonymousInput,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			if config.ConnContext != nil {
				ctx = config.ConnContext(ctx, conn)
			}
			ctx = context.WithValue(attachConn(ctx, conn), shutdownSignalKey{}, shutdownSignal)
			return s.shedder.buildConnContext(router.WithCaller(ctx, router.NewCallerID()))
		},
	}
	s.http1 = h1server.Attach(s.httpServer, h1server.Options{
		Select: s.selectJSON, ShouldClose: s.shedder.isShed, SelectBudget: s.stalls.selectBudget,
	})
	s.combined = h2server.Attach(s.httpServer, h2server.Options{
		SelectUnary: s.selectUnary, SelectBudget: s.stalls.selectBudget, IsAnonymous: isAnonymous, Logger: config.Logger,
	})
	return s
}

func (s *Server) checkBrowserRequest(request *http.Request) error {
	err := security.CheckOrigin(request)
	if err == nil && s.config.ChecksHost {
		return security.CheckLoopbackHost(request)
	}
	return err
}

func (s *Server) serveHTTP(writer http.ResponseWriter, request *http.Request) {
	if err := s.checkBrowserRequest(request); err != nil {
		WriteError(writer, request, connect.NewError(connect.CodePermissionDenied, err))
		return
	}
	if refuseUnknownEncoding(writer, request) {
		return
	}
	if s.shedder.noteRequest(request) {
		writer.Header().Set("Connection", "close")
	}
	// No response is compressed, but connect would declare gzip. That crashes the health check of grpcio 1.51.
	delete(request.Header, "Grpc-Accept-Encoding")
	request, cancel := surviveHalfClose(request)
	defer cancel()
	s.config.Handler.ServeHTTP(writer, request)
}

func (s *Server) selectUnary(request *http.Request) h2server.UnaryHandler {
	if s.config.SelectUnary == nil || s.checkBrowserRequest(request) != nil {
		return nil
	}
	s.shedder.noteRequest(request)
	return s.config.SelectUnary(request)
}

// selectJSON leaves a request that names its cluster to RequireTarget, which adds a header to the response.
func (s *Server) selectJSON(request *http.Request) h1server.Handler {
	if s.config.SelectJSON == nil || s.checkBrowserRequest(request) != nil || request.Header.Get(identity.ClusterHeader) != "" {
		return nil
	}
	return s.config.SelectJSON(request)
}

// Serve returns nil when ctx ends, and keeps serving until Shutdown or Close.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if s.config.TLS != nil {
		listener = newHandshakeListener(listener, s.config.TLS, s.stalls)
	}
	serveError := make(chan error, 1)
	go func() { serveError <- s.httpServer.Serve(listener) }()
	go s.config.Health.refreshWatches(ctx)
	for ticks := time.Tick(shedInterval); ; {
		select {
		case err := <-serveError:
			return err
		case <-ctx.Done():
			s.config.Health.beginShutdown()
			return nil
		case <-s.config.Health.faultBegan:
			s.shedCallers(true)
		case <-ticks:
			if s.config.Health.getFault() != nil {
				s.shedCallers(false)
			}
		}
	}
}

// Shutdown closes the listener, tells callers to leave, and waits for the requests in flight.
func (s *Server) Shutdown(ctx context.Context) error {
	s.config.Health.endWatches()
	s.beginShutdown()
	var group errgroup.Group
	group.Go(func() error { return s.http1.Shutdown(ctx) })
	group.Go(func() error { return s.combined.Shutdown(ctx) })
	return group.Wait()
}

// Close closes the listener and every connection that no handler has taken over.
func (s *Server) Close() error {
	s.http1.Close()
	return s.combined.Close()
}

func isAnonymous(tlsState *tls.ConnectionState) bool {
	_, role := security.Identify(tlsState)
	return tlsState != nil && role == security.RoleNone
}
