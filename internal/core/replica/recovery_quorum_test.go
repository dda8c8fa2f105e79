package replica_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// The rules A, B and C are those of docs/recovery.md.

// pollReads reads through a node for the given duration, or until a read is not refused.
func (c *cluster) pollReads(id quorum.NodeID, duration time.Duration) (result command.Result) {
	c.T.Helper()
	for end := c.Now + duration; c.Now < end; c.Advance(tickInterval) {
		if result = c.WaitForResult(c.Submit(id, scripted.BuildGet())); result.Status == command.StatusOK {
			break
		}
	}
	return result
}

func (c *cluster) expectReadsRefused(id quorum.NodeID, duration time.Duration) {
	c.T.Helper()
	if result := c.pollReads(id, duration); result.Status == command.StatusOK {
		c.T.Fatalf("read through node %d gave %q, expected refusals for %v", id, result.Value, duration)
	}
}

// TigerBeetle issue 2767.
func TestNodeWithEmptyOrOldDiskDoesNotCompleteQuorum(t *testing.T) {
	// Without a witness, a rollback is safe only until the other voters are silent.
	for fault, duration := range map[string]time.Duration{"empty disk": 2 * recoveryTimeout, "old disk": recoveryTimeout / 3} {
		t.Run(fault, func(t *testing.T) {
			c := startCluster(t, majorityTable)
			image := c.copyDisk(3)
			c.Partition(4, 5)
			c.Put(1, "new")
			if fault == "empty disk" {
				image = disk{}
			}
			c.rollBack(3, image)
			c.Partition(3, 4, 5)
			c.expectReadsRefused(5, duration)
			c.expectNoLeader(duration, 3, 4, 5)

			c.Heal()
			c.waitForRecovery(3)
			c.expectValue("new", 3, 4, 5)
		})
	}
}

func TestRecoveringMemberDoesNotCompleteCommit(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.dropAcross(4, 5)
	c.start(3)
	c.ExpectStatus(c.Submit(1, c.BuildPut("new")), command.StatusUnknown)
}

func TestRuleBRestartsShardWithEveryVoter(t *testing.T) {
	c := startCluster(t, buildTable(3, 3, 1, 1, 1, 1, 1, 0))
	c.Partition(4, 5, 6)
	c.Put(1, "new")
	c.crash(3, 6)
	c.Heal()
	c.wipe(1, 2)
	c.start(4, 5)
	c.expectNoLeader(2*recoveryTimeout, 1, 2, 4, 5)

	// The last copy returns, still recovering. The member with zero votes is not needed.
	c.start(3)
	startedAt := c.Now
	c.WaitForLeader(3)
	c.waitForRecovery(1, 2, 3, 4, 5)
	if elapsed := c.Now - startedAt; elapsed >= recoveryTimeout {
		t.Fatalf("recovery took %v, expected less than recovery_timeout", elapsed)
	}
	c.expectValue("new", 1, 2, 3, 4, 5)
}

func TestRuleBRefusesWhenLostMembersHaveWriteQuorum(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.Partition(4, 5)
	c.Put(1, "new")
	c.wipe(1, 2, 3)
	c.Heal()
	c.expectReadsRefused(5, 2*recoveryTimeout)
	c.expectNoLeader(recoveryTimeout, 1, 2, 3, 4, 5)
}

func TestRuleBAppliesToEachHalfOfJointTable(t *testing.T) {
	c := startCluster(t, buildTable(3, 3, 1, 1, 1, 1, 1, 0))
	next := buildTable(3, 3, 1, 1, 1, 1, 0, 1)
	c.drop(filter{kind: replica.AppendReply})
	c.beginReweight(1, next)
	c.rules = nil
	for _, absent := range (nodeIDs{5, 6}) {
		c.start(1, 2, 3, 4, 5, 6)
		c.crash(absent)
		c.expectNoLeader(recoveryTimeout/2, 1, 2, 3, 4)
	}
	c.start(6)
	c.waitForRecovery(1, 2, 3, 4, 5, 6)
	c.Advance(settleDelay)
	c.expectTable(1, next)
}

// startWithTwoDeadVoters restarts nodes 1 to 3 while nodes 4 and 5 are dead, so that only rule C can apply.
func startWithTwoDeadVoters(t *testing.T) *cluster {
	c := startCluster(t, majorityTable)
	c.crash(4, 5)
	c.start(1, 2, 3)
	return c
}

func TestRuleCServesOnceDeadVotersAreSilent(t *testing.T) {
	c := startWithTwoDeadVoters(t)
	c.expectNoLeader(recoveryTimeout-tickInterval, 1, 2, 3)
	c.Put(c.WaitForLeader(1, 2, 3), "new")
	c.waitForRecovery(1, 2, 3)
}

