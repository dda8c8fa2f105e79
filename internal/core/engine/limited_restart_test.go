package engine_test

import "testing"

func TestRestartWithAllNodesLimitedMovesNoVotes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, enablePlanner)
	epoch := c.getStatus(1).Table.Epoch
	c.restartProcess(allNodes...)
	for _, id := range allNodes {
		c.nodes[id].engine.SetResourceLimit("disk is nearly full")
	}
	c.Advance(retention)
	if status := c.getStatus(c.WaitForLeader(allNodes...)); status.Table.Epoch != epoch || len(status.Ready) != nodeCount {
		t.Errorf("the table is %v with the ready members %v, expected epoch %d and all members", status.Table, status.Ready, epoch)
	}
}
