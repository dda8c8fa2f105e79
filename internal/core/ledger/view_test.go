package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
)

func addHeldPosting(s *State, id command.AttemptID, suffixBytes int) {
	key := fmt.Append(nil, "payer/", id)
	s.held.addPosting(&Posting{
		AttemptID: id, Version: uint64(id), keyHash: command.HashKey(key), amount: 1,
		data: key, keyBytes: uint16(len(key)), isDebit: true, isHeld: true,
	}, bytes.Repeat([]byte{byte(id)}, suffixBytes))
}

func TestOpenViewCopiesOnlyPointers(t *testing.T) {
	const postingCount, limitBytes = 20_000, 16
	s := NewState(nil, nil)
	for id := range command.AttemptID(postingCount) {
		addHeldPosting(s, id, 100)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	view := s.OpenView()
	runtime.ReadMemStats(&after)
	if actual := (after.TotalAlloc - before.TotalAlloc) / postingCount; actual > limitBytes {
		t.Errorf("OpenView allocates %d bytes for each held posting, expected at most %d", actual, limitBytes)
	}
	if actual := len(view.listRecords()); actual != postingCount {
		t.Errorf("the view has %d records, expected %d", actual, postingCount)
	}
}

func TestViewsAreUnchangedWhileSlotsAreReused(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	s := NewState(nil, nil)
	var views []View
	var expected [][][]byte
	for id := range command.AttemptID(40_000) {
		// The tables grow and then empty, so that the pools shrink.
		isGrowing := id < 20_000
		if s.held.count == 0 || (random.IntN(5) > 0) == isGrowing {
			addHeldPosting(s, id, random.IntN(80))
			s.decisions.addDecision(&Decision{ID: id, Identity: outcome.Identity{Hash: random.Uint64()}, data: fmt.Append(nil, id)})
		} else {
			s.held.removePosting(s.held.slots[random.IntN(s.held.count)])
			s.decisions.removeDecision(s.decisions.slots[s.decisions.count-1])
		}
		if id%4000 == 50 {
			view := s.OpenView()
			views = append(views, view)
			expected = append(expected, view.listRecords())
		}
	}
	for index, view := range views {
		if !slices.EqualFunc(view.listRecords(), expected[index], bytes.Equal) {
			t.Errorf("view %d has changed", index)
		}
	}
	for index, used := range s.held.slots[:s.held.count] {
		if int(used.position) != index || s.held.findSlot(used.item.AttemptID, used.item.keyHash, used.item.GetKey()) != used {
			t.Fatalf("slot %d has the position %d, or is not indexed", index, used.position)
		}
	}
}
