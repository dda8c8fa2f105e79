package sim

import "testing"

func TestExtendedSeeds(t *testing.T) {
	expected := []string{"replaced process resumes", "disks that ran elsewhere"}
	for _, added := range extendedFaults {
		expected = append(expected, "fault: "+added.name)
	}
	requireReachedStates(t, Run, firstExtendedSeed, extendedSeedInterval, 150, expected...)
}

func TestOnlyCrashBeforeInitHasFlushedCountsAsDamage(t *testing.T) {
	c := newCluster(1, nil)
	err := c.catchViolation(func() {
		// The pause begins before the node has seen the map that init saved.
		c.schedule(0, func() { c.nodes[0].pauseCount++ })
		c.start(buildProductionScenario(5, 5, 1))
		for _, n := range c.nodes[:2] {
			n.stop(powerLoss)
			n.boot()
		}
		if c.damaged != c.nodes[0].bit {
			failf("the damaged nodes are %v, expected n0", c.describeNodes(c.damaged))
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
