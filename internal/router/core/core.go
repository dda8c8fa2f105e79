// Package core is the router's logic: routes, hedges, retries, node health and the error
// classes. It opens no socket, reads no clock, starts no goroutine and draws only from its
// seed, so equal calls in equal order give equal effects. Package router drives it with real
// connections, and package sim with simulated ones.
//
// It is still safe for concurrent use, because one goroutine could not carry a busy client.
// Operations and routes are divided by shard into partitions with one mutex each. An operation
// has no timer: it advances when a response arrives, when a connection closes, or when Tick
// finds that its wake time has passed. Locks are taken in the order partition, session table,
// connection. Callbacks run with no lock taken.
package core

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// MinTime is the lowest value of a now parameter. It makes a zero timestamp older than every timeout.
const MinTime = time.Hour

// Host performs the effects of a Core. Its methods must not block or call back into the Core.
type Host interface {
	// GetMap returns the current cluster map, or nil if there is none yet.
	GetMap() *placement.Map
	// StartDial starts connecting to the session's node. The host later calls Session.Open or Session.FailDial.
	StartDial(session *Session)
	// NoteStaleMap reports that a node has, or may have, a newer cluster map.
	NoteStaleMap()
	// ResumeTicks asks for a Tick now, instead of at the time that the latest Tick returned.
	ResumeTicks()
}

// Config configures a Core. router.Config documents the fields that it shares; here they have no defaults.
type Config struct {
	MaxInFlight    int
	IdleTimeout    time.Duration
	DisableHedging bool
	// Seed determines the jitter of all backoffs.
	Seed uint64
	// ReadUnixMs, unless it is nil, reads the wall clock that each Capture carries.
	ReadUnixMs func() int64
}

// Core is the state of one router.
type Core struct {
	config Config
	host   Host
	// limitMessage explains a refusal by MaxInFlight.
	limitMessage string

	partitions [partitionCount]partition
	// activePartitions has a bit for each partition that needs ticks. It changes under that partition's mutex.
	activePartitions atomic.Uint64
	inFlight         atomic.Int64 // sum of the weights of unfinished operations
	// turnWaiterCount counts those of them that a leader has queued. They need no frequent tick.
	turnWaiterCount   atomic.Int64
	areTicksSuspended atomic.Bool

	sessionMutex            sync.Mutex
	sessions                map[quorum.NodeID]*Session
	unmonitored             []*Connection // opened since the last tick
	monitor                 connectionMonitor
	areMostNodesSilent      atomic.Bool
	starvation              starvationMeter
	surge                   surgeMeter
	burst                   burstDetector
	baseline                atomicDuration // read latency of the faster nodes
	writeMargin, pingMargin silenceMargin
	nodeReadRate            atomic.Int64 // reads per second and connection

	// nextProbeAt paces the probes of all searches.
	nextProbeAt atomicDuration

	copies        copyBudget
	discoveries   sharedDiscoveryBudget
	extraMessages messageBudget
	unknownIDs    requestIDSet
}

// New returns a Core with no connection.
func New(config Config, host Host) *Core {
	config.MaxInFlight = min(config.MaxInFlight, maxInFlightLimit)
	r := &Core{config: config, host: host, sessions: make(map[quorum.NodeID]*Session)}
	r.limitMessage = fmt.Sprintf("the client has reached its limit of %d operations in flight", config.MaxInFlight)
	for index := range r.partitions {
		p := &r.partitions[index]
		p.core, p.index, p.hedgeTokens = r, uint64(index), maxHedgeTokens
		p.random.Seed(config.Seed, p.index)
	}
	return r
}

// Tick drives every timeout, and returns the delay until the next call. Calls must not overlap.
func (r *Core) Tick(now time.Duration) time.Duration {
	delay := r.runTick(now)
	r.starvation.nextTickAt = now + delay
	return delay
}

func (r *Core) runTick(now time.Duration) time.Duration {
	isBacklogged := r.monitor.checkConnections(r, now)
	operationCount := 0
	for mask := r.activePartitions.Load(); mask != 0; mask &= mask - 1 {
		submitted := r.partitions[bits.TrailingZeros64(mask)].advanceDue(now)
		r.monitor.reads.count += submitted.readCount
		operationCount += submitted.operationCount
	}
	r.extraMessages.addOperations(operationCount, now)
	r.surge.noteTick(operationCount, now)
	r.discoveries.setOperationRate(r.surge.getUsualRate())
	if rate, isComplete := r.monitor.reads.takeRate(now); isComplete {
		r.nodeReadRate.Store(rate / int64(max(len(r.monitor.connections), minNodeCount)))
	}
	// Storing before loading pairs with admit, which adds before it loads.
	r.areTicksSuspended.Store(true)
	waiterCount := r.turnWaiterCount.Load()
	// The entries of ended operations would keep a queue full, and its refusals resume no tick.
	if r.inFlight.Load() > waiterCount || isBacklogged {
		r.areTicksSuspended.Store(false)
		if r.baseline.Load() < fastTickInterval {
			return fastTickInterval
		}
		return TickInterval
	}
	if waiterCount > 0 {
		return maxPollInterval
	}
	return min(idleTickInterval, r.config.IdleTimeout)
}

// Close ends every unfinished operation with its error class, and refuses new ones.
func (r *Core) Close() {
	for index := range r.partitions {
		r.partitions[index].close()
	}
}

// CountInFlight returns the number of unfinished operations, weighted as for Config.MaxInFlight.
func (r *Core) CountInFlight() int64 { return r.inFlight.Load() }

// drawBackoff returns a duration from half of limit to limit.
func drawBackoff(random *rand.PCG, limit time.Duration) time.Duration {
	return limit/2 + time.Duration(random.Uint64()%uint64(limit/2+1))
}

type atomicDuration struct{ value atomic.Int64 }

func (d *atomicDuration) Load() time.Duration       { return time.Duration(d.value.Load()) }
func (d *atomicDuration) Store(value time.Duration) { d.value.Store(int64(value)) }
