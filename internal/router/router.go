// Package router routes commands to the replicas of their shards. It owns the
// client side of the framed protocol: connections, batching, leader discovery,
// hedging, retries and the error classes.
//
// Operations and routes are divided by shard into partitions with one mutex
// each. An operation has no goroutine and no timer: it advances when a response
// arrives, when a connection closes, or when the single tick goroutine finds
// that its wake time has passed. Locks are taken in the order partition,
// session table, connection. Callbacks run with no lock held.
package router

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/placement"
	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/internal/transport"
)

// Defaults for the zero fields of Config.
const (
	DefaultTimeout     = 5 * time.Second
	DefaultMaxInFlight = 1 << 17
	defaultIdleTimeout = time.Minute
)

// tickInterval is the resolution of hedges, retries and deadlines.
const tickInterval = 2 * time.Millisecond

// Config configures a Router. It needs Endpoints or GetMap.
type Config struct {
	// Endpoints are the nodes, as URLs or host:port, that serve the first cluster map.
	Endpoints []string
	// Dialer holds the credentials for connections and map requests.
	Dialer transport.Dialer
	// Dial, if set, replaces Dialer for opening a session with a node.
	Dial func(ctx context.Context, node *placement.Node) (*transport.Conn, error)
	// GetMap, if set, supplies the current map (nil before init), and the router
	// fetches none. It is called for every operation and must not block.
	GetMap func() *placement.Map
	// Timeout limits an operation that has no deadline of its own.
	Timeout time.Duration
	// MaxInFlight bounds the unfinished operations. Each full KiB of a command
	// counts as one more operation, so it also bounds their memory.
	MaxInFlight int
	// IdleTimeout is how long an unused connection stays open.
	IdleTimeout time.Duration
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
	workers   sync.WaitGroup

	partitions [partitionCount]partition
	inFlight   atomic.Int64 // sum of the weights of unfinished operations
	isParked   atomic.Bool  // the tick goroutine waits for unpark
	unpark     chan struct{}

	sessionMutex sync.Mutex
	sessions     map[quorum.NodeID]*session
	unmonitored  []*connection  // opened since the last tick
	baseline     atomicDuration // read latency of the faster nodes

	fetcher     mapFetcher
	unknownIDs  requestIDSet
	batchWindow *batchWindow
}

// New returns a Router. It does no I/O: the map is fetched by LoadMap or by the
// first Do, BatchGet or Scan, and connections are dialed on demand.
func New(config Config) *Router {
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	config.MaxInFlight = cmp.Or(config.MaxInFlight, DefaultMaxInFlight)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, defaultIdleTimeout)
	config.Dialer.TLS = selectTLS(&config)
	r := &Router{
		config:      config,
		startTime:   time.Now(),
		unpark:      make(chan struct{}, 1),
		sessions:    make(map[quorum.NodeID]*session),
		batchWindow: newBatchWindow(),
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	for index := range r.partitions {
		r.partitions[index].router = r
		r.partitions[index].index = uint64(index)
		r.partitions[index].hedgeCredit = maxHedgeCredit
	}
	r.workers.Go(r.runTicks)
	return r
}

// Close ends every unfinished operation with its error class, closes the
// connections and waits for the router's goroutines. A callback must not call it.
func (r *Router) Close() {
	r.sessionMutex.Lock()
	r.cancel()
	r.sessionMutex.Unlock()
	for index := range r.partitions {
		r.partitions[index].close()
	}
	r.workers.Wait()
}

// startWorker runs work on a goroutine that Close waits for, unless the router is closed.
func (r *Router) startWorker(work func()) {
	r.sessionMutex.Lock()
	defer r.sessionMutex.Unlock()
	if r.ctx.Err() == nil {
		r.workers.Go(work)
	}
}

// now returns the monotonic time. It is never zero, which fields use for "unset".
func (r *Router) now() time.Duration { return time.Since(r.startTime) + time.Hour }

// runTicks drives every timeout. With no operation in flight it runs once a
// second, to close idle connections and to probe degraded nodes.
func (r *Router) runTicks() {
	timer := time.NewTimer(tickInterval)
	defer timer.Stop()
	var monitor connectionMonitor
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-timer.C:
		case <-r.unpark:
		}
		now := r.now()
		monitor.checkConnections(r, now)
		for index := range r.partitions {
			r.partitions[index].advanceDue(now)
		}
		// Storing before loading pairs with admit, which adds before it loads.
		r.isParked.Store(true)
		if r.inFlight.Load() > 0 {
			r.isParked.Store(false)
			timer.Reset(tickInterval)
		} else {
			timer.Reset(min(time.Second, r.config.IdleTimeout))
		}
	}
}

// admit reserves weight within MaxInFlight and reports whether it could.
func (r *Router) admit(weight int64) bool {
	if r.inFlight.Add(weight)-weight >= int64(r.config.MaxInFlight) {
		r.inFlight.Add(-weight)
		return false
	}
	if r.isParked.Load() && r.isParked.CompareAndSwap(true, false) {
		notify(r.unpark)
	}
	return true
}

// notify signals a channel of capacity 1 without blocking.
func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

type atomicDuration struct{ value atomic.Int64 }

func (d *atomicDuration) Load() time.Duration       { return time.Duration(d.value.Load()) }
func (d *atomicDuration) Store(value time.Duration) { d.value.Store(int64(value)) }
