package command

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
)

// SetVersionArguments are those of a SetVersion.
type SetVersionArguments struct {
	// Version is the protocol version whose rules apply to all later entries.
	Version protocol.Version
	// UnixMs is the latest wall time that may be right. It is not encoded unless it is positive.
	UnixMs int64
}

// BuildCommand returns the command that carries a.
func (a SetVersionArguments) BuildCommand() Command {
	value := []byte{byte(a.Version)}
	if a.UnixMs > 0 {
		value = binary.AppendUvarint(value, uint64(a.UnixMs))
	}
	return Command{Kind: SetVersion, Value: value}
}

// GetSetVersion returns the arguments of a SetVersion, and zeros for another kind.
func (c *Command) GetSetVersion() SetVersionArguments {
	return getArguments(c, SetVersion, decodeSetVersion)
}

// decodeSetVersion refuses a version whose rules this release lacks, so that a replica halts before the entry.
func decodeSetVersion(value []byte) (SetVersionArguments, error) {
	reader := codec.NewReader(value)
	arguments := SetVersionArguments{Version: protocol.Version(reader.Byte())}
	arguments.UnixMs = readOptionalMs(&reader)
	if arguments.Version < protocol.Version5 || arguments.Version > protocol.Latest {
		reader.Fail()
	}
	return arguments, reader.Finish()
}
