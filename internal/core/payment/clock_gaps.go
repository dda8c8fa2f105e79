package payment

// A gap is time that the shard's clock did not count, because no replica that ran through it answered. Only the wall clock
// measures it. That may be wrong, so it expires no hold: it only keeps one that spans a gap from being captured late.

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

const (
	// MinGapMs is the precision of a hold's timeout.
	MinGapMs = 50
	// maxWallClockLagMs is the difference up to which the clocks of two nodes agree.
	maxWallClockLagMs = 60_000
	// maxWallClockReadingErrorMs is the network delay up to which a node uses the reading of a peer's wall clock.
	maxWallClockReadingErrorMs = 2_000
	// overdueTimeoutMs is the timeout with which a backup has a hold that is due.
	overdueTimeoutMs = 1
)

// wallOffset is the wall time less the shard's clock. The true offset is at most uncertaintyMs lower.
type wallOffset struct{ offsetMs, uncertaintyMs int64 }

// wallClock relates the shard's clock to the wall time. It is empty below protocol version 4.
type wallClock struct {
	// wallOffset is that of the latest Advance, or 0.
	wallOffset
	// gaps is ordered by lastStartMs. Views share it, so it is never changed in place.
	gaps []clockGap
}

// clockGap is the first gap of the holds that started after the previous one, and by lastStartMs.
type clockGap struct {
	lastStartMs int64
	// wallOffset is that of wallClock before the gap. If it is unknown, 0 makes these holds look overdue.
	wallOffset
}

func (c *wallClock) appendTo(dst []byte) []byte {
	dst = binary.AppendVarint(dst, c.offsetMs)
	for _, gap := range c.gaps {
		dst = binary.AppendVarint(binary.AppendVarint(dst, gap.lastStartMs), gap.offsetMs)
	}
	return dst
}

func readWallClock(fields *codec.Reader) wallClock {
	decoded := wallClock{wallOffset: wallOffset{offsetMs: fields.Varint()}}
	for fields.Len() > 0 {
		decoded.gaps = append(decoded.gaps, clockGap{fields.Varint(), wallOffset{offsetMs: fields.Varint()}})
	}
	return decoded
}

func (c *wallClock) hasUncertainty() bool {
	return c.uncertaintyMs != 0 || slices.ContainsFunc(c.gaps, func(gap clockGap) bool { return gap.uncertaintyMs != 0 })
}

func (c *wallClock) appendUncertainties(dst []byte) []byte {
	dst = binary.AppendVarint(dst, c.uncertaintyMs)
	for _, gap := range c.gaps {
		dst = binary.AppendVarint(dst, gap.uncertaintyMs)
	}
	return dst
}

// readUncertainties follows readWallClock.
func (c *wallClock) readUncertainties(fields *codec.Reader) {
	c.uncertaintyMs = fields.Varint()
	for index := range c.gaps {
		c.gaps[index].uncertaintyMs = fields.Varint()
	}
}

// getOffsetMs falls back on the wall time that protocol version 3 has logged.
func (c *wallClock) getOffsetMs(logged Clock) int64 {
	if c.offsetMs == 0 && logged.UnixMs != 0 {
		return logged.UnixMs - logged.Ms
	}
	return c.offsetMs
}

func (h *hold) getStartMs() int64 { return h.deadlineMs - h.timeoutMs }

// findGapIndex returns len(c.gaps) if open spans no gap.
func (c *wallClock) findGapIndex(open *hold) int {
	index, _ := slices.BinarySearchFunc(c.gaps, open.getStartMs(), func(gap clockGap, startMs int64) int { return cmp.Compare(gap.lastStartMs, startMs) })
	return index
}

// delayStartMs returns the start of a new hold. The clock continues from a lower bound, so startMs could fall among the holds before a gap.
func (c *wallClock) delayStartMs(startMs int64) int64 {
	if len(c.gaps) == 0 {
		return startMs
	}
	return max(startMs, c.gaps[len(c.gaps)-1].lastStartMs+1)
}

