package command

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
)

// ExpireArguments are those of an Expire.
type ExpireArguments struct {
	// HorizonMs is the lowest request ID timestamp whose outcomes remain.
	HorizonMs int64
	// KeepsGaps spares long ranges of timestamps without an outcome. Entries of protocol versions below 4 lack it.
	KeepsGaps bool
}

// BuildCommand returns the command that carries a.
func (a ExpireArguments) BuildCommand() Command {
	value := binary.AppendVarint(nil, a.HorizonMs)
	if a.KeepsGaps {
		value = codec.AppendBool(value, true)
	}
	return Command{Kind: Expire, Value: value}
}

// GetExpire returns the arguments of an Expire, and zeros for another kind.
func (c *Command) GetExpire() ExpireArguments { return getArguments(c, Expire, decodeExpire) }

func decodeExpire(value []byte) (ExpireArguments, error) {
	reader := codec.NewReader(value)
	arguments := ExpireArguments{HorizonMs: reader.Varint(), KeepsGaps: reader.Len() > 0}
	if arguments.KeepsGaps && !reader.Bool() {
		reader.Fail()
	}
	return arguments, reader.Finish()
}
