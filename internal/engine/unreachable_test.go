package engine_test

import (
	"testing"
	"time"
)

func TestUnreachableNodeLeadsOnlyOnceReachable(t *testing.T) {
	c := startCluster(t, enablePlanner)
	const longerThanProbation = 3 * time.Minute
	c.nodes[1].engine.SetUnreachable(true)
	c.put(c.waitForLeader(2, 3, 4, 5), "new")
	for end := c.now + longerThanProbation; c.now < end; c.advance(10 * stepInterval) {
		if c.getStatus(1).IsLeader {
			t.Fatalf("the unreachable node leads at %v", c.now)
		}
	}
	c.nodes[1].engine.SetUnreachable(false)
	c.advance(longerThanProbation)
	c.waitForLeader(1)
}
