package replica

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/base/codec"
)

func TestRunOfCommandsIsAppendedLikeSingleEntries(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var source entryLog
		for range random.IntN(8) {
			kind := [...]entryKind{noopEntry, commandEntry, commandEntry, commandEntry}[random.IntN(4)]
			source.append(entry{term: source.last.Term + random.Uint64N(100), kind: kind, payload: make([]byte, random.IntN(200))})
		}
		var copied entryLog
		for rest := copied.appendCommands(source.data); len(rest) > 0; {
			reader := codec.NewReader(rest)
			copied.append(readEntry(&reader))
			rest = copied.appendCommands(rest[len(rest)-reader.Len():])
		}
		if copied.last != source.last || !bytes.Equal(copied.data, source.data) || !slices.Equal(copied.slots, source.slots) {
			t.Fatalf("seed %d: the copy has the slots %v, expected %v", seed, copied.slots, source.slots)
		}
		for size := range len(source.data) {
			isWhole := size == 0 || slices.ContainsFunc(source.slots, func(slot entrySlot) bool { return slot.end == size })
			if checkEntries(source.data[:size]) != isWhole {
				t.Fatalf("seed %d: the first %d bytes are accepted: %v, expected %v", seed, size, !isWhole, isWhole)
			}
		}
	}
}
