package command

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
)

// ImportArguments are those of an Import, which stores Command.Value at a missing key.
type ImportArguments struct {
	// Overwrite also replaces another value.
	Overwrite bool
	// Create also recreates a key that was deleted after an earlier Import named it.
	Create bool
	// BackupID identifies the backup that the key is restored from. It is 0 for the row of an import.
	BackupID uint64
	// Absent applies to a missing key without a tombstone, unless Create is set.
	Absent AbsentPolicy
	// MaxVersion, unless it is 0, limits Overwrite to a key that has at most this version. It needs an Absent policy.
	MaxVersion uint64
}

// AbsentPolicy says what an Import does with a missing key that may have been deleted without a tombstone.
// Its numeric values are a stored format.
type AbsentPolicy uint8

const (
	// AbsentUnspecified is the only policy below protocol version 5, where it creates the key. From
	// then on it gives ReasonDeleted, the one refusal of a missing key that an earlier release's command explains.
	AbsentUnspecified AbsentPolicy = iota
	// AbsentRefused gives ReasonPossiblyDeleted.
	AbsentRefused
	// AbsentCreated creates the key.
	AbsentCreated
)

// ReasonPossiblyDeleted means that the key of an Import is missing, in a shard that has deleted a key without a tombstone.
const ReasonPossiblyDeleted Reason = 52

// The other reasons of an Import. They have a range of their own, because the data API never returns them.
const (
	// ReasonSameValue means that the key already has the value.
	ReasonSameValue Reason = iota + 64
	// ReasonDeleted means that the key was deleted after an earlier Import named it.
	ReasonDeleted
)

func (a *ImportArguments) appendTo(dst []byte) []byte {
	dst = codec.AppendBool(dst, a.Overwrite)
	dst = codec.AppendBool(dst, a.Create)
	return binary.AppendUvarint(dst, a.BackupID)
}

func (a *ImportArguments) readFrom(reader *codec.Reader) {
	a.Overwrite = reader.Bool()
	a.Create = reader.Bool()
	a.BackupID = reader.Uvarint()
}

// appendTrailer appends the fields of protocol version 5, which follow the value.
func (a *ImportArguments) appendTrailer(dst []byte) []byte {
	if a.Absent == AbsentUnspecified {
		return dst
	}
	return binary.AppendUvarint(append(dst, byte(a.Absent)), a.MaxVersion)
}

func (a *ImportArguments) readTrailer(reader *codec.Reader) {
	if reader.Len() == 0 {
		return
	}
	a.Absent = AbsentPolicy(reader.Byte())
	a.MaxVersion = reader.Uvarint()
	if a.Absent != AbsentRefused && a.Absent != AbsentCreated {
		reader.Fail()
	}
}
