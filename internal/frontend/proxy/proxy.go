// Package proxy serves the data API of a node over a client's router. A proxy stores nothing, and it lends
// its credential to every caller, so it listens only on loopback or on a Unix socket.
package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"bunting.example/wqkv/internal/base/logqueue"
	"bunting.example/wqkv/internal/frontend/dataapi"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/monitoring/metrics"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router"
)

const (
	bufferBytes = 128 << 20
	// defaultMaxInFlight equals that of a node's router.
	defaultMaxInFlight = 64 << 10
)

// Config contains the settings of `wqkv proxy`.
type Config struct {
	// Listener comes from Listen. Run closes it.
	Listener net.Listener
	// Router selects the cluster and the credential. Its Timeout bounds each request, and is required.
	Router router.Config
	// ShutdownTimeout bounds the wait for requests in flight.
	ShutdownTimeout time.Duration
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// LogQueue, if set, is the output of Logger. Its dropped lines are a metric.
	LogQueue *logqueue.Writer
}

type proxy struct {
	config Config
	router *router.Router
	health *port.Health
	port   *port.Server
}

// Run serves until ctx ends, and then drains its requests. It outlasts an unreachable cluster, even at its start.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Router.MaxInFlight = cmp.Or(config.Router.MaxInFlight, defaultMaxInFlight)
	p := &proxy{config: config, router: router.New(config.Router)}
	defer p.router.Close()
	p.health = port.NewHealth(p.checkStartup, dataapi.ServiceNames, nil, config.Logger)
	p.port = port.New(p.buildPortConfig())
	defer p.port.Close()

	// The first callers wait in the listener's queue, instead of failing for lack of a map.
	if err := p.checkCluster(ctx); isPermanent(err) {
		return err
	}
	var checks sync.WaitGroup
	var refusal error
	defer checks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	checks.Go(func() {
		refusal = p.watchCluster(ctx)
		cancel()
	})

	config.Logger.Info("listening", "address", config.Listener.Addr().String(), "tls_to_cluster", config.Router.Dialer.TLS != nil)
	if config.Router.Dialer.TLS != nil && port.IsLoopback(config.Listener.Addr()) {
		config.Logger.Warn("every user of this machine can act with the proxy's certificate; --listen unix:PATH admits only its own user")
	}
	if err := p.port.Serve(ctx, config.Listener); err != nil {
		return fmt.Errorf("serve %s: %w", config.Listener.Addr(), err)
	}
	config.Logger.Info("shutting down")
	shutdownCtx, cancelShutdown := context.WithTimeout(context.Background(), config.ShutdownTimeout)
	defer cancelShutdown()
	if err := p.port.Shutdown(shutdownCtx); err != nil {
		config.Logger.Warn("requests were still in flight at the shutdown timeout", "error", err)
	}
	cancel()
	checks.Wait()
	return refusal
}

func (p *proxy) checkStartup(context.Context) error {
	if p.router.GetMap() == nil {
		return errors.New("no endpoint has returned the cluster map yet")
	}
	return nil
}

func (p *proxy) getIdentity() identity.Identity {
	if clusterMap := p.router.GetMap(); clusterMap != nil {
		return identity.Identity{ClusterID: identity.ClusterID(clusterMap.ClusterID)}
	}
	return identity.Identity{}
}

// buildPortConfig checks no role: the cluster applies that of the proxy's certificate.
func (p *proxy) buildPortConfig() port.Config {
	var service *dataapi.Service
	proxyMetrics := metrics.NewProxyMetrics(func(ctx context.Context) metrics.ProxyState {
		return metrics.ProxyState{
			IsReady: p.health.CheckReadiness(ctx) == nil, PendingRequests: service.CountPendingRequests(), Buffers: p.port.GetBufferStats(),
			DroppedLogLineCount: p.config.LogQueue.GetDroppedCount(),
		}
	})
	service = dataapi.New(dataapi.Config{
		Router: p.router, Timeout: p.config.Router.Timeout, ObserveCall: proxyMetrics.ObserveCall,
		IsAllowed: func(request *http.Request, _ security.Role) bool {
			return port.CheckTarget(request, p.getIdentity()) == nil
		},
	})
	mux := http.NewServeMux()
	route := func(_ security.Role, handler http.Handler, patterns ...string) {
		for _, pattern := range patterns {
			mux.Handle(pattern, handler)
		}
	}
	service.AddRoutes(route)
	port.AddReflectionRoutes(route, dataapi.ServiceNames...)
	p.health.AddRoutes(mux)
	mux.Handle("GET /metrics", proxyMetrics)
	return port.Config{
		Handler: port.RequireTarget(mux, p.getIdentity), SelectUnary: service.SelectUnary, SelectJSON: service.SelectJSON,
		// A browser cannot reach a Unix socket, and gRPC libraries send its path as the host.
		ChecksHost: port.IsLoopback(p.config.Listener.Addr()),
		Health:     p.health, BufferBytes: bufferBytes, Logger: p.config.Logger,
	}
}
