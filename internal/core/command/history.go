package command

// The entries of a shard's history, and the time that its leader adds to the entries that can change a key.

import (
	"encoding/binary"
	"errors"

	"bunting.example/wqkv/internal/base/codec"
)

// timeBytes is the size of the Unix milliseconds that end an entry with FlagTimed. It lasts until the year 10889.
const timeBytes = 6

var errTimedByCaller = errors.New("the command has a time, which only a shard's leader may add")

// AppendTimed appends the encoded command with the time unixMs, which replaces any that it has.
// It needs protocol version 5, and follows AppendChecked, which removes the time.
func AppendTimed(dst, encoded []byte, unixMs int64) []byte {
	kind, flags, _ := readHeader(encoded)
	rest := encoded[1:]
	if needsLongHeader(kind, flags) {
		rest = encoded[longHeaderBytes:]
	}
	if flags&FlagTimed != 0 {
		rest = rest[:len(rest)-timeBytes]
	}
	dst = append(appendHeader(dst, kind, flags|FlagTimed), rest...)
	dst = codec.AppendUint64(dst, uint64(min(max(unixMs, 1), 1<<(8*timeBytes)-1)))
	return dst[:len(dst)-(8-timeBytes)]
}

// GetTimeMs returns the time that AppendTimed has added to encoded, which c was decoded from, or 0.
func (c *Command) GetTimeMs(encoded []byte) int64 {
	if c.Flags&FlagTimed == 0 {
		return 0
	}
	return int64(binary.LittleEndian.Uint64(encoded[len(encoded)-8:]) >> (8 * (8 - timeBytes)))
}

// SetHistoryArguments are those of a SetHistory.
type SetHistoryArguments struct {
	// RetentionMs is history_retention, or 0 if that is off.
	RetentionMs int64
	// MapVersion is that of the leader's cluster map. An entry from an older map than the last one changes nothing.
	MapVersion uint64
	UnixMs     int64
}

// BuildCommand returns the command that carries a.
func (a SetHistoryArguments) BuildCommand() Command {
	value := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(a.RetentionMs)), a.MapVersion)
	return Command{Kind: SetHistory, Value: binary.AppendUvarint(value, uint64(min(max(a.UnixMs, 0), maxClockMs)))}
}

// GetSetHistory returns the arguments of a SetHistory, and zeros for another kind.
func (c *Command) GetSetHistory() SetHistoryArguments {
	return getArguments(c, SetHistory, decodeSetHistory)
}

func decodeSetHistory(value []byte) (SetHistoryArguments, error) {
	reader := codec.NewReader(value)
	arguments := SetHistoryArguments{RetentionMs: readDurationMs(&reader), MapVersion: reader.Uvarint(), UnixMs: readDurationMs(&reader)}
	return arguments, reader.Finish()
}

// FreezeHistoryArguments are those of a FreezeHistory.
type FreezeHistoryArguments struct {
	// Tail is the number that the tail gets: one more than that of the catalog's last tail.
	Tail uint64
}

// BuildCommand returns the command that carries a.
func (a FreezeHistoryArguments) BuildCommand() Command {
	return Command{Kind: FreezeHistory, Value: binary.AppendUvarint(nil, a.Tail)}
}

// GetFreezeHistory returns the arguments of a FreezeHistory, and zeros for another kind.
func (c *Command) GetFreezeHistory() FreezeHistoryArguments {
	return getArguments(c, FreezeHistory, decodeFreezeHistory)
}

func decodeFreezeHistory(value []byte) (FreezeHistoryArguments, error) {
	reader := codec.NewReader(value)
	arguments := FreezeHistoryArguments{Tail: reader.Uvarint()}
	return arguments, reader.Finish()
}

// ClosePeriodArguments are those of a ClosePeriod.
type ClosePeriodArguments struct {
	// EndMs is the earliest time of a later change. UnixMs is the leader's time, and is not before it.
	EndMs, UnixMs int64
}

// BuildCommand returns the command that carries a.
func (a ClosePeriodArguments) BuildCommand() Command {
	value := binary.AppendUvarint(nil, uint64(min(max(a.EndMs, 0), maxClockMs)))
	return Command{Kind: ClosePeriod, Value: binary.AppendUvarint(value, uint64(min(max(a.UnixMs, 0), maxClockMs)))}
}

// GetClosePeriod returns the arguments of a ClosePeriod, and zeros for another kind.
func (c *Command) GetClosePeriod() ClosePeriodArguments {
	return getArguments(c, ClosePeriod, decodeClosePeriod)
}

func decodeClosePeriod(value []byte) (ClosePeriodArguments, error) {
	reader := codec.NewReader(value)
	arguments := ClosePeriodArguments{EndMs: readDurationMs(&reader), UnixMs: readDurationMs(&reader)}
	return arguments, reader.Finish()
}
