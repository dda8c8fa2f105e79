package command

// A Resolve carries the write that it settles: that write's key, identity, flags and arguments, in their usual fields.
// So it cannot name the wrong key, and the store can compare the arguments with those of the identity's record.
// One without FlagResolvedWrite has only a key and an identity. It settles a Go client's Update, and is the form of API version 4.

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
)

// BuildResolve returns the Resolve that settles the write c.
func (c *Command) BuildResolve() Command {
	resolve := *c
	resolve.Kind = Resolve
	resolve.ResolvedKind = c.Kind
	resolve.Flags |= FlagResolvedWrite
	resolve.ShardCount = 0
	return resolve
}

// HasResolvedWrite reports whether c is a Resolve that carries its write.
func (c *Command) HasResolvedWrite() bool { return c.Kind == Resolve && c.Flags&FlagResolvedWrite != 0 }

// GetResolvedWrite undoes BuildResolve. The write has no ShardCount. Any other command is returned as it is.
func (c *Command) GetResolvedWrite() Command {
	write := *c
	if c.HasResolvedWrite() {
		write.Kind = c.ResolvedKind
		write.ResolvedKind = 0
		write.Flags &^= FlagResolvedWrite
	}
	return write
}

func (c *Command) appendResolve(dst []byte) []byte {
	dst = binary.AppendVarint(dst, c.FirstSentMs)
	if !c.HasResolvedWrite() {
		return dst
	}
	write := c.GetResolvedWrite()
	return write.appendArguments(append(dst, byte(write.Kind)))
}

func (c *Command) readResolve(reader *codec.Reader) {
	c.FirstSentMs = reader.Varint()
	if !c.HasResolvedWrite() {
		return
	}
	c.ResolvedKind = Kind(reader.Byte())
	if !c.ResolvedKind.hasAny(isResolvable) {
		reader.Fail()
		return
	}
	write := c.GetResolvedWrite()
	write.readArguments(reader)
	*c = write.BuildResolve()
}
