package command

// An encoded command starts with a header. The short form is one byte: the kind in the low five bits, and three
// flags. A kind above 30 or any other flag needs the long form of protocol version 5: that byte with longHeaderMark
// as its kind, then the kind, then the high byte of the flags. The long form is valid only where the short one
// cannot be used, so that a command has one header.

import "bunting.example/wqkv/internal/base/codec"

// Flags modify a write. Their numeric values are a stored format, and docs/formats.md assigns the free ones.
type Flags uint16

const (
	// FlagSmallOutcome keeps the key's value out of the stored outcome of a rejected Put. The leader sets it.
	FlagSmallOutcome Flags = 1 << 5
	// FlagZeroMinimum means that the caller of a Transfer has passed a min_balance of 0. It shares the bit of a Put's
	// flag, because protocol version 5 could not tell that minimum from none. See outcome.Digest.MarkAccountMinimum.
	FlagZeroMinimum = FlagSmallOutcome
	// FlagDefaultMinimum makes an Add that is no debit ignore MinBalance.
	FlagDefaultMinimum Flags = 1 << 6
	// FlagPresumedMinimum means that a node has added FlagZeroMinimum for a sender of protocol version 5, whose caller
	// may have passed no min_balance. It shares the bit of an Add's flag. Only a cluster at version 6 sets it.
	FlagPresumedMinimum = FlagDefaultMinimum
	// FlagIdempotencyKey means that RequestID comes from SetIdempotencyKey.
	FlagIdempotencyKey Flags = 1 << 7
	// flagFirstSent announces Command.FirstSentMs after the identity. AppendTo derives it, and Decode removes it.
	flagFirstSent Flags = 1 << 8
	// flagSentAt announces CaptureArguments.SentAtMs after the identity, in the same way.
	flagSentAt Flags = 1 << 9
	// FlagResolvedWrite means that a Resolve carries the write that it settles: see BuildResolve.
	FlagResolvedWrite Flags = 1 << 10
	// FlagChecked means that a Check follows the header. Only AppendChecked encodes it, and Validate refuses it.
	FlagChecked Flags = 1 << 11
	// FlagAnnotated announces what only history needs: IdempotencyKey and Metadata of a write, or the Value of a Credit.
	// AppendTo sets it for Metadata. Without that, the router calls AnnotateIdentity, since it knows the protocol version.
	FlagAnnotated Flags = 1 << 13
	// FlagTimed means that the leader's time ends the entry. Only AppendTimed encodes it, and Validate refuses it.
	FlagTimed Flags = 1 << 14
	// flagLegs announces Value and Votes before the arguments of a Transfer or a Capture. It is derived like flagFirstSent.
	flagLegs Flags = 1 << 15

	shortHeaderFlags = FlagSmallOutcome | FlagDefaultMinimum | FlagIdempotencyKey
	// knownFlags are those that Decode accepts.
	knownFlags = shortHeaderFlags | flagFirstSent | flagSentAt | FlagResolvedWrite | FlagChecked | FlagAnnotated | FlagTimed | flagLegs
)

const (
	shortKindMask   = 1<<5 - 1
	longHeaderMark  = shortKindMask
	longHeaderBytes = 3
)

func needsLongHeader(kind Kind, flags Flags) bool {
	return kind >= longHeaderMark || flags&^shortHeaderFlags != 0
}

func appendHeader(dst []byte, kind Kind, flags Flags) []byte {
	if needsLongHeader(kind, flags) {
		return append(dst, longHeaderMark|byte(flags), byte(kind), byte(flags>>8))
	}
	return append(dst, byte(kind)|byte(flags))
}

// AddEncodedFlags adds flags of the short header to an encoded command. Both forms of the header have them in their first byte.
func AddEncodedFlags(encoded []byte, flags Flags) { encoded[0] |= byte(flags) }

// readHeader returns the header of an encoded command and its size, or zeros if it is malformed.
func readHeader(encoded []byte) (kind Kind, flags Flags, size int) {
	switch {
	case len(encoded) == 0:
		return 0, 0, 0
	case encoded[0]&shortKindMask != longHeaderMark:
		return Kind(encoded[0] & shortKindMask), Flags(encoded[0] &^ shortKindMask), 1
	case len(encoded) < longHeaderBytes || encoded[1] < longHeaderMark && encoded[2] == 0:
		return 0, 0, 0
	}
	return Kind(encoded[1]), Flags(encoded[0]&^shortKindMask) | Flags(encoded[2])<<8, longHeaderBytes
}

// cutHeader returns the header of an encoded command and what is between its check and its time. The kind is 0 if one of the three is malformed.
func cutHeader(encoded []byte) (kind Kind, flags Flags, rest []byte) {
	kind, flags, size := readHeader(encoded)
	if size == 0 {
		return 0, 0, nil
	}
	rest = encoded[size:]
	if flags&FlagChecked != 0 {
		reader := codec.NewReader(rest)
		if ReadCheck(&reader).LastTail == 0 || reader.Err() != nil {
			return 0, 0, nil
		}
		rest = rest[len(rest)-reader.Len():]
	}
	if flags&FlagTimed != 0 {
		if len(rest) < timeBytes {
			return 0, 0, nil
		}
		rest = rest[:len(rest)-timeBytes]
	}
	return kind, flags, rest
}

// PeekKind returns the kind of an encoded command, or 0 if it has no header.
func PeekKind(encoded []byte) Kind {
	kind, _, _ := readHeader(encoded)
	return kind
}

// PeekFlags returns the flags of an encoded command.
func PeekFlags(encoded []byte) Flags {
	_, flags, _ := readHeader(encoded)
	return flags
}

// SetEncodedFlags replaces the flags of an encoded write. Only those of the short header can change.
func SetEncodedFlags(encoded []byte, flags Flags) {
	encoded[0] = encoded[0]&shortKindMask | byte(flags)
}

// HashEncodedKey returns HashKey of an encoded command's key, without a full decode.
func HashEncodedKey(encoded []byte) uint64 { return HashKey(PeekKey(encoded)) }

// PeekKey returns the key of an encoded command. It aliases encoded.
func PeekKey(encoded []byte) []byte {
	_, _, rest := cutHeader(encoded)
	reader := codec.NewReader(rest)
	return reader.Bytes()
}

// PeekRequestID returns Command.RequestID of an encoded write, and otherwise zero.
func PeekRequestID(encoded []byte) RequestID {
	var id RequestID
	kind, _, rest := cutHeader(encoded)
	if kind.IsWrite() {
		reader := codec.NewReader(rest)
		reader.Bytes()
		copy(id[:], reader.Take(len(id)))
	}
	return id
}

// PeekIdentityMs returns Command.GetIdentityMs of an encoded write.
func PeekIdentityMs(encoded []byte) int64 {
	kind, flags, rest := cutHeader(encoded)
	switch {
	case flags&FlagIdempotencyKey == 0:
		return PeekRequestID(encoded).UnixMilli()
	case kind.NamesEarlierWrite():
		var request Command
		_ = request.Decode(encoded) // a malformed command has no timestamp
		return request.GetIdentityMs()
	case flags&flagFirstSent == 0:
		return 0
	}
	reader := codec.NewReader(rest)
	reader.Bytes()
	reader.Take(len(RequestID{}))
	return max(reader.Varint(), 0)
}
