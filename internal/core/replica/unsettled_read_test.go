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