func TestRuleCServesReadsWithoutLeader(t *testing.T) {
	c := startWithTwoDeadVoters(t)
	c.suppressCampaigns()
	c.expectReadsRefused(1, recoveryTimeout-time.Second)
	if result := c.pollReads(1, recoveryTimeout); string(result.Value) != "old" {
		t.Fatalf("read gave %v %q, expected old", result.Status, result.Value)
	}
}

func TestRuleCNeedsEveryVoterThatIsNotSilent(t *testing.T) {
	c := startCluster(t, majorityTable)
	image := c.copyDisk(3)
	c.Partition(4, 5)
	c.Put(1, "new")
	c.crash(1)
	c.rollBack(3, image)
	c.Heal()
	// Nodes 3, 4 and 5 reach the threshold, and node 2 answers that it is ahead.
	c.suppressCampaigns(3, 4, 5)
	c.expectReadsRefused(5, 2*recoveryTimeout)
	c.expectNoLeader(recoveryTimeout, 3, 4, 5)
}

func TestRuleCIgnoresMemberThatIsLostWaitingOrUnverified(t *testing.T) {
	for name, mark := range map[string]func(*node, bool){
		"lost":       func(n *node, marked bool) { n.replica.SetLostState(marked) },
		"waiting":    func(n *node, marked bool) { n.env.HasHeardWitnesses = !marked },
		"unverified": func(n *node, marked bool) { n.env.IsDiskVerified = !marked },
	} {
		t.Run(name, func(t *testing.T) {
			c := startWithTwoDeadVoters(t)
			mark(c.nodes[3], true)
			c.expectNoLeader(2*recoveryTimeout, 1, 2, 3)
			mark(c.nodes[3], false)
			c.WaitForLeader(1, 2, 3)
		})
	}
}

func TestRecoveryTimeoutOffWaitsForEveryVoter(t *testing.T) {
	c := startWithTwoDeadVoters(t)
	for _, member := range c.nodes[1:] {
		member.env.RecoveryTimeout = 0
	}
	c.expectNoLeader(3*recoveryTimeout, 1, 2, 3)
	c.start(4, 5)
	c.WaitForLeader(1, 2, 3, 4, 5)
}

func TestNewBootIDRestartsSilenceTimers(t *testing.T) {
	for _, source := range []string{"reply", "heartbeat"} {
		t.Run(source, func(t *testing.T) {
			c := startWithTwoDeadVoters(t)
			c.suppressCampaigns(1)
			c.Advance(recoveryTimeout - time.Second)
			if source == "reply" {
				c.start(3)
				c.nodes[1].seenIncarnations[3] = c.nodes[3].incarnation
			} else {
				c.nodes[1].replica.NotePeerRestart(3)
			}
			c.expectNoLeader(recoveryTimeout-tickInterval, 1)
			c.WaitForLeader(1)
		})
	}
}

func TestPauseOfCoordinatorMakesNoMemberSilent(t *testing.T) {
	c := startWithTwoDeadVoters(t)
	c.suppressCampaigns(1)
	c.Advance(time.Second)
	c.pause(1)
	c.Advance(2 * recoveryTimeout)
	c.resume(1)
	c.expectNoLeader(recoveryTimeout-tickInterval, 1)
	c.WaitForLeader(1)
}

func TestReadReplyDoesNotEndSilenceForElectionsAndCommits(t *testing.T) {
	for _, fault := range []string{"stalled disk", "failed disk"} {
		t.Run(fault, func(t *testing.T) {
			c := startCluster(t, majorityTable)
			c.start(1, 2, 3, 4)
			c.setDiskStalled(true, 5)
			c.nodes[5].env.DiskFailed = fault == "failed disk"
			c.suppressCampaigns(1)
			// Under rule B, each of these reads needs the reply of node 5.
			for end := c.Now + 3*recoveryTimeout; c.FindLeader(1) == 0; c.Advance(5 * tickInterval) {
				if c.expectValue("old", 1); c.Now > end {
					t.Fatal("node 1 was not elected")
				}
			}
			c.Put(1, "new")
		})
	}
}

func TestRoundEndsAtItsDeadline(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.dropAcross(1)
	read, write := c.Submit(1, scripted.BuildGet()), c.Submit(1, c.BuildPut("new"))
	c.Advance(3 * time.Second)
	if read.Status != command.StatusUnavailable || write.Status != command.StatusUnknown {
		t.Fatalf("statuses after 3 s are %v and %v, expected unavailable and unknown", read.Status, write.Status)
	}
}
