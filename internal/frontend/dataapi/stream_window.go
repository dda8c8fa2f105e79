package dataapi

// A stream's operations start within a window, and otherwise wait in its backlog. A stream is ordered, so the receiver can reach an
// operation of a healthy shard only by queueing or refusing those before it. It therefore applies flow control only where that delays
// no other shard for long, and hides no backlog from a timeout.

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/frontend/h2server"
)

const (
	// windowBytes admits about 4,000 small operations, or 32 with the largest values.
	windowBytes            = 2 << 20
	operationOverheadBytes = 512
	// initialResultBytes is the estimate before the first result. If it is too low, the results still fit the smallest account.
	initialResultBytes = 20 << 10
	// maxBacklogBytes takes about 40,000 small operations. The limit falls toward minBacklogBytes while the server is short of buffers.
	maxBacklogBytes     = 4 << 20
	minBacklogBytes     = 64 << 10
	queuedOverheadBytes = 48
	// maxUnsentResults stops the receiver, because a refusal takes no share of the window.
	maxUnsentResults = windowBytes / operationOverheadBytes
	// stallTimeout exceeds a failover.
	stallTimeout = time.Second
	// A stream is overloaded once its backlog has been full, or an operation has waited, for 1/burstDivisor of a message's timeout.
	burstDivisor = 8
	// minActiveBytes is the part of the window that a stream keeps however late it is read.
	minActiveBytes = windowBytes / 32
	// While the router refuses, a stream never reaches minActiveBytes. Its refusal costs several times that of the stream, which
	// could then never catch up. So each one gets the next shedsPerRefusal late operations refused here.
	shedsPerRefusal = 32
	// startsPerResult lets a deferred flow double in each round trip, and wastes at most one start per result.
	startsPerResult = 2
	// maxDeferralSilence is five checks of the backlog. A retry of every flow at each check cost 100 streams a third of their goodput.
	maxDeferralSilence = 100 * time.Millisecond
)

// flowID separates reads from writes, because a shard can have a quorum for only the former.
// Operations that settle earlier ones do not wait behind new work, as in the router.
type flowID struct {
	shard              quorum.ShardID
	isRead, isSettling bool
}

type flowUsage struct {
	// activeBytes sums the shares of the started operations without a result.
	activeBytes, queuedBytes int
	// untimedCount counts the queued operations whose message has no timeout.
	untimedCount int
}

func (u *flowUsage) addUsage(delta flowUsage, sign int) {
	u.activeBytes += sign * delta.activeBytes
	u.queuedBytes += sign * delta.queuedBytes
	u.untimedCount += sign * delta.untimedCount
}

// streamFlow exists while its flowUsage is not zero.
type streamFlow struct {
	id flowID
	flowUsage
	queue deque.Deque[queuedOperation]
	// answeredAt is the time of the latest definite result, or since which activeBytes is positive. Zero stands for now.
	answeredAt time.Time
	isStalled  bool
	// stalledAt is the latest time at which detectStalls set isStalled.
	stalledAt time.Time
	// isDeferred lasts from a deferral by the router until queue is empty. Meanwhile each start takes one of allowedStartCount.
	isDeferred        bool
	allowedStartCount int
	// silentSince is the first check after the last result or deferral, or zero.
	silentSince time.Time
}

// messageTiming applies to all operations of a message.
type messageTiming struct {
	arrivedAt, deadline time.Time
	// timeout is the message's own, or zero.
	timeout time.Duration
	// lateness is from the time for which the message was unread before arrivedAt.
	lateness h2server.Lateness
}

// isExpired leaves a queued operation half of its time. One that starts later would cost as much, and probably end as unknown.
func (t *messageTiming) isExpired(now time.Time) bool {
	return now.Sub(t.arrivedAt) >= t.deadline.Sub(now)
}

type queuedOperation struct {
	encoded []byte
	*messageTiming
	// hasSmallResult is true if the method returns no value, so that operationOverheadBytes covers its result.
	hasSmallResult bool
}

