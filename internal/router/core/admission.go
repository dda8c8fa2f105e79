package core

// An operation sends only with a permit of its lane's window, and otherwise waits in the lane's queue, where no tick
// polls it. A shard that answers nothing is in an outage: its operations share one resend per interval,
// after an initial burst, and keep a permit only while they expect an answer, so that failing writes block no read.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	queueFullMessage = "the key's shard is overloaded: the queue of requests for it is full"
	// maxLatePermits keeps the resends of a full link's transfers from filling the queue of a new leader.
	// It rises to the completions of maxLateRoundTrip, so that it does not limit a shard that is only slow.
	maxLatePermits   = 1024
	maxLateRoundTrip = 2 * time.Second
	// minLatePermits lets resends drain while new work causes marks.
	minLatePermits = 64
)

// laneID separates operations, so that none waits for a permit whose holder waits for it, or for another shard.
type laneID uint8

const (
	laneOrdinary laneID = iota
	// laneCredit has the credits and the other steps of payments, which transfers and captures wait for.
	laneCredit
	// laneTurn has the callers that wait for a turn, and so for another's write.
	laneTurn
	// laneLate has the operations that have outlived a permit and may wait for another shard, such as transfers to a stopped one.
	laneLate
	// laneSlow has the other operations that have outlived a permit, or are likely to.
	laneSlow
	laneCount
)

func selectLane(request *command.Command) laneID {
	switch {
	case request.Kind == command.Credit || request.Kind.IsPaymentStep():
		return laneCredit
	case request.Kind == command.Turn && request.Turn.Step == command.TurnWait:
		return laneTurn
	case request.Kind == command.ReadFeed || request.Kind == command.ListChanges:
		return laneSlow // a node may defer a page until it has spare CPU time
	}
	return laneOrdinary
}

// selectLateLane returns the lane of an operation whose permit has expired.
func selectLateLane(op *operation) laneID {
	if op.hasTwoCommits || op.kind.NamesEarlierWrite() {
		return laneLate
	}
	return laneSlow
}

type lane struct {
	window     admission.Window
	queue      admission.Queue[attemptID]
	throughput admission.Throughput
	// refusedAt is when the queue was last full.
	refusedAt time.Duration
}

