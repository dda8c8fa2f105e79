package coordinator

import (
	"encoding/binary"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/ledger"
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
	// unacknowledged has the Finishes that may not be committed, and inFlight those of them that are sent.
	unacknowledged, inFlight finishSet
	startedAt                time.Duration
	// settleIndex is that of the SettleDecisions that names the decision, or 0.
	settleIndex uint64
	// isReported is true once a caller has received the outcome.
	isReported  bool
	isCongested bool
	waiters     []waiter[Request]
	// timeoutCause is what a waiter gets at its deadline.
	timeoutCause WaitFailure
}

// AwaitFinishes answers request with result once every Finish of decision is committed, or fails it at deadline.
// The Value of result must not change.
func (c *Coordinator[Request]) AwaitFinishes(decision *ledger.Decision, request Request, result *command.Result, deadline time.Duration) {
	awaited := c.completions[decision.ID]
	if awaited == nil {
		awaited = c.startCompletion(decision)
		c.sendFinishes(awaited, decision)
	}
	awaited.waiters = append(awaited.waiters, waiter[Request]{request, *result, deadline})
	if awaited.unacknowledged == 0 {
		c.answerWaiters(awaited)
	}
}

// MarkInheritedDecisions requires that the applied state has every decision of the earlier terms, and none of this one.
func (c *Coordinator[Request]) MarkInheritedDecisions() {
	for decision := range c.host.GetLedger().IterateDecisions {
		inherited := c.completions[decision.ID]
		if inherited == nil {
			inherited = c.startCompletion(decision)
		}
		inherited.timeoutCause = FailureInheritedTimeout
	}
}

func (c *Coordinator[Request]) startCompletion(decision *ledger.Decision) *completion[Request] {
	started := &completion[Request]{id: decision.ID, startedAt: c.host.GetNow()}
	for index := range decision.IterateFinishes {
		started.unacknowledged |= 1 << index
	}
	c.completions[started.id] = started
	c.completionList = append(c.completionList, started)
	return started
}

// sendFinishes sends those that are neither acknowledged nor in flight, unless a limit defers them, and returns their number.
func (c *Coordinator[Request]) sendFinishes(sent *completion[Request], decision *ledger.Decision) (sentCount int) {
	snapshotNumber, context := c.host.GetSnapshotNumber(), decision.GetContext()
	for index, finish := range decision.IterateFinishes {
		if (sent.unacknowledged&^sent.inFlight)&(1<<index) == 0 {
			continue
		}
		destination := c.host.FindShard(command.HashKey(finish.Key))
		if c.canSend(destination) {
			sent.inFlight |= 1 << index
			sentCount++
			c.node.value = command.AppendFinish(c.node.value[:0], snapshotNumber, &finish.PostingChange, context)
			c.sendStep(Tag{Destination: destination, ID: sent.id, purpose: purposeFinish, index: uint8(index)}, command.Finish, finish.Key)
		}
	}
	return sentCount
}

func (c *Coordinator[Request]) completeFinish(result *StepResult) {
	sent := c.completions[result.ID]
	if sent == nil {
		return
	}
	sent.inFlight &^= 1 << result.index
	if result.status != command.StatusOK {
		return // the next tick sends it again
	}
	sent.unacknowledged &^= 1 << result.index
	sent.isCongested = sent.isCongested || result.isCongested
	if sent.unacknowledged == 0 {
		c.answerWaiters(sent)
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
	c.completionList = slices.DeleteFunc(c.completionList, func(tracked *completion[Request]) bool {
		// An earlier leader's entry can settle it too. That leader had every acknowledgement.
		isSettled := tracked.settleIndex != 0 && tracked.settleIndex <= c.host.GetAppliedIndex() ||
			tracked.unacknowledged != 0 && state.FindDecision(tracked.id) == nil
		if isSettled {
			c.answerWaiters(tracked)
			delete(c.completions, tracked.id)
		}
		return isSettled
	})
	if len(c.completionList) < state.CountDecisions() {
		for decision := range state.IterateDecisions {
			if c.completions[decision.ID] == nil {
				c.startCompletion(decision)
			}
		}
	}
	var finished []*completion[Request]
	resendBudget := maxResendsPerTick
	for _, tracked := range c.completionList {
		c.expireWaiters(tracked)
		if tracked.unacknowledged != tracked.inFlight && resendBudget > 0 {
			resendBudget -= c.resendFinishes(tracked, state)
		}
		if tracked.unacknowledged == 0 && tracked.settleIndex == 0 {
			finished = append(finished, tracked)
		}
	}
	if len(finished) == 0 || len(finished) < minSettledDecisions && c.host.GetNow()-finished[0].startedAt < settlementDelay {
		return
	}
	for batch := range slices.Chunk(finished, maxSettledDecisions) {
		c.proposeSettlement(batch)
	}
}

func (c *Coordinator[Request]) resendFinishes(tracked *completion[Request], state *ledger.State) (sentCount int) {
	if tracked.unacknowledged&^tracked.inFlight == 0 {
		return 0
	}
	return c.sendFinishes(tracked, state.FindDecision(tracked.id))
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
