package replica_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func TestReadThatStartsAsPeersFallSilentGetsItsWholeRound(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.nodes[2].lateNodes = nodeIDs{1, 3, 4, 5}
	c.nodes[2].isUnsettled = true
	replies := c.drop(filter{kind: replica.ReadReply})
	read := c.Submit(2, scripted.BuildGet())
	c.expectPending(read, 800*time.Millisecond)
	replies.release()
	c.ExpectStatus(read, command.StatusOK)
}

// Node 1 names node 2 as its successor, and node 3 has a write that it does not know to be committed.
func TestUnsettledFollowerKeepsAWaitingReadOnASlowNetwork(t *testing.T) {
	for _, isUnsettled := range []bool{false, true} {
		c := startCluster(t, majorityTable)
		c.nodes[1].env.FastTakeover = true
		acknowledgements := c.drop(filter{kind: replica.AppendReply})
		c.Submit(1, c.BuildPut("new"))
		follower := c.nodes[3]
		follower.roundTrip = 1600 * time.Millisecond
		follower.probeState = replica.ProbeStalled
		follower.isUnsettled = isUnsettled
		read := c.Submit(3, scripted.BuildGet())
		if !isUnsettled {
			c.ExpectStatus(read, command.StatusRedirect)
			continue
		}
		c.expectPending(read, 500*time.Millisecond)
		acknowledgements.release()
		c.ExpectStatus(read, command.StatusOK)
	}
}

func TestLeaderKeepsAWriteThatStartsAsPeersFallSilent(t *testing.T) {
	c := startCluster(t, majorityTable)
	leader := c.nodes[1]
	leader.lateNodes = nodeIDs{2, 3, 4, 5}
	leader.isUnsettled = true
	leader.env.HealthEpoch++
	write := c.Submit(1, c.BuildPut("new"))
	c.expectPending(write, 800*time.Millisecond)
	leader.lateNodes = nil
	leader.env.HealthEpoch++
	c.ExpectStatus(write, command.StatusOK)
}

func TestUnsettledSuccessorStartsNoTakeoverOnASlowNetwork(t *testing.T) {
	for _, isUnsettled := range []bool{false, true} {
		c := startCluster(t, majorityTable)
		successor := c.nodes[2]
		successor.env.FastTakeover = true
		successor.receive(&envelope{Message: replica.Message{Kind: replica.CampaignHint, NamesSuccessor: true, Term: c.getStatus(2).Term}, from: 1, to: 2})
		successor.roundTrip = 800 * time.Millisecond
		successor.probeState = replica.ProbeStalled
		successor.isUnsettled = isUnsettled
		successor.env.HealthEpoch++
		c.Submit(2, c.BuildPut("new"))
		c.Advance(10 * time.Millisecond)
		if pollCount := successor.env.Counters.TakeoverPolls; (pollCount == 0) != isUnsettled {
			t.Errorf("the successor has started %d polls, expected none: %t", pollCount, isUnsettled)
		}
	}
}
