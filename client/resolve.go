package client

import (
	"context"
	"errors"
	"time"
)

// Write is a request that [Client.Resolve] can settle: a [PutRequest], [DeleteRequest], [AddRequest], [CaptureRequest],
// [VoidRequest], [CreateAccountRequest], [UpdateAccountRequest], [UpdateRequest], or a [TransferRequest],
// which stands for a Hold if it has a HoldTimeout.
type Write interface{ prepareResolve() preparedWrite }

func (r PutRequest) prepareResolve() preparedWrite    { return r.prepareWrite().convertToResolve() }
func (r DeleteRequest) prepareResolve() preparedWrite { return r.prepareWrite().convertToResolve() }
func (r AddRequest) prepareResolve() preparedWrite    { return r.prepareWrite().convertToResolve() }
func (r TransferRequest) prepareResolve() preparedWrite {
	return r.prepareTransfer(r.HoldTimeout != 0).convertToResolve()
}
func (r CaptureRequest) prepareResolve() preparedWrite { return r.prepareWrite().convertToResolve() }
func (r VoidRequest) prepareResolve() preparedWrite    { return r.prepareWrite().convertToResolve() }
func (r CreateAccountRequest) prepareResolve() preparedWrite {
	return r.prepareWrite().convertToResolve()
}
func (r UpdateAccountRequest) prepareResolve() preparedWrite {
	return r.prepareWrite().convertToResolve()
}

// convertToResolve refuses a write whose request had no identity, since a new one would be reported as canceled.
func (w preparedWrite) convertToResolve() preparedWrite {
	if w.needsRequestID {
		w.noteError(errors.New("the write has neither RequestID nor IdempotencyKey; a generated RequestID is in its Error"))
	}
	w.Command = w.BuildResolve()
	return w
}

// Outcome is what has become of a write.
type Outcome string

// The outcomes. After each but OutcomePending, no copy of the write applies.
const (
	OutcomeApplied Outcome = "applied"
	// OutcomeRejected means that the write's condition failed.
	OutcomeRejected Outcome = "rejected"
	// OutcomeCanceled means that the write had not arrived, and never takes effect. A new attempt needs a new identity.
	OutcomeCanceled Outcome = "canceled"
	// OutcomePending means that the write is a transfer or a capture whose amount is in transit. Ask again.
	OutcomePending Outcome = "pending"
	// OutcomeExpired means that the outcome may have been forgotten. The write has no further effect, and a new attempt needs a new identity.
	OutcomeExpired Outcome = "expired"
)

// ResolveResult is the outcome of a write, with the other fields of its first result.
type ResolveResult struct {
	Outcome Outcome
	// Reason is set if the write was rejected or canceled.
	Reason  Reason
	Version uint64
	Balance int64
	// ExpiresAt, FailedLegIndex and, for a Transfer, Refunded are as in [WriteResult].
	ExpiresAt      time.Time
	FailedLegIndex int
	Refunded       bool
}

// Resolve settles a write that has failed, or whose result was lost: it returns the first outcome, or cancels the
// write so that no delayed copy can apply. It never applies the write. After an error, call it again.
//
// write is the request as it was sent. If the client generated its request ID, set RequestID from the [Error].
// For an Update, pass the Request of the Error. If the identity was used with other arguments, the error is
// [ErrFailedPrecondition]. A canceled Capture leaves its hold open for a Void, and the reverse.
func (c *Client) Resolve(ctx context.Context, write Write) (ResolveResult, error) {
	if write == nil {
		return ResolveResult{}, &Error{Class: ErrInvalidArgument, Message: "write is nil, expected the original request"}
	}
	resolve := write.prepareResolve()
	if resolve.err != nil {
		return ResolveResult{}, resolve.err
	}
	result, err := c.router.Do(ctx, &resolve.Command)
	if err != nil {
		return ResolveResult{}, convertError(err)
	}
	return ResolveResult{
		Outcome: Outcome(result.GetResolveOutcome()), Reason: Reason(result.GetRejection()), FailedLegIndex: result.GetFailedLegIndex(),
		Version: result.Version, Balance: result.Balance, ExpiresAt: convertExpiresAt(&result), Refunded: result.IsRefunded(),
	}, nil
}
