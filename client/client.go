// Package client is the Go client of wqkv, a replicated, linearizable key-value store.
//
// A [Client] sends each operation straight to the replicas of its key, batches
// concurrent operations per node, hedges slow reads and retries writes under
// one request ID, so that a write is applied at most once. Share one Client
// across the process.
//
// A write whose condition fails is not an error: check Applied. Errors belong to
// one of the classes in [ErrUnavailable] and its siblings. Only [ErrUnknown]
// leaves open whether the call took effect, and a repeat with the same identity settles that.
package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
)

// Limits of the data API.
const (
	MaxKeyBytes   = command.MaxKeyBytes
	MaxValueBytes = command.MaxValueBytes
	MaxBatchKeys  = router.MaxBatchKeys
	MaxScanLimit  = command.MaxScanLimit
)

// Config configures a Client. Only Endpoints is required.
type Config struct {
	// Endpoints lists some nodes, as URLs or host:port. The client learns the rest from them.
	Endpoints []string
	// ClusterID, if set, is the only cluster that New accepts; `wqkv status` shows it. By default New takes the cluster
	// that the endpoints agree on. Either way the Client then uses no node of any other cluster.
	ClusterID string
	// TLS configures TLS. If it is nil, https endpoints use the system roots and others use no TLS.
	TLS *tls.Config
	// Timeout limits a call whose context has no deadline, and every asynchronous call. Default: 5 s.
	Timeout time.Duration
	// MaxInFlight bounds the unfinished operations, with a further quarter for shards that have few; further ones fail with
	// ErrResourceExhausted. Each KiB of a value counts as one more. Default: 131,072.
	MaxInFlight int
	// LoopCount bounds the goroutines that serve the connections and run the callbacks. The default is one for every
	// four cores. A program that starts its operations from callbacks needs the least CPU time with 1, and a Client per core.
	LoopCount int
	// DisableHedging sends reads to the leader however slow it is. It saves the
	// hedged requests and exposes reads to a slow node, so it is for comparisons
	// only: see journal/client-routing.md.
	DisableHedging bool
}

// Client is a connection pool to one cluster. It is safe for concurrent use.
type Client struct {
	// failureCallbackCount counts the running callbacks of failed asynchronous calls.
	failureCallbackCount atomic.Int32

	router  *router.Router
	timeout time.Duration

	updateMutex  sync.Mutex
	updateQueues map[string]*updateQueue
	updaters     sync.WaitGroup
	closed       chan struct{}
}

// New fetches the cluster map from config.Endpoints and returns a Client. ctx
// limits only that fetch.
func New(ctx context.Context, config Config) (*Client, error) {
	if len(config.Endpoints) == 0 {
		return nil, &Error{Class: ErrInvalidArgument, Message: "Config.Endpoints is empty"}
	}
	if config.Timeout < 0 || config.MaxInFlight < 0 || config.LoopCount < 0 {
		const format = "Config.Timeout is %v, Config.MaxInFlight is %d and Config.LoopCount is %d; none may be negative"
		message := fmt.Sprintf(format, config.Timeout, config.MaxInFlight, config.LoopCount)
		return nil, &Error{Class: ErrInvalidArgument, Message: message}
	}
	clusterID, err := identity.ParseClusterID(config.ClusterID)
	if err != nil {
		return nil, &Error{Class: ErrInvalidArgument, Message: "Config.ClusterID: " + err.Error()}
	}
	if config.Timeout == 0 {
		config.Timeout = router.DefaultTimeout
	}
	c := &Client{
		router: router.New(router.Config{
			Endpoints:      config.Endpoints,
			ClusterID:      clusterID,
			Dialer:         transport.Dialer{TLS: config.TLS},
			Timeout:        config.Timeout,
			MaxInFlight:    config.MaxInFlight,
			LoopCount:      config.LoopCount,
			DisableHedging: config.DisableHedging,
		}),
		timeout:      config.Timeout,
		updateQueues: make(map[string]*updateQueue),
		closed:       make(chan struct{}),
	}
	if _, err := c.router.LoadMap(ctx); err != nil {
		c.router.Close()
		return nil, convertError(err)
	}
	return c, nil
}

// Close ends unfinished calls, with ErrUnknown for writes already sent, and
// releases the connections. A callback or an UpdateFunc must not call it.
func (c *Client) Close() error {
	c.updateMutex.Lock()
	if !c.isClosed() {
		close(c.closed)
	}
	c.updateMutex.Unlock()
	c.router.Close()
	c.updaters.Wait()
	return nil
}

func (c *Client) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}
