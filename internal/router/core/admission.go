package core

// An operation sends only with a permit of its shard's window, and otherwise waits in the shard's queue, where no tick
// polls it. A shard that answers nothing is in an outage: its operations share one resend per
// interval, and keep a permit only while they expect an answer, so that failing writes block no read.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
)

const queueFullMessage = "the key's shard is overloaded: the queue of requests for it is full"

// routeAdmission is the admission state of one shard.
type routeAdmission struct {
	window     admission.Window
	queue      admission.Queue[attemptID]
	throughput admission.Throughput
	// refusedAt is when the queue was last full.
	refusedAt time.Duration
	// isBacklogged is true while the route is in partition.backloggedRoutes.
	isBacklogged bool
	// weight is the sum of the weights of the unfinished operations.
	weight                      int
	readProgress, writeProgress progress
}

// progress tracks whether a shard answers one class of operations.
type progress struct {
	unfinishedCount int
	// waitingSince is the time of the last answer, or since which unfinishedCount is positive.
	waitingSince time.Duration
	nextResendAt time.Duration
}

func (p *progress) addOperation(now time.Duration) {
	if p.unfinishedCount++; p.unfinishedCount == 1 {
		p.waitingSince = now
	}
}

func (p *progress) isInOutage(now time.Duration) bool { return now-p.waitingSince > outageDelay }

func (op *operation) getProgress() *progress {
	if op.isRead {
		return &op.route.readProgress
	}
	return &op.route.writeProgress
}

// selectFlow separates the requests that settle earlier work from the caller's new work, so that they do not wait behind it.
func selectFlow(caller CallerID, kind command.Kind) admission.FlowID {
	if kind.IsSettling() {
		return admission.FlowID(caller)<<1 | 1
	}
	return admission.FlowID(caller) << 1
}

func (r *route) mustQueue(now time.Duration) bool {
	return !r.queue.IsEmpty() || !r.window.HasPermit(now)
}

// getQueueLimit returns the weight that may wait. Refusing the excess on arrival tells its caller at once.
func (r *route) getQueueLimit(now time.Duration) int {
	if now-r.refusedAt < admission.BurstDelay {
		return r.throughput.GetWeight(admission.OverloadDelay)
	}
	return r.throughput.GetWeight(admission.BurstDelay)
}

// admit reserves weight for a new operation on shardRoute, or returns the cause of its refusal.
func (r *Core) admit(shardRoute *route, flow admission.FlowID, kind command.Kind, weight int, now time.Duration) command.Refusal {
	ownWeight := shardRoute.weight
	if shardRoute.mustQueue(now) {
		if !kind.IsSettling() && !shardRoute.queue.HasShare(flow, shardRoute.getQueueLimit(now)) {
			shardRoute.refusedAt = now
			return command.RefusalQueueFull
		}
		ownWeight = shardRoute.queue.GetFlowWeight(flow)
	}
	if totalWeight := int(r.inFlight.Add(int64(weight))) - weight; !admission.HasShare(ownWeight, totalWeight, r.config.MaxInFlight) {
		r.inFlight.Add(int64(-weight))
		return command.RefusalClientLimit
	}
	shardRoute.weight += weight
	if r.areTicksSuspended.Load() && r.areTicksSuspended.CompareAndSwap(true, false) {
		r.host.ResumeTicks()
	}
	return command.RefusalNone
}

// acquirePermit reports whether op may proceed, and otherwise has queued it.
func (p *partition) acquirePermit(op *operation, now time.Duration) bool {
	shardRoute := op.route
	switch {
	case op.queuedUntil != 0:
		return false
	case op.hasPermit || op.attemptMask != 0:
	case !shardRoute.mustQueue(now):
		op.takePermit()
	default:
		// An operation that starts just before its deadline costs the shard as much as one that finishes.
		op.queuedUntil = now + (op.deadline-now)/2
		shardRoute.queue.Push(op.flow, p.buildAttemptID(op, 0), op.weight, now)
		if !shardRoute.isBacklogged {
			shardRoute.isBacklogged, p.backloggedRoutes = true, append(p.backloggedRoutes, shardRoute)
		}
		return false
	}
	return true
}

func (op *operation) takePermit() {
	op.hasPermit = true
	op.route.window.AcquirePermit()
}

func (op *operation) releasePermit() {
	if op.hasPermit {
		op.hasPermit = false
		op.route.window.ReleasePermit()
	}
}

// startQueuedOperations hands out the free permits of shardRoute. It may release operations, so no loop over p.active may call it.
func (p *partition) startQueuedOperations(shardRoute *route, now time.Duration) {
	for !shardRoute.queue.IsEmpty() && shardRoute.window.HasPermit(now) {
		id, isCongested := shardRoute.queue.Pop(now)
		if op := p.findOperation(id); op != nil {
			op.queuedUntil, op.isCongested = 0, isCongested
			op.takePermit()
			p.advance(op, now)
		}
	}
}

// advanceBackloggedRoutes uses the permits that timeouts and aborts have freed, and those of windows that have grown.
func (p *partition) advanceBackloggedRoutes(now time.Duration) {
	p.backloggedRoutes = slices.DeleteFunc(p.backloggedRoutes, func(shardRoute *route) bool {
		p.startQueuedOperations(shardRoute, now)
		shardRoute.isBacklogged = !shardRoute.queue.IsEmpty()
		return !shardRoute.isBacklogged
	})
}