func (o *queuedOperation) getUsage() flowUsage {
	usage := flowUsage{queuedBytes: queuedOverheadBytes + len(o.encoded)}
	if o.timeout == 0 {
		usage.untimedCount = 1
	}
	return usage
}

// windowShare is held from an operation's start until its result is sent. It is zero for one that never starts.
type windowShare struct {
	flow      *streamFlow
	sizeBytes int
}

// streamWindow reads no clock and is not safe for concurrent use.
type streamWindow struct {
	flows map[flowID]*streamFlow
	// backloggedFlows are those with a queued operation, in the order of their turns.
	backloggedFlows deque.Deque[*streamFlow]
	// responsive and stalled sum the flows by isStalled.
	responsive, stalled flowUsage
	// usedBytes sums all shares.
	usedBytes, unsentCount                  int
	estimatedResultBytes, backlogLimitBytes int
	// fullSince is when the backlog reached its limit. It is zero once half of that is free.
	fullSince time.Time
	// overloadedAt is the latest sign of an overload, such as a refusal.
	overloadedAt time.Time
	// sheddableCount is what remains of shedsPerRefusal.
	sheddableCount int
	// unansweredSince is the answeredAt of the first stalled flow. It is zero once any flow has answered during that stall.
	unansweredSince time.Time
	// blockedUntil ends the flow control that blockReceiver has started.
	blockedUntil time.Time
}

func newStreamWindow() *streamWindow {
	return &streamWindow{flows: map[flowID]*streamFlow{}, estimatedResultBytes: initialResultBytes, backlogLimitBytes: maxBacklogBytes}
}

func (w *streamWindow) getTotal(flow *streamFlow) *flowUsage {
	if flow.isStalled {
		return &w.stalled
	}
	return &w.responsive
}

func (w *streamWindow) addUsage(flow *streamFlow, delta flowUsage, sign int) {
	if flow.flowUsage == (flowUsage{}) {
		w.flows[flow.id] = flow
	}
	w.getTotal(flow).addUsage(delta, sign)
	if flow.addUsage(delta, sign); flow.flowUsage == (flowUsage{}) {
		delete(w.flows, flow.id)
	}
}

func (w *streamWindow) setStalled(flow *streamFlow, isStalled bool) {
	w.getTotal(flow).addUsage(flow.flowUsage, -1)
	flow.isStalled = isStalled
	w.getTotal(flow).addUsage(flow.flowUsage, 1)
}

func (w *streamWindow) getFlow(id flowID) *streamFlow {
	if flow := w.flows[id]; flow != nil {
		return flow
	}
	return &streamFlow{id: id}
}

// hasShare does not count stalled flows against the others, however many they are.
func (w *streamWindow) hasShare(flow *streamFlow) bool {
	if flow.isDeferred && flow.allowedStartCount == 0 {
		return false
	}
	usedBytes := w.usedBytes
	if !flow.isStalled {
		usedBytes -= w.stalled.activeBytes
	}
	return admission.HasShare(flow.activeBytes, usedBytes, windowBytes)
}

func (w *streamWindow) canStart(flow *streamFlow) bool {
	return flow.queue.Len() == 0 && w.hasShare(flow)
}

func (w *streamWindow) takeShare(flow *streamFlow, operation *queuedOperation, now time.Time) windowShare {
	if flow.activeBytes == 0 {
		flow.answeredAt = now
	}
	share := windowShare{flow, operationOverheadBytes + len(operation.encoded)}
	if !operation.hasSmallResult {
		share.sizeBytes += w.estimatedResultBytes
	}
	w.usedBytes += share.sizeBytes
	w.addUsage(flow, flowUsage{activeBytes: share.sizeBytes}, 1)
	return share
}

// noteAnswer takes the size of a definite result.
func (w *streamWindow) noteAnswer(flow *streamFlow, sizeBytes int) {
	// The estimate rises at once and falls slowly: one that is too high only costs throughput.
	w.estimatedResultBytes = max(sizeBytes, w.estimatedResultBytes*7/8)
	if w.unansweredSince = (time.Time{}); flow.stalledAt.IsZero() {
		w.blockedUntil = time.Time{} // Stalled flows recover one by one, so only a healthy one ends the flow control.
	}
	w.setStalled(flow, false)
	flow.answeredAt = time.Time{} // detectStalls dates it, which saves a clock reading per result
}

