// Package command defines the operations on a shard and their results. An
// encoded command is both a request body and a log entry payload, so the
// encoding and the numeric values of Kind are a stored format.
package command

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/codec"
	"bunting.example/wqkv/internal/protocol"
)

// Kind selects the operation.
type Kind uint8

// The zero Kind is invalid.
const (
	Get Kind = iota + 1
	Scan
	Put
	Delete
	Add
	// Expire raises the request horizon to HorizonMs. Only a leader proposes it.
	Expire
	// Fence makes later versions exceed VersionFloor and raises the request
	// horizon to HorizonMs. Only a restore proposes it.
	Fence
	// Import writes one row of an import or, with a BackupID, one key of a restore. It
	// creates a missing key unless an earlier Import named that key and Create is unset.
	Import
	// Restore performs one RestoreStep on a whole shard.
	Restore

	// KindCount is one more than the highest Kind.
	KindCount
)

var kindNames = []string{"", "get", "scan", "put", "delete", "add", "expire", "fence", "import", "restore"}

func (k Kind) String() string { return formatEnum(kindNames, "kind", uint8(k)) }

// IsRead reports whether k is answered without a log entry.
func (k Kind) IsRead() bool { return k == Get || k == Scan }

// IsWrite reports whether k modifies one key and carries a request ID.
func (k Kind) IsWrite() bool { return k == Put || k == Delete || k == Add || k == Import }

// IsShardWide reports whether k is an administrator's command that names a shard and no key.
func (k Kind) IsShardWide() bool { return k == Fence || k == Restore }

func formatEnum(names []string, typeName string, value uint8) string {
	if int(value) < len(names) && names[value] != "" {
		return names[value]
	}
	return fmt.Sprintf("%s(%d)", typeName, value)
}

// Command is one operation. Fields that its Kind does not use are not encoded.
type Command struct {
	Kind Kind
	// Overwrite makes a Put or Delete unconditional, and an Import replace another value.
	Overwrite bool
	// Create makes an Add treat a missing key as a zero balance, and an Import recreate a deleted key.
	Create      bool
	RestoreStep RestoreStep
	// Limit is the maximum entry count of a Scan page, 1 to MaxScanLimit.
	Limit uint32
	// Key is the key, or the prefix of a Scan.
	Key       []byte
	Value     []byte
	RequestID RequestID
	// ExpectedVersion is the condition of a Put or Delete; 0: the key must not exist.
	ExpectedVersion uint64
	// MinBalance and MaxBalance are inclusive bounds on the balance after an Add.
	// Zero is a bound like any other: set NoMaxBalance for no upper bound.
	Delta, MinBalance, MaxBalance int64
	// Cursor is the lowest key hash that a Scan visits.
	Cursor       uint64
	HorizonMs    int64
	VersionFloor uint64
	// BackupID identifies the backup of a restore. It is never 0 there.
	BackupID uint64
}

// GetMinVersion returns the first protocol version that has c.
func (c *Command) GetMinVersion() protocol.Version {
	if c.Kind > Fence {
		return protocol.Version2
	}
	return protocol.Version1
}

// AppendTo appends the encoding of c: kind, key, a write's request ID, arguments.
func (c *Command) AppendTo(dst []byte) []byte {
	dst = codec.AppendBytes(append(dst, byte(c.Kind)), c.Key)
	if c.Kind.IsWrite() {
		dst = append(dst, c.RequestID[:]...)
	}
	switch c.Kind {
	case Scan:
		dst = binary.AppendUvarint(codec.AppendUint64(dst, c.Cursor), uint64(c.Limit))
	case Put, Delete:
		dst = binary.AppendUvarint(codec.AppendBool(dst, c.Overwrite), c.ExpectedVersion)
		if c.Kind == Put {
			dst = codec.AppendBytes(dst, c.Value)
		}
	case Add:
		dst = binary.AppendVarint(codec.AppendBool(dst, c.Create), c.Delta)
		dst = binary.AppendVarint(dst, c.MinBalance)
		// The XOR encodes the usual NoMaxBalance in one byte instead of ten.
		dst = binary.AppendUvarint(dst, uint64(c.MaxBalance^NoMaxBalance))
	case Expire, Fence:
		dst = binary.AppendVarint(dst, c.HorizonMs)
		if c.Kind == Fence {
			dst = binary.AppendUvarint(dst, c.VersionFloor)
		}
	case Import:
		dst = codec.AppendBool(codec.AppendBool(dst, c.Overwrite), c.Create)
		dst = codec.AppendBytes(binary.AppendUvarint(dst, c.BackupID), c.Value)
	case Restore:
		dst = binary.AppendUvarint(append(dst, byte(c.RestoreStep)), c.BackupID)
		dst = codec.AppendBytes(dst, c.Value)
	}
	return dst
}

// Decode overwrites c with the command in src. Key and Value alias src.
func (c *Command) Decode(src []byte) error {
	reader := codec.NewReader(src)
	*c = Command{Kind: Kind(reader.Byte())}
	c.Key = reader.Bytes()
	if c.Kind.IsWrite() {
		copy(c.RequestID[:], reader.Take(len(c.RequestID)))
	}
	switch c.Kind {
	case Get:
	case Scan:
		c.Cursor = reader.Uint64()
		c.Limit = uint32(reader.Count(1<<31 - 1))
	case Put, Delete:
		c.Overwrite = reader.Bool()
		c.ExpectedVersion = reader.Uvarint()
		if c.Kind == Put {
			c.Value = reader.Bytes()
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
		}
	case Import:
		c.Overwrite, c.Create = reader.Bool(), reader.Bool()
		c.BackupID, c.Value = reader.Uvarint(), reader.Bytes()
	case Restore:
		c.RestoreStep = RestoreStep(reader.Byte())
		c.BackupID, c.Value = reader.Uvarint(), reader.Bytes()
	default:
		reader.Fail()
	}
	return reader.Finish()
}

// HashKey returns the hash that selects the shard of key and orders scans.
func HashKey(key []byte) uint64 { return xxh3.Hash(key) }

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
	return Kind(encoded[0])
}

// PeekRequestID returns the request ID of an encoded write, and otherwise zero.
func PeekRequestID(encoded []byte) RequestID {
	var id RequestID
	reader := codec.NewReader(encoded)
	if Kind(reader.Byte()).IsWrite() {
		reader.Bytes()
		copy(id[:], reader.Take(len(id)))
	}
	return id
}
