package replica_test

import (
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/replica"
)

// startAfterPowerLossWithCutLink reboots all nodes. Node 1 has the longest log, by several messages, and does not reach node 2.
func startAfterPowerLossWithCutLink(t *testing.T) *cluster {
	c := startCluster(t, majorityTable)
	undetected := c.dropAcross(1)
	for range 12 {
		c.Submit(1, c.BuildPut(strings.Repeat("x", 50<<10)))
	}
	c.Submit(1, c.BuildPut("new"))
	undetected.remove()
	c.CutLinks(nodeIDs{1}, nodeIDs{2})
	for _, id := range (nodeIDs{1, 2, 3, 4, 5}) {
		c.start(id)
		c.nodes[id].env.IsDiskVerified = false
	}
	return c
}

func TestPowerLossWithCutLinkRecoversAlone(t *testing.T) {
	c := startAfterPowerLossWithCutLink(t)
	c.waitForRecovery(1, 2, 3, 4, 5)
	c.expectValue("new", 3, 4, 5)
}

func TestRepeatedEntriesOfVoterAreIgnored(t *testing.T) {
	c := startAfterPowerLossWithCutLink(t)
	c.suppressCampaigns(1, 3)
	replies := c.drop(filter{to: nodeIDs{3}, kind: replica.PreVoteReply, predicate: func(sent *envelope) bool { return len(sent.Payload) > 0 }})
	c.WaitUntil("node 1 sends entries", func() bool { return len(replies.intercepted) > 0 })
	before := c.getStatus(3).Last
	replies.replay()
	extended := c.getStatus(3).Last
	if replies.replay(); extended == before || c.getStatus(3).Last != extended {
		t.Fatalf("the log ended at %v, %v and %v, expected one extension", before, extended, c.getStatus(3).Last)
	}
}
