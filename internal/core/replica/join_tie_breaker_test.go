package replica_test

import (
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/replica"
)

// Node 6 joins by one entry, and so replaces node 1 as the tie breaker. The first machines of nodes 1 and 2 and the
// stalled node 3 lack that entry, and pass rule C with exactly half the votes, so the entry must not commit without node 3.
func TestJoinThatChangesTieBreakerHidesNoWrite(t *testing.T) {
	c := createCluster(t, buildTable(4, 4, 2, 1, 1, 1, 1))
	c.elect(4)
	c.Put(4, "old")
	c.Advance(settleDelay)
	c.suppressCampaigns()
	c.rebootNodes(3)
	c.setDiskStalled(true, 3)
	c.Advance(2 * replica.RoundTimeout)
	c.drop(filter{to: nodeIDs{3}, kind: replica.Append, predicate: func(sent *envelope) bool { return len(sent.Payload) > 0 }})
	c.drop(filter{to: nodeIDs{3}, kind: replica.RecoveryQuery})
	c.drop(filter{to: nodeIDs{3}, kind: replica.RecoveryReply})
	firstMachines := []*node{c.startOnSecondMachine(1, c.copyDisk(1)), c.startOnSecondMachine(2, c.copyDisk(2))}
	for _, member := range append(firstMachines, c.nodes[1:]...) {
		member.env.ProtocolVersion = protocol.Version6
	}
	leader := c.nodes[4]
	leader.lateNodes = nodeIDs{1, 2}
	leader.env.HealthEpoch++
	if _, err := leader.replica.Reweight(buildTable(4, 4, 2, 1, 1, 1, 1, 0), "test", false); err != nil {
		t.Fatal(err)
	}
	if previous := c.getStatus(4).PreviousTable; len(previous.Members) > 0 {
		t.Fatalf("the join has the previous table %+v, expected no joint step", previous)
	}
	leader.lateNodes = nil
	leader.env.HealthEpoch++
	c.Advance(3 * recoveryTimeout)
	expectedValue := "old"
	if !c.getStatus(1).Recovering {
		expectedValue = "new"
		c.Put(4, expectedValue)
	}

	c.Partition(1, 2, 3)
	for _, machine := range firstMachines {
		c.switchMachine(machine)
	}
	c.setDiskStalled(false, 3)
	if result := c.pollReads(1, 3*recoveryTimeout); string(result.Value) != expectedValue {
		t.Fatalf("the read through node 1 gave %v %q, expected %q", result.Status, result.Value, expectedValue)
	}
}
