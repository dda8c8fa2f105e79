package client

import (
	"context"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// MaxListHoldsLimit bounds one page of [Client.ListHolds].
const MaxListHoldsLimit = command.MaxListedHolds

// ListHoldsRequest selects one page of the open holds of an account or a plain key.
type ListHoldsRequest struct {
	Key string
	// Cursor is empty for the first page, and then the previous page's Cursor.
	Cursor string
	// Limit is the page size, at most MaxListHoldsLimit. Default: 100.
	Limit int
}

// OpenHold is a hold that keeps money of the listed key.
type OpenHold struct {
	// From, and RequestID or IdempotencyKey, name the hold in a Capture or a Void. One from before protocol version 5 has only From.
	From           string
	RequestID      RequestID
	IdempotencyKey string
	// Amount is what the hold keeps of the listed key's money.
	Amount int64
	// Legs has all legs if the listed key is From, and otherwise those that it pays.
	Legs      []Leg
	ExpiresAt time.Time
	Metadata  string
	// IsDeferredRefund means that the payment has ended, and that Amount returns once it fits the plain key.
	IsDeferredRefund bool
}

// HoldPage is one page of holds. It may be short without being the last.
type HoldPage struct {
	Holds []OpenHold
	// Cursor continues the listing. It is empty after the last page.
	Cursor string
}

// ListHolds reads one page of a key's open holds. Each page is a linearizable read; together they are not a snapshot.
func (c *Client) ListHolds(ctx context.Context, request ListHoldsRequest) (HoldPage, error) {
	read, err := command.BuildListHolds(request.Key, request.Cursor, request.Limit)
	if err != nil {
		return HoldPage{}, &Error{Class: ErrInvalidArgument, Message: err.Error()}
	}
	result, err := c.router.Do(ctx, &read)
	if err != nil {
		return HoldPage{}, convertError(err)
	}
	listed, err := result.GetHoldPage()
	if err != nil {
		return HoldPage{}, buildMalformedError(err)
	}
	page := HoldPage{Cursor: listed.FormatCursor()}
	for _, hold := range listed.Holds {
		converted := OpenHold{
			From: string(hold.FirstKey), RequestID: RequestID(hold.RequestID), IdempotencyKey: string(hold.IdempotencyKey),
			Amount: hold.Amount, Metadata: string(hold.Metadata), IsDeferredRefund: hold.IsDeferredRefund,
		}
		if hold.ExpiresAtMs != 0 {
			converted.ExpiresAt = time.UnixMilli(hold.ExpiresAtMs)
		}
		for _, leg := range hold.Legs {
			converted.Legs = append(converted.Legs, Leg{string(leg.From), string(leg.To), leg.Amount})
		}
		page.Holds = append(page.Holds, converted)
	}
	return page, nil
}
