package command

import (
	"encoding/binary"
	"math"

	"bunting.example/wqkv/internal/base/codec"
)

// AppendTo appends the encoding of c: kind and flags, key, a write's identity, arguments.
func (c *Command) AppendTo(dst []byte) []byte {
	dst = codec.AppendBytes(append(dst, byte(c.Kind)|byte(c.Flags)), c.Key)
	if c.Kind.IsWrite() {
		dst = append(dst, c.RequestID[:]...)
	}
	if c.Kind.NeedsShardCount() {
		dst = binary.AppendUvarint(dst, uint64(c.ShardCount))
	}
	if c.Kind.isIn(deliveryKinds) {
		dst = binary.AppendUvarint(dst, c.Delivery.SnapshotNumber)
	}
	switch c.Kind {
	case Scan:
		dst = binary.AppendUvarint(codec.AppendUint64(dst, c.Cursor), uint64(c.Limit))
	case Put, Delete:
		dst = c.appendCondition(dst)
		if c.Kind == Put {
			dst = codec.AppendBytes(dst, c.Value)
		}
	case Turn:
		dst = append(dst, byte(c.TurnStep))
	case Add:
		dst = binary.AppendVarint(codec.AppendBool(dst, c.Create), c.Delta)
		dst = binary.AppendVarint(dst, c.MinBalance)
		// The XOR encodes the usual NoMaxBalance in one byte instead of ten.
		dst = binary.AppendUvarint(dst, uint64(c.MaxBalance^NoMaxBalance))
	case Expire, Fence:
		dst = binary.AppendVarint(dst, c.HorizonMs)
		if c.Kind == Fence {
			dst = binary.AppendUvarint(dst, c.VersionFloor)
		} else if c.KeepsGaps {
			dst = codec.AppendBool(dst, true)
		}
	case Import:
		dst = codec.AppendBool(codec.AppendBool(dst, c.Overwrite), c.Create)
		dst = codec.AppendBytes(binary.AppendUvarint(dst, c.BackupID), c.Value)
	case Restore:
		dst = binary.AppendUvarint(append(dst, byte(c.RestoreStep)), c.BackupID)
		if dst = binary.AppendVarint(codec.AppendBytes(dst, c.Value), c.HorizonMs); c.RetentionMs != 0 {
			dst = binary.AppendUvarint(dst, uint64(c.RetentionMs))
		}
	case Resolve, Stamp:
		dst = binary.AppendVarint(dst, c.UnixMs)
	case Transfer:
		dst = binary.AppendUvarint(codec.AppendBytes(dst, c.Destination), uint64(c.Amount))
		if dst = binary.AppendUvarint(binary.AppendVarint(dst, c.MinBalance), uint64(c.HoldTimeoutMs)); c.ClockMs != 0 {
			dst = binary.AppendUvarint(dst, uint64(c.ClockMs))
		}
	case Capture:
		dst = c.appendFirstSend(binary.AppendUvarint(dst, uint64(c.Amount)))
	case Void:
		dst = c.appendFirstSend(dst)
	case Credit:
		dst = binary.AppendUvarint(c.Delivery.appendTo(dst), c.Delivery.Sequence-c.Delivery.Floor)
		dst = c.Delivery.appendStamp(binary.AppendUvarint(dst, uint64(c.Amount)))
	case Refund:
		dst = append(AppendSettlement(dst, c.Delivery), byte(c.Delivery.Reason))
	case Settle, Release, Snapshot, Suspend, ResetLinks, SetSecret:
		dst = codec.AppendBytes(dst, c.Value)
	case Advance:
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(c.ClockMs)), uint64(c.RetentionMs))
		if dst = binary.AppendVarint(dst, c.UnixMs); len(c.Value) > 0 {
			dst = codec.AppendBytes(dst, c.Value)
		}
	}
	return dst
}

