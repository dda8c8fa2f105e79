package kv

import (
	"math"
	"testing"
)

func TestSnapshotIsIsolatedWhenTheGenerationWraps(t *testing.T) {
	shard := buildSampleShard()
	shard.overwriteKey([]byte("key"), []byte("1"))
	shard.keys.generation += math.MaxUint32 // that many snapshots with no write between them
	snapshot := shard.Snapshot()
	defer snapshot.Release()
	shard.overwriteKey([]byte("key"), []byte("2"))
	snapshot.Range(func(key, value []byte, _ uint64) bool {
		if string(key) == "key" && string(value) != "1" {
			t.Errorf("the snapshot has the value %q; expected \"1\"", value)
		}
		return true
	})
}
