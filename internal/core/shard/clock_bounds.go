package shard

import (
	"math"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// ClockBounds contain the offset from this process's monotonic clock to that of another.
//
// The monotonic clock of a suspended machine stops, so a lower bound from before the suspension is too high after it.
// Such a bound would expire a later hold early. It therefore counts only for the log entries up to the last reading that confirms it.
type ClockBounds struct {
	MinOffset, MaxOffset time.Duration
	// ReceivedAt is the time of the last reading from that process.
	ReceivedAt time.Duration
	// ConfirmedReading is the last value of that clock that a reading has confirmed MinOffset for, or 0 if it needs no confirmation.
	ConfirmedReading time.Duration
	// UnconfirmedReading is the last reading if that is after ConfirmedReading, and otherwise 0.
	// By itself it gives a lower bound that is UnconfirmedLag below MinOffset.
	UnconfirmedReading, UnconfirmedLag time.Duration
}

// Intersect returns the bounds that b and the later bounds of one reading give together.
// If they exclude each other, a clock has stopped, and reading counts alone.
func (b ClockBounds) Intersect(reading ClockBounds) ClockBounds {
	if b.MinOffset > reading.MaxOffset || reading.MinOffset > b.MaxOffset {
		return reading
	}
	result := reading
	result.MinOffset = max(b.MinOffset, reading.MinOffset)
	result.MaxOffset = min(b.MaxOffset, reading.MaxOffset)
	// A reading that is far below the bound was either delayed, or its clock has stopped.
	lag := b.MinOffset - reading.MinOffset
	if lag > maxAnchorError {
		result.ConfirmedReading = b.ConfirmedReading
		result.UnconfirmedReading = reading.ConfirmedReading
		result.UnconfirmedLag = lag
	}
	return result
}

// SelectFor returns the closest bounds that are valid once the clock of anchor has logged loggedMs.
func (b ClockBounds) SelectFor(anchor command.ClockAnchor, loggedMs int64) (selected ClockBounds, isValid bool) {
	if loggedMs > b.getMaxLoggedMs(anchor) && b.UnconfirmedReading != 0 {
		b = ClockBounds{MinOffset: b.MinOffset - b.UnconfirmedLag, MaxOffset: b.MaxOffset, ReceivedAt: b.ReceivedAt, ConfirmedReading: b.UnconfirmedReading}
	}
	return b, loggedMs <= b.getMaxLoggedMs(anchor)
}

// getMaxLoggedMs returns the latest logged reading of the clock of anchor for which MinOffset is valid.
func (b ClockBounds) getMaxLoggedMs(anchor command.ClockAnchor) int64 {
	if b.ConfirmedReading == 0 {
		return math.MaxInt64
	}
	return (b.ConfirmedReading + anchor.Offset + maxAnchorError).Milliseconds()
}
