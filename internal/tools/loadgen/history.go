package loadgen

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"bunting.example/wqkv/internal/tools/keymodel"
)

// HistoryEntry is one successful operation. Refused writes are not recorded:
// one that took effect leaves a balance that no entry explains.
type HistoryEntry struct {
	CallMicros, ReturnMicros int64
	Version                  uint64
	// Balance is the balance read, or the balance after a write. Delta is 0 for a read.
	Balance, Delta int64
}

// History contains the operations on one key.
type History struct {
	Entries []HistoryEntry
	// CutoffVersion is the lowest version of an entry dropped at the limit; 0 if none was.
	CutoffVersion uint64
	// hasGaps means that writes may be missing, so that a balance need not follow from the previous one.
	hasGaps bool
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

// checkHistory checks that history is linearizable if any two clocks differ by
// at most clockError, and returns the number of entries checked.
func checkHistory(history History, clockError time.Duration) (checkedCount int, err error) {
	entries := slices.DeleteFunc(slices.Clone(history.Entries), func(entry HistoryEntry) bool {
		return history.CutoffVersion != 0 && entry.Version >= history.CutoffVersion
	})
	slices.SortFunc(entries, func(a, b HistoryEntry) int {
		writesFirst := cmp.Compare(b.Delta*b.Delta, a.Delta*a.Delta)
		return cmp.Or(cmp.Compare(a.Version, b.Version), writesFirst, cmp.Compare(a.CallMicros, b.CallMicros))
	})
	operations := make([]keymodel.Operation, len(entries))
	for index, entry := range entries {
		operation := keymodel.Operation{
			Request:  keymodel.Request{Kind: keymodel.Get},
			Response: keymodel.Response{OK: true, Value: entry.Balance, Version: entry.Version},
			Call:     entry.CallMicros, Return: entry.ReturnMicros + clockError.Microseconds(),
		}
		if index == 0 || history.hasGaps && entry.Version != entries[index-1].Version {
			// The writes before this entry are unknown, so it defines the state.
			operation.Request, operation.Response.Value = keymodel.Request{Kind: keymodel.Put, Value: entry.Balance, Overwrite: true}, 0
		} else if entry.Delta != 0 {
			operation.Request = keymodel.Request{Kind: keymodel.Add, Delta: entry.Delta, MinBalance: math.MinInt64}
		}
		operations[index] = operation
	}
	return len(entries), keymodel.CheckVersionOrder(operations)
}