// addResult counts an unsent result.
func (w *streamWindow) addResult(share windowShare) {
	if w.unsentCount++; share.flow != nil {
		w.addUsage(share.flow, flowUsage{activeBytes: share.sizeBytes}, -1)
		share.flow.allowedStartCount += startsPerResult
		share.flow.silentSince = time.Time{}
	}
}

// releaseResults takes the count and the shares of results that have been sent.
func (w *streamWindow) releaseResults(resultCount, shareBytes int) {
	w.unsentCount -= resultCount
	w.usedBytes -= shareBytes
}

func (w *streamWindow) detectStalls(now time.Time) {
	for _, flow := range w.flows {
		if flow.answeredAt.IsZero() {
			flow.answeredAt = now
		} else if flow.activeBytes > 0 && now.Sub(flow.answeredAt) >= stallTimeout {
			if w.stalled == (flowUsage{}) {
				w.unansweredSince, w.blockedUntil = flow.answeredAt, time.Time{}
			}
			w.setStalled(flow, true)
			flow.stalledAt = now
		}
	}
}

// adjustBacklogLimit takes small steps, so that a full backlog stays above half of its limit.
func (w *streamWindow) adjustBacklogLimit(hasSpareMemory bool) {
	if hasSpareMemory {
		w.backlogLimitBytes = min(w.backlogLimitBytes+minBacklogBytes/2, maxBacklogBytes)
	} else {
		w.backlogLimitBytes = max(min(w.backlogLimitBytes, max(w.responsive.queuedBytes, w.stalled.queuedBytes))*7/8, minBacklogBytes)
	}
}

func (w *streamWindow) isOverloaded(timeout time.Duration, now time.Time) bool {
	return timeout > 0 && (now.Sub(w.overloadedAt) < admission.BurstDelay || !w.fullSince.IsZero() && now.Sub(w.fullSince) >= timeout/burstDivisor)
}

// shedOperation reports whether to refuse an operation so that the receiver catches up. A server without spare CPU time never fills the window.
func (w *streamWindow) shedOperation(timing *messageTiming, isSettling bool) bool {
	isShed := timing.lateness.MustRefuse(isSettling) && (timing.lateness == h2server.Expired || w.responsive.activeBytes >= minActiveBytes || w.sheddableCount > 0)
	if isShed {
		w.overloadedAt = timing.arrivedAt
		w.sheddableCount = max(w.sheddableCount-1, 0)
	}
	return isShed
}

// noteRefusal records that the router has refused a started operation for overload.
func (w *streamWindow) noteRefusal() { w.sheddableCount = shedsPerRefusal }

// canReceive reports whether to read the message after one with timeout.
func (w *streamWindow) canReceive(timeout time.Duration, now time.Time) bool {
	return w.unsentCount < maxUnsentResults && w.responsive.untimedCount == 0 && (w.stalled.untimedCount == 0 || !now.Before(w.blockedUntil)) &&
		(w.responsive.queuedBytes < w.backlogLimitBytes || w.isOverloaded(timeout, now))
}

// blockReceiver reports whether flow control replaces a refusal by the full backlog of the stalled flows. That lets a bulk job outlast
// a brief stall of all its shards. A healthy shard's operation may be unread, so it ends half a timeout after the start of the stall.
func (w *streamWindow) blockReceiver(timing *messageTiming) bool {
	end := w.unansweredSince.Add(timing.deadline.Sub(timing.arrivedAt) / 2)
	if timing.timeout > 0 || w.unansweredSince.IsZero() || !timing.arrivedAt.Before(end) {
		return false
	}
	w.blockedUntil = end
	return true
}

