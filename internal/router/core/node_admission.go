package core

// New work needs a permit of its leader's node too, after that of its lane, and otherwise waits in the node's queue.
// Work that was begun, such as credits, settling requests and uncertain writes, needs none. The queue takes
// a burst. Once that has overflowed, the node is overloaded, and Submit refuses what would wait for long.
// Only the node's marks and refusals are signs of load. Latency is none: a slow network or disk raises it too, and fewer
// requests would not be faster. journal/k330-router-overload.md and journal/k450-lateness-is-no-overload.md have the measurements.

import (
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	nodeQueueFullMessage = "the leader of the key's shard is overloaded: the queue of requests for that node is full"
	// While a node is overloaded, successesPerRetry of its answers pay for one retry of a refused request.
	successesPerRetry = 10
	maxRetryTokens    = 4 * successesPerRetry
)

// nodeAdmission is the admission state of the shards that one node leads. Its mutex is taken after a partition's, and is the last.
// Each entry of its queue is an operation under MaxInFlight, or one that has ended and awaits its turn.
type nodeAdmission struct {
	mutex  sync.Mutex
	window admission.NodeWindow
	queue  admission.Queue[attemptID]
	// isBacklogged mirrors !queue.IsEmpty(), so that an idle queue costs no lock.
	isBacklogged atomic.Bool
	// laneQueuedCount is the number of new operations that wait in the lanes of the shards.
	laneQueuedCount atomic.Int64
	// congestedAt and markedLatency mirror the window's.
	congestedAt, markedLatency atomicDuration
	// awaitedSince is the time of the latest result, or since which permits are in use.
	awaitedSince time.Duration
	// acceptsAllUntil follows the return of a burst that the node has refused in part, before its throughput is known.
	acceptsAllUntil time.Duration
	// timeoutCount attempts have outlived their callers, the latest at timedOutAt, and are still unanswered.
	timeoutCount int
	timedOutAt   time.Duration
	// refusedAt is when the queue last refused an operation.
	refusedAt   atomicDuration
	retryTokens int
}

// nodePermit is the state of an operation. Its node is nil unless it waits for a permit or has one.
type nodePermit struct {
	node         *Session
	waitsForNode bool
}

// isNewWork reports whether request counts against its node's window. Marks on large writes say nothing about the others.
func isNewWork(shard quorum.ShardID, request *command.Command, weight int) bool {
	return shard != quorum.SystemShard && weight == 1 && !request.Kind.IsSettling() && request.Kind != command.Turn &&
		(request.Kind != command.Get || request.Credit.Delivery.Peer == 0)
}

func getSignal(result *command.Result) admission.Signal {
	switch {
	case isOverloadRefusal(result):
		return admission.SignalRefusal
	case result.IsCongested:
		return admission.SignalMark
	}
	return admission.SignalNone
}

func isOverloaded(refusedAt, now time.Duration) bool { return now-refusedAt < admission.BurstDelay }

// computeQueueLimit returns the weight that may wait. Refusing the excess on arrival tells its caller at once.
func computeQueueLimit(throughput *admission.Throughput, isOverloaded bool, timeout time.Duration) int {
	if isOverloaded {
		return throughput.GetMeasuredWeight(min(admission.OverloadDelay, timeout/overloadedQueueDivisor/2))
	}
	return throughput.GetWeight(admission.BurstDelay)
}

// hasPermit requires the mutex. It opens a window for which the evidence is old, so that a pause or a slow quorum after some marks refuses nothing.
func (s *Session) hasPermit(now time.Duration) bool {
	a := &s.admission
	if a.window.HasPermit(now) {
		return true
	}
	conn := s.conn.Load()
	isStale := now-a.window.GetCongestedAt() > a.getLifetime()
	switch {
	// The operations of a failed leader must look for its successor.
	case conn == nil, !a.isOverloaded(now) && (isStale || conn.getHealth() == unresponsive && !conn.mayBeDelayedBySurge()):
		a.window.Open()
	// An overloaded node is often silent too, and an open window would let the whole excess through.
	case isStale:
		a.window.Double(a.getLifetime(), now)
	}
	return a.window.HasPermit(now)
}

// getLifetime returns a duration that exceeds the wait in the node's queue. It is that of a permit, and of the evidence of a congested round.
func (a *nodeAdmission) getLifetime() time.Duration {
	return min(max(permitLifetime, 2*a.markedLatency.Load()), maxPermitLifetime)
}

// getQueueLimit requires the mutex.
func (a *nodeAdmission) getQueueLimit(timeout, now time.Duration) int {
	switch {
	case a.isOverloaded(now):
	case now < a.acceptsAllUntil:
		return maxInFlightLimit
	case a.window.IsRefusedRepeatedly():
		return a.window.Throughput.GetMeasuredWeight(admission.BurstDelay)
	}
	return computeQueueLimit(&a.window.Throughput, a.isOverloaded(now), timeout)
}

