package payment

import (
	"bytes"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/ledger"
	"bunting.example/wqkv/internal/core/outcome"
)

// FindWriteState answers a Lookup of the write that resolve names, and changes nothing. check must be current.
// If pending is not nil, the write waits for that transfer, and answer holds only once its destination has credited it.
func (s *State) FindWriteState(resolve *command.Command, check command.Check) (answer command.LookupAnswer, pending *Transfer) {
	s.outcomes.BeginCheck(check)
	defer s.outcomes.EndCheck()
	digest := s.outcomes.DigestRequest(resolve, command.HashKey(resolve.Key))
	if s.IsAmbiguous(&digest, resolve.Key) {
		return command.LookupAnswer{State: command.StateExpired}, nil
	}
	first, _, found, isForgettable := s.outcomes.FindEarlierWrite(digest, resolve.FirstSentMs)
	closingID := digest.DeriveClosing()
	closing, _, isClosed := s.outcomes.FindFirstOutcome(&outcome.Digest{Identity: closingID, RequestMs: outcome.Retained})
	open := s.holds.byIdentity[digest.Identity]
	answer = command.LookupAnswer{Version: first.Version, Balance: first.Balance}
	switch {
	case open != nil:
		answer.State = command.StateHeld
		answer.ExpiresAtMs = open.expiresAtMs
	// A closing can outlive the outcome of its hold, and is the better evidence then.
	case isClosed && closing.Reason != command.ReasonExpired:
		answer.State = classifyClosing(closing)
		answer.Reason = closing.Reason
		answer.FailedLeg = closing.FailedLeg
		pending = s.transit.findByIdentity(closingID)
	case isClosed || s.mayBeClosedHold(resolve, digest, first) || first.Reason == command.ReasonExpired || isForgettable && (!found || first.IsPresumedCancellation()):
		answer = command.LookupAnswer{State: command.StateExpired}
	case !found:
		answer.State = command.StateNotFound
	case first.Reason == command.ReasonCanceled:
		answer.State = command.StateCanceled
	case first.Reason != command.ReasonNone:
		answer.State = command.StateRejected
		answer.Reason = first.Reason
		answer.FailedLeg = first.FailedLeg
	default:
		answer.State = command.StateApplied
		pending = s.transit.findByIdentity(digest.Identity)
	}
	isReturned := answer.State == command.StateVoided || answer.State == command.StateHoldExpired || answer.IsRefunded()
	if isReturned && s.hasDeferredRefund(resolve, digest.KeyHash) {
		answer.State = command.StateRefundDeferred
	}
	return answer, pending.share()
}

// hasDeferredRefund reports whether money of the write that resolve names waits to return to its key.
func (s *State) hasDeferredRefund(resolve *command.Command, keyHash uint64) bool {
	for _, refund := range s.holds.refundsByKey.IterateItems(keyHash, ledger.Position{}) {
		if !refund.isDeferredCredit() && bytes.Equal(refund.From, resolve.Key) && new(refund.getOrigin()).HasIdentityOf(resolve) {
			return true
		}
	}
	return false
}

func classifyClosing(closing outcome.First) command.WriteState {
	switch {
	case closing.Fingerprint == expiryFingerprint:
		return command.StateHoldExpired
	case closing.Fingerprint == voidFingerprint || closing.Reason != command.ReasonNone:
		return command.StateVoided
	}
	return command.StateCaptured
}
