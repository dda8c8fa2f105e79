package engine_test

import (
	"math"
	"testing"
	"time"
)

func TestSalvageAppliesUncommittedEntriesOnlyToACopy(t *testing.T) {
	t.Parallel()
	c := startEmptyCluster(t)
	c.Put(1, "committed")
	c.Partition(1)
	c.Submit(1, c.BuildPut("first"))
	c.Advance(time.Millisecond)
	firstIndex := c.getStatus(1).Last.Index
	c.Submit(1, c.BuildPut("second"))
	c.Advance(time.Millisecond)
	for _, test := range []struct {
		index    uint64
		expected string
	}{{math.MaxUint64, "second"}, {firstIndex, "first"}, {0, "committed"}} {
		salvage, err := c.nodes[1].engine.BeginSalvage(c.getStatus(1).Shard, test.index)
		if err != nil {
			t.Fatal(err)
		}
		_, view, err := salvage.BuildView()
		if err != nil {
			t.Fatal(err)
		}
		var actual string
		view.Range(func(_, value []byte, _ uint64) bool {
			actual += string(value)
			return true
		})
		if view.Release(); actual != test.expected {
			t.Errorf("the salvage through index %d has the value %q, expected %q", test.index, actual, test.expected)
		}
	}
}