// hasQueueShare reports whether the node can take new work of flow.
func (s *Session) hasQueueShare(flow admission.FlowID, timeout, now time.Duration) bool {
	a := &s.admission
	if !a.isBacklogged.Load() {
		return true
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return s.hasPermit(now) && a.window.IsOpen() || a.queue.HasShare(flow, a.getQueueLimit(timeout, now))
}

// hasLaneQueueShare reports whether new work may wait in the queue of a lane, where its flow has flowWeight already.
// The queues of a congested node's shards share one limit, since each alone would take a burst.
func (s *Session) hasLaneQueueShare(flowWeight int, timeout, now time.Duration) bool {
	a := &s.admission
	if flowWeight == 0 || !a.isCongested(now) {
		return true
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return admission.HasShare(flowWeight, int(a.laneQueuedCount.Load()), a.getQueueLimit(timeout, now))
}

// enterLaneQueue counts op, which has started to wait for the permit of its lane.
func (op *operation) enterLaneQueue() {
	if op.isNewWork {
		op.laneQueueNode = op.route.leader
		op.laneQueueNode.admission.laneQueuedCount.Add(1)
	}
}

func (op *operation) leaveLaneQueue() {
	if op.laneQueueNode != nil {
		op.laneQueueNode.admission.laneQueuedCount.Add(-1)
		op.laneQueueNode = nil
	}
}

// acquireNodePermit reports whether op, which has the permit of its lane, may proceed, and otherwise has queued it.
func (p *partition) acquireNodePermit(op *operation, now time.Duration) bool {
	if !op.isNewWork || op.laneID != laneOrdinary || op.node != nil || op.attemptMask != 0 || op.isUncertain && !op.isRead || now < op.retryAt {
		return true
	}
	op.node = op.route.leader
	a := &op.node.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.queue.IsEmpty() && op.node.hasPermit(now) {
		a.acquirePermit(now)
		op.permitExpiresAt = max(op.permitExpiresAt, now+a.getLifetime())
		return true
	}
	a.queue.Push(op.flow, p.buildAttemptID(op, 0), op.weight, now)
	a.isBacklogged.Store(true)
	op.waitsForNode = true
	op.permitExpiresAt = op.deadline
	op.queuedUntil = min(op.computeQueueDeadline(now), now+maxNodeQueueDelay)
	return false
}

// computeQueueDeadline returns when op is refused if it still waits. One that starts just before its deadline costs
// the shard as much as one that finishes. Under overload, a later operation will use the permit better.
func (op *operation) computeQueueDeadline(now time.Duration) time.Duration {
	isNew := op.isNewWork && op.laneID == laneOrdinary
	isRefusing := isNew && (op.route.leader.admission.isOverloaded(now) || isOverloaded(op.getLane().refusedAt, now))
	switch {
	case isRefusing && op.isExcess: // the refused operations may have shorter timeouts, and burstDetector ends this wait in an overload
		return op.getLatestStartTime()
	case isRefusing:
		return min(now+(op.deadline-op.startedAt)/overloadedQueueDivisor, op.getLatestStartTime())
	case isNew && op.sendCount == 0:
		return op.startedAt + (op.deadline-op.startedAt)/2 // for the queues of its lane and its node together
	}
	return now + (op.deadline-now)/2
}

// getLatestStartTime returns until when new work may wait for an overloaded node, and still be likely to finish there.
func (op *operation) getLatestStartTime() time.Duration {
	timeout := op.deadline - op.startedAt
	return op.startedAt + min(max(timeout/burstQueueDivisor, timeout-maxOverloadedLatency), timeout/2)
}

// hasWaitedTooLong also ends the burst that a queue took before the overload was known. An uncertain write can no longer be refused.
func (op *operation) hasWaitedTooLong(now time.Duration) bool {
	return op.queuedUntil != 0 && (now >= op.queuedUntil || !op.isUncertain && now >= op.computeQueueDeadline(now))
}

// getQueueCheckTime returns when to call hasWaitedTooLong again.
func (op *operation) getQueueCheckTime(now time.Duration) time.Duration {
	if op.isExcess {
		return min(op.queuedUntil, now+excessCheckInterval)
	}
	return min(op.queuedUntil, now+(op.deadline-op.startedAt)/burstQueueDivisor)
}

// leaveNodeQueue lets op proceed. Its entry stays in the queue, and is skipped.
func (op *operation) leaveNodeQueue(now time.Duration) {
	op.waitsForNode = false
	op.queuedUntil = 0
	op.dequeuedAt = now
	op.permitExpiresAt = now + op.node.admission.getLifetime()
}

// releaseNodePermit also ends the wait for one. The next response or tick hands the permit on.
func (op *operation) releaseNodePermit() {
	if op.node != nil && !op.waitsForNode {
		op.node.admission.releasePermit()
	}
	op.nodePermit = nodePermit{}
}

// acquirePermit requires the mutex.
func (a *nodeAdmission) acquirePermit(now time.Duration) {
	if a.window.CountPermits() == 0 {
		a.awaitedSince = now
	}
	a.window.AcquirePermit()
}

func (a *nodeAdmission) releasePermit() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.window.ReleasePermit()
}

// noteResult takes the result of an attempt of op that was sent at sentAt. A definite one ends op, so it releases the permit under the same lock.
func (s *Session) noteResult(op *operation, result *command.Result, sentAt, now time.Duration) {
	signal := getSignal(result)
	if signal == admission.SignalNone && !result.Status.IsDefinite() {
		return
	}
	a := &s.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if signal == admission.SignalRefusal && a.window.IsOpen() {
		a.acceptsAllUntil = now + burstMeasurementDelay
	}
	a.noteSignal(signal, sentAt, now)
	if signal != admission.SignalRefusal {
		a.retryTokens = min(a.retryTokens+1, maxRetryTokens)
	}
	if result.Status.IsDefinite() && op.node == s && !op.waitsForNode {
		a.window.ReleasePermit()
		op.nodePermit = nodePermit{}
	}
}

// noteSignal requires the mutex.
func (a *nodeAdmission) noteSignal(signal admission.Signal, sentAt, now time.Duration) {
	a.window.NoteResult(signal, sentAt, now)
	a.awaitedSince = now
	if a.window.GetCongestedAt() != a.congestedAt.Load() {
		a.congestedAt.Store(a.window.GetCongestedAt())
	}
	if a.window.GetMarkedLatency() != a.markedLatency.Load() {
		a.markedLatency.Store(a.window.GetMarkedLatency())
	}
}

// noteTimeout records that an attempt of new work was in flight at its deadline. That alone is no sign of load, since its shard may have stopped.
func (a *nodeAdmission) noteTimeout(now time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if now-a.timedOutAt > maxPermitLifetime {
		a.timeoutCount = 0
	}
	a.timeoutCount++
	a.timedOutAt = now
}

// noteLateResult takes the result of an operation that has ended. Callers with short timeouts get no other results from a full node.
func (a *nodeAdmission) noteLateResult(result *command.Result, now time.Duration) {
	if result.Status == command.StatusRedirect {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.timeoutCount == 0 || now-a.timedOutAt > maxPermitLifetime {
		return // a hedge has won
	}
	a.timeoutCount--
	if isCongested(result) {
		a.noteSignal(admission.SignalLate, now-admission.Interval, now) // the send time is lost
	}
}

// noteExpiry records that an operation has waited in the queue until its queuedUntil.
func (a *nodeAdmission) noteExpiry(now time.Duration) { a.refusedAt.Store(now) }

func (a *nodeAdmission) isOverloaded(now time.Duration) bool {
	return isOverloaded(a.refusedAt.Load(), now)
}

// isCongested reports that most of the node's recent results were marked, or that its queue refuses.
func (a *nodeAdmission) isCongested(now time.Duration) bool {
	return now-a.congestedAt.Load() < a.getLifetime() || a.isOverloaded(now)
}

// takeRetry reports whether new work that the node has refused may be retried. The rest of a burst always may.
func (a *nodeAdmission) takeRetry(now time.Duration) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isOverloaded(now) {
		return true
	}
	if a.retryTokens < successesPerRetry {
		return false
	}
	a.retryTokens -= successesPerRetry
	return true
}

// popOperation acquires a permit for the next entry of the queue, if there are both.
func (s *Session) popOperation(now time.Duration) (id attemptID, isCongested, ok bool) {
	a := &s.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.queue.IsEmpty() || !s.hasPermit(now) {
		return 0, false, false
	}
	id, isCongested = a.queue.Pop(now)
	a.acquirePermit(now)
	a.isBacklogged.Store(!a.queue.IsEmpty())
	return id, isCongested, true
}

// startQueuedOperations hands out the node's free permits. The caller must hold no lock.
func (s *Session) startQueuedOperations(now time.Duration) {
	for s.admission.isBacklogged.Load() {
		id, isCongested, ok := s.popOperation(now)
		if !ok {
			return
		}
		p := &s.core.partitions[id.getPartition()]
		p.mutex.Lock()
		op := p.findOperation(id)
		if op != nil && op.waitsForNode && op.node == s {
			op.isCongested = op.isCongested || isCongested
			op.leaveNodeQueue(now)
			p.advance(op, now)
		} else {
			s.admission.releasePermit()
		}
		p.unlockAndComplete()
	}
}

func (op *operation) noteTimeout(now time.Duration) {
	for pending := range op.iterateAttempts {
		if op.isNewWork && pending.role == rolePrimary {
			pending.conn.session.admission.noteTimeout(now)
		}
	}
}
