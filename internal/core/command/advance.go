package command

import (
	"encoding/binary"
	"time"

	"bunting.example/wqkv/internal/base/codec"
)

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
func (c *Command) SetAnchor(anchor ClockAnchor, uncertaintyMs int64) {
	c.Value = binary.AppendUvarint(anchor.AppendTo(nil), uint64(uncertaintyMs))
}

// GetAnchor returns the arguments of SetAnchor, or zeros.
func (c *Command) GetAnchor() (anchor ClockAnchor, uncertaintyMs int64) {
	reader := codec.NewReader(c.Value)
	return ReadClockAnchor(&reader), int64(reader.Count(maxClockMs))
}

// WallTime is the part of an Advance that needs protocol version 4.
type WallTime struct {
	// UnixMs is the leader's estimate even if the clocks disagree. The true time is at most UncertaintyMs earlier.
	UnixMs, UncertaintyMs int64
	// MayFollowGap means that ClockMs may omit time since the previous Advance.
	MayFollowGap bool
	// UnloggedGaps are those from before protocol version 4; see kv/unlogged_gaps.go.
	UnloggedGaps []byte
	// TracksRequestIDs makes a seal keep a bound on request IDs from the future; see kv/future_holds.go. Logs of commit 5b398fd lack it.
	TracksRequestIDs bool
}

// SetWallTime follows SetAnchor.
func (c *Command) SetWallTime(wall WallTime) {
	c.Value = codec.AppendBool(binary.AppendVarint(c.Value, wall.UnixMs), wall.MayFollowGap)
	if wall.UncertaintyMs != 0 || len(wall.UnloggedGaps) > 0 || wall.TracksRequestIDs {
		c.Value = codec.AppendBytes(binary.AppendVarint(c.Value, wall.UncertaintyMs), wall.UnloggedGaps)
	}
	if wall.TracksRequestIDs {
		c.Value = codec.AppendBool(c.Value, true)
	}
}

// GetWallTime returns the argument of SetWallTime, or zeros.
func (c *Command) GetWallTime() WallTime {
	reader := codec.NewReader(c.Value)
	ReadClockAnchor(&reader)
	reader.Uvarint()
	return WallTime{UnixMs: reader.Varint(), MayFollowGap: reader.Bool(), UncertaintyMs: reader.Varint(), UnloggedGaps: reader.Bytes(), TracksRequestIDs: reader.Bool()}
}