// Decode overwrites c with the command in src. Its byte slices alias src.
func (c *Command) Decode(src []byte) error {
	reader := codec.NewReader(src)
	first := reader.Byte()
	*c = Command{}
	c.Kind, c.Flags, c.Key = Kind(first&kindMask), Flags(first&^kindMask), reader.Bytes()
	if c.Kind.IsWrite() {
		copy(c.RequestID[:], reader.Take(len(c.RequestID)))
	} else if c.Flags != 0 {
		reader.Fail()
	}
	if c.Kind.NeedsShardCount() {
		c.ShardCount = uint32(reader.Count(maxShardID))
	}
	var snapshotNumber uint64
	if c.Kind.isIn(deliveryKinds) {
		snapshotNumber = uint64(reader.Count(math.MaxInt64))
	}
	switch c.Kind {
	case Get:
	case Scan:
		c.Cursor = reader.Uint64()
		c.Limit = uint32(reader.Count(1<<31 - 1))
	case Put, Delete:
		c.readCondition(&reader)
		if c.Kind == Put {
			c.Value = reader.Bytes()
		}
	case Turn:
		if c.TurnStep = TurnStep(reader.Byte()); c.TurnStep > TurnEnd {
			reader.Fail()
		}
	case Add:
		c.Create = reader.Bool()
		c.Delta = reader.Varint()
		c.MinBalance = reader.Varint()
		c.MaxBalance = int64(reader.Uvarint()) ^ NoMaxBalance
	case Expire, Fence:
		c.HorizonMs = reader.Varint()
		if c.Kind == Fence {
			c.VersionFloor = reader.Uvarint()
		} else if reader.Len() > 0 {
			if c.KeepsGaps = reader.Bool(); !c.KeepsGaps {
				reader.Fail()
			}
		}
	case Import:
		c.Overwrite, c.Create = reader.Bool(), reader.Bool()
		c.BackupID, c.Value = reader.Uvarint(), reader.Bytes()
	case Restore:
		c.RestoreStep = RestoreStep(reader.Byte())
		c.BackupID, c.Value, c.HorizonMs = reader.Uvarint(), reader.Bytes(), reader.Varint()
		if reader.Len() > 0 {
			c.RetentionMs = int64(reader.Count(maxClockMs))
		}
	case Resolve, Stamp:
		c.UnixMs = reader.Varint()
	case Transfer:
		c.Destination, c.Amount = reader.Bytes(), readAmount(&reader)
		c.MinBalance, c.HoldTimeoutMs = reader.Varint(), int64(reader.Count(maxClockMs))
		if reader.Len() > 0 {
			if c.ClockMs = int64(reader.Count(maxClockMs)); c.ClockMs == 0 {
				reader.Fail()
			}
		}
	case Capture:
		c.Amount = readAmount(&reader)
		c.readFirstSend(&reader)
	case Void:
		c.readFirstSend(&reader)
	case Credit:
		c.Delivery = readDelivery(&reader)
		c.Delivery.Floor = c.Delivery.Sequence - uint64(reader.Count(int(min(c.Delivery.Sequence, MaxLinkTransfers-1))))
		c.Amount = readAmount(&reader)
		c.Delivery.readStamp(&reader)
	case Refund:
		c.Delivery = ReadSettlement(&reader)
		c.Delivery.Reason = Reason(reader.Byte())
	case Settle, Release, Snapshot, Suspend, ResetLinks, SetSecret:
		c.Value = reader.Bytes()
	case Advance:
		c.ClockMs, c.RetentionMs, c.UnixMs = int64(reader.Count(maxClockMs)), int64(reader.Count(maxClockMs)), reader.Varint()
		if reader.Len() > 0 {
			if c.Value = reader.Bytes(); len(c.Value) == 0 {
				reader.Fail()
			}
		}
	default:
		reader.Fail()
	}
	c.Delivery.SnapshotNumber = snapshotNumber
	return reader.Finish()
}

// deliveryKinds carry Delivery.SnapshotNumber.
const deliveryKinds = 1<<Credit | 1<<Settle | 1<<Refund

// digestCondition, instead of Overwrite, announces ExpectedDigest.
const digestCondition = 2

func (c *Command) appendCondition(dst []byte) []byte {
	if c.HasExpectedDigest() {
		return append(append(dst, digestCondition), c.ExpectedDigest[:]...)
	}
	return binary.AppendUvarint(codec.AppendBool(dst, c.Overwrite), c.ExpectedVersion)
}

func (c *Command) readCondition(reader *codec.Reader) {
	condition := reader.Byte()
	if condition < digestCondition {
		c.Overwrite, c.ExpectedVersion = condition == 1, reader.Uvarint()
		return
	}
	copy(c.ExpectedDigest[:], reader.Take(len(c.ExpectedDigest)))
	if condition != digestCondition || !c.HasExpectedDigest() {
		reader.Fail()
	}
}

// appendFirstSend omits an UnixMs of 0, which gives a Capture or a Void its encoding of protocol version 2.
func (c *Command) appendFirstSend(dst []byte) []byte {
	if c.UnixMs == 0 {
		return dst
	}
	return binary.AppendVarint(dst, c.UnixMs)
}

func (c *Command) readFirstSend(reader *codec.Reader) {
	if reader.Len() > 0 {
		if c.UnixMs = reader.Varint(); c.UnixMs == 0 {
			reader.Fail()
		}
	}
}

// maxClockMs keeps sums of durations from overflowing. It is 35,000 years.
const maxClockMs = 1 << 50

func readAmount(reader *codec.Reader) int64 { return int64(reader.Count(math.MaxInt64)) }

// HashEncodedKey returns HashKey of an encoded command's key, without a full decode.
func HashEncodedKey(encoded []byte) uint64 {
	reader := codec.NewReader(encoded)
	reader.Byte()
	return HashKey(reader.Bytes())
}

// PeekKind returns the kind of an encoded command, or 0 if encoded is empty.
func PeekKind(encoded []byte) Kind {
	if len(encoded) == 0 {
		return 0
	}
	return Kind(encoded[0] & kindMask)
}

// PeekFlags returns the flags of an encoded command, which must not be empty.
func PeekFlags(encoded []byte) Flags { return Flags(encoded[0] &^ kindMask) }

// SetEncodedFlags replaces the flags of an encoded write.
func SetEncodedFlags(encoded []byte, flags Flags) { encoded[0] = encoded[0]&kindMask | byte(flags) }

// PeekRequestID returns Command.RequestID of an encoded write, and otherwise zero.
func PeekRequestID(encoded []byte) RequestID {
	var id RequestID
	if PeekKind(encoded).IsWrite() {
		reader := codec.NewReader(encoded[1:])
		reader.Bytes()
		copy(id[:], reader.Take(len(id)))
	}
	return id
}
