package command

import (
	"encoding/binary"
	"fmt"

	"bunting.example/wqkv/internal/base/codec"
)

// Limits of one page of a ListHolds.
const (
	DefaultListedHolds = 100
	MaxListedHolds     = 1000
	// HoldCursorBytes is the size of a cursor, whose byte order is that of the list.
	HoldCursorBytes = 16
)

// ListHoldsArguments are those of a ListHolds.
type ListHoldsArguments struct {
	// Cursor is the NextCursor of the previous page, or empty.
	Cursor []byte
	// Limit is 0 for DefaultListedHolds.
	Limit int
}

// BuildCommand returns the command that carries a.
func (a ListHoldsArguments) BuildCommand(key []byte) Command {
	return Command{Kind: ListHolds, Key: key, Value: binary.AppendVarint(codec.AppendBytes(nil, a.Cursor), int64(a.Limit))}
}

// GetListHolds returns the arguments of a ListHolds, and zeros for another kind.
func (c *Command) GetListHolds() ListHoldsArguments {
	return getArguments(c, ListHolds, decodeListHolds)
}

func decodeListHolds(value []byte) (ListHoldsArguments, error) {
	reader := codec.NewReader(value)
	arguments := ListHoldsArguments{Cursor: reader.Bytes(), Limit: int(reader.Varint())}
	return arguments, reader.Finish()
}

func validateListHolds(value []byte, _ int) error {
	arguments, err := decodeListHolds(value)
	switch {
	case err != nil:
		return err
	case arguments.Limit < 0 || arguments.Limit > MaxListedHolds:
		return fmt.Errorf("limit is %d; expected 0 to %d", arguments.Limit, MaxListedHolds)
	case len(arguments.Cursor) != 0 && len(arguments.Cursor) != HoldCursorBytes:
		return fmt.Errorf("cursor has %d bytes; expected the cursor of the previous page, which has %d", len(arguments.Cursor), HoldCursorBytes)
	}
	return nil
}

// OpenHold is money that is held from the key of a ListHolds.
type OpenHold struct {
	// FirstKey is the source of the hold's first leg, by which a Capture or a Void names the hold.
	FirstKey []byte
	// Amount is the part that the listed key has paid.
	Amount int64
	// Legs has all legs if the listed key is FirstKey, and otherwise those that it pays.
	Legs []Leg
	// ExpiresAtMs is 0 for a deferred refund, which returns once its key is a balance again.
	ExpiresAtMs      int64
	IsDeferredRefund bool
	Origin
}

// AppendTo appends h to the encoding of a HoldPage.
func (h *OpenHold) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(codec.AppendBytes(dst, h.FirstKey), uint64(h.Amount))
	dst = append(dst, byte(len(h.Legs)))
	for _, leg := range h.Legs {
		dst = leg.appendTo(dst, nil)
	}
	return h.Origin.AppendTo(codec.AppendBool(binary.AppendVarint(dst, h.ExpiresAtMs), h.IsDeferredRefund))
}

func readOpenHold(reader *codec.Reader) OpenHold {
	open := OpenHold{FirstKey: reader.Bytes(), Amount: readAmount(reader)}
	for range reader.Count(MaxLegs) {
		open.Legs = append(open.Legs, readLeg(reader, nil))
	}
	open.ExpiresAtMs = reader.Varint()
	open.IsDeferredRefund = reader.Bool()
	open.Origin = ReadOrigin(reader)
	return open
}

// HoldPage is the answer to a ListHolds, oldest first. It is encoded as NextCursor with its length, and a run of holds.
type HoldPage struct {
	Holds []OpenHold
	// NextCursor is nil after the last hold.
	NextCursor []byte
}

// GetHoldPage decodes the result of a ListHolds. The page aliases Value.
func (r *Result) GetHoldPage() (page HoldPage, err error) {
	reader := codec.NewReader(r.Value)
	if cursor := reader.Bytes(); len(cursor) > 0 {
		page.NextCursor = cursor
	}
	for reader.Len() > 0 {
		page.Holds = append(page.Holds, readOpenHold(&reader))
	}
	return page, reader.Err()
}
