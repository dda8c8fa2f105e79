package command

import (
	"encoding/binary"
	"time"

	"bunting.example/wqkv/internal/base/codec"
)

// AdvanceArguments are those of an Advance.
type AdvanceArguments struct {
	// ClockMs is the shard's clock, and UnixMs the cluster's time at that reading.
	ClockMs, UnixMs int64
	// RetentionMs is the cluster's idempotency_retention.
	RetentionMs int64
	// extension encodes the arguments of SetAnchor and SetWallTime. Entries of earlier protocol versions end sooner.
	extension []byte
}

// BuildCommand returns the command that carries a.
func (a AdvanceArguments) BuildCommand() Command {
	value := binary.AppendUvarint(nil, uint64(a.ClockMs))
	value = binary.AppendUvarint(value, uint64(a.RetentionMs))
	value = binary.AppendVarint(value, a.UnixMs)
	if len(a.extension) > 0 {
		value = codec.AppendBytes(value, a.extension)
	}
	return Command{Kind: Advance, Value: value}
}

// GetAdvance returns the arguments of an Advance, and zeros for another kind.
func (c *Command) GetAdvance() AdvanceArguments { return getArguments(c, Advance, decodeAdvance) }

func decodeAdvance(value []byte) (AdvanceArguments, error) {
	reader := codec.NewReader(value)
	arguments := AdvanceArguments{
		ClockMs:     readDurationMs(&reader),
		RetentionMs: readDurationMs(&reader),
		UnixMs:      reader.Varint(),
	}
	if reader.Len() > 0 {
		arguments.extension = reader.Bytes()
		if len(arguments.extension) == 0 {
			reader.Fail()
		}
	}
	return arguments, reader.Finish()
}

// ClockAnchor defines a shard's clock as the monotonic clock of one process plus Offset. The zero value names no process.
type ClockAnchor struct {
	BootID uint64
	Offset time.Duration
}

// AppendTo appends the encoding of a.
func (a ClockAnchor) AppendTo(dst []byte) []byte {
	return binary.AppendVarint(codec.AppendUint64(dst, a.BootID), int64(a.Offset))
}

// ReadClockAnchor reads what ClockAnchor.AppendTo wrote.
func ReadClockAnchor(reader *codec.Reader) ClockAnchor {
	return ClockAnchor{reader.Uint64(), time.Duration(reader.Varint())}
}

// SetAnchor makes an Advance a reading of anchor, whose true value is at most uncertaintyMs above ClockMs. It needs protocol version 3.
func (a *AdvanceArguments) SetAnchor(anchor ClockAnchor, uncertaintyMs int64) {
	a.extension = binary.AppendUvarint(anchor.AppendTo(nil), uint64(uncertaintyMs))
}

// GetAnchor returns the arguments of SetAnchor, or zeros.
func (a AdvanceArguments) GetAnchor() (anchor ClockAnchor, uncertaintyMs int64) {
	reader := codec.NewReader(a.extension)
	return ReadClockAnchor(&reader), int64(reader.Count(maxClockMs))
}

// WallTime is the part of an Advance that needs protocol version 4.
type WallTime struct {
	// UnixMs is the leader's estimate even if the clocks disagree. The true time is at most UncertaintyMs earlier.
	UnixMs, UncertaintyMs int64
	// MayFollowGap means that ClockMs may omit time since the previous Advance.
	MayFollowGap bool
	// UnloggedGaps are those from before protocol version 4. Only commit ef65440 logged them; see package wallclock.
	UnloggedGaps []byte
	// TracksRequestIDs makes a seal keep a bound on request IDs from the future; see kv/legacy/future_holds.go. Logs of commit 5b398fd lack it.
	TracksRequestIDs bool
	// RequiresFirstSend makes the shard refuse idempotency keys without first_sent_at, for good. It needs
	// TracksRequestIDs and protocol version 5.
	RequiresFirstSend bool
}

// SetWallTime follows SetAnchor.
func (a *AdvanceArguments) SetWallTime(wall WallTime) {
	a.extension = codec.AppendBool(binary.AppendVarint(a.extension, wall.UnixMs), wall.MayFollowGap)
	if wall.UncertaintyMs != 0 || len(wall.UnloggedGaps) > 0 || wall.TracksRequestIDs {
		a.extension = codec.AppendBytes(binary.AppendVarint(a.extension, wall.UncertaintyMs), wall.UnloggedGaps)
	}
	if wall.TracksRequestIDs {
		a.extension = codec.AppendBool(a.extension, true)
		if wall.RequiresFirstSend {
			a.extension = codec.AppendBool(a.extension, true)
		}
	}
}

// GetWallTime returns the argument of SetWallTime, or zeros.
func (a AdvanceArguments) GetWallTime() WallTime {
	reader := codec.NewReader(a.extension)
	ReadClockAnchor(&reader)
	reader.Uvarint()
	return WallTime{
		UnixMs: reader.Varint(), MayFollowGap: reader.Bool(), UncertaintyMs: reader.Varint(), UnloggedGaps: reader.Bytes(),
		TracksRequestIDs: reader.Bool(), RequiresFirstSend: reader.Bool(),
	}
}
