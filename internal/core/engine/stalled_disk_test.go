package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	longStallDuration = 30 * time.Second
	// stepDownTimeout is a client's default timeout, within which another leader must serve.
	stepDownTimeout = 5 * time.Second
)

// expectWriteWithin sends writes to whichever of ids leads, until one is acknowledged.
func (c *cluster) expectWriteWithin(timeout time.Duration, ids ...quorum.NodeID) {
	c.T.Helper()
	deadline := c.Now + timeout
	for ; c.Now < deadline; c.Advance(10 * stepInterval) {
		for _, id := range ids {
			if !c.nodes[id].engine.InspectReplica(dataShard).IsLeader() {
				continue
			}
			write := c.Submit(id, c.BuildPut("new"))
			for !write.IsAnswered && c.Now < deadline {
				c.Advance(stepInterval)
			}
			if write.IsAnswered && write.Status == command.StatusOK {
				return
			}
		}
	}
	c.T.Fatalf("nodes %v acknowledged no write within %v", ids, timeout)
}

func (c *cluster) expectLeaderTerm(expected uint64) {
	c.T.Helper()
	if status := c.getStatus(1); !status.Serving || status.Term != expected {
		c.T.Fatalf("node 1 has serving=%t in term %d, expected true in term %d", status.Serving, status.Term, expected)
	}
}

func (c *cluster) setDisksStalled(isStalled bool, ids ...quorum.NodeID) {
	for _, id := range ids {
		c.nodes[id].diskStalled = isStalled
	}
}

func TestStalledDiskDoesNotDelayElectionAfterRestarts(t *testing.T) {
	t.Parallel()
	for _, stalled := range allNodes[1:] {
		for _, restarted := range allNodes[1:] {
			if restarted == stalled {
				continue
			}
			t.Run(fmt.Sprintf("node %d stalls, node %d restarts", stalled, restarted), func(t *testing.T) {
				c := startCluster(t)
				c.setDisksStalled(true, stalled)
				c.Put(1, "during the stall")
				c.Advance(longStallDuration)
				// The nodes that restart lack the last entry, so their own campaigns fail.
				c.setDisksStalled(true, 1, restarted)
				c.Submit(1, c.BuildPut("unflushed"))
				c.Advance(50 * stepInterval)
				c.crash(1, restarted)
				c.Advance(3 * settleDelay)
				c.restartProcess(1, restarted)
				c.expectWriteWithin(recoveryTimeout+time.Second, allNodes...)
			})
		}
	}
}

func TestLeaderThatNeedsStalledDiskStepsDown(t *testing.T) {
	t.Parallel()
	for name, cutFromNode5 := range map[string][]quorum.NodeID{"node 3 reaches a quorum": nil, "only node 4 reaches a quorum": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.setDisksStalled(true, 2, 3, 4, 5)
			c.Submit(1, c.BuildPut("in every log"))
			c.Advance(50 * stepInterval)
			c.CutLinks([]quorum.NodeID{1}, []quorum.NodeID{4, 5})
			c.CutLinks([]quorum.NodeID{5}, cutFromNode5)
			c.setDisksStalled(false, 3, 4, 5)
			c.expectWriteWithin(stepDownTimeout, 3, 4, 5)
		})
	}
}

// A leader is never silent to itself, so under quorum rule C it would wait for its own disk.
func TestLeaderWithStalledDiskStepsDownForRestartedMembers(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.setDisksStalled(true, 1)
	c.Put(1, "during the stall")
	c.Advance(longStallDuration)
	c.restartProcess(2, 3)
	c.expectWriteWithin(stepDownTimeout+recoveryTimeout, allNodes...)
}

func TestLeaderWaitsOutRecoveryTimeoutBesideStalledDisk(t *testing.T) {
	t.Parallel()
	const longRecoveryTimeout = 15 * time.Second
	c := startCluster(t, func(options *engine.Options) { options.RecoveryTimeout = longRecoveryTimeout })
	c.setDisksStalled(true, 5)
	c.restartProcess(2, 3)
	term := c.getStatus(1).Term
	c.expectWriteWithin(longRecoveryTimeout+time.Second, 1)
	c.expectLeaderTerm(term)
}

