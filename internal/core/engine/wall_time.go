package engine

import (
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/shard"
)

// ReadWallTime implements shard.ClockHost.
func (h *replicaHost) ReadWallTime() shard.ClusterTime {
	nowMs := h.now.Monotonic.Milliseconds()
	lowerMs, upperMs := h.clock.computeNarrowedBounds()
	wall := payment.WallTime{
		EarliestMs:          nowMs + lowerMs,
		LatestMs:            nowMs + upperMs,
		LatestAfterOutageMs: nowMs + h.clock.capture.getOffsetAfterOutageMs(),
		CaptureMs:           nowMs + h.clock.getCaptureOffsetMs(),
		OwnMs:               h.now.UnixMs,
	}
	now := shard.ClusterTime{WallTime: wall, ChangeEarliestMs: wall.EarliestMs, ChangeLatestMs: wall.LatestMs}
	if h.clock.isNarrowed && !h.clock.hasMajority {
		now.ChangeEarliestMs = min(wall.EarliestMs, nowMs+h.clock.narrowedLowerMs)
		now.ChangeLatestMs = max(wall.LatestMs, nowMs+h.clock.narrowedUpperMs)
	}
	if !h.clock.isAgreedForExpiry {
		return now
	}
	agreedMs := (*Engine)(h).getClusterTimeMs()
	if h.clock.expiry.isSet {
		agreedMs = nowMs + h.clock.expiry.offsetMs
	}
	latestMs := nowMs + h.clock.latestMs
	if isWithin(latestMs, agreedMs, clockToleranceMs+maxClockStepMs) {
		agreedMs = max(agreedMs, latestMs)
	}
	isJumpPending := h.clock.expiry.isSet && h.clock.offsetMs-h.clock.expiry.offsetMs > maxClockStepMs
	now.AgreedMs, now.IsSettled = agreedMs, !isJumpPending
	return now
}

// BuildRecordOptions returns the present time, for the backup of a shard whose last Advance is logged.
func (e *Engine) BuildRecordOptions(logged payment.Clock) payment.RecordOptions {
	host := (*replicaHost)(e)
	options := payment.RecordOptions{Now: host.ReadWallTime().WallTime}
	bounds, found := host.FindClockBounds(logged.Anchor.BootID)
	bounds, isValid := bounds.SelectFor(logged.Anchor, logged.Ms)
	if found && isValid && logged.Anchor.BootID != 0 {
		options.MinClockMs = (e.now.Monotonic + logged.Anchor.Offset + bounds.MinOffset).Milliseconds()
	}
	return options
}
