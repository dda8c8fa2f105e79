package client

import (
	"context"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router"
)

// Limits of history.
const (
	MaxMetadataBytes    = command.MaxMetadataBytes
	MaxListChangesLimit = command.MaxListChangesLimit
)

// ChangeKind says what has caused a change. A later release may add kinds.
type ChangeKind string

// The kinds from ChangeTransferOut on are the steps of payments.
const (
	ChangePut           ChangeKind = "put"
	ChangeDelete        ChangeKind = "delete"
	ChangeAdd           ChangeKind = "add"
	ChangeImport        ChangeKind = "import"
	ChangeCreateAccount ChangeKind = "create_account"
	ChangeTransferOut   ChangeKind = "transfer_out"
	// ChangeTransferIn credits the destination of a transfer or of a capture.
	ChangeTransferIn ChangeKind = "transfer_in"
	ChangeHold       ChangeKind = "hold"
	// ChangeCapture is on the hold's source. Its Delta is the part that was not captured, which may be 0.
	ChangeCapture     ChangeKind = "capture"
	ChangeVoid        ChangeKind = "void"
	ChangeHoldExpired ChangeKind = "hold_expired"
	// ChangeRefund returns money that its destination has refused, or that its source could not take back earlier.
	ChangeRefund ChangeKind = "refund"
	// ChangeWriteOff ends a transfer that was in doubt after a rollback. Its Delta is 0.
	ChangeWriteOff ChangeKind = "write_off"
)

// Change is one change of one key. Resends cause none. Nor do rejected writes, except a Capture that closes its hold,
// and a transfer from a plain key that is debited and then refunded.
type Change struct {
	Key string
	// Version rises from each change of a key to the next. It is also the key's version afterward, unless
	// the change is a step of a payment with a Delta of 0.
	Version uint64
	Kind    ChangeKind
	// Delta is Balance minus the previous one.
	Delta int64
	// HasBalance reports whether the key holds a balance afterward. Otherwise Balance is 0.
	HasBalance bool
	Balance    int64
	// Value is the value afterward. It is nil if that is a balance, or if the key is deleted.
	Value []byte
	// Counterparty is the other key of a payment.
	Counterparty string
	// Legs has, for a payment with several, those that name Key. Counterparty is then empty, unless there is only one.
	Legs []ChangeLeg
	// RequestID or IdempotencyKey is the write's identity. That of a payment is scoped to its source.
	RequestID      RequestID
	IdempotencyKey string
	Metadata       string
	// Time is from the clock of the shard's leader. It need not rise with Version.
	Time time.Time
}

// ChangeLeg is a leg as one of its two keys sees it.
type ChangeLeg struct {
	// LegIndex is the leg's position in its payment, from 0.
	LegIndex     int
	Counterparty string
	// Amount is never negative. Of a capture it is the captured part.
	Amount int64
}

func convertChanges(changes []command.Change) []Change {
	converted := make([]Change, len(changes))
	for index := range changes {
		converted[index] = convertChange(&changes[index])
	}
	return converted
}

func convertChange(change *command.Change) Change {
	converted := Change{
		Key:            string(change.Key),
		Version:        change.Version,
		Kind:           ChangeKind(change.Kind),
		Delta:          change.Delta,
		HasBalance:     change.HasBalance,
		Balance:        change.Balance,
		Value:          slices.Clone(change.Value),
		Counterparty:   string(change.Counterparty),
		RequestID:      RequestID(change.RequestID),
		IdempotencyKey: string(change.IdempotencyKey),
		Metadata:       string(change.Metadata),
	}
	for _, leg := range change.Legs {
		converted.Legs = append(converted.Legs, ChangeLeg{leg.Index, string(leg.Counterparty), leg.Amount})
	}
	if converted.Kind != ChangeSnapshot {
		converted.Time = time.UnixMilli(change.TimeMs)
	}
	return converted
}

// ListChangesRequest selects one page of a key's changes.
type ListChangesRequest struct {
	Key string
	// Cursor is empty for the first page, and then the previous page's Cursor.
	Cursor string
	// Limit is the page size, at most MaxListChangesLimit. Default: 100.
	Limit int
	// StartTime and EndTime select the changes with StartTime <= Time < EndTime. Either may be zero.
	StartTime, EndTime time.Time
}

// ChangePage is one page of changes, newest first. It may be short or empty without being the last.
type ChangePage struct {
	Changes []Change
	// Cursor continues the listing. It is empty after the last page.
	Cursor string
	// RetainedSince is the time from which the history has every change. Earlier ones may be missing.
	RetainedSince time.Time
}

// ListChanges reads one page of a key's history. The first page includes every write that was acknowledged before the call.
// The error is [ErrFailedPrecondition] with the Reason "history_off" while the cluster records no history,
// and with "cursor_expired" if the cursor cannot continue without a gap.
func (c *Client) ListChanges(ctx context.Context, request ListChangesRequest) (ChangePage, error) {
	listed, err := c.router.ListChanges(ctx, router.ListChangesRequest{
		Key: request.Key, Cursor: request.Cursor, Limit: request.Limit, StartTime: request.StartTime, EndTime: request.EndTime,
	})
	if err != nil {
		return ChangePage{}, convertError(err)
	}
	return ChangePage{Changes: convertChanges(listed.Changes), Cursor: listed.Cursor, RetainedSince: listed.RetainedSince}, nil
}
