package outcome

// A record's age starts at the first Advance that seals its generation, which is after the record was
// written, and is measured on the shard's clock. So no wall clock can shorten the retention.
// sent_horizon.go has what the table remembers of the records that it removes.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

const (
	// generationsPerRetention makes a record stay up to a 64th longer than the retention.
	generationsPerRetention = 64
	// maxSweptSegments bounds the time for which one Advance occupies the event loop.
	maxSweptSegments = 128
	// maxSenderClockLead is how far the clock that timed a write's first send may be ahead.
	maxSenderClockLead = 10 * time.Minute
)

// generationSeal is the end of a generation, on the shard's clock and on the wall clock.
type generationSeal struct {
	clockMs, unixMs int64
	// futureRequestHorizonMs is 0, or after the request ID of every hold that was closed until the seal.
	futureRequestHorizonMs int64
	sent                   sentTimes
}

type generations struct {
	// current marks new records. It may wrap, which at worst keeps an expired record longer.
	current     uint16
	hasUnsealed bool
	// seals describes the unexpired generations before current, oldest first.
	seals []generationSeal
	// horizonMs is a wall-clock time: every undated write that was first sent after it still has its record.
	horizonMs int64
	sentHorizon
	// futureRequestHorizonMs is above the request ID of every forgotten hold from before protocol version 5 that horizonMs does not cover.
	futureRequestHorizonMs int64
	// A sweep has the segments below sweepCursor left. needsSweep asks for another one.
	sweepCursor int
	needsSweep  bool
}

func (g *generations) isExpired(generation uint16) bool {
	return g.isRetired(generation) && !g.isDeferred(generation)
}

// isRetired reports whether generation has outlived the retention on the shard's clock.
func (g *generations) isRetired(generation uint16) bool {
	return int(g.current-generation) > len(g.seals)
}

func (g *generations) getSealDeadlineMs(retentionMs int64) int64 {
	switch {
	case g.hasRelativeSeals():
		return 0
	case !g.hasUnsealed:
		return math.MaxInt64
	case len(g.seals) == 0:
		return 0
	}
	return g.seals[len(g.seals)-1].clockMs + max(retentionMs/generationsPerRetention, 1)
}

func (g *generations) getExpiryDeadlineMs(retentionMs int64) int64 {
	if len(g.seals) == 0 || g.hasRelativeSeals() {
		return math.MaxInt64
	}
	return g.seals[0].clockMs + retentionMs
}

func (t *idempotencyTable) getNextDeadlineMs(retentionMs int64) int64 {
	if t.sweepCursor > 0 || t.needsSweep || t.isUnderfull() {
		return 0
	}
	return min(t.getSealDeadlineMs(retentionMs), t.getExpiryDeadlineMs(retentionMs), cmp.Or(t.recheckMs, math.MaxInt64))
}

// sealGeneration ends the current generation if that is due. startMs is the upper bound of the reading clockMs.
func (g *generations) sealGeneration(advance *command.AdvanceArguments, clockMs, startMs, futureRequestHorizonMs int64) {
	g.startRelativeSeals(startMs)
	if clockMs >= g.getSealDeadlineMs(advance.RetentionMs) {
		g.seals = append(g.seals, generationSeal{startMs, advance.UnixMs, futureRequestHorizonMs, g.unsealed})
		g.current++
		g.hasUnsealed = false
		g.unsealed = sentTimes{}
	}
}

func (g *generations) removeOldestSeal() {
	g.seals = slices.Delete(g.seals, 0, 1)
	g.needsSweep = true
}

// sweepSegments does a bounded part of the removal of expired records.
func (t *idempotencyTable) sweepSegments() {
	if t.sweepCursor == 0 && t.needsSweep {
		t.sweepCursor, t.needsSweep = len(t.segments), false
	}
	// Splits and merges drop expired records too, so none moves past the cursor.
	for range maxSweptSegments {
		if t.isUnderfull() {
			t.mergeSegment()
			t.sweepCursor = min(t.sweepCursor, len(t.segments))
		} else if t.sweepCursor > 0 {
			t.sweepCursor--
			t.rebuildSegment(t.sweepCursor, t.segments[t.sweepCursor].data)
		}
	}
}

// ComputeIdempotencyHorizonMs returns the horizon for keys that were sent until unixMs and whose records may be missing.
func ComputeIdempotencyHorizonMs(unixMs, retentionMs int64) int64 {
	return unixMs + min(maxSenderClockLead.Milliseconds(), retentionMs/4)
}

// AdvanceRetention executes the part of advance that ages the idempotency table. clockMs is the shard's clock after it.
func (s *State) AdvanceRetention(advance *command.AdvanceArguments, clockMs, uncertaintyMs int64) {
	table := &s.idempotency
	if s.legacy == nil {
		table.sealGeneration(advance, clockMs, clockMs+uncertaintyMs, 0)
		table.expireGenerations(advance, clockMs)
	} else {
		table.sealGeneration(advance, clockMs, clockMs+uncertaintyMs, s.findFutureRequestHorizonMs(advance))
		table.expireByWallTime(advance, clockMs)
	}
	table.sweepSegments()
}

// GetRetentionDeadlineMs returns the lowest clock at which AdvanceRetention has an effect, or math.MaxInt64.
func (s *State) GetRetentionDeadlineMs(retentionMs int64) int64 {
	return s.idempotency.getNextDeadlineMs(retentionMs)
}

// GetRetentionEndMs returns the clock at which the oldest generation expires, or math.MaxInt64.
func (s *State) GetRetentionEndMs(retentionMs int64) int64 {
	return s.idempotency.getExpiryDeadlineMs(retentionMs)
}
