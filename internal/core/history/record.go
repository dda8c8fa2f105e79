// Package history has one record for each change of a shard's keys, in the order of the shard's log.
//
// New records are in the tail. A FreezeHistory turns the tail into the frozen tail, and an AddFile replaces
// that by a file of the catalog; see package historyfile. All three are replicated state; the files are not.
//
// Invariant: each record between Snapshot.GetStart and Snapshot.GetEnd is in exactly one file or tail, and for each
// key, a record's balance is that of the previous record plus its delta. journal/history-records.md has the design.
package history

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/historyfile"
)

// Kind says what has changed a key. Its numeric values are a stored format.
type Kind uint8

// The kinds from KindTransferOut to KindWriteOff are the steps of payments.
const (
	KindPut    Kind = 1
	KindDelete Kind = 2
	KindAdd    Kind = 3
	KindImport Kind = 4
	// KindTransferOut debits the source of a transfer.
	KindTransferOut Kind = 5
	// KindTransferIn credits the destination of a transfer or of a capture.
	KindTransferIn Kind = 6
	// KindHold debits the source of a hold.
	KindHold Kind = 7
	// KindCapture closes a hold in favor of its destination. Its delta is the part that returns to the source.
	KindCapture Kind = 8
	// KindVoid and KindHoldExpired return a hold to its source.
	KindVoid        Kind = 9
	KindHoldExpired Kind = 10
	// KindRefund returns money that its destination has refused, or that its source could not take back earlier.
	KindRefund Kind = 11
	// KindWriteOff ends a transfer that is in doubt after a rollback, with neither a credit nor a refund.
	KindWriteOff Kind = 12
	// KindCreateAccount creates a missing key as an account. The conversion of a balance changes no value, and has no record.
	KindCreateAccount Kind = 13
)

var kindNames = [...]string{
	KindPut: "put", KindDelete: "delete", KindAdd: "add", KindImport: "import",
	KindTransferOut: "transfer_out", KindTransferIn: "transfer_in", KindHold: "hold", KindCapture: "capture",
	KindVoid: "void", KindHoldExpired: "hold_expired", KindRefund: "refund", KindWriteOff: "write_off", KindCreateAccount: "create_account",
}

// IsKnown reports whether this release has the kind k.
func (k Kind) IsKnown() bool { return k != 0 && int(k) < len(kindNames) }

// IsPayment reports whether records of k have a counterparty and an amount.
func (k Kind) IsPayment() bool { return k >= KindTransferOut && k <= KindWriteOff }

