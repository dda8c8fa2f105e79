package kv

import (
	"math"
	"testing"
)

func TestViewIsIsolatedWhenTheGenerationWraps(t *testing.T) {
	shard := buildSampleShard()
	shard.overwriteKey([]byte("key"), []byte("1"))
	shard.keys.generation += math.MaxUint32 // that many views with no write between them
	view := shard.OpenView()
	defer view.Release()
	shard.overwriteKey([]byte("key"), []byte("2"))
	view.Range(func(key, value []byte, _ uint64) bool {
		if string(key) == "key" && string(value) != "1" {
			t.Errorf("the view has the value %q; expected \"1\"", value)
		}
		return true
	})
}
