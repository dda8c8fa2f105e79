package replica_test

import (
	"slices"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// trustDisks sends one command, whose ID is the present time, to the given nodes.
func (c *cluster) trustDisks(ids ...quorum.NodeID) {
	for _, id := range ids {
		c.nodes[id].replica.Trust(replica.TrustID(c.Now))
	}
}

// setProtocolVersion lasts until a node restarts.
func (c *cluster) setProtocolVersion(version protocol.Version) {
	for _, member := range c.nodes[1:] {
		member.env.ProtocolVersion = version
	}
}

func TestTrustCountsOnlyAmongReceiversOfOneCommand(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version4, protocol.Version5} {
		c := startCluster(t, majorityTable)
		c.crash(4, 5)
		c.rebootNodes(1, 2, 3)
		c.setProtocolVersion(version)
		c.trustDisks(1, 2)
		c.Advance(tickInterval)
		c.trustDisks(3)
		c.expectNoLeader(2*recoveryTimeout, 1, 2, 3)
		c.expectReadsRefused(1, recoveryTimeout)
		if awaited := c.nodes[1].replica.ListAwaitedVoters(quorum.Write); !slices.Equal(awaited, nodeIDs{4, 5}) {
			t.Fatalf("node 1 awaits %v, expected nodes 4 and 5", awaited)
		}
		c.trustDisks(1, 2, 3)
		c.Put(c.WaitForLeader(1, 2, 3), "new")
		c.waitForRecovery(1, 2, 3)
	}
}

// Nodes 1 and 2 have received the command, and node 3 returns with an old disk afterwards.
func TestTrustEndsWithTheProcess(t *testing.T) {
	c := startCluster(t, majorityTable)
	image := c.copyDisk(3)
	c.Partition(1, 2)
	c.Put(c.WaitForLeader(3, 4, 5), "new")
	c.crash(4, 5)
	c.Heal()
	c.drop(filter{from: nodeIDs{3}, predicate: func(sent *envelope) bool { return sent.Kind != replica.TrustReply }})
	c.rebootNodes(1, 2, 3)
	c.trustDisks(1, 2, 3)
	c.Advance(recoveryTimeout / 2)
	// The peers miss the restart, as they do when two machines of one node take turns.
	c.startOnSecondMachine(3, image)
	c.nodes[1].seenIncarnations[3] = c.nodes[3].incarnation
	c.nodes[2].seenIncarnations[3] = c.nodes[3].incarnation
	c.rules = nil
	c.expectNoLeader(3*recoveryTimeout, 1, 2, 3)
	c.expectReadsRefused(1, recoveryTimeout)
}

// Node 3 is trusted while it recovers, and is then replaced. Only its second process, and nodes 4 and 5, have the write.
func TestTrustDoesNotCoverReplacementAfterCommand(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.Partition(3)
	c.rebootNodes(3)
	c.trustDisks(1, 2, 3)
	first := c.startOnSecondMachine(3, c.copyDisk(3))
	c.nodes[3].env.LineageID = first.env.LineageID + 1
	c.Heal()
	c.waitForRecovery(3)
	c.Advance(settleDelay)
	c.Partition(1, 2)
	c.Put(c.WaitForLeader(3, 4, 5), "new")
	c.crash(4, 5)
	c.switchMachine(first)
	c.Heal()
	c.expectReadsRefused(1, 4*recoveryTimeout)
}

// Node 5 and the first processes of nodes 2 and 3 have received one command, so a commit must not rely on observing node 5 as it is.
func TestTrustedVoterIsObservedOnlyOnceItsTrustHasEnded(t *testing.T) {
	for name, version := range map[string]protocol.Version{"current leader": protocol.Version5, "leader of the previous release": protocol.Version4} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, majorityTable)
			c.drop(filter{to: nodeIDs{5}, predicate: func(sent *envelope) bool { return len(sent.Payload) > 0 }})
			if version == protocol.Version4 {
				c.record(filter{to: nodeIDs{1}, predicate: func(sent *envelope) bool {
					sent.Flags &^= quorum.Unobservable
					return false
				}})
			}
			c.rebootNodes(5)
			c.setProtocolVersion(version)
			c.trustDisks(2, 3, 5)
			originals := c.pauseAndReplace(nodeIDs{2, 3})
			c.Advance(3 * recoveryTimeout)
			expected := "old"
			if !c.getStatus(2).Recovering {
				c.Put(c.WaitForLeader(1, 2, 3, 4), "new")
				expected = "new"
			}
			c.crash(1, 4)
			for _, original := range originals {
				c.switchMachine(original)
			}
			for end := c.Now + 4*recoveryTimeout; c.Now < end; c.Advance(replica.RoundTimeout) {
				c.expectValueOrRefusal(expected, c.Submit(2, scripted.BuildGet()))
			}
		})
	}
}
