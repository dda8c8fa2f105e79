package client

import (
	"context"
	"errors"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// TransferRequest is the request of a Transfer or a Hold. It moves Amount between two different keys, both of which must hold a balance.
type TransferRequest struct {
	From, To string
	// Amount is at least 1.
	Amount int64
	// MinBalance is the lowest balance of From allowed afterward.
	MinBalance int64
	// HoldTimeout is the time after which a hold expires, at most 366 days.
	// [Client.Hold] requires it, and [Client.Transfer] refuses it.
	HoldTimeout time.Duration
	// RequestID is generated if it is zero and IdempotencyKey, which is scoped to From, is empty.
	RequestID      RequestID
	IdempotencyKey string
	// FirstSentAt and Metadata are as in [PutRequest]. The changes of both keys have Metadata.
	FirstSentAt time.Time
	Metadata    string
}

// CaptureRequest names a hold by From and by the identity of its Hold. Exactly one of Amount and CaptureAll is required.
type CaptureRequest struct {
	From           string
	RequestID      RequestID
	IdempotencyKey string
	// Amount is from 1 to the held amount. The rest returns to From.
	Amount *int64
	// CaptureAll captures the whole held amount.
	CaptureAll bool
	// FirstSentAt goes with IdempotencyKey, and is not after the hold's first send. If it is zero and the shard has forgotten
	// any idempotency key or was restored, a hold without a record is not canceled, and the error is [ErrFailedPrecondition].
	FirstSentAt time.Time
	// Metadata is up to MaxMetadataBytes of UTF-8 for the history. That of the call which closes the hold counts.
	Metadata string
}

// VoidRequest names a hold by From and by the identity of its Hold.
type VoidRequest struct {
	From           string
	RequestID      RequestID
	IdempotencyKey string
	// FirstSentAt and Metadata are as in [CaptureRequest].
	FirstSentAt time.Time
	Metadata    string
}

// The reasons for a rejected Transfer or Capture that concern To, and for a Void after such a Capture.
// All of the amount has returned to From.
const (
	ReasonDestinationNotFound   Reason = "destination_not_found"
	ReasonDestinationNotANumber Reason = "destination_not_a_number"
	ReasonDestinationOverflow   Reason = "destination_overflow"
)

// The reasons for a rejected Capture or Void that concern the hold.
const (
	// ReasonHoldNotFound also cancels the hold, if that is still on its way.
	ReasonHoldNotFound Reason = "hold_not_found"
	ReasonHoldExpired  Reason = "hold_expired"
	ReasonHoldVoided   Reason = "hold_voided"
	// ReasonHoldCaptured means that To has the money.
	ReasonHoldCaptured Reason = "hold_captured"
	// ReasonAmountExceedsHold leaves the hold open.
	ReasonAmountExceedsHold Reason = "amount_exceeds_hold"
)

func (r *TransferRequest) prepareTransfer(isHold bool) preparedWrite {
	write := preparedWrite{Command: command.Command{
		Kind: command.Transfer, Key: []byte(r.From), Metadata: []byte(r.Metadata),
		Transfer: command.TransferArguments{Destination: []byte(r.To), Amount: r.Amount, MinBalance: r.MinBalance},
	}}
	write.setIdentity(r.RequestID, r.IdempotencyKey, r.FirstSentAt)
	if isHold {
		write.noteError(write.SetHoldTimeout(r.HoldTimeout))
	} else if r.HoldTimeout != 0 {
		write.noteError(errors.New("HoldTimeout is set in a Transfer; call Hold to open a hold"))
	}
	return write
}

func (r *CaptureRequest) prepareWrite() preparedWrite {
	write := preparedWrite{Command: command.Command{
		Kind: command.Capture, Key: []byte(r.From), Metadata: []byte(r.Metadata),
	}}
	write.setIdentity(r.RequestID, r.IdempotencyKey, r.FirstSentAt)
	write.noteError(write.SetCaptureAmount(r.Amount, r.CaptureAll))
	return write
}

func (r *VoidRequest) prepareWrite() preparedWrite {
	write := preparedWrite{Command: command.Command{
		Kind: command.Void, Key: []byte(r.From), Metadata: []byte(r.Metadata),
	}}
	write.setIdentity(r.RequestID, r.IdempotencyKey, r.FirstSentAt)
	return write
}

// Transfer moves an amount, all or nothing and exactly once, and returns when that is final. It takes no
// lock: a reader can see the debit before the credit, and a debit that is later refunded. The cluster
// finishes a transfer whether or not its caller waits. The result's Balance is that of From.
func (c *Client) Transfer(ctx context.Context, request TransferRequest) (WriteResult, error) {
	return c.write(ctx, request.prepareTransfer(false))
}

// Hold debits From and keeps the amount until a Capture, a Void, or HoldTimeout, which must be positive.
// Only the Capture checks To.
func (c *Client) Hold(ctx context.Context, request TransferRequest) (WriteResult, error) {
	return c.write(ctx, request.prepareTransfer(true))
}

// Capture moves a held amount to the hold's destination. A repeat returns the first outcome.
func (c *Client) Capture(ctx context.Context, request CaptureRequest) (WriteResult, error) {
	return c.write(ctx, request.prepareWrite())
}

// Void returns a held amount to its source. A repeat returns the first outcome.
func (c *Client) Void(ctx context.Context, request VoidRequest) (WriteResult, error) {
	return c.write(ctx, request.prepareWrite())
}
