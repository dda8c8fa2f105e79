package coordinator

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/ledger"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// No caller waits for a SettleDecisions, so it waits for minSettledDecisions or settlementDelay, and then seldom needs a round of its own.
	minSettledDecisions = 64
	settlementDelay     = 100 * time.Millisecond
	// maxSettledDecisions bounds one such entry.
	maxSettledDecisions = 2048
	// maxRoutineCompletion is negligible beside a retention. A decision that takes longer costs a second record of its outcome.
	maxRoutineCompletion = 5 * time.Second
)

// finishSet has a bit for each of up to ledger.MaxFinishes.
type finishSet uint64

// waiter is a caller whose result is final, and not yet visible on every key.
type waiter[Request any] struct {
	request  Request
	result   command.Result
	deadline time.Duration
}

// completion is the leader's state for one decision.
type completion[Request any] struct {
	id command.AttemptID
	// unacknowledged has the Finishes that may not be committed. Each of them is in inFlight, or in Coordinator.unsentFinishes.
	unacknowledged, inFlight finishSet
	startedAt                time.Duration
	// settleIndex is that of the SettleDecisions that names the decision, or 0.
	settleIndex uint64
	// isReported is true once a caller has received the outcome.
	isReported  bool
	isCongested bool
	// isListed means that Coordinator.completionList has it.
	isListed bool
	waiters  []waiter[Request]
	// timeoutCause is what a waiter gets at its deadline.
	timeoutCause WaitFailure
}

// AwaitFinishes answers request with result once every Finish of decision is committed, or fails it at deadline.
// The Value of result must not change.
func (c *Coordinator[Request]) AwaitFinishes(decision *ledger.Decision, request Request, result *command.Result, deadline time.Duration) {
	awaited := c.completions[decision.ID]
	if awaited == nil {
		awaited = c.startCompletion(decision, true)
	}
	c.listCompletion(awaited)
	awaited.waiters = append(awaited.waiters, waiter[Request]{request, *result, deadline})
	if awaited.unacknowledged == 0 {
		c.answerWaiters(awaited)
	}
}

// MarkInheritedDecisions requires that the applied state has every decision of the earlier terms, and none of this one.
func (c *Coordinator[Request]) MarkInheritedDecisions() {
	state := c.host.GetLedger()
	// No later entry is an earlier leader's SettleDecisions, which would keep adoptDecisions from noticing a new decision.
	maps.DeleteFunc(c.completions, func(id command.AttemptID, tracked *completion[Request]) bool {
		return !tracked.isListed && state.FindDecision(id) == nil
	})
	for decision := range state.IterateDecisions {
		inherited := c.completions[decision.ID]
		if inherited == nil {
			inherited = c.startCompletion(decision, false)
		}
		inherited.timeoutCause = FailureInheritedTimeout
	}
}

// startCompletion queues the Finishes of decision. If isAwaited, it sends at once those that no limit defers.
func (c *Coordinator[Request]) startCompletion(decision *ledger.Decision, isAwaited bool) *completion[Request] {
	started := &completion[Request]{id: decision.ID, startedAt: c.host.GetNow()}
	c.completions[started.id] = started
	c.listCompletion(started)
	for index, finish := range decision.IterateFinishes {
		started.unacknowledged |= 1 << index
		destination := c.host.FindShard(command.HashKey(finish.Key))
		if isAwaited && c.canSend(destination) {
			c.sendFinish(started, decision, index, &finish, destination)
		} else {
			c.unsentFinishes.addFinish(destination, queuedFinish{started.id, index})
		}
	}
	return started
}

func (c *Coordinator[Request]) listCompletion(tracked *completion[Request]) {
	if !tracked.isListed {
		tracked.isListed = true
		c.completionList = append(c.completionList, tracked)
	}
}

func (c *Coordinator[Request]) sendFinish(sent *completion[Request], decision *ledger.Decision, index int, finish *ledger.Finish, destination quorum.ShardID) {
	sent.inFlight |= 1 << index
	snapshotNumber, context := c.host.GetSnapshotNumber(), decision.GetContext()
	c.node.value = command.AppendFinish(c.node.value[:0], snapshotNumber, &finish.PostingChange, context)
	c.sendStep(Tag{Destination: destination, ID: sent.id, purpose: purposeFinish, index: uint8(index)}, command.Finish, finish.Key)
}

