package replica_test

import (
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/replica"
)

func TestLostMessageOfAnyKindOnlyDelaysFailover(t *testing.T) {
	for _, kind := range []replica.MessageKind{
		replica.PreVote, replica.PreVoteReply, replica.Vote, replica.VoteReply, replica.Append, replica.AppendReply, replica.StateCopy,
	} {
		c := startCluster(t, majorityTable)
		lost := c.drop(filter{kind: kind})
		c.crash(1)
		c.wipe(5)
		c.WaitUntil("a message is lost", func() bool { return len(lost.intercepted) > 0 })
		c.Advance(settleDelay)
		lost.remove()
		c.waitForRecovery(5)
		c.Put(c.WaitForLeader(2, 3, 4, 5), "new")
	}
}

func TestLostHandoverLeavesShardWithLeader(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.drop(filter{kind: replica.Handover})
	if err := c.nodes[1].replica.HandOverTo(2); err != nil {
		t.Fatal(err)
	}
	c.WaitUntil("node 1 steps down", func() bool { return !c.getStatus(1).IsLeader })
	c.Put(c.WaitForLeader(1, 2, 3, 4, 5), "new")
}

// TiKV issue 424.
func TestSlowStateCopyConvergesUnderWrites(t *testing.T) {
	const retainedBytes = 8 << 10
	c := startCluster(t, majorityTable)
	c.nodes[1].env.RetainedLogBytes = retainedBytes
	writeBytes := func(count int) {
		for range count >> 10 {
			c.Put(1, strings.Repeat("x", 1<<10))
			c.Advance(tickInterval)
		}
	}
	c.Partition(5)
	writeBytes(4 * retainedBytes)
	stateCopyFilter := c.drop(filter{kind: replica.StateCopy})
	stateCopyFilter.keepsStateCopyOpen = true
	c.Heal()
	writeBytes(10 * retainedBytes)
	stateCopyFilter.release()
	c.nodes[1].replica.NoteStateCopyEnd(5, true)
	writeBytes(4 * retainedBytes)
	c.Advance(settleDelay)
	if count := c.nodes[1].env.Counters.StateCopiesSent; count != 1 || c.getStatus(5).Last != c.getStatus(1).Last {
		t.Fatalf("node 5 is at %v after %d state copies, expected %v after one", c.getStatus(5).Last, count, c.getStatus(1).Last)
	}
}
