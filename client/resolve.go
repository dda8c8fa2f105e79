package client

import (
	"context"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// ResolveRequest names an earlier write by its key and by one of RequestID and IdempotencyKey.
type ResolveRequest struct {
	// Key is the key of the write, which is From for a Transfer.
	Key            string
	RequestID      RequestID
	IdempotencyKey string
	// FirstSentAt goes with IdempotencyKey, and is not after the write's first send. If it is zero, a write
	// without a record is OutcomeExpired once the key's shard has forgotten any idempotency key.
	FirstSentAt time.Time
}

// Outcome is what has become of a write.
type Outcome string

// The outcomes. The first three are final.
const (
	OutcomeApplied Outcome = "applied"
	// OutcomeRejected means that the write's condition failed.
	OutcomeRejected Outcome = "rejected"
	// OutcomeCanceled means that the write had not arrived, and never takes effect. A new attempt needs a new identity.
	OutcomeCanceled Outcome = "canceled"
	// OutcomePending means that the write is a transfer whose amount is in transit. Ask again.
	OutcomePending Outcome = "pending"
	// OutcomeExpired means that the outcome may have been forgotten.
	OutcomeExpired Outcome = "expired"
)

// ResolveResult is the outcome of a write, with the other fields of its first result.
type ResolveResult struct {
	Outcome Outcome
	// Reason is set if the write was rejected or canceled.
	Reason  Reason
	Version uint64
	Balance int64
}

// Resolve settles a write that has failed, or whose result was lost: it returns the first outcome, or
// cancels the write so that no delayed copy can apply. It needs only the write's identity, so it also
// settles an Update, by the RequestID of its [Error]. After an error, call it again.
// For a hold it describes the opening, never a Capture or a Void.
func (c *Client) Resolve(ctx context.Context, request ResolveRequest) (ResolveResult, error) {
	resolve := preparedWrite{Command: command.Command{
		Kind: command.Resolve, Key: []byte(request.Key), FirstSentMs: convertFirstSend(request.FirstSentAt),
	}}
	if resolve.setIdentity(request.RequestID, request.IdempotencyKey); resolve.err != nil {
		return ResolveResult{}, resolve.err
	}
	result, err := c.router.Do(ctx, &resolve.Command)
	if err != nil {
		return ResolveResult{}, convertError(err)
	}
	return ResolveResult{Outcome(result.GetResolveOutcome()), Reason(result.GetRejection()), result.Version, result.Balance}, nil
}

// convertFirstSend returns firstSentAt in Unix milliseconds, or 0 if it is unset.
func convertFirstSend(firstSentAt time.Time) int64 {
	if firstSentAt.IsZero() {
		return 0
	}
	return firstSentAt.UnixMilli()
}
