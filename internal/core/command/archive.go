package command

// The entries that turn a shard's outcomes into files. Each changes nothing if it is repeated or stale, and is then
// answered with StatusRejected.

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/archive"
)

// FreezeArguments are those of a Freeze.
type FreezeArguments struct {
	// Tail is the number that the tail gets: one more than that of the catalog's last tail.
	Tail uint64
	// UnixMs is the latest wall time that may be right. It dates the records.
	UnixMs int64
	// DrainBytes is about how much of the table of protocol version 4 joins the frozen tail. At least one segment does.
	DrainBytes int64
}

// BuildCommand returns the command that carries a.
func (a FreezeArguments) BuildCommand() Command {
	value := binary.AppendUvarint(nil, a.Tail)
	value = binary.AppendVarint(value, a.UnixMs)
	return Command{Kind: Freeze, Value: binary.AppendVarint(value, a.DrainBytes)}
}

// GetFreeze returns the arguments of a Freeze, and zeros for another kind.
func (c *Command) GetFreeze() FreezeArguments { return getArguments(c, Freeze, decodeFreeze) }

func decodeFreeze(value []byte) (FreezeArguments, error) {
	reader := codec.NewReader(value)
	arguments := FreezeArguments{Tail: reader.Uvarint(), UnixMs: reader.Varint(), DrainBytes: reader.Varint()}
	return arguments, reader.Finish()
}

// SplitFrozenTailArguments are those of a SplitFrozenTail.
type SplitFrozenTailArguments struct {
	Series archive.Kind
	// Tail is the number of the frozen tail.
	Tail uint64
	// MaxBytes is about the size of the records that stay frozen.
	MaxBytes int64
}

// BuildCommand returns the command that carries a.
func (a SplitFrozenTailArguments) BuildCommand() Command {
	value := binary.AppendUvarint([]byte{byte(a.Series)}, a.Tail)
	return Command{Kind: SplitFrozenTail, Value: binary.AppendUvarint(value, uint64(min(a.MaxBytes, archive.MaxFileBytes)))}
}

// GetSplitFrozenTail returns the arguments of a SplitFrozenTail, and zeros for another kind.
func (c *Command) GetSplitFrozenTail() SplitFrozenTailArguments {
	return getArguments(c, SplitFrozenTail, decodeSplitFrozenTail)
}

func decodeSplitFrozenTail(value []byte) (SplitFrozenTailArguments, error) {
	reader := codec.NewReader(value)
	arguments := SplitFrozenTailArguments{
		Series:   archive.Kind(reader.Count(int(archive.KindCount) - 1)),
		Tail:     reader.Uvarint(),
		MaxBytes: int64(reader.Count(archive.MaxFileBytes)),
	}
	return arguments, reader.Finish()
}

// AddFileArguments are those of an AddFile.
type AddFileArguments struct {
	// File has the frozen tail, or is the next step of a merge. A write quorum must have flushed it.
	File archive.Descriptor
}

// BuildCommand returns the command that carries a.
func (a AddFileArguments) BuildCommand() Command {
	return Command{Kind: AddFile, Value: a.File.AppendTo(nil)}
}

// GetAddFile returns the arguments of an AddFile, and zeros for another kind.
func (c *Command) GetAddFile() AddFileArguments { return getArguments(c, AddFile, decodeAddFile) }

func decodeAddFile(value []byte) (AddFileArguments, error) {
	reader := codec.NewReader(value)
	arguments := AddFileArguments{File: archive.ReadDescriptor(&reader)}
	return arguments, reader.Finish()
}

// DropFileArguments are those of a DropFile.
type DropFileArguments struct {
	Name archive.Name
	// UnixMs is the present wall time. It bounds the file's writes even if the clocks were behind when it was built.
	UnixMs int64
}

// BuildCommand returns the command that carries a.
func (a DropFileArguments) BuildCommand() Command {
	return Command{Kind: DropFile, Value: binary.AppendVarint(append([]byte(nil), a.Name[:]...), a.UnixMs)}
}

// GetDropFile returns the arguments of a DropFile, and zeros for another kind.
func (c *Command) GetDropFile() DropFileArguments { return getArguments(c, DropFile, decodeDropFile) }

func decodeDropFile(value []byte) (DropFileArguments, error) {
	reader := codec.NewReader(value)
	var arguments DropFileArguments
	copy(arguments.Name[:], reader.Take(len(arguments.Name)))
	arguments.UnixMs = reader.Varint()
	return arguments, reader.Finish()
}
