package sim

import (
	"testing"
	"time"
)

func TestJoinIsCanceledOnlyWithoutProgress(t *testing.T) {
	for name, isRefused := range map[string]bool{"slow state copy": false, "refused state copies": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(1, nil)
			if _, err := c.finishRun(1, "", c.catchViolation(func() {
				s := buildProductionScenario(6, 5, 1)
				if s.spareCount, s.stateCopyDelay, s.refusesStateCopies = 1, 140*time.Second, isRefused; isRefused {
					s.stateCopyDelay = time.Second
				}
				c.start(s)
				shard, replaced, spare := c.shards[1], c.nodes[4], c.nodes[5]
				c.waitForStableTable(shard, 0)
				next, err := c.clusterMap.ReplaceNode(replaced.name, spare.describe())
				requireNoError("replace a node", err)
				c.clusterMap = next
				for _, n := range c.nodes {
					n.adoptMap(next)
				}
				c.runFor(135 * time.Second)
				if isCanceled := shard.getLastCommitted().config.Table.FindMember(spare.id) < 0; isCanceled != isRefused {
					failf("the join is canceled: %t, expected %t", isCanceled, isRefused)
				}
				c.refusesStateCopies = false
				c.waitForStableTable(shard, replaced.bit)
			})); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestHealthyQuorumServesDuringExtendedOutages(t *testing.T) {
	expected := []string{"progress: during a state copy", "backlog read from disk", "state copy loaded after its installation"}
	for _, injected := range extendedOutages {
		expected = append(expected, "progress: "+injected.name)
	}
	requireReachedStates(t, RunOutage, firstExtendedSeed, extendedSeedInterval, uint64(10*len(extendedOutages)), expected...)
}
