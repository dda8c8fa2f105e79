package replica_test

import (
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// returnDiskThatRanElsewhere commits "new" on nodes 1, 2 and a trusted second machine of node 3.
// It then restarts nodes 4, 5 and the first machine, whose marker verifies a disk without that write.
func (c *cluster) returnDiskThatRanElsewhere() {
	c.crash(4, 5)
	first := c.startOnSecondMachine(3, c.copyDisk(3))
	c.trustDisks(1, 2, 3)
	c.waitForRecovery(3)
	c.Put(c.WaitForLeader(1, 2, 3), "new")
	c.Advance(settleDelay)
	c.crash(3)
	c.WaitUntil("no node leads", func() bool { return !c.getStatus(1).IsLeader && !c.getStatus(2).IsLeader })
	c.switchMachine(first)
	c.start(3, 4, 5)
}

// expectNoSecondHistory requires that nodes 3 to 5 serve nothing without the entries of nodes 1 and 2, while those do not campaign.
func (c *cluster) expectNoSecondHistory() {
	c.T.Helper()
	c.suppressCampaigns(3, 4, 5)
	if c.nodes[1].env.DiskFailed { // such a voter passes its entries to a candidate, which may then lead
		for end := c.Now + 4*recoveryTimeout; c.Now < end; c.Advance(tickInterval) {
			c.expectValueOrRefusal("new", c.Submit(3, scripted.BuildGet()))
		}
	} else {
		c.expectNoLeader(2*recoveryTimeout, 3, 4, 5)
		c.expectReadsRefused(3, 2*recoveryTimeout)
	}
	c.rules = nil
	c.Heal()
	c.start(1, 2)
	c.waitForRecovery(1, 2, 3, 4, 5)
	c.expectValue("new", 3, 4, 5)
}

func TestVotersThatAnswerAnyMemberAreNotOverruled(t *testing.T) {
	for name, impairVoters := range map[string]func(c *cluster){
		"their votes wait for a flush": func(c *cluster) { c.drop(filter{from: nodeIDs{1, 2}, kind: replica.PreVoteReply}) },
		"they reach only node 5":       func(c *cluster) { c.CutLinks(nodeIDs{1, 2}, nodeIDs{3, 4}) },
		"their disks have failed":      func(c *cluster) { c.nodes[1].env.DiskFailed, c.nodes[2].env.DiskFailed = true, true },
		"they answer briefly": func(c *cluster) {
			c.suppressCampaigns(3, 4, 5)
			c.Advance(replica.RoundTimeout)
			c.crash(1, 2)
		},
	} {
		for version, start := range map[string]func(*testing.T, quorum.Table) *cluster{"before version 4": startCluster, "version 4": startCluster} {
			t.Run(name+"/"+version, func(t *testing.T) {
				c := start(t, majorityTable)
				c.returnDiskThatRanElsewhere()
				impairVoters(c)
				c.expectNoSecondHistory()
			})
		}
	}
}

// The second machine leads, and nodes 1 and 2 never learn that anything it appended is committed.
func TestVotersThatMissedTheCommitAreNotOverruled(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.crash(4, 5)
	c.start(1)
	first := c.startOnSecondMachine(3, c.copyDisk(3))
	c.trustDisks(1, 2, 3)
	c.record(filter{kind: replica.Append, predicate: func(sent *envelope) bool {
		sent.Commit = 0
		return false
	}})
	hidden := c.drop(filter{kind: replica.RecoveryReply})
	c.elect(3)
	c.Put(3, "new")
	c.switchMachine(first)
	hidden.remove()
	c.start(3, 4, 5)
	c.CutLinks(nodeIDs{1, 2}, nodeIDs{3, 4})
	c.drop(filter{from: nodeIDs{1, 2}, kind: replica.PreVoteReply})
	c.expectNoSecondHistory()
}

func TestOperatorOverrulesReportOfVotersThatHaveDied(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.returnDiskThatRanElsewhere()
	c.suppressCampaigns(3, 4, 5)
	c.Advance(replica.RoundTimeout)
	c.crash(1, 2)
	c.expectNoLeader(3*recoveryTimeout, 3, 4, 5)
	if awaited := c.nodes[4].replica.ListAwaitedVoters(quorum.Write); !slices.Equal(awaited, nodeIDs{1, 2}) {
		t.Fatalf("node 4 awaits %v, expected nodes 1 and 2", awaited)
	}
	for _, id := range (nodeIDs{3, 4, 5}) {
		c.nodes[id].replica.Trust(1)
		c.Advance(replica.RoundTimeout)
	}
	c.Put(c.WaitForLeader(3, 4, 5), "other")
}

func TestFastDisksSendNoUnflushedRepliesInLateRecovery(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.crash(1, 2, 3, 4, 5)
	unflushed := c.record(filter{predicate: func(sent *envelope) bool { return sent.Flags&quorum.Unflushed != 0 }})
	c.start(1, 2, 3)
	c.trustDisks(1, 2, 3)
	c.waitForRecovery(1, 2, 3)
	if count := len(unflushed.intercepted); count != 0 {
		t.Fatalf("the nodes sent %d unflushed replies, expected 0", count)
	}
}
