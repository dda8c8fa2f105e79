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
	case result.status.IsDefinite():
		state.credits.NoteAnswer(result.isCongested, e.Now)
		e.sharedCredits.NoteAnswer(result.isCongested, e.Now)
	case result.isOverloadRefusal():
		state.credits.NoteOverloadRefusal(e.Now)
		e.sharedCredits.NoteOverloadRefusal(e.Now)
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
	credits := &e.getDestination(id).credits
	switch {
	// A destination that has stopped since its last mark is reported as unavailable instead.
	case credits.IsMarked() && e.Now-credits.GetMarkTime() <= markTimeout && credits.ExceedsDelay(delay):
		return true
	case credits.GetCount() >= minUnmarkedCredits && credits.ExceedsDelay(maxUnmarkedDelay):
		return true
	}
	return e.sharedCredits.IsMostlyMarked() && e.Now-e.sharedCredits.GetMarkTime() <= markTimeout && e.sharedCredits.ExceedsDelay(delay)
}
