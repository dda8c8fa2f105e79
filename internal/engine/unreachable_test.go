package engine_test

import (
	"testing"
	"time"
)

func TestUnreachableNodeLeadsOnlyOnceReachable(t *testing.T) {
	c := startCluster(t, enablePlanner)
	const longerThanProbation = 3 * time.Minute
	c.nodes[1].engine.SetUnreachable(true)
	c.Put(c.WaitForLeader(2, 3, 4, 5), "new")
	for end := c.Now + longerThanProbation; c.Now < end; c.Advance(10 * stepInterval) {
		if c.getStatus(1).IsLeader {
			t.Fatalf("the unreachable node leads at %v", c.Now)
		}
	}
	c.nodes[1].engine.SetUnreachable(false)
	c.Advance(longerThanProbation)
	c.WaitForLeader(1)
}