func TestStalledMajorityExpiresWritesAndKeepsItsLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	term := c.getStatus(1).Term
	c.setDisksStalled(true, 3, 4, 5)
	c.ExpectStatus(c.Submit(1, c.BuildPut("logged")), command.StatusUnknown)
	c.Advance(longStallDuration)
	c.ExpectStatus(c.Submit(1, c.BuildPut("refused")), command.StatusUnavailable)
	if count := c.nodes[1].engine.GetStatus().PendingRequests; count != 0 {
		t.Fatalf("the leader has %d pending requests, expected 0", count)
	}
	c.setDisksStalled(false, 3, 4, 5)
	c.expectValue("logged", allNodes...)
	c.expectLeaderTerm(term)
}

func TestElectionFollowsEndOfStallPromptly(t *testing.T) {
	t.Parallel()
	for stallDuration := 4 * time.Second; stallDuration < 16*time.Second; stallDuration += 1500 * time.Millisecond {
		t.Run(stallDuration.String(), func(t *testing.T) {
			c := startCluster(t)
			survivors := allNodes[1:]
			c.setDisksStalled(true, survivors...)
			c.Submit(1, c.BuildPut("during the stall"))
			c.Advance(2 * time.Second)
			c.crash(1)
			c.Advance(stallDuration)
			c.setDisksStalled(false, survivors...)
			c.expectWriteWithin(time.Second, survivors...)
		})
	}
}

func TestQuorumOfVerySlowDisksElectsAndCommits(t *testing.T) {
	t.Parallel()
	const flushDelay = 8 * time.Second
	for name, testCase := range map[string]struct{ dead, slow, live, cut []quorum.NodeID }{
		"all disks":                        {slow: allNodes, live: allNodes},
		"all disks, no leader":             {dead: allNodes[:1], slow: allNodes, live: allNodes[1:]},
		"one disk of a minimum":            {dead: allNodes[3:], slow: allNodes[2:3], live: allNodes[:3]},
		"one disk that every quorum needs": {dead: allNodes[4:], cut: allNodes[3:4], slow: allNodes[2:3], live: allNodes[:4]},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			for _, id := range testCase.slow {
				c.nodes[id].flushDelay = flushDelay
			}
			c.crash(testCase.dead...)
			c.CutLinks(testCase.cut, allNodes[:2])
			c.expectWriteWithin(20*flushDelay, testCase.live...)
			t.Logf("first write at %v", c.Now)
			for range 3 {
				c.expectWriteWithin(8*flushDelay, testCase.live...)
				t.Logf("write at %v", c.Now)
			}
		})
	}
}

func TestShortRecoveryTimeoutEnds(t *testing.T) {
	t.Parallel()
	for _, timeout := range []time.Duration{time.Nanosecond, time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond, 399 * time.Millisecond} {
		for _, restarted := range []quorum.NodeID{1, 3} {
			t.Run(fmt.Sprintf("%v, node %d", timeout, restarted), func(t *testing.T) {
				c := startCluster(t, func(options *engine.Options) { options.RecoveryTimeout = timeout })
				c.crash(4, 5)
				c.restartProcess(restarted)
				c.expectWriteWithin(timeout+time.Second, 1, 2, 3)
			})
		}
	}
}

func TestRecoveryTimeoutOffWaitsForStalledVoter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(options *engine.Options) { options.RecoveryTimeout = 0 })
	c.setDisksStalled(true, 5)
	c.restartProcess(2, 3)
	c.Advance(longStallDuration)
	c.ExpectFlags(2, true, false)
	c.setDisksStalled(false, 5)
	c.expectWriteWithin(time.Second, allNodes...)
}
