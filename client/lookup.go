package client

import (
	"context"
	"errors"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// LookupRequest names a write by its key, which for a payment is From, and by exactly one of its identities.
type LookupRequest struct {
	Key            string
	RequestID      RequestID
	IdempotencyKey string
	// FirstSentAt goes with IdempotencyKey, and is not after the write's first send. If it is zero and the shard has
	// forgotten any idempotency key or was restored, a write without a record has [StateExpired]. So has one that was
	// first sent up to 10 minutes after a restore.
	FirstSentAt time.Time
}

// State is the state of a write.
type State string

// The states. A hold that has applied has one of those from StatePending to StateRefundDeferred.
const (
	StateApplied State = "applied"
	// StateRejected means that the write's condition failed.
	StateRejected State = "rejected"
	// StateCanceled means that a Resolve, Capture or Void named the write before it arrived. It never takes effect.
	StateCanceled State = "canceled"
	// StatePending means that a transfer or a capture is debited, and that its end is not known yet. Ask again.
	StatePending  State = "pending"
	StateHeld     State = "held"
	StateCaptured State = "captured"
	// StateVoided means that the amount has returned, by a Void or because the destination refused the Capture.
	StateVoided      State = "voided"
	StateHoldExpired State = "hold_expired"
	// StateRefundDeferred means that the payment has ended unpaid, and that its money returns once the payer's key is a balance with room for it.
	// It then becomes StateVoided, StateHoldExpired or StateRejected.
	StateRefundDeferred State = "refund_deferred"
	// StateNotFound is not final: a delayed copy of the write can still apply, until [Client.Resolve] cancels it.
	StateNotFound State = "not_found"
	// StateExpired means that the write has no record, and that its outcome may have been forgotten.
	StateExpired State = "expired"
)

// LookupResult is the state of a write, with the other fields of its first result.
type LookupResult struct {
	State State
	// Reason is set for [StateRejected], and for [StateVoided] after the destination's refusal.
	Reason  Reason
	Version uint64
	Balance int64
	// ExpiresAt is set for [StateHeld].
	ExpiresAt time.Time
	// FailedLegIndex and Refunded are as in [WriteResult].
	FailedLegIndex int
	Refunded       bool
}

// Lookup reads the state of a write. It is linearizable and changes nothing, so a write that it does not find
// may yet apply. It does not depend on the setting history_retention.
func (c *Client) Lookup(ctx context.Context, request LookupRequest) (LookupResult, error) {
	named := preparedWrite{Command: command.Command{Key: []byte(request.Key)}}
	named.setIdentity(request.RequestID, request.IdempotencyKey, request.FirstSentAt)
	if named.needsRequestID {
		named.noteError(errors.New("both RequestID and IdempotencyKey are empty; expected one of them"))
	}
	if named.err != nil {
		return LookupResult{}, named.err
	}
	result, err := c.router.Do(ctx, new(named.BuildLookup()))
	if err != nil {
		return LookupResult{}, convertError(err)
	}
	answer := result.GetLookupAnswer()
	return LookupResult{
		State:          State(answer.State.String()),
		Reason:         Reason(answer.FormatReason()),
		Version:        answer.Version,
		Balance:        answer.Balance,
		FailedLegIndex: answer.FailedLeg.GetIndex(),
		Refunded:       answer.IsRefunded(),
		ExpiresAt:      convertExpiresAt(&result),
	}, nil
}
