package test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"bunting.example/wqkv/test/harness"
)

func TestHealthyQuorumServesDuringOutage(t *testing.T) {
	for kind, nodeCount := range map[harness.FaultKind]int{harness.RestartBesideStall: 5, harness.CutBesideStall: 5, harness.StaleHub: 5, harness.DeathsInTurn: 10} {
		t.Run(string(kind), func(t *testing.T) {
			c, config := prepareCluster(t, nodeCount, 5)
			if kind == harness.DeathsInTurn {
				config.Settings.RebuildDelay = durationpb.New(100 * time.Millisecond)
			}
			c.startNodes(config)
			c.recordRun(harness.RunConfig{}, func(run *harness.Run) error { return c.InjectFaults(t.Context(), run, []harness.FaultKind{kind}, 0) })
		})
	}
}
