package replica_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// fastPairTable lets nodes 2 and 3 commit alone.
var fastPairTable = buildTable(4, 4, 1, 2, 2, 1, 1)

// electFastNode returns with node 2 in the lead, and its first entry uncommitted.
func (c *cluster) electFastNode() *rule {
	campaigns := c.suppressCampaigns(2)
	held := c.delayMajority(protocol.Version6)
	held.deliverHop()
	campaigns.remove()
	return held
}

func TestJointEntrySharesTheSlowHopOfTheFirstCommit(t *testing.T) {
	c := startCluster(t, majorityTable)
	held := c.electFastNode()
	c.beginReweight(2, fastPairTable)
	held.deliverHop()
	c.Put(2, "new")
}

// Nodes 1, 4 and 5 miss node 2's early joint entry, and commit another change.
func TestEarlyJointEntryNeedsTheOldQuorum(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.drop(filter{kind: replica.Append, from: nodeIDs{2}, to: nodeIDs{1, 4, 5}})
	held := c.electFastNode()
	c.beginReweight(2, fastPairTable)
	c.Partition(2, 3)
	held.remove()
	c.elect(4)
	c.reweight(4, buildTable(2, 2, 1, 0, 0, 1, 1))
	c.Put(4, "new")
	c.expectValueOrRefusal("new", c.Submit(2, scripted.BuildGet()))
	c.nodes[2].lateNodes = nil
	c.nodes[3].lateNodes = nil
	c.Heal()
	c.Advance(time.Second)
	c.expectValue("new", 2, 3)
}
