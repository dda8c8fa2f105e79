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

// SetWallTime follows SetAnchor. unixMs is the leader's estimate even if the clocks disagree, and mayFollowGap
// means that ClockMs may omit time since the previous Advance. It needs protocol version 4.
func (c *Command) SetWallTime(unixMs int64, mayFollowGap bool) {
	c.Value = codec.AppendBool(binary.AppendVarint(c.Value, unixMs), mayFollowGap)
}

// GetWallTime returns the arguments of SetWallTime, or zeros.
func (c *Command) GetWallTime() (unixMs int64, mayFollowGap bool) {
	reader := codec.NewReader(c.Value)
	ReadClockAnchor(&reader)
	reader.Uvarint()
	return reader.Varint(), reader.Bool()
}
