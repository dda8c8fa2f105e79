package replica_test

import "testing"

// The empty replicas are more than a minority, and only the silent node 1 has the write.
func TestAcceptedLossOutvotesNoSilentVoter(t *testing.T) {
	c := startCluster(t, buildTable(3, 4, 1, 1, 1, 1, 1, 1))
	c.Partition(5, 6)
	c.Put(1, "new")
	c.crash(1)
	for _, id := range (nodeIDs{2, 3, 4}) {
		c.startOnSecondMachine(id, disk{})
		c.nodes[id].replica.AcceptMissingData()
	}
	c.Heal()
	c.expectReadsRefused(5, 3*recoveryTimeout)

	// The same holds if the tie breaker of rule C, node 1, has missed the write.
	c = startCluster(t, buildTable(3, 4, 1, 1, 1, 1, 1, 1))
	c.Partition(1, 6)
	c.Put(c.WaitForLeader(2, 3, 4, 5), "new")
	c.crash(2)
	for _, id := range (nodeIDs{3, 4, 5}) {
		c.startOnSecondMachine(id, disk{})
		c.nodes[id].replica.AcceptMissingData()
	}
	c.Heal()
	c.expectReadsRefused(6, 3*recoveryTimeout)
}
