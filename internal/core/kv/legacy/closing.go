package legacy

import (
	"math"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
)

// GetHoldFirstSentMs implements payment.LegacyRules. Without a time, the hold is presumed to be recent,
// except from version 3 in a restored shard, which can lack a hold of any age.
func (r *Rules) GetHoldFirstSentMs(firstSentMs int64) int64 {
	if firstSentMs == 0 && (!r.hasVersion3Rules() || !r.Restore.IsRestored()) {
		return math.MaxInt64
	}
	return firstSentMs
}

// CloseMissingHold implements payment.LegacyRules.
func (r *Rules) CloseMissingHold(closing command.Command, digest outcome.Digest) (result command.Result) {
	first, _, found, isForgettable := r.Outcomes.FindEarlierWrite(digest, r.GetHoldFirstSentMs(closing.FirstSentMs))
	hasKey := closing.HasIdempotencyKey()
	switch {
	case r.hasVersion4Rules() && !hasKey && r.mayHaveLostClosing(digest):
		result.SetError(command.StatusExpired, "request_id has no hold, and a restore or idempotency_retention may have removed one that was captured or voided")
		return result
	case (!found || r.hasVersion4Rules() && first.IsPresumedCancellation()) && isForgettable && hasKey:
		result.SetError(command.StatusExpired, "idempotency_key has no hold, and a restore or idempotency_retention may have removed one: "+
			"if it is recent, resend it first or pass its first_sent_at; an older one would apply again, so reconcile it by reading")
		return result
	case !found && !isForgettable:
		cancellation := outcome.First{Reason: command.ReasonCanceled}
		if hasKey && closing.FirstSentMs == 0 && r.Outcomes.GetIdempotencyHorizonMs() > 0 && r.hasVersion3Rules() {
			cancellation.Fingerprint = outcome.PresumedCancellation
		}
		r.Outcomes.RecordOutcome(&digest, cancellation, nil)
	}
	outcome.First{Reason: command.ReasonHoldNotFound}.FillResult(&result)
	return result
}

// mayHaveLostClosing reports whether the request ID of digest, which has no hold and no closing, may have had both.
func (r *Rules) mayHaveLostClosing(digest outcome.Digest) bool {
	first, isPending, found, isForgettable := r.Outcomes.FindEarlierWrite(digest, 0)
	mayHaveOpened := !found && isForgettable || found && !isPending && first.Reason == command.ReasonNone
	return mayHaveOpened && (r.Table.mayHaveForgottenClosing(digest.RequestMs) || r.Restore.IsRestored())
}
