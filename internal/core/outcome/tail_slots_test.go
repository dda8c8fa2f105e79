package outcome

import (
	"math/rand/v2"
	"testing"
)

// The drain of an earlier table and the restore of its backup add hashes with few distinct low bits. A file has few distinct high bits.
func TestTailProbesFewSlotsForRelatedHashes(t *testing.T) {
	const recordCount, maxMeanProbeCount = 20_000, 4
	for name, fixedBits := range map[string]uint64{"low bits": 0xffe0, "high bits": 0xffff << 48} {
		random := rand.New(rand.NewPCG(1, 2))
		var filled tail
		hashes := make([]uint64, recordCount)
		for index := range hashes {
			hashes[index] = random.Uint64() &^ fixedBits
			filled.addOutcome(Identity{Hash: hashes[index]}, First{}, 0)
		}
		probeCount := 0
		for _, hash := range hashes {
			for index := filled.findFirstSlot(hash); (filled.slots[index]^hash)&^offsetMask != 0; index = (index + 1) % uint64(len(filled.slots)) {
				probeCount++
			}
		}
		if probeCount > maxMeanProbeCount*recordCount {
			t.Errorf("with equal %s, a lookup passes %d other slots, expected at most %d", name, probeCount/recordCount, maxMeanProbeCount)
		}
	}
}
