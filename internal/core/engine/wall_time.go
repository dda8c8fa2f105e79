package engine

import (
	"bunting.example/wqkv/internal/core/payment"
)

// ReadWallTime implements shard.ClockHost.
func (h *replicaHost) ReadWallTime() payment.WallTime {
	nowMs := h.now.Monotonic.Milliseconds()
	lowerMs, upperMs := h.clock.computeNarrowedBounds()
	return payment.WallTime{
		EarliestMs: nowMs + lowerMs,
		LatestMs:   nowMs + upperMs,
		// What the node knew before an outage may no longer hold, so this is not narrowed.
		LatestAfterOutageMs: nowMs + max(h.clock.upperBoundMs, h.clock.secondLatestMs),
		OwnMs:               h.now.UnixMs,
	}
}

// BuildRecordOptions returns the present time, for the backup of a shard whose last Advance is logged.
func (e *Engine) BuildRecordOptions(logged payment.Clock) payment.RecordOptions {
	host := (*replicaHost)(e)
	options := payment.RecordOptions{Now: host.ReadWallTime()}
	bounds, found := host.FindClockBounds(logged.Anchor.BootID)
	bounds, isValid := bounds.SelectFor(logged.Anchor, logged.Ms)
	if found && isValid && logged.Anchor.BootID != 0 {
		options.MinClockMs = (e.now.Monotonic + logged.Anchor.Offset + bounds.MinOffset).Milliseconds()
	}
	return options
}
