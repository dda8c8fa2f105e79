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
	f.cluster.Apply(command.Command{
		Kind: command.Put, Key: []byte(key), Value: make([]byte, valueBytes), RequestID: command.NewRequestID(),
		Condition: command.Condition{Overwrite: true},
	})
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

func (f *fixture) storeKeys(count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint("k/", index))
		f.storeKey(keys[index], index%7)
	}
	return keys
}

func TestBatchGetFinishesDespiteRefusals(t *testing.T) {
	for name, config := range map[string]Config{"by nodes": {}, "by MaxInFlight": {MaxInFlight: 500}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, config)
			keys := f.storeKeys(MaxBatchKeys)
			var callCount atomic.Int64
			setScripts(f.cluster.ListNodes(), func(call *routertest.Call) {
				if config.MaxInFlight == 0 && callCount.Add(1)%10 == 0 {
					call.Reply(command.Result{Status: command.StatusExhausted})
				} else {
					call.Reply(call.Execute())
				}
			})
			results, err := f.router.BatchGet(t.Context(), keys)
			if err != nil || len(results) != len(keys) {
				t.Fatalf("BatchGet returned %d results and error %v; expected %d", len(results), err, len(keys))
			}
			for index, result := range results {
				if result.Status != command.StatusOK || len(result.Value) != index%7 {
					t.Fatalf("keys[%d] has status %s and %d bytes; expected %d", index, result.Status, len(result.Value), index%7)
				}
			}
			if usedBytes := f.router.batchWindow.totalBytes.Load(); usedBytes != 0 {
				t.Errorf("the window retains %d bytes", usedBytes)
			}
		})
	}
}

func TestScanReturnsAShortPageBeforeARefusal(t *testing.T) {
	const refusingShard = 100
	f := newFixture(t, Config{})
	expectedCount := 0
	for _, key := range f.storeKeys(500) {
		if f.cluster.FindShard(key) < refusingShard {
			expectedCount++
		}
	}
	setScripts(f.cluster.ListNodes(), func(call *routertest.Call) {
		if call.Request.Shard == refusingShard {
			call.Reply(command.Result{Status: command.StatusExhausted})
		} else {
			call.Reply(call.Execute())
		}
	})
	entryCount := 0
	for cursor := ""; ; {
		entries, nextCursor, err := f.router.Scan(t.Context(), "k/", cursor, 0)
		if err != nil || nextCursor == "" {
			if !isExhausted(err) || entryCount != expectedCount {
				t.Errorf("Scan ended with %v after %d entries; expected a refusal after %d", err, entryCount, expectedCount)
			}
			return
		}
		cursor, entryCount = nextCursor, entryCount+len(entries)
	}
}
