package command

// Old outcomes are in the archive's files, which Apply never reads. So the leader reads them before it proposes a
// write, and the entry carries what it found. The check follows the long header, as a byte string: the last tail, and
// then the hash and the body of each record.

import (
	"bytes"
	"encoding/binary"
	"errors"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/archive"
)

// Check is what a shard's archive has for the identity of one write. The zero value covers no file.
type Check struct {
	// LastTail is the newest tail that was searched. Every earlier one was searched too.
	LastTail uint64
	// records are encoded, newest first for each hash.
	records []byte
}

var errCheckedByCaller = errors.New("the command has a check of the archive, which only a shard's leader may add")

// AddRecord copies a record that was found. Those of one hash must arrive newest first.
// It omits a repeat, which changes no answer: a hold has one in every tail for as long as its capture is in transit.
func (c *Check) AddRecord(record archive.Record) {
	for added := range c.IterateRecords {
		if added.Hash == record.Hash && bytes.Equal(added.Body, record.Body) {
			return
		}
	}
	c.records = codec.AppendBytes(codec.AppendUint64(c.records, record.Hash), record.Body)
}

// IterateRecords yields the records in the order of AddRecord, without their Time.
func (c *Check) IterateRecords(yield func(archive.Record) bool) {
	for reader := codec.NewReader(c.records); reader.Len() > 0; {
		record := archive.Record{Hash: reader.Uint64(), Body: reader.Bytes()}
		if reader.Err() != nil || !yield(record) {
			return
		}
	}
}

// AppendTo appends the encoding of c.
func (c *Check) AppendTo(dst []byte) []byte {
	return codec.AppendBytes(binary.AppendUvarint(dst, c.LastTail), c.records)
}

// ReadCheck reads what Check.AppendTo wrote. The result aliases the data of reader.
func ReadCheck(reader *codec.Reader) Check {
	check := Check{LastTail: reader.Uvarint(), records: reader.Bytes()}
	records := codec.NewReader(check.records)
	for records.Len() > 0 {
		records.Uint64()
		records.Bytes()
	}
	if records.Err() != nil {
		reader.Fail()
	}
	return check
}

// AppendChecked appends the encoded write with check, which replaces any that it has. Command.AppendTo encodes no
// check, so this is the last step before a proposal. A check of no tail is omitted: any protocol version accepts that.
func AppendChecked(dst, encoded []byte, check Check) []byte {
	kind, flags, rest := cutHeader(encoded)
	flags &^= FlagTimed
	if check.LastTail == 0 {
		return append(appendHeader(dst, kind, flags&^FlagChecked), rest...)
	}
	return append(check.AppendTo(appendHeader(dst, kind, flags|FlagChecked)), rest...)
}

// PeekCheck returns the check of an encoded command, or the zero value. It aliases encoded.
func PeekCheck(encoded []byte) Check {
	if len(encoded) < longHeaderBytes || encoded[0]&shortKindMask != longHeaderMark || Flags(encoded[2])<<8&FlagChecked == 0 {
		return Check{}
	}
	reader := codec.NewReader(encoded[longHeaderBytes:])
	return ReadCheck(&reader)
}

// NeedsCheck reports whether the answer to c can depend on the archive. Of the writes with a request ID, only a hold
// and those that name an earlier write do: the outcomes of request IDs expire in memory.
func (c *Command) NeedsCheck() bool {
	return c.Kind.IsWrite() && (c.HasIdempotencyKey() || c.Kind.NamesEarlierWrite() || c.Transfer.HoldTimeoutMs > 0)
}

// NeedsCheck is Command.NeedsCheck for an encoded command. It decodes only a Transfer with a request ID.
func NeedsCheck(encoded []byte) bool {
	kind, flags, _ := readHeader(encoded)
	if kind != Transfer || flags&FlagIdempotencyKey != 0 {
		return flags&FlagIdempotencyKey != 0 || kind.NamesEarlierWrite()
	}
	var transfer Command
	return transfer.Decode(encoded) == nil && transfer.NeedsCheck()
}
