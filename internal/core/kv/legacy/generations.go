package legacy

// A record's age starts at the first Advance that seals its generation, which is after the record was
// written, and is measured on the shard's clock. So no wall clock can shorten the retention.

import (
	"math"
	"slices"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
)

const (
	// generationsPerRetention makes a record stay up to a 64th longer than the retention.
	generationsPerRetention = 64
	// maxSweptSegments bounds the time for which one Advance occupies the event loop.
	maxSweptSegments = 128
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
	// futureRequestHorizonMs is above the request ID of every forgotten hold that the idempotency horizon does not cover.
	futureRequestHorizonMs int64
	// A sweep has the segments below sweepCursor left. needsSweep asks for another one.
	sweepCursor int
	needsSweep  bool
}

// isExpired reports whether generation has outlived the retention on the shard's clock.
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

// GetRetentionEndMs implements outcome.LegacyRules.
func (t *Table) GetRetentionEndMs(retentionMs int64) int64 { return t.getExpiryDeadlineMs(retentionMs) }

// GetRetentionDeadlineMs implements outcome.LegacyRules.
func (t *Table) GetRetentionDeadlineMs(retentionMs int64) int64 {
	if t.sweepCursor > 0 || t.needsSweep || t.isUnderfull() {
		return 0
	}
	return min(t.getSealDeadlineMs(retentionMs), t.getExpiryDeadlineMs(retentionMs))
}

// sealGeneration ends the current generation if that is due. startMs is the upper bound of the reading clockMs.
func (g *generations) sealGeneration(advance *command.AdvanceArguments, clockMs, startMs, futureRequestHorizonMs int64) {
	g.startRelativeSeals(startMs)
	if clockMs >= g.getSealDeadlineMs(advance.RetentionMs) {
		g.seals = append(g.seals, generationSeal{startMs, advance.UnixMs, futureRequestHorizonMs})
		g.current++
		g.hasUnsealed = false
	}
}

func (g *generations) removeOldestSeal() {
	g.seals = slices.Delete(g.seals, 0, 1)
	g.needsSweep = true
}

// sweepSegments does a bounded part of the removal of expired records.
func (t *Table) sweepSegments() {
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

// AdvanceRetention implements outcome.LegacyRules.
func (t *Table) AdvanceRetention(advance command.AdvanceArguments, clockMs, uncertaintyMs int64) {
	t.sealGeneration(&advance, clockMs, clockMs+uncertaintyMs, t.findFutureRequestHorizonMs(&advance))
	t.expireGenerations(&advance, clockMs)
	t.sweepSegments()
}

func (t *Table) expireGenerations(advance *command.AdvanceArguments, clockMs int64) {
	outcomes := t.Rules.Outcomes
	for clockMs >= t.getExpiryDeadlineMs(advance.RetentionMs) {
		// Either reading of the wall clock may have been behind, so the later one counts.
		sealedAtMs := max(t.seals[0].unixMs, advance.UnixMs-advance.RetentionMs)
		outcomes.RaiseIdempotencyHorizon(outcome.ComputeIdempotencyHorizonMs(sealedAtMs, advance.RetentionMs))
		t.futureRequestHorizonMs = max(t.futureRequestHorizonMs, omitCoveredHorizon(t.seals[0].futureRequestHorizonMs, outcomes.GetIdempotencyHorizonMs()))
		t.removeOldestSeal()
	}
}
