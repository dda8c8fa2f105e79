package command

import (
	"encoding/binary"
	"errors"
	"fmt"

	"bunting.example/wqkv/internal/base/codec"
)

// MaxListChangesLimit bounds ListChangesArguments.Limit.
const MaxListChangesLimit = 1000

// ListChangesArguments select one page of the changes of Command.Key.
type ListChangesArguments struct {
	// Limit is from 1 to MaxListChangesLimit.
	Limit int
	// The page has the changes with StartMs <= TimeMs < EndMs.
	StartMs, EndMs int64
	Cursor         ChangeCursor
}

// ChangeCursor continues a listing on any replica of its shard. The zero value starts one.
type ChangeCursor struct {
	// BeforePosition is above that of every record that remains to be listed.
	BeforePosition uint64
	// AnchorPosition and AnchorChecksum are those of the key's oldest record from BeforePosition on, or 0 if it has none.
	// A rollback gives positions to other records. A shard that still has this one also has the same earlier ones.
	AnchorPosition, AnchorChecksum uint64
	// RetainedSinceMs is that of the first page.
	RetainedSinceMs int64
}

// IsZero reports whether c starts a listing or, in a page, ends it.
func (c ChangeCursor) IsZero() bool { return c.BeforePosition == 0 }

// AppendTo appends the encoding of c.
func (c ChangeCursor) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, c.BeforePosition), c.AnchorPosition)
	return binary.AppendVarint(codec.AppendUint64(dst, c.AnchorChecksum), c.RetainedSinceMs)
}

// ReadChangeCursor reads what ChangeCursor.AppendTo wrote.
func ReadChangeCursor(reader *codec.Reader) ChangeCursor {
	return ChangeCursor{
		BeforePosition:  reader.Uvarint(),
		AnchorPosition:  reader.Uvarint(),
		AnchorChecksum:  reader.Uint64(),
		RetainedSinceMs: reader.Varint(),
	}
}

// BuildCommand returns the command that carries a.
func (a ListChangesArguments) BuildCommand(key []byte) Command {
	value := binary.AppendUvarint(nil, uint64(a.Limit))
	value = binary.AppendVarint(binary.AppendVarint(value, a.StartMs), a.EndMs)
	return Command{Kind: ListChanges, Key: key, Value: a.Cursor.AppendTo(value)}
}

// GetListChanges returns the arguments of a ListChanges, and zeros for another kind.
func (c *Command) GetListChanges() ListChangesArguments {
	return getArguments(c, ListChanges, decodeListChanges)
}

func decodeListChanges(value []byte) (ListChangesArguments, error) {
	reader := codec.NewReader(value)
	arguments := ListChangesArguments{
		Limit:   reader.Count(MaxListChangesLimit),
		StartMs: reader.Varint(),
		EndMs:   reader.Varint(),
		Cursor:  ReadChangeCursor(&reader),
	}
	return arguments, reader.Finish()
}

func validateListChanges(value []byte, _ int) error {
	arguments, err := decodeListChanges(value)
	switch {
	case err != nil:
		return err
	case arguments.Limit == 0:
		return fmt.Errorf("limit is 0; expected 1 to %d", MaxListChangesLimit)
	case arguments.StartMs > arguments.EndMs:
		return errors.New("start_time is after end_time")
	}
	return nil
}

// ChangePage is the Value of the result of a ListChanges.
type ChangePage struct {
	// Changes are newest first.
	Changes []Change
	// Next is zero after the last page.
	Next ChangeCursor
	// RetainedSinceMs is the Unix time from which the shard has a record of every change.
	RetainedSinceMs int64
}

// EncodeChangePage returns the encoding of a page. changes is the concatenation of its encoded changes.
func EncodeChangePage(changes []byte, next ChangeCursor, retainedSinceMs int64) []byte {
	return append(binary.AppendVarint(next.AppendTo(nil), retainedSinceMs), changes...)
}

// DecodeChangePage parses what EncodeChangePage returned. The result aliases value.
func DecodeChangePage(value []byte) (ChangePage, error) {
	reader := codec.NewReader(value)
	page := ChangePage{Next: ReadChangeCursor(&reader), RetainedSinceMs: reader.Varint()}
	for reader.Len() > 0 && reader.Err() == nil {
		page.Changes = append(page.Changes, ReadChange(&reader))
	}
	return page, reader.Finish()
}

// BuildCursorRefusal returns the answer to a cursor that cannot continue without a gap. cause is a clause.
func BuildCursorRefusal(cause string) Result {
	return Result{Status: StatusExpired, Refusal: RefusalCursorExpired, Message: "cursor has expired: " + cause + "; start again without it"}
}
