package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/engine"
)

func TestLongIterationsShrinkOnlyForShortTimeouts(t *testing.T) {
	t.Parallel()
	const maxWriteCount, iterationDuration = 100, 30 * time.Millisecond
	c := startCluster(t, func(options *engine.Options) { options.MaxIterationWeight = 4 * maxWriteCount })
	for _, phase := range []struct {
		timeout  time.Duration
		expected uint64
	}{{5 * time.Second, maxWriteCount}, {150 * time.Millisecond, maxWriteCount / 4}, {5 * time.Second, maxWriteCount}} {
		var startedCount uint64
		for range 12 {
			c.Now += iterationDuration
			c.stepAll()
			c.queueWrites(1, 2*maxWriteCount, phase.timeout)
			startedCount = uint64(c.nodes[1].engine.GetIterationWeight() / 4)
		}
		if startedCount != phase.expected {
			t.Errorf("with a timeout of %v, an iteration starts %d writes, expected %d", phase.timeout, startedCount, phase.expected)
		}
	}
}
