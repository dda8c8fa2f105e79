package router

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/router/routertest"
)

func (f *fixture) storeKey(key string, valueBytes int) {
	f.cluster.Apply(command.Command{Kind: command.Put, Key: []byte(key), Value: make([]byte, valueBytes), Overwrite: true, RequestID: command.NewRequestID()})
}

// The keys are sparse in the first half of the hashes and dense in the second, so that reads ahead exceed the limit.
func TestScanReturnsEachKeyOnceInHashOrder(t *testing.T) {
	f := newFixture(t, Config{})
	var expected []string
	for index := range 3000 {
		key := fmt.Sprint("k/", index)
		if command.HashKey([]byte(key)) >= 1<<63 || index%200 == 0 {
			expected = append(expected, key)
			f.storeKey(key, 1)
		}
		f.storeKey(fmt.Sprint("other/", index), 1)
	}
	slices.SortFunc(expected, func(a, b string) int { return cmp.Compare(command.HashKey([]byte(a)), command.HashKey([]byte(b))) })
	for _, limit := range []int{7, 20, 100, command.MaxScanLimit} {
		var actual []string
		for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
			entries, nextCursor, err := f.router.Scan(t.Context(), "k/", cursor, limit)
			if err != nil || len(entries) > limit {
				t.Fatalf("Scan with limit %d returned %d entries and error %v", limit, len(entries), err)
			}
			for _, entry := range entries {
				actual = append(actual, string(entry.Key))
			}
			cursor = nextCursor
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("Scan with limit %d returned %d keys; expected %d, in hash order", limit, len(actual), len(expected))
		}
	}
}

func TestBatchGetRequestsLargeValuesInChunks(t *testing.T) {
	const chunkKeys = maxChunkBytes / command.MaxValueBytes
	f := newFixture(t, Config{})
	f.storeKey(testKey, command.MaxValueBytes)
	keys := slices.Repeat([]string{testKey}, 3*chunkKeys)
	results, err := f.router.BatchGet(t.Context(), keys)
	if err != nil || len(results) != len(keys) || slices.ContainsFunc(results, func(result command.Result) bool { return len(result.Value) != command.MaxValueBytes }) {
		t.Fatalf("BatchGet returned %d results and error %v; expected %d full values", len(results), err, len(keys))
	}

	var mostInFlight atomic.Int64
	setScripts(f.replicas, func(call *routertest.Call) {
		mostInFlight.Store(max(mostInFlight.Load(), f.router.core.CountInFlight()))
		call.Reply(f.cluster.Apply(*buildGet()))
	})
	if _, err := f.router.BatchGet(t.Context(), keys); err != nil || mostInFlight.Load() > 2*chunkKeys {
		t.Errorf("BatchGet had %d reads in flight and returned %v; expected about %d", mostInFlight.Load(), err, chunkKeys)
	}
}

// Two full shards follow empty ones, so that one call reads both ahead.
func TestScanPageFitsInADefaultGRPCMessage(t *testing.T) {
	f := newFixture(t, Config{})
	missingCounts := map[quorum.ShardID]int{10: 31, 11: 40}
	for index := 0; missingCounts[10]+missingCounts[11] > 0; index++ {
		if key := fmt.Sprint("k/", index); missingCounts[f.cluster.FindShard(key)] > 0 {
			missingCounts[f.cluster.FindShard(key)]--
			f.storeKey(key, 65000)
		}
	}
	entryCount := 0
	for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
		entries, nextCursor, err := f.router.Scan(t.Context(), "k/", cursor, 0)
		if err != nil || len(entries)*65000 > 4<<20 {
			t.Fatalf("Scan returned %d values of 65,000 bytes and error %v; expected at most 4 MiB", len(entries), err)
		}
		cursor, entryCount = nextCursor, entryCount+len(entries)
	}
	if entryCount != 71 {
		t.Errorf("Scan returned %d entries; expected 71", entryCount)
	}
}
