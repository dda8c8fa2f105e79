package legacy

// A restore puts each outcome into the generation of its age, so that it keeps the rest of its retention and the
// table does not double. The shard's clock has no reading yet, so these seals are relative to the first Advance.

import (
	"slices"

	"bunting.example/wqkv/internal/core/outcome"
)

// relativeSealMark, as the unixMs of a seal, means that its clockMs is relative. Either all seals have it or none.
const relativeSealMark = -1

func (g *generations) hasRelativeSeals() bool {
	return len(g.seals) > 0 && g.seals[0].unixMs == relativeSealMark
}

// getAgeMs returns the time since generation was sealed. An expired one counts as the oldest that is not.
func (g *generations) getAgeMs(generation uint16, clockMs int64) int64 {
	if g.hasRelativeSeals() {
		clockMs = 0
	}
	if g.isExpired(generation) {
		generation = g.current - uint16(len(g.seals))
	}
	if generation == g.current {
		return 0
	}
	return max(clockMs-g.seals[len(g.seals)-int(g.current-generation)].clockMs, 0)
}

// findRestoredGeneration returns a generation that is at most AgeMs old.
func (g *generations) findRestoredGeneration(ageMs, retentionMs int64) uint16 {
	widthMs := max(retentionMs/generationsPerRetention, 1)
	count := int(min(ageMs/widthMs, generationsPerRetention))
	if count == 0 || len(g.seals) > 0 && !g.hasRelativeSeals() {
		return g.current
	}
	for len(g.seals) < count {
		seal := generationSeal{clockMs: -int64(len(g.seals)+1) * widthMs, unixMs: relativeSealMark}
		g.seals = slices.Insert(g.seals, 0, seal)
	}
	return g.current - uint16(count)
}

func (g *generations) startRelativeSeals(clockMs int64) {
	for index := 0; index < len(g.seals) && g.seals[index].unixMs == relativeSealMark; index++ {
		g.seals[index].clockMs += clockMs
		g.seals[index].unixMs = 0
	}
}

// RestoreOutcome implements outcome.LegacyRules.
func (t *Table) RestoreOutcome(restored outcome.Record, retentionMs int64) {
	first, found := t.FindOutcome(restored.Identity)
	if !found || first != restored.First {
		t.addToGeneration(restored.Identity, restored.First, t.findRestoredGeneration(restored.AgeMs, retentionMs))
	}
}
