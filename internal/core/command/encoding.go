package command

// The two switches list the kinds whose arguments are a field of Command. They cannot be columns of the table of
// kinds: the compiler moves whatever is passed to a function value to the heap, which would cost an allocation for
// each write on each replica.

import (
	"encoding/binary"
	"math"

	"bunting.example/wqkv/internal/base/codec"
)

// AppendTo appends the encoding of c: header, key, a write's identity and its first send, the shard count if needed, the annotation, arguments.
func (c *Command) AppendTo(dst []byte) []byte {
	flags := c.getHeaderFlags() &^ (FlagChecked | FlagTimed)
	dst = codec.AppendBytes(appendHeader(dst, c.Kind, flags), c.Key)
	if c.Kind.IsWrite() {
		dst = append(dst, c.RequestID[:]...)
	}
	if flags&flagFirstSent != 0 {
		dst = binary.AppendVarint(dst, c.FirstSentMs)
	}
	if flags&flagSentAt != 0 {
		dst = binary.AppendVarint(dst, c.Capture.SentAtMs)
	}
	if c.Kind.NeedsShardCount() {
		dst = binary.AppendUvarint(dst, uint64(c.ShardCount))
	}
	if flags&FlagAnnotated != 0 {
		dst = c.appendAnnotation(dst)
	}
	return c.appendArguments(dst)
}

func (c *Command) appendArguments(dst []byte) []byte {
	switch c.Kind {
	case Get:
		return dst
	case Scan:
		return c.Scan.appendTo(dst)
	case Turn:
		return c.Turn.appendTo(dst)
	case Put:
		return codec.AppendBytes(c.Condition.appendTo(dst), c.Value)
	case Delete:
		return c.Condition.appendVersion(dst)
	case Add:
		return c.Add.appendTo(dst)
	case Import:
		return c.Import.appendTrailer(codec.AppendBytes(c.Import.appendTo(dst), c.Value))
	case Resolve:
		return c.appendResolve(dst)
	case Transfer:
		return c.Transfer.appendTo(c.appendLegFields(dst))
	case Capture:
		return c.appendClosingTrailer(c.Capture.appendTo(c.appendLegFields(dst)))
	case Void:
		return c.appendClosingTrailer(dst)
	case Credit:
		return c.Credit.appendTo(dst)
	case Settle:
		return codec.AppendBytes(c.Settle.appendTo(dst), c.Value)
	}
	if c.Kind.hasAny(hasLengthPrefix) {
		return codec.AppendBytes(dst, c.Value)
	}
	return append(dst, c.Value...)
}

// Decode overwrites c with the command in src. Its byte slices alias src.
func (c *Command) Decode(src []byte) error {
	*c = Command{}
	c.Kind, c.Flags, src = cutHeader(src)
	reader := codec.NewReader(src)
	c.Key = reader.Bytes()
	if c.Kind.IsWrite() && c.Flags&^knownFlags == 0 && (c.Kind == Resolve || c.Flags&FlagResolvedWrite == 0) {
		copy(c.RequestID[:], reader.Take(len(c.RequestID)))
	} else if c.Flags&^FlagTimed != 0 && (c.Kind != Credit || c.Flags&^FlagTimed != FlagAnnotated) {
		reader.Fail()
	}
	if c.Flags&flagFirstSent != 0 {
		c.Flags &^= flagFirstSent
		c.FirstSentMs = reader.Varint()
		if !c.hasOwnFirstSend() {
			reader.Fail()
		}
	}
	if c.Flags&flagSentAt != 0 {
		c.Flags &^= flagSentAt
		c.Capture.SentAtMs = reader.Varint()
		if c.Kind != Capture || c.Capture.SentAtMs == 0 {
			reader.Fail()
		}
	}
	if c.Kind.NeedsShardCount() {
		c.ShardCount = uint32(reader.Count(maxShardID))
	}
	if c.Flags&FlagAnnotated != 0 {
		c.readAnnotation(&reader)
	}
	c.readArguments(&reader)
	if c.Flags&flagLegs != 0 {
		reader.Fail()
	}
	return reader.Finish()
}

func (c *Command) readArguments(reader *codec.Reader) {
	switch c.Kind {
	case Get:
	case Scan:
		c.Scan.readFrom(reader)
	case Turn:
		c.Turn.readFrom(reader)
	case Put:
		c.Condition.readFrom(reader)
		c.Value = reader.Bytes()
	case Delete:
		c.Condition.readVersion(reader.Byte(), reader)
	case Add:
		c.Add.readFrom(reader)
	case Import:
		c.Import.readFrom(reader)
		c.Value = reader.Bytes()
		c.Import.readTrailer(reader)
	case Resolve:
		c.readResolve(reader)
	case Transfer:
		c.readLegFields(reader)
		c.Transfer.readFrom(reader)
	case Capture:
		c.readLegFields(reader)
		c.Capture.readFrom(reader)
		c.readClosingTrailer(reader)
	case Void:
		c.readClosingTrailer(reader)
	case Credit:
		c.Credit.readFrom(reader)
	case Settle:
		c.Settle.readFrom(reader)
		c.Value = reader.Bytes()
	default:
		c.Value = readEncodedArguments(c.Kind, reader)
	}
}

// readEncodedArguments returns the Value of a kind whose arguments are no field of Command.
func readEncodedArguments(kind Kind, reader *codec.Reader) []byte {
	if kind.hasAny(hasLengthPrefix) {
		return reader.Bytes()
	}
	value := reader.Take(reader.Len())
	decode := kind.getInfo().decode
	if decode == nil || decode(value) != nil {
		reader.Fail()
	}
	return value
}

// getArguments returns the encoded arguments of c, or their zero value if c is of another kind.
// Decode and BuildCommand produce only well-formed arguments, so there is no error.
func getArguments[Arguments any](c *Command, kind Kind, decode func([]byte) (Arguments, error)) (arguments Arguments) {
	if c.Kind == kind {
		arguments, _ = decode(c.Value)
	}
	return arguments
}

// maxClockMs keeps sums of durations from overflowing. It is 35,000 years.
const maxClockMs = 1 << 50

func readDurationMs(reader *codec.Reader) int64 { return int64(reader.Count(maxClockMs)) }

func readAmount(reader *codec.Reader) int64 { return int64(reader.Count(math.MaxInt64)) }