// admitToBacklog reports whether operation may be queued. A message may exceed the limit wherever canReceive stops the next one.
func (w *streamWindow) admitToBacklog(flow *streamFlow, operation *queuedOperation) bool {
	if flow.isStalled {
		return admission.HasShare(flow.queuedBytes, w.stalled.queuedBytes, w.backlogLimitBytes) || w.blockReceiver(operation.messageTiming)
	}
	// Only a flow with a standing queue is refused, so that the admitted operations wait briefly and a burst to a healthy shard passes.
	isRefused := flow.queue.Len() > 0 && w.isOverloaded(operation.timeout, operation.arrivedAt) &&
		(operation.arrivedAt.Sub(flow.queue.Front().arrivedAt) >= admission.OverloadDelay || flow.queuedBytes*w.backloggedFlows.Len() >= w.backlogLimitBytes)
	if isRefused {
		w.overloadedAt = operation.arrivedAt
	}
	return !isRefused
}

func (w *streamWindow) enqueueOperation(flow *streamFlow, operation queuedOperation) {
	if flow.queue.Len() == 0 {
		w.backloggedFlows.PushBack(flow)
	}
	operation.encoded = slices.Clone(operation.encoded) // It would retain its whole message.
	flow.queue.PushBack(operation)
	if w.addUsage(flow, operation.getUsage(), 1); w.fullSince.IsZero() && w.responsive.queuedBytes >= w.backlogLimitBytes {
		w.fullSince = operation.arrivedAt
	}
}

// deferOperation undoes takeShare, and makes operation the first of its flow's queue.
func (w *streamWindow) deferOperation(share windowShare, operation queuedOperation) {
	flow := share.flow
	w.enqueueOperation(flow, operation)
	flow.queue.Rotate(-1)
	w.addUsage(flow, flowUsage{activeBytes: share.sizeBytes}, -1)
	w.usedBytes -= share.sizeBytes
	flow.isDeferred = true
	flow.allowedStartCount = 0
	flow.silentSince = time.Time{}
}

// allowRetries lets each deferred flow that expects no result start an operation: other calls of its connection have filled the router's queue.
// It ends a deferral that has had no result for maxDeferralSilence, since the started operations may wait for another shard.
func (w *streamWindow) allowRetries(now time.Time) {
	for flow := range w.backloggedFlows.Iter() {
		switch {
		case !flow.isDeferred || flow.allowedStartCount > 0:
		case flow.activeBytes == 0:
			flow.allowedStartCount = 1
		case flow.silentSince.IsZero():
			flow.silentSince = now
		case now.Sub(flow.silentSince) >= maxDeferralSilence:
			flow.isDeferred = false
		}
	}
}

// noteWait takes an operation that leaves the backlog to start. A wait that a stall has caused is no overload.
func (w *streamWindow) noteWait(flow *streamFlow, timing *messageTiming, now time.Time) {
	if timing.timeout > 0 && flow.stalledAt.Before(timing.arrivedAt) && now.Sub(timing.arrivedAt) >= timing.timeout/burstDivisor {
		w.overloadedAt = now
	}
}

// dequeuedOperation must be refused if it has no share.
type dequeuedOperation struct {
	queuedOperation
	share windowShare
}

// dequeueOperations fills batch, up to its capacity, with operations that can start or have expired. The flows take turns.
func (w *streamWindow) dequeueOperations(batch []dequeuedOperation, now time.Time) []dequeuedOperation {
	for blockedCount := 0; blockedCount < w.backloggedFlows.Len() && len(batch) < cap(batch); {
		flow := w.backloggedFlows.PopFront()
		next := dequeuedOperation{queuedOperation: flow.queue.Front()}
		if isExpired := next.isExpired(now); isExpired || w.hasShare(flow) {
			if !isExpired {
				next.share = w.takeShare(flow, &next.queuedOperation, now)
				flow.allowedStartCount--
				w.noteWait(flow, next.messageTiming, now)
			}
			flow.queue.PopFront()
			w.addUsage(flow, next.getUsage(), -1)
			batch, blockedCount = append(batch, next), 0
		} else {
			blockedCount++
		}
		if flow.queue.Len() > 0 {
			w.backloggedFlows.PushBack(flow)
		} else {
			flow.isDeferred = false
		}
	}
	if w.responsive.queuedBytes < w.backlogLimitBytes/2 {
		w.fullSince = time.Time{}
	}
	return batch
}