func (c *Coordinator[Request]) completeFinish(result *StepResult) {
	sent := c.completions[result.ID]
	if sent == nil {
		return
	}
	// Otherwise an earlier term has sent it, and it is queued or acknowledged.
	wasInFlight := sent.inFlight&(1<<result.index) != 0
	sent.inFlight &^= 1 << result.index
	if result.status != command.StatusOK {
		if wasInFlight {
			c.unsentFinishes.addFinish(result.Destination, queuedFinish{sent.id, int(result.index)})
		}
		return
	}
	sent.unacknowledged &^= 1 << result.index
	sent.isCongested = sent.isCongested || result.isCongested
	if sent.unacknowledged == 0 {
		c.answerWaiters(sent)
		c.listCompletion(sent)
	}
}

// answerWaiters passes the marks of the Finishes on, since only the callers can slow the payments to a busy shard.
func (c *Coordinator[Request]) answerWaiters(finished *completion[Request]) {
	for index := range finished.waiters {
		waiting := &finished.waiters[index]
		waiting.result.IsCongested = waiting.result.IsCongested || finished.isCongested
		c.host.Respond(waiting.request, &waiting.result)
		finished.isReported = true
	}
	finished.waiters = nil
}

func (c *Coordinator[Request]) tickCompletions() {
	state := c.host.GetLedger()
	var finished []*completion[Request]
	c.completionList = slices.DeleteFunc(c.completionList, func(tracked *completion[Request]) bool {
		// An earlier leader's entry can settle it too. That leader had every acknowledgement.
		isSettled := tracked.settleIndex != 0 && tracked.settleIndex <= c.host.GetAppliedIndex() ||
			tracked.unacknowledged != 0 && state.FindDecision(tracked.id) == nil
		if isSettled {
			c.answerWaiters(tracked)
			delete(c.completions, tracked.id)
			return true
		}
		c.expireWaiters(tracked)
		if tracked.unacknowledged == 0 && tracked.settleIndex == 0 {
			finished = append(finished, tracked)
		}
		tracked.isListed = tracked.unacknowledged == 0 || len(tracked.waiters) > 0
		return !tracked.isListed
	})
	c.adoptDecisions(state)
	if len(finished) == 0 || len(finished) < minSettledDecisions && c.host.GetNow()-finished[0].startedAt < settlementDelay {
		return
	}
	for batch := range slices.Chunk(finished, maxSettledDecisions) {
		c.proposeSettlement(batch)
	}
}

// adoptDecisions starts the completions of the decisions that no caller has awaited, such as those of expired holds.
func (c *Coordinator[Request]) adoptDecisions(state *ledger.State) {
	for decision := range state.IterateDecisionsBackward {
		if len(c.completions) >= state.CountDecisions() {
			return
		}
		if c.completions[decision.ID] == nil {
			c.startCompletion(decision, false)
		}
	}
}

func (c *Coordinator[Request]) expireWaiters(tracked *completion[Request]) {
	tracked.waiters = slices.DeleteFunc(tracked.waiters, func(waiting waiter[Request]) bool {
		isExpired := c.host.GetNow() > waiting.deadline
		if isExpired {
			c.host.FailWaiter(waiting.request, tracked.timeoutCause)
		}
		return isExpired
	})
}

func (c *Coordinator[Request]) proposeSettlement(finished []*completion[Request]) {
	value := binary.AppendUvarint(c.node.value[:0], c.snapshotNumber)
	for _, settled := range finished {
		isLate := c.host.GetNow()-settled.startedAt > maxRoutineCompletion
		value = command.SettledDecision{AttemptID: settled.id, IsUnanswered: !settled.isReported || isLate}.AppendTo(value)
	}
	c.node.value = value
	index := c.host.ProposeEntry(&command.Command{Kind: command.SettleDecisions, Value: value})
	for _, settled := range finished {
		settled.settleIndex = index
	}
}
