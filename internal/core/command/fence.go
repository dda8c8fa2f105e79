package command

import (
	"encoding/binary"
	"fmt"

	"bunting.example/wqkv/internal/base/codec"
)

// MaxVersionFloor leaves enough versions above any Fence that they never wrap.
const MaxVersionFloor = 1 << 62

// FenceArguments are those of a Fence.
type FenceArguments struct {
	// HorizonMs is the lowest request ID timestamp that the shard still accepts.
	HorizonMs int64
	// VersionFloor is below the version of every later write.
	VersionFloor uint64
}

// BuildCommand returns the command that carries a.
func (a FenceArguments) BuildCommand() Command {
	return Command{Kind: Fence, Value: binary.AppendUvarint(binary.AppendVarint(nil, a.HorizonMs), a.VersionFloor)}
}

// GetFence returns the arguments of a Fence, and zeros for another kind.
func (c *Command) GetFence() FenceArguments { return getArguments(c, Fence, decodeFence) }

func decodeFence(value []byte) (FenceArguments, error) {
	reader := codec.NewReader(value)
	arguments := FenceArguments{HorizonMs: reader.Varint(), VersionFloor: reader.Uvarint()}
	return arguments, reader.Finish()
}

func validateFence(value []byte, _ int) error {
	arguments, err := decodeFence(value)
	if err == nil && arguments.VersionFloor > MaxVersionFloor {
		return fmt.Errorf("version floor is %d; the limit is %d", arguments.VersionFloor, uint64(MaxVersionFloor))
	}
	return err
}
