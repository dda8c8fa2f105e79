package shard

// A node refuses a debit while the credits that it has already sent would delay the new one beyond maxTransitDelay.
// The limits cover all shards of the node, since one link of a large cluster has about one transfer in transit.
// The steps of payments count as credits; payment_load.go has their limits.

import (
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/coordinator"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// A credit may be expected to take maxTransitDelay, and 1/transitTimeoutDivisor of the time that its caller has left.
	maxTransitDelay       = 2 * admission.Interval
	transitTimeoutDivisor = 2
	// markTimeout is the time after which a link that gets no answer is stalled.
	markTimeout = linkStallTimeout
	// The first mark takes a round trip through the overloaded node. Until then a destination gets minUnmarkedCredits, or those of
	// maxUnmarkedDelay, which covers three delays of 800 ms.
	minUnmarkedCredits = 2048
	maxUnmarkedDelay   = 3 * time.Second
	// maxSharedCredits is what one destination adds to Env.sharedCredits, so that a hot or dead one refuses no other's transfers.
	maxSharedCredits = 16
)

// noteCreditSend precedes each Host.SendCredit.
func (e *Env) noteCreditSend(id quorum.ShardID) {
	e.CreditsInFlight++
	e.addTransitRequest(id)
}

// addTransitRequest counts a credit, or a step of package coordinator, until removeTransitRequest.
func (e *Env) addTransitRequest(id quorum.ShardID) {
	credits := &e.getDestination(id).credits
	credits.AddRequest()
	if credits.GetCount() <= maxSharedCredits {
		e.sharedCredits.AddRequest()
	}
}

// NoteCreditResult must get every result, also if its source shard has left the node.
func (e *Env) NoteCreditResult(result *CreditResult) {
	e.CreditsInFlight--
	e.removeTransitRequest(result.destination)
	if result.Delivery.Sequence != probeSequence {
		e.noteTransitAnswer(result.destination, result.status, result.refusal, result.isCongested)
	}
}

// NoteStepResult must get every result, also if its source shard has left the node.
func (e *Env) NoteStepResult(result *coordinator.StepResult) {
	e.Payments.NoteResult(result, e.Now)
	e.removeTransitRequest(result.Destination)
	status, refusal, isCongested := result.GetStatus()
	e.noteTransitAnswer(result.Destination, status, refusal, isCongested)
}

func (e *Env) removeTransitRequest(id quorum.ShardID) {
	state := e.getDestination(id)
	if state.credits.GetCount() <= maxSharedCredits {
		e.sharedCredits.RemoveRequest()
	}
	state.credits.RemoveRequest()
}

func (e *Env) noteTransitAnswer(id quorum.ShardID, status command.Status, refusal command.Refusal, isCongested bool) {
	state := e.getDestination(id)
	switch {
	case status.IsDefinite():
		state.credits.NoteAnswer(isCongested, e.Now)
		e.sharedCredits.NoteAnswer(isCongested, e.Now)
	case isOverloadRefusal(status, refusal):
		state.credits.NoteOverloadRefusal(e.Now)
		e.sharedCredits.NoteOverloadRefusal(e.Now)
	}
}

func isOverloadRefusal(status command.Status, refusal command.Refusal) bool {
	return status == command.StatusExhausted && (refusal == command.RefusalQueueFull || refusal == command.RefusalOverload)
}

// getTransitDelay returns the time that the credit of a new transfer may be expected to take. deadline is its caller's, or 0.
func (e *Env) getTransitDelay(deadline time.Duration) time.Duration {
	if deadline == 0 {
		return maxTransitDelay
	}
	return min(maxTransitDelay, (deadline-e.Now)/transitTimeoutDivisor)
}

// exceedsTransitDelay reports whether a debit for the shard id must wait for earlier credits. Its own may take delay.
func (e *Env) exceedsTransitDelay(id quorum.ShardID, delay time.Duration) bool {
	credits := &e.getDestination(id).credits
	return credits.GetCount() >= minUnmarkedCredits && credits.ExceedsDelay(maxUnmarkedDelay) || e.exceedsMarkedDelay(id, delay)
}

// exceedsMarkedDelay reports whether marks show that a further request for the shard id would wait for delay behind earlier ones.
func (e *Env) exceedsMarkedDelay(id quorum.ShardID, delay time.Duration) bool {
	credits := &e.getDestination(id).credits
	// A destination that has stopped since its last mark is reported as unavailable instead.
	if credits.IsMarked() && e.Now-credits.GetMarkTime() <= markTimeout && credits.ExceedsDelay(delay) {
		return true
	}
	return e.sharedCredits.IsMostlyMarked() && e.Now-e.sharedCredits.GetMarkTime() <= markTimeout && e.sharedCredits.ExceedsDelay(delay)
}
