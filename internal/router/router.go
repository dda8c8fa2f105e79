// Package router routes commands to the replicas of their shards. Package core makes every
// decision; this package gives it sockets, a clock and goroutines, fetches the cluster map,
// and builds the blocking and multi-key calls on it.
package router

import (
	"cmp"
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router/core"
)

// DefaultMaxInFlight is the default of Config.MaxInFlight.
const DefaultMaxInFlight = 1 << 17

// Config configures a Router. It needs Endpoints or GetMap.
type Config struct {
	// Endpoints are the nodes, as URLs or host:port, that serve the first cluster map.
	Endpoints []string
	// ClusterID, if set, is the only cluster whose map is accepted.
	ClusterID identity.ClusterID
	// Dialer contains the credentials for connections and map requests.
	Dialer transport.Dialer
	// Dial, if set, replaces Dialer for opening a session with a node.
	Dial func(ctx context.Context, node *placement.Node) (*transport.Conn, error)
	// GetMap, if set, supplies the current map (nil before init), and the router
	// fetches none. It is called for every operation and must not block.
	GetMap func() *placement.Map
	// Timeout limits an operation that has no deadline of its own.
	Timeout time.Duration
	// MaxInFlight bounds the unfinished operations. Each full KiB of a command
	// counts as one more operation, so it also bounds their memory. See admission.HasShare for the reserve.
	MaxInFlight int
	// IdleTimeout is how long an unused connection stays open.
	IdleTimeout time.Duration
	// LoopCount bounds the goroutines that serve the connections. 0 selects one for every four cores. With 1, an operation
	// that a callback or RunOnLoop submits stays on one core, but that core limits the router: see journal/client-cpu.md.
	LoopCount int
	// DisableHedging sends reads to the leader however slow it is, one attempt at
	// a time. It saves the hedges, at most a fifth of the reads, and exposes reads
	// to a slow node, so it is for comparisons only: see journal/client-routing.md.
	DisableHedging bool
}

// Router is safe for concurrent use.
type Router struct {
	config    Config
	startTime time.Time
	ctx       context.Context // ends on Close
	cancel    context.CancelFunc
	// workerMutex orders startWorker with the cancellation of ctx.
	workerMutex sync.Mutex
	workers     sync.WaitGroup

	core          *core.Core
	loops         loopSet
	tickRequests  chan struct{}
	fetcher       mapFetcher
	watcher       mapWatcher
	batchWindow   *batchWindow
	batchQueue    *batchQueue
	stoppedShards stoppedShardCache
	watchPool     *semaphore.Weighted
}

// New returns a Router. It does no I/O: the map is fetched by LoadMap or by the
// first Do, BatchGet or Scan, and connections are dialed on demand.
func New(config Config) *Router {
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	config.MaxInFlight = cmp.Or(config.MaxInFlight, DefaultMaxInFlight)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, defaultIdleTimeout)
	config.LoopCount = cmp.Or(config.LoopCount, max(runtime.GOMAXPROCS(0)/coresPerLoop, 1))
	config.Dialer.TLS = selectTLS(&config)
	r := &Router{
		config:       config,
		startTime:    time.Now(),
		tickRequests: make(chan struct{}, 1),
		batchWindow:  newBatchWindow(),
		watchPool:    semaphore.NewWeighted(watchPoolBytes),
	}
	r.batchQueue = &batchQueue{window: r.batchWindow, maxQueuedCalls: config.MaxInFlight, keyLimit: maxActiveBatchKeys}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	coreConfig := core.Config{
		MaxInFlight: config.MaxInFlight, IdleTimeout: config.IdleTimeout, DisableHedging: config.DisableHedging, Seed: rand.Uint64(),
	}
	if config.GetMap == nil { // a node's clock counts already, and must not refuse a Capture by itself
		coreConfig.ReadUnixMs = func() int64 { return time.Now().UnixMilli() }
	}
	r.core = core.New(coreConfig, coreHost{r})
	r.workers.Go(r.runTicks)
	return r
}

// Close ends every unfinished operation with its error class, closes the
// connections and waits for the router's goroutines. A callback must not call it.
func (r *Router) Close() {
	r.workerMutex.Lock()
	r.cancel()
	r.workerMutex.Unlock()
	r.core.Close()
	r.workers.Wait()
}

// startWorker runs work on a goroutine that Close waits for, or returns false if the router is closed.
func (r *Router) startWorker(work func()) bool {
	r.workerMutex.Lock()
	defer r.workerMutex.Unlock()
	if r.ctx.Err() != nil {
		return false
	}
	r.workers.Go(work)
	return true
}

// now returns the monotonic time of the core.
func (r *Router) now() time.Duration { return time.Since(r.startTime) + core.MinTime }

func (r *Router) runTicks() {
	timer := time.NewTimer(core.TickInterval)
	defer timer.Stop()
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-timer.C:
		case <-r.tickRequests:
		}
		timer.Reset(r.core.Tick(r.now()))
		r.watchMap(r.now())
	}
}

// coreHost implements core.Host. GetMap is the Router's.
type coreHost struct{ *Router }

func (h coreHost) StartDial(session *core.Session) { h.startWorker(func() { h.runSession(session) }) }
func (h coreHost) NoteStaleMap()                   { h.requestMapRefresh(urgentRefreshInterval) }
func (h coreHost) ResumeTicks()                    { notify(h.tickRequests) }

// notify signals a channel of capacity 1 without blocking.
func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