// routeAdmission is the admission state of one shard.
type routeAdmission struct {
	lanes [laneCount]lane
	// isBacklogged is true while the route is in partition.backloggedRoutes.
	isBacklogged bool
	// isReady is true while the route is in partition.readyRoutes.
	isReady bool
	// weight is the sum of the weights of the unfinished operations.
	weight                      int
	readProgress, writeProgress progress
	// nextWriteResendAt paces the resends of writes by writeResendInterval.
	nextWriteResendAt time.Duration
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

// GetOverdueReadAge returns the age from which the latency of shard does not explain an unanswered read.
func (r *Core) GetOverdueReadAge(shard quorum.ShardID) time.Duration {
	p := &r.partitions[shard%partitionCount]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	latency := r.baseline.Load()
	if conn := p.getRoute(r.host.GetMap(), shard).leader.conn.Load(); conn != nil {
		latency = max(latency, conn.readLatency.Load())
	}
	return computeHedgeDelay(latency)
}

// GetRoundTrip returns the latest estimate for the node of the presumed leader of shard, or 0 without a connection.
func (r *Core) GetRoundTrip(shard quorum.ShardID) time.Duration {
	p := &r.partitions[shard%partitionCount]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := int(shard / partitionCount)
	if index >= len(p.routes) || p.routes[index] == nil {
		return 0
	}
	return p.routes[index].leader.getRoundTrip()
}

// FindReadOutages returns the shards that have left all reads unanswered for outageDelay.
func (r *Core) FindReadOutages(now time.Duration) map[quorum.ShardID]bool {
	shards := map[quorum.ShardID]bool{}
	for index := range r.partitions {
		p := &r.partitions[index]
		p.mutex.Lock()
		for _, shardRoute := range p.routes {
			if shardRoute != nil && shardRoute.readProgress.unfinishedCount > 0 && shardRoute.readProgress.isInOutage(now) {
				shards[shardRoute.shard] = true
			}
		}
		p.mutex.Unlock()
	}
	return shards
}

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

func (op *operation) getLane() *lane { return &op.route.lanes[op.laneID] }

func (r *route) hasPermit(id laneID, now time.Duration) bool {
	l := &r.lanes[id]
	if (id == laneLate || id == laneSlow) && l.window.CountPermits() < minLatePermits {
		return true
	}
	return l.window.HasPermit(now) && (id != laneLate || l.window.CountPermits() < max(maxLatePermits, l.throughput.GetWeight(maxLateRoundTrip)))
}

func (r *route) mustQueue(id laneID, now time.Duration) bool {
	return !r.lanes[id].queue.IsEmpty() || !r.hasPermit(id, now)
}

func (l *lane) getQueueLimit(timeout, now time.Duration) int {
	return computeQueueLimit(&l.throughput, isOverloaded(l.refusedAt, now), timeout)
}

// refuseQueuedOperation ends op, which has waited until its queuedUntil.
func (p *partition) refuseQueuedOperation(op *operation, now time.Duration) {
	message := queueFullMessage
	if op.waitsForNode {
		op.node.admission.noteExpiry(now)
		message = nodeQueueFullMessage
	} else {
		op.getLane().refusedAt = now
	}
	p.fail(op, command.StatusExhausted, command.RefusalQueueFull, message)
}

// queueLimitID names a limit on the operations that wait for a permit.
type queueLimitID uint8

const (
	limitNone queueLimitID = iota
	limitLane
	limitNode
	// limitLanesOfNode is the one that the lanes of a congested node's shards share.
	limitLanesOfNode
)

// findReachedLimit returns the limit that a new operation of flow in the lane id would exceed.
func (r *route) findReachedLimit(id laneID, flow admission.FlowID, mayOverfillQueue, isNewWork bool, timeout, now time.Duration) queueLimitID {
	l := &r.lanes[id]
	switch {
	case isNewWork && !r.leader.hasQueueShare(flow, timeout, now):
		return limitNode
	case !r.mustQueue(id, now):
	case !mayOverfillQueue && !l.queue.HasShare(flow, l.getQueueLimit(timeout, now)):
		return limitLane
	case isNewWork && !r.leader.hasLaneQueueShare(l.queue.GetFlowWeight(flow), timeout, now):
		return limitLanesOfNode
	}
	return limitNone
}

// noteQueueRefusal marks the queue whose limit has refused an operation as overloaded.
func (r *route) noteQueueRefusal(limit queueLimitID, id laneID, now time.Duration) {
	if limit == limitLane {
		r.lanes[id].refusedAt = now
	} else {
		r.leader.admission.refusedAt.Store(now)
	}
}

// admit reserves weight for a new operation on shardRoute, or returns false if MaxInFlight leaves it no share.
func (r *Core) admit(shardRoute *route, id laneID, flow admission.FlowID, weight int, now time.Duration) bool {
	ownWeight := shardRoute.weight
	if shardRoute.mustQueue(id, now) {
		ownWeight = shardRoute.lanes[id].queue.GetFlowWeight(flow)
	}
	if totalWeight := int(r.inFlight.Add(int64(weight))) - weight; !admission.HasShare(ownWeight, totalWeight, r.config.MaxInFlight) {
		r.inFlight.Add(int64(-weight))
		return false
	}
	shardRoute.weight += weight
	if r.areTicksSuspended.Load() && r.areTicksSuspended.CompareAndSwap(true, false) {
		r.host.ResumeTicks()
	}
	return true
}

// acquirePermit reports whether op may proceed, and otherwise has queued it.
func (p *partition) acquirePermit(op *operation, now time.Duration) bool {
	shardRoute := op.route
	if op.isUncertain && !op.isRead && op.laneID == laneOrdinary && op.queuedUntil == 0 && op.permitExpiresAt == 0 {
		op.laneID = selectLateLane(op) // so that it does not wait behind new work
	}
	switch {
	case op.queuedUntil != 0:
		return false
	case op.permitExpiresAt != 0 || op.attemptMask != 0:
	case !shardRoute.mustQueue(op.laneID, now):
		op.takePermit(now)
	default:
		op.queuedUntil = op.computeQueueDeadline(now)
		// An uncertain write has cost the shard already, and can no longer be refused.
		if op.isUncertain && !op.isRead {
			op.queuedUntil = op.deadline
		}
		op.getLane().queue.Push(op.flow, p.buildAttemptID(op, 0), op.weight, now)
		op.enterLaneQueue()
		if !shardRoute.isBacklogged {
			shardRoute.isBacklogged, p.backloggedRoutes = true, append(p.backloggedRoutes, shardRoute)
		}
		return false
	}
	return true
}

// takePermit sets no expiry in the other lanes, whose windows must bound the resends of a long backlog.
func (op *operation) takePermit(now time.Duration) {
	if op.permitExpiresAt = op.deadline; op.laneID == laneOrdinary {
		op.permitExpiresAt = now + permitLifetime
	}
	op.getLane().window.AcquirePermit()
}

func (p *partition) releasePermit(op *operation) {
	if op.permitExpiresAt == 0 {
		return
	}
	op.permitExpiresAt = 0
	op.getLane().window.ReleasePermit()
	op.releaseNodePermit()
	if op.route.isBacklogged && !op.route.isReady {
		op.route.isReady = true
		p.readyRoutes = append(p.readyRoutes, op.route)
	}
}

// releaseUnusedPermit frees the permit of an operation that is in no node's queue.
func (p *partition) releaseUnusedPermit(op *operation, now time.Duration) {
	switch {
	case op.permitExpiresAt == 0 || op.waitsForNode:
	// An operation with a final status only waits for a former leader, which may be silent until the deadline.
	case op.hasFinalStatus, op.getProgress().isInOutage(now) && !op.isAnswerExpected():
		p.releasePermit(op)
	case now >= op.permitExpiresAt:
		p.releasePermit(op)
		op.getLane().throughput.AddCompletion(op.weight, now)
		// No node queues a read for so long without answering others, so the shard waits for a quorum.
		if op.isRead && op.getProgress().isInOutage(now) {
			op.getLane().window.NoteStall(now)
		}
		op.laneID = selectLateLane(op)
	}
}

// startQueuedOperations hands out the free permits of shardRoute, and reports whether operations still wait.
// It may release operations, so no loop over p.active may call it.
func (p *partition) startQueuedOperations(shardRoute *route, now time.Duration) (isBacklogged bool) {
	if !shardRoute.isBacklogged {
		return false
	}
	for index := range laneCount {
		l := &shardRoute.lanes[index]
		for !l.queue.IsEmpty() && shardRoute.hasPermit(index, now) {
			id, isCongested := l.queue.Pop(now)
			if op := p.findOperation(id); op != nil {
				op.queuedUntil, op.dequeuedAt, op.isCongested = 0, now, isCongested
				op.leaveLaneQueue()
				op.takePermit(now)
				p.advance(op, now)
			}
		}
		isBacklogged = isBacklogged || !l.queue.IsEmpty()
	}
	return isBacklogged
}

// advanceBackloggedRoutes uses the permits that timeouts and aborts have freed, and those of windows that have grown.
func (p *partition) advanceBackloggedRoutes(now time.Duration) {
	for len(p.readyRoutes) > 0 {
		last := len(p.readyRoutes) - 1
		shardRoute := p.readyRoutes[last]
		p.readyRoutes = p.readyRoutes[:last]
		shardRoute.isReady = false
		p.startQueuedOperations(shardRoute, now)
	}
	if now < p.backlogCheckAt {
		return
	}
	p.backlogCheckAt = now + backlogCheckInterval
	p.backloggedRoutes = slices.DeleteFunc(p.backloggedRoutes, func(shardRoute *route) bool {
		shardRoute.isBacklogged = p.startQueuedOperations(shardRoute, now)
		return !shardRoute.isBacklogged
	})
}
