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
}

// The reasons of an Import. They have a range of their own, because the data API never returns them.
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
