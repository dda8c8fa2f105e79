package test

import (
	"testing"

	"bunting.example/wqkv/test/harness"
)

func TestShardsServeDuringSlowStateCopies(t *testing.T) {
	c := startCluster(t, 5, 5)
	c.recordRun(harness.RunConfig{}, func(run *harness.Run) error {
		return c.InjectFaults(t.Context(), run, []harness.FaultKind{harness.SlowStateCopy}, 0)
	})
}
