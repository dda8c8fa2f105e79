package client

import (
	"context"
	"errors"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// MaxLegs bounds the legs of one payment.
const MaxLegs = command.MaxLegs

// Leg moves Amount, which is at least 1, between two different keys of one asset. Both must hold a balance.
type Leg struct {
	From, To string
	Amount   int64
}

func (l Leg) convertToCommand() command.Leg {
	return command.Leg{From: []byte(l.From), To: []byte(l.To), Amount: l.Amount}
}

// TransferRequest is the request of a Transfer or a Hold. It has either From, To and Amount, or Legs.
type TransferRequest struct {
	// From, To and Amount are those of the only [Leg].
	From, To string
	Amount   int64
	// Legs has 1 to MaxLegs elements, which all apply or none. No key both pays and receives. The From of the first
	// stands for From in every other field and request, and every other payer must be an account.
	Legs []Leg
	// MinBalance is the lowest balance of From allowed afterward. For an account it can only tighten the rule.
	MinBalance int64
	// HasMinBalance makes a MinBalance of 0 tighten an account's rule, as every other MinBalance does.
	HasMinBalance bool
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

// CaptureRequest names a hold by From and by the identity of its Hold. Exactly one of Amount, LegAmounts and CaptureAll is required.
type CaptureRequest struct {
	From           string
	RequestID      RequestID
	IdempotencyKey string
	// Amount is for a hold of one leg, from 1 to the held amount. The rest returns to From.
	Amount *int64
	// LegAmounts has an amount for each leg of the hold, from 0 to the leg's, and not all 0. The rest returns to each payer.
	LegAmounts []int64
	// CaptureAll captures the whole held amount.
	CaptureAll bool
	// FirstSentAt goes with IdempotencyKey, and is not after the hold's first send. If it is zero and the shard has forgotten
	// any idempotency key or was restored, a hold without a record is not canceled, and the error is [ErrFailedPrecondition].
	FirstSentAt time.Time
	// ExpiresAt is the first [WriteResult.ExpiresAt] that Hold has returned for this hold. The Capture does not apply from then on.
	// If it is zero and a restore may have lost an earlier one that has passed, the error is [ErrInvalidArgument]. It needs protocol version 6.
	ExpiresAt time.Time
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

// The reasons for a rejected Transfer or Capture that concern a payee, and for a Void after such a Capture.
// Every payer has its money back.
const (
	ReasonDestinationNotFound        Reason = "destination_not_found"
	ReasonDestinationNotANumber      Reason = "destination_not_a_number"
	ReasonDestinationOverflow        Reason = "destination_overflow"
	ReasonDestinationCreditsBlocked  Reason = "destination_credits_blocked"
	ReasonDestinationAccountClosed   Reason = "destination_account_closed"
	ReasonDestinationAboveMaxBalance Reason = "destination_above_max_balance"
	// ReasonAssetMismatch means that the two keys of a leg have different assets.
	ReasonAssetMismatch Reason = "asset_mismatch"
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
	write := preparedWrite{Command: command.Command{Kind: command.Transfer, Metadata: []byte(r.Metadata)}}
	write.setIdentity(r.RequestID, r.IdempotencyKey, r.FirstSentAt)
	var legs []command.Leg
	for _, leg := range r.Legs {
		legs = append(legs, leg.convertToCommand())
	}
	var minBalance *int64
	if r.MinBalance != 0 || r.HasMinBalance {
		minBalance = &r.MinBalance
	}
	write.noteError(write.SetPayment(Leg{r.From, r.To, r.Amount}.convertToCommand(), legs, minBalance))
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
	write.noteError(write.SetCapturedAmounts(r.Amount, r.LegAmounts, r.CaptureAll))
	if !r.ExpiresAt.IsZero() {
		write.noteError(write.SetCaptureExpiry(r.ExpiresAt))
	}
	return write
}

func (r *VoidRequest) prepareWrite() preparedWrite {
	write := preparedWrite{Command: command.Command{
		Kind: command.Void, Key: []byte(r.From), Metadata: []byte(r.Metadata),
	}}
	write.setIdentity(r.RequestID, r.IdempotencyKey, r.FirstSentAt)
	return write
}

// Transfer moves the amounts of its legs, all or nothing and exactly once, and returns when that is final. It takes no
// lock: a reader can see one key's change before another's. The cluster
// finishes a transfer whether or not its caller waits. The result's Balance is that of From.
func (c *Client) Transfer(ctx context.Context, request TransferRequest) (WriteResult, error) {
	return c.write(ctx, request.prepareTransfer(false))
}

// Hold debits the payers and keeps the amounts until a Capture, a Void, or HoldTimeout, which must be positive.
// Only the Capture checks the payees and the assets.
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
