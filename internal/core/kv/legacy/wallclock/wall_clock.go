// Package wallclock has the rules by which a shard below protocol version 5 bounds the time of a Capture. A hold then has
// no expires_at. The shard relates its clock to the wall time instead, and records a gap where its clock may have
// omitted time. The start of a later hold depends on the gaps, so these rules are frozen.
package wallclock

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/stateformat"
)

// minGapMs is the omitted time up to which no gap is recorded.
const minGapMs = 50

// wallOffset is the wall time less the shard's clock, or 0 if that is unknown. The true offset is at most uncertaintyMs lower.
type wallOffset struct{ offsetMs, uncertaintyMs int64 }

// clockGap is the first gap of the holds that started after those of the previous gap, and by lastStartMs.
type clockGap struct {
	lastStartMs int64
	// wallOffset is that from before the gap.
	wallOffset
}

// History relates the shard's clock to the wall time. A copy does not change with its original.
type History struct {
	// wallOffset is that of the latest Advance.
	wallOffset
	// gaps is ordered by lastStartMs, and is never changed in place.
	gaps []clockGap
}

// LoggedClock is the shard's clock as of the latest Advance.
type LoggedClock struct {
	// UnixMs is the wall time that protocol version 3 logged with Ms, or 0.
	Ms, UnixMs int64
	HasAnchor  bool
}

// ApplyAdvance precedes the other effects of advance. holdStarts yields the start of each hold's
// timeout on the shard's clock, and is nil if neither a hold nor a deferred refund is open.
func (c *History) ApplyAdvance(advance *command.AdvanceArguments, logged LoggedClock, holdStarts iter.Seq[int64]) {
	wall := advance.GetWallTime()
	var next wallOffset
	if wall.UnixMs != 0 {
		next = wallOffset{wall.UnixMs - advance.ClockMs, wall.UncertaintyMs}
	}
	if len(wall.UnloggedGaps) > 0 {
		reader := codec.NewReader(wall.UnloggedGaps)
		c.LoadOffsets(new(codec.NewReader(reader.Bytes())))
		c.LoadUncertainties(&reader)
		wall.MayFollowGap = wall.MayFollowGap || !logged.HasAnchor && c.offsetMs != 0
	}
	c.offsetMs = c.getOffsetMs(logged)
	lostMs := next.offsetMs - c.offsetMs
	if holdStarts == nil {
		c.gaps = nil
	} else if wall.MayFollowGap && max(lostMs+c.uncertaintyMs, -lostMs) > minGapMs {
		c.addGap(holdStarts)
	}
	c.wallOffset = next
}

func (c *History) getOffsetMs(logged LoggedClock) int64 {
	if c.offsetMs == 0 && logged.UnixMs != 0 {
		return logged.UnixMs - logged.Ms
	}
	return c.offsetMs
}

// addGap records a gap after the present offset. It keeps only the gaps that are the first of an open hold.
func (c *History) addGap(holdStarts iter.Seq[int64]) {
	added := clockGap{wallOffset: c.wallOffset}
	isUsed := make([]bool, len(c.gaps)+1)
	for startMs := range holdStarts {
		isUsed[c.findGapIndex(startMs)] = true
		added.lastStartMs = max(added.lastStartMs, startMs)
	}
	var usedGaps []clockGap
	for index, gap := range append(slices.Clip(c.gaps), added) {
		if isUsed[index] {
			usedGaps = append(usedGaps, gap)
		}
	}
	c.gaps = usedGaps
}

// findGapIndex returns len(c.gaps) if the hold that started at startMs spans no gap.
func (c *History) findGapIndex(startMs int64) int {
	index, _ := slices.BinarySearchFunc(c.gaps, startMs, func(gap clockGap, startMs int64) int { return cmp.Compare(gap.lastStartMs, startMs) })
	return index
}

// DelayStartMs returns the start of a new hold. The clock continues from a lower bound, so startMs could fall among the holds before a gap.
func (c *History) DelayStartMs(startMs int64) int64 {
	if len(c.gaps) == 0 {
		return startMs
	}
	return max(startMs, c.gaps[len(c.gaps)-1].lastStartMs+1)
}

// FindOffsetMs returns the lowest number that converts the shard's clock to the wall time, for the hold that started at startMs.
// If the offset from before its gap is unknown, the result is 0 and makes the hold look overdue.
func (c *History) FindOffsetMs(startMs int64, logged LoggedClock) (offsetMs int64, spansGap, found bool) {
	index := c.findGapIndex(startMs)
	if index < len(c.gaps) {
		return c.gaps[index].offsetMs - c.gaps[index].uncertaintyMs, true, true
	}
	offsetMs = c.getOffsetMs(logged)
	return offsetMs - c.uncertaintyMs, false, offsetMs != 0
}

// YieldSections yields stateformat.WallClockSection and stateformat.WallClockUncertaintySection, unless they are empty.
func (c *History) YieldSections(yield stateformat.YieldSection) bool {
	offsets := binary.AppendVarint(nil, c.offsetMs)
	uncertainties := binary.AppendVarint(nil, c.uncertaintyMs)
	hasUncertainty := c.uncertaintyMs != 0
	for _, gap := range c.gaps {
		offsets = binary.AppendVarint(binary.AppendVarint(offsets, gap.lastStartMs), gap.offsetMs)
		uncertainties = binary.AppendVarint(uncertainties, gap.uncertaintyMs)
		hasUncertainty = hasUncertainty || gap.uncertaintyMs != 0
	}
	if (c.offsetMs != 0 || len(c.gaps) > 0) && !yield(stateformat.WallClockSection, offsets) {
		return false
	}
	return !hasUncertainty || yield(stateformat.WallClockUncertaintySection, uncertainties)
}

// LoadOffsets replaces c by the content of a stateformat.WallClockSection.
func (c *History) LoadOffsets(fields *codec.Reader) {
	*c = History{wallOffset: wallOffset{offsetMs: fields.Varint()}}
	for fields.Len() > 0 {
		c.gaps = append(c.gaps, clockGap{fields.Varint(), wallOffset{offsetMs: fields.Varint()}})
	}
}

// LoadUncertainties reads a stateformat.WallClockUncertaintySection. It follows LoadOffsets.
func (c *History) LoadUncertainties(fields *codec.Reader) {
	c.uncertaintyMs = fields.Varint()
	for index := range c.gaps {
		c.gaps[index].uncertaintyMs = fields.Varint()
	}
}
