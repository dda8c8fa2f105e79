package loadgen

import (
	"testing"
	"time"
)

// buildSequentialHistory alternates writes and reads, 10 µs apart.
func buildSequentialHistory() History {
	var history History
	for index := range int64(6144) {
		history.Entries = append(history.Entries, HistoryEntry{
			CallMicros: index * 10, ReturnMicros: index*10 + 5, Version: uint64(index/2 + 1), Balance: index / 2, Delta: 1 - index%2,
		})
	}
	return history
}

func TestCheckHistory(t *testing.T) {
	delayRead := func(index int) func([]HistoryEntry) {
		return func(entries []HistoryEntry) { entries[index].CallMicros += 100; entries[index].ReturnMicros += 100 }
	}
	for _, test := range []struct {
		name           string
		modify         func([]HistoryEntry)
		clockError     time.Duration
		isLinearizable bool
	}{
		{"sequential", func([]HistoryEntry) {}, 0, true},
		{"stale read", delayRead(101), 0, false},
		{"stale read within the clock error", delayRead(101), time.Millisecond, true},
		{"stale read of the initial state", delayRead(1), 0, false},
		{"stale read late in the history", delayRead(2047), 0, false},
		{"wrong balance", func(entries []HistoryEntry) { entries[5001].Balance++ }, 0, false},
		{"version without a write", func(entries []HistoryEntry) { entries[5000].Delta = 0 }, 0, false},
		{"two writes with one version", func(entries []HistoryEntry) { entries[5001].Delta = 1 }, 0, false},
	} {
		history := buildSequentialHistory()
		test.modify(history.Entries)
		if _, err := checkHistory(history, test.clockError); (err == nil) != test.isLinearizable {
			t.Errorf("%s: error %v", test.name, err)
		}
	}
}