// advanceWallClock precedes the other effects of advance.
func (s *State) advanceWallClock(advance *command.AdvanceArguments) {
	wall, next := advance.GetWallTime(), wallOffset{}
	if wall.UnixMs == 0 {
		s.trackUnloggedGaps(advance)
	} else {
		next, s.unloggedWallClock = wallOffset{wall.UnixMs - advance.ClockMs, wall.UncertaintyMs}, nil
	}
	c := &s.wallClock
	if len(wall.UnloggedGaps) > 0 {
		*c = decodeUnloggedGaps(wall.UnloggedGaps)
		wall.MayFollowGap = wall.MayFollowGap || s.clockAnchor.BootID == 0 && c.offsetMs != 0
	}
	c.offsetMs = c.getOffsetMs(s.GetClock())
	if lostMs := next.offsetMs - c.offsetMs; !s.HasHolds() {
		c.gaps = nil
	} else if wall.MayFollowGap && max(lostMs+c.uncertaintyMs, -lostMs) > MinGapMs {
		c.addGap(s.holds.byDeadline)
	}
	c.wallOffset = next
}

// addGap records a gap after the present offset. It keeps only the gaps that are the first of an open hold.
func (c *wallClock) addGap(holds []*hold) {
	gaps, added := c.gaps, clockGap{wallOffset: c.wallOffset}
	isUsed := make([]bool, len(gaps)+1)
	for _, open := range holds {
		if open.deadlineMs != 0 && !open.IsRefund() {
			isUsed[c.findGapIndex(open)], added.lastStartMs = true, max(added.lastStartMs, open.getStartMs())
		}
	}
	c.gaps = nil
	for index, gap := range append(slices.Clip(gaps), added) {
		if isUsed[index] {
			c.gaps = append(c.gaps, gap)
		}
	}
}

// MayBeLateCapture reports that closing captures a hold that spans a gap, and that the wall time unixMs does not show it to be
// within its timeout. isGapPending means that a gap may have followed the last Advance.
func (s *State) MayBeLateCapture(closing *command.Command, unixMs int64, isGapPending bool) bool {
	known := s.getKnownWallClock()
	if closing.Kind != command.Capture || len(known.gaps) == 0 && !isGapPending {
		return false
	}
	open := s.findHold(closing)
	if open == nil || open.deadlineMs <= s.clockMs {
		return false
	}
	before := known.wallOffset
	if index := known.findGapIndex(open); index < len(known.gaps) {
		before = known.gaps[index].wallOffset
	} else if !isGapPending || before.offsetMs == 0 {
		return false
	}
	return before.computeLatestClockMs(unixMs, s.clockMs) >= open.getCaptureDeadlineMs()
}

// computeLatestClockMs returns the time that the shard's clock would have at the wall time unixMs, at most, without the gaps since before.
// loggedMs is a lower bound, so a wall time behind it has been set back, and bounds nothing.
func (before wallOffset) computeLatestClockMs(unixMs, loggedMs int64) int64 {
	estimatedMs := unixMs - before.offsetMs + before.uncertaintyMs
	if estimatedMs < loggedMs-maxWallClockLagMs {
		return noDeadline
	}
	return estimatedMs
}

// ClockEstimate is what a node knows of the present time. The zero value knows nothing.
type ClockEstimate struct {
	// MinimumMs is a lower bound on the shard's clock, or 0 if the node never heard its anchor.
	MinimumMs int64
	// DriftMs is the allowance for drift by which MinimumMs is lowered.
	DriftMs int64
	// MaxLoggedMs is the latest logged reading for which MinimumMs is valid.
	MaxLoggedMs int64
	// LowerUnixMs and UpperUnixMs bound the wall time.
	LowerUnixMs, UpperUnixMs int64
}

// GetClockAnchor returns the anchor of the latest Advance.
func (s *View) GetClockAnchor() command.ClockAnchor { return s.clock.Anchor }

