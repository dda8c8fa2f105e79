package outcome

// A record's age starts at the first Advance that seals its generation, which is after the record was
// written, and is measured on the shard's clock. So no wall clock can shorten the retention. Wall
// clocks only set horizonMs, below which a Resolve answers "expired" instead of canceling.

import (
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
}

type generations struct {
	// current marks new records. It may wrap, which at worst keeps an expired record longer.
	current     uint16
	hasUnsealed bool
	// seals describes the unexpired generations before current, oldest first.
	seals []generationSeal
	// horizonMs is a wall-clock time: every write that was first sent after it still has its record.
	horizonMs int64
	// futureRequestHorizonMs is the highest of the expired seals that horizonMs did not cover.
	futureRequestHorizonMs int64
	// A sweep has the segments below sweepCursor left. needsSweep asks for another one.
	sweepCursor int
	needsSweep  bool
}

func (g *generations) isExpired(generation uint16) bool {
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
	return min(t.getSealDeadlineMs(retentionMs), t.getExpiryDeadlineMs(retentionMs))
}

// advance seals and expires the generations that are due, and does a bounded part of the sweep.
func (t *idempotencyTable) advance(clockMs, uncertaintyMs, retentionMs, unixMs, futureRequestHorizonMs int64) {
	t.startRelativeSeals(clockMs + uncertaintyMs)
	if clockMs >= t.getSealDeadlineMs(retentionMs) {
		t.seals, t.current, t.hasUnsealed = append(t.seals, generationSeal{clockMs + uncertaintyMs, unixMs, futureRequestHorizonMs}), t.current+1, false
	}
	for clockMs >= t.getExpiryDeadlineMs(retentionMs) {
		// Either reading of the wall clock may have been behind, so the later one counts.
		sealedAtMs := max(t.seals[0].unixMs, unixMs-retentionMs)
		t.horizonMs = max(t.horizonMs, ComputeIdempotencyHorizonMs(sealedAtMs, retentionMs))
		t.futureRequestHorizonMs = max(t.futureRequestHorizonMs, omitCoveredHorizon(t.seals[0].futureRequestHorizonMs, t.horizonMs))
		t.seals, t.needsSweep = slices.Delete(t.seals, 0, 1), true
	}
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
	s.idempotency.advance(clockMs, uncertaintyMs, advance.RetentionMs, advance.UnixMs, s.findFutureRequestHorizonMs(advance))
}

// GetRetentionDeadlineMs returns the lowest clock at which AdvanceRetention has an effect, or math.MaxInt64.
func (s *State) GetRetentionDeadlineMs(retentionMs int64) int64 {
	return s.idempotency.getNextDeadlineMs(retentionMs)
}

// GetRetentionEndMs returns the clock at which the oldest generation expires, or math.MaxInt64.
func (s *State) GetRetentionEndMs(retentionMs int64) int64 {
	return s.idempotency.getExpiryDeadlineMs(retentionMs)
}
