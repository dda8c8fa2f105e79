package command

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
)

// Change is a record of history as a client receives it. Unlike the stored record, it names its kind,
// so that a client needs no upgrade for a new one. kv.proto describes the fields.
type Change struct {
	Key     []byte
	Version uint64
	Kind    string
	Delta   int64
	// Balance is 0 unless HasBalance is set.
	HasBalance bool
	Balance    int64
	// Value is nil if the key has a balance, or is missing.
	Value        []byte
	Counterparty []byte
	// Legs are those of a payment with several that name Key. Counterparty is then empty unless there is only one.
	Legs   []KeyLeg
	TimeMs int64
	Origin
}

// The bits of the byte before Change.Value.
const (
	changeHasValue = 1 << iota
	// changeHasLegs announces Change.Legs. It needs protocol version 6; see Result.OmitLegs.
	changeHasLegs
)

// AppendTo appends the encoding of c, which needs no length.
func (c *Change) AppendTo(dst []byte) []byte {
	var flags byte
	if c.Value != nil {
		flags |= changeHasValue
	}
	if len(c.Legs) > 0 {
		flags |= changeHasLegs
	}
	dst = binary.AppendUvarint(codec.AppendBytes(dst, c.Key), c.Version)
	dst = binary.AppendVarint(codec.AppendBytes(dst, c.Kind), c.Delta)
	dst = binary.AppendVarint(codec.AppendBool(dst, c.HasBalance), c.Balance)
	dst = codec.AppendBytes(append(dst, flags), c.Value)
	dst = binary.AppendVarint(codec.AppendBytes(dst, c.Counterparty), c.TimeMs)
	if len(c.Legs) > 0 {
		dst = append(dst, byte(len(c.Legs)))
	}
	for _, leg := range c.Legs {
		dst = leg.AppendTo(dst)
	}
	return c.Origin.AppendTo(dst)
}

// ReadChange reads what Change.AppendTo wrote. The slices of the result alias the data of reader.
func ReadChange(reader *codec.Reader) Change {
	change := Change{
		Key:        reader.Bytes(),
		Version:    reader.Uvarint(),
		Kind:       string(reader.Bytes()),
		Delta:      reader.Varint(),
		HasBalance: reader.Bool(),
		Balance:    reader.Varint(),
	}
	flags := reader.Count(changeHasValue | changeHasLegs)
	change.Value = reader.Bytes()
	if flags&changeHasValue == 0 {
		change.Value = nil
	}
	change.Counterparty = reader.Bytes()
	change.TimeMs = reader.Varint()
	if flags&changeHasLegs != 0 {
		for range reader.Count(MaxLegs) {
			change.Legs = append(change.Legs, readKeyLeg(reader))
		}
	}
	change.Origin = ReadOrigin(reader)
	return change
}

// OmitLegs returns the answer to a command of kind as a client of protocol version 5 can decode it. Each change keeps
// its delta and its balance, so a statement still adds up.
func (r *Result) OmitLegs(kind Kind) *Result {
	if r.Status != StatusOK || kind != ListChanges && kind != ReadFeed {
		return r
	}
	converted := *r
	if kind == ReadFeed {
		page, _ := DecodeFeedPage(r.Value) // a node of this cluster has encoded it
		page.Changes = omitLegs(page.Changes)
		converted.Value = page.Encode()
		return &converted
	}
	reader := codec.NewReader(r.Value)
	next := ReadChangeCursor(&reader)
	retainedSinceMs := reader.Varint()
	converted.Value = EncodeChangePage(omitLegs(reader.Take(reader.Len())), next, retainedSinceMs)
	return &converted
}

func omitLegs(changes []byte) []byte {
	converted := make([]byte, 0, len(changes))
	for reader := codec.NewReader(changes); reader.Len() > 0 && reader.Err() == nil; {
		change := ReadChange(&reader)
		change.Legs = nil
		converted = change.AppendTo(converted)
	}
	return converted
}

// BuildHistoryOffRefusal returns the answer to a read of history while the shard records none.
func BuildHistoryOffRefusal() Result {
	const message = "history_retention is off, so no change is recorded: turn it on with `wqkv settings set history_retention=720h`"
	return Result{Status: StatusExpired, Refusal: RefusalHistoryOff, Message: message}
}