// CheckHoldTimeouts fails if wall clocks that do not agree leave the rest of a hold's timeout in doubt, since no later correction would shorten its margin.
// Below protocol version 4 a backup has no margins, so it also fails if the hold is due by only some clocks.
func (s *View) CheckHoldTimeouts(now ClockEstimate) error {
	for _, open := range s.holds {
		if open.deadlineMs == 0 || open.IsRefund() {
			continue
		}
		longestMs, shortestMs := s.computeRemainingMs(open, now, now.LowerUnixMs), s.computeRemainingMs(open, now, now.UpperUnixMs)
		mayBeRevived := shortestMs == overdueTimeoutMs && longestMs > shortestMs && now.UpperUnixMs-now.LowerUnixMs > maxWallClockReadingErrorMs
		if mayBeRevived && !s.hasMargins || longestMs-shortestMs > maxWallClockLagMs {
			return fmt.Errorf("a hold spans an outage that only wall clocks have measured, and those of the running nodes differ by %d ms, so it has between %d and %d ms left: "+
				"correct the clocks, which needs no restart, or start the other nodes", now.UpperUnixMs-now.LowerUnixMs, shortestMs, longestMs)
		}
	}
	return nil
}

// getRemainingMs returns the longest possible rest of the timeout of open, which has started. All wall clocks may be fast,
// so they count only toward the margin, except in a backup below protocol version 4, which has none.
func (s *View) getRemainingMs(open *hold, now ClockEstimate) int64 {
	if s.hasMargins {
		return max(open.deadlineMs-s.estimateClockMs(open, now, func(wallOffset) int64 { return 0 }), overdueTimeoutMs)
	}
	return s.computeRemainingMs(open, now, now.LowerUnixMs)
}

// computeRemainingMs returns the rest of the timeout of open if the wall time is unixMs.
func (s *View) computeRemainingMs(open *hold, now ClockEstimate, unixMs int64) int64 {
	clockMs := s.estimateClockMs(open, now, func(before wallOffset) int64 {
		if before.offsetMs == 0 {
			return 0
		}
		return unixMs - before.offsetMs
	})
	return max(open.deadlineMs-clockMs, overdueTimeoutMs)
}

// computeMarginMs returns the part of remainingMs in which a Capture of open may be late.
func (s *View) computeMarginMs(open *hold, now ClockEstimate, remainingMs int64) int64 {
	if !s.hasMargins || open.IsRefund() || remainingMs == overdueTimeoutMs {
		return 0
	}
	latestMs := s.estimateClockMs(open, now, func(before wallOffset) int64 { return before.computeLatestClockMs(now.UpperUnixMs, s.clock.Ms) })
	return remainingMs - min(max(open.getCaptureDeadlineMs()-latestMs, 0), remainingMs)
}

// estimateClockMs returns the present time for open. It uses convertWallTime only where no monotonic clock has counted, and within the allowance for drift.
func (s *View) estimateClockMs(open *hold, now ClockEstimate, convertWallTime func(before wallOffset) int64) int64 {
	if s.clock.Ms > now.MaxLoggedMs {
		now.MinimumMs = 0
	}
	clockMs, limitMs, before := max(s.clock.Ms, now.MinimumMs), int64(noDeadline), s.wallClock.wallOffset
	before.offsetMs = s.wallClock.getOffsetMs(s.clock)
	if index := s.wallClock.findGapIndex(open); index < len(s.wallClock.gaps) {
		before = s.wallClock.gaps[index].wallOffset
	} else if before.offsetMs == 0 {
		return clockMs
	} else if now.MinimumMs != 0 {
		limitMs = now.MinimumMs + now.DriftMs
	}
	return max(clockMs, min(convertWallTime(before), limitMs))
}

// IsInMargin reports that closing captures a restored hold whose margin has begun at clockMs, and that is not due.
func (s *State) IsInMargin(closing *command.Command, clockMs int64) bool {
	if closing.Kind != command.Capture || !s.restore.IsRestored() {
		return false
	}
	open := s.findHold(closing)
	if open == nil || open.marginMs == 0 || open.isDue(s.clockMs) {
		return false
	} else if open.deadlineMs == 0 {
		return open.marginMs >= open.timeoutMs
	}
	return clockMs >= open.getCaptureDeadlineMs()
}

// WasOverdueInBackup reports that the open hold of closing may have been restored with no time left.
func (s *State) WasOverdueInBackup(closing *command.Command) bool {
	if !s.restore.IsRestored() {
		return false
	}
	open := s.findHold(closing)
	return open != nil && open.timeoutMs == overdueTimeoutMs && !open.isDue(s.clockMs)
}
