package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// historySegmentLength bounds one Porcupine call, whose memory is quadratic in its input.
	historySegmentLength  = 2048
	historySegmentTimeout = time.Minute
)

// HistoryEntry is one successful operation. Refused writes are not recorded:
// one that took effect leaves a balance that no entry explains.
type HistoryEntry struct {
	CallMicros, ReturnMicros int64
	Version                  uint64
	// Balance is the balance read, or the balance after a write. Delta is 0 for a read.
	Balance, Delta int64
}

// History holds the operations on one key.
type History struct {
	Entries []HistoryEntry
	// CutoffVersion is the lowest version of an entry dropped at the limit; 0 if none was.
	CutoffVersion uint64
}

func (h *History) lowerCutoff(version uint64) {
	if version != 0 && (h.CutoffVersion == 0 || version < h.CutoffVersion) {
		h.CutoffVersion = version
	}
}

type historyRecorder struct {
	mutex   sync.Mutex
	limit   int
	history History
}

func (r *historyRecorder) appendEntry(entry HistoryEntry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.history.Entries) < r.limit {
		r.history.Entries = append(r.history.Entries, entry)
	} else {
		r.history.lowerCutoff(entry.Version)
	}
}

// registerState is a key after the entries before nextIndex.
type registerState struct {
	nextIndex int
	version   uint64
	balance   int64
}

// checkHistory checks that history is linearizable if any two clocks differ by
// at most clockError, and returns the number of entries checked.
//
// Versions fix the only possible order of the writes, and reads of one version
// can be taken in order of invocation. The model accepts that order alone, which
// keeps Porcupine's search linear on a hot key and allows cutting the history
// into segments. The entry with the lowest version defines the initial state.
func checkHistory(history History, clockError time.Duration) (checkedCount int, err error) {
	entries := slices.DeleteFunc(slices.Clone(history.Entries), func(entry HistoryEntry) bool {
		return history.CutoffVersion != 0 && entry.Version >= history.CutoffVersion
	})
	slices.SortFunc(entries, func(a, b HistoryEntry) int {
		writesFirst := cmp.Compare(b.Delta*b.Delta, a.Delta*a.Delta)
		return cmp.Or(cmp.Compare(a.Version, b.Version), writesFirst, cmp.Compare(a.CallMicros, b.CallMicros))
	})
	latestCallMicros := int64(math.MinInt64)
	for first := 1; first < len(entries); first += historySegmentLength {
		end := min(first+historySegmentLength, len(entries))
		latestCallMicros = max(latestCallMicros, entries[first-1].CallMicros)
		// The first operation stands for all earlier segments: no later entry may return before their last call.
		operations := []porcupine.Operation{{Input: first - 1, Call: latestCallMicros, Return: math.MaxInt64}}
		for index := first; index < end; index++ {
			entry := entries[index]
			latestCallMicros = max(latestCallMicros, entry.CallMicros)
			operations = append(operations, porcupine.Operation{
				Input: index, Call: entry.CallMicros, Return: entry.ReturnMicros + clockError.Microseconds(),
			})
		}
		outcome := porcupine.CheckOperationsTimeout(buildRegisterModel(entries, first-1), operations, historySegmentTimeout)
		if outcome != porcupine.Ok {
			return first, fmt.Errorf("linearizability check of versions %d to %d: %s", entries[first-1].Version, entries[end-1].Version, outcome)
		}
	}
	return len(entries), nil
}

// buildRegisterModel returns a model whose inputs are indexes of entries, starting at firstIndex.
func buildRegisterModel(entries []HistoryEntry, firstIndex int) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return registerState{nextIndex: firstIndex} },
		Step: func(current, input, _ any) (bool, any) {
			state, index := current.(registerState), input.(int)
			if index != state.nextIndex {
				return false, current
			}
			entry := entries[index]
			isConsistent := entry.Balance == state.balance+entry.Delta && (entry.Version > state.version) == (entry.Delta != 0)
			return index == firstIndex || isConsistent, registerState{index + 1, entry.Version, entry.Balance}
		},
	}
}
