package shard

// A node refuses a debit while the credits that it has already sent would delay the new one beyond maxTransitDelay.
// The limits cover all shards of the node, since one link of a large cluster has about one transfer in transit.

import (
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// A credit may be expected to take maxTransitDelay, and 1/transitTimeoutDivisor of the time that its caller has left.
	maxTransitDelay       = 2 * admission.Interval
	transitTimeoutDivisor = 2
	// maxSharedCredits is what one destination adds to Env.sharedCredits, so that a hot or dead one refuses no other's transfers.
	maxSharedCredits = 16
)

// noteCreditSend precedes each Host.SendCredit.
func (e *Env) noteCreditSend(id quorum.ShardID) {
	e.CreditsInFlight++
	credits := &e.getDestination(id).credits
	credits.AddRequest()
	if credits.GetCount() <= maxSharedCredits {
		e.sharedCredits.AddRequest()
	}
}

// NoteCreditResult must get every result, also if its source shard has left the node.
func (e *Env) NoteCreditResult(result *CreditResult) {
	e.CreditsInFlight--
	state := e.getDestination(result.destination)
	if state.credits.GetCount() <= maxSharedCredits {
		e.sharedCredits.RemoveRequest()
	}
	state.credits.RemoveRequest()
	switch {
	case result.Delivery.Sequence == probeSequence:
		return
	case result.status.IsDefinite():
		state.credits.NoteAnswer(result.isCongested, e.Now)
		e.sharedCredits.NoteAnswer(result.isCongested, e.Now)
	case result.isOverloadRefusal():
		state.credits.NoteOverloadRefusal()
		e.sharedCredits.NoteOverloadRefusal()
	default:
		return
	}
	if state.credits.IsMarked() {
		state.congestedAt = e.Now
		e.congestedAt = e.Now
	}
}

func (r *CreditResult) isOverloadRefusal() bool {
	return r.status == command.StatusExhausted && (r.refusal == command.RefusalQueueFull || r.refusal == command.RefusalOverload)
}

// isTransitFull reports whether a debit for the shard id must wait for earlier credits. deadline is its caller's, or 0.
func (e *Env) isTransitFull(id quorum.ShardID, deadline time.Duration) bool {
	delay := maxTransitDelay
	if deadline != 0 {
		delay = min(delay, (deadline-e.Now)/transitTimeoutDivisor)
	}
	state := e.getDestination(id)
	// A destination that has stopped since its last mark is reported as unavailable instead.
	if state.credits.IsMarked() && e.Now-state.congestedAt <= linkStallTimeout && state.credits.ExceedsDelay(delay) {
		return true
	}
	return e.sharedCredits.IsMostlyMarked() && e.Now-e.congestedAt <= linkStallTimeout && e.sharedCredits.ExceedsDelay(delay)
}