// String returns the name of k in the API.
func (k Kind) String() string {
	if !k.IsKnown() {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return kindNames[k]
}

// Content says what a key has after a change. Its numeric values are a stored format.
type Content uint8

const (
	// ContentNone is that of a missing key.
	ContentNone Content = 0
	// ContentBalance is that of every value in the form that Add writes.
	ContentBalance Content = 1
	// ContentValue is that of any other value.
	ContentValue Content = 2
)

// Cause is the part of a record that does not depend on the key's state.
type Cause struct {
	Kind Kind
	// Counterparty is the payment's other key. It is empty for a credit that was sent below protocol version 5.
	Counterparty []byte
	// Legs replaces it in a payment with several legs: a run of the command.KeyLeg that name the key.
	Legs []byte
	// Amount is the size of the payment's step, also if that leaves the key unchanged. Of a capture it is the captured part.
	Amount int64
	// Reason is the destination's refusal, in a KindRefund, or that of the Capture which a KindVoid follows.
	Reason command.Reason
	command.Origin
}

// Record is one change of one key. Its slices must not be modified.
type Record struct {
	// Position rises by one with each record of a shard.
	Position uint64
	// Version is that of the log entry, and becomes the key's unless KeepsKey is set. One entry can have several records.
	Version uint64
	// PreviousVersion is the key's version before the change, or 0 if the key was missing.
	PreviousVersion uint64
	// TimeMs is the leader's Unix time. It may fall from one record to the next.
	TimeMs int64
	Key    []byte
	// Delta is Balance minus the previous one, modulo 2^64. Only a Put, an Import or a Delete can wrap.
	Delta   int64
	Content Content
	// Balance is 0 unless Content is ContentBalance, and Value is empty unless it is ContentValue.
	Balance int64
	Value   []byte
	// KeepsKey marks a step of a payment that leaves the key's value and version, such as the capture of a whole hold.
	KeepsKey bool
	Cause
}

const (
	keepsKeyFlag = 1 << 2
	// hasLegsFlag means that Legs is encoded in place of Counterparty.
	hasLegsFlag = 1 << 3
	// maxFixedBytes bounds the encoding of a record without its slices.
	maxFixedBytes = 3 + 6*binary.MaxVarintLen64 + 3*binary.MaxVarintLen32 + command.MaxOriginFixedBytes
	// MaxRecordBytes bounds the encoding of any record.
	MaxRecordBytes = maxFixedBytes + command.MaxKeyBytes + command.MaxKeyLegsBytes + command.MaxValueBytes + command.MaxIdempotencyKeyBytes + command.MaxMetadataBytes
)

// AppendValue appends the key's value after the change, as a Get returns it.
func (r *Record) AppendValue(dst []byte) []byte {
	if r.Content == ContentBalance {
		return strconv.AppendInt(dst, r.Balance, 10)
	}
	return append(dst, r.Value...)
}

func (r *Record) boundEncodedBytes() int {
	return maxFixedBytes + len(r.Key) + len(r.Value) + len(r.Counterparty) + len(r.Legs) + len(r.IdempotencyKey) + len(r.Metadata)
}

// Encode returns r as the tails and the files have it. The result aliases r.Key.
func (r *Record) Encode() historyfile.Record {
	return historyfile.Record{Position: r.Position, TimeMs: r.TimeMs, Key: r.Key, Body: r.appendBody(nil)}
}

// Decode overwrites r with stored, whose slices it aliases.
func (r *Record) Decode(stored historyfile.Record) error {
	*r = Record{Position: stored.Position, TimeMs: stored.TimeMs, Key: stored.Key}
	reader := codec.NewReader(stored.Body)
	r.readBody(&reader)
	return reader.Finish()
}

// appendBody appends all fields but the position, the time and the key. The encoding needs no length.
func (r *Record) appendBody(dst []byte) []byte {
	flags := byte(r.Content)
	if r.KeepsKey {
		flags |= keepsKeyFlag
	}
	counterparties := r.Counterparty
	if len(r.Legs) > 0 {
		flags |= hasLegsFlag
		counterparties = r.Legs
	}
	dst = append(dst, byte(r.Kind), flags)
	dst = binary.AppendUvarint(dst, r.Version)
	dst = binary.AppendUvarint(dst, r.PreviousVersion)
	dst = binary.AppendVarint(dst, r.Delta)
	switch r.Content {
	case ContentBalance:
		dst = binary.AppendVarint(dst, r.Balance)
	case ContentValue:
		dst = codec.AppendBytes(dst, r.Value)
	}
	if r.Kind.IsPayment() {
		dst = codec.AppendBytes(dst, counterparties)
		dst = append(binary.AppendUvarint(dst, uint64(r.Amount)), byte(r.Reason))
	}
	origin := &r.Origin
	return origin.AppendTo(dst)
}

// readBody sets the fields that appendBody wrote, and fails reader if they are those of no possible record.
func (r *Record) readBody(reader *codec.Reader) {
	r.Kind = Kind(reader.Byte())
	flags := reader.Byte()
	r.Content = Content(flags &^ (keepsKeyFlag | hasLegsFlag))
	r.KeepsKey = flags&keepsKeyFlag != 0
	r.Version = reader.Uvarint()
	r.PreviousVersion = reader.Uvarint()
	r.Delta = reader.Varint()
	switch r.Content {
	case ContentBalance:
		r.Balance = reader.Varint()
	case ContentValue:
		r.Value = reader.Bytes()
	}
	if r.Kind.IsPayment() {
		if flags&hasLegsFlag != 0 {
			r.Legs = reader.Take(reader.Count(command.MaxKeyLegsBytes))
		} else {
			r.Counterparty = reader.Bytes()
		}
		r.Amount = int64(reader.Count(math.MaxInt64))
		r.Reason = command.Reason(reader.Byte())
	}
	r.Origin = command.ReadOrigin(reader)
	isTooLarge := max(len(r.Key), len(r.Counterparty)) > command.MaxKeyBytes || len(r.Value) > command.MaxValueBytes
	if !r.Kind.IsKnown() || r.Content > ContentValue || isTooLarge {
		reader.Fail()
	}
}

// maxTimeMs keeps sums of times from overflowing.
const maxTimeMs = 1 << 60

func readTimeMs(reader *codec.Reader) int64 { return int64(reader.Count(maxTimeMs)) }
