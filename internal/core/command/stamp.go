package command

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
)

// StampArguments are those of a Stamp.
type StampArguments struct {
	// UnixMs becomes the Delivery.StampMs of the transfers that follow.
	UnixMs int64
}

// BuildCommand returns the command that carries a.
func (a StampArguments) BuildCommand() Command {
	return Command{Kind: Stamp, Value: binary.AppendVarint(nil, a.UnixMs)}
}

// GetStamp returns the arguments of a Stamp, and zeros for another kind.
func (c *Command) GetStamp() StampArguments { return getArguments(c, Stamp, decodeStamp) }

func decodeStamp(value []byte) (StampArguments, error) {
	reader := codec.NewReader(value)
	arguments := StampArguments{UnixMs: reader.Varint()}
	return arguments, reader.Finish()
}
