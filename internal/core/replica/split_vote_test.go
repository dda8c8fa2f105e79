package replica_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/replica"
)

func TestSplitVoteAfterAnOutageIsRepeatedWithoutItsBackoff(t *testing.T) {
	c := startCluster(t, majorityTable)
	term := c.getStatus(2).Term
	c.crash(1)
	// Nodes 2 and 3 campaign without hearing of each other, until their backoff is at its maximum.
	c.suppressCampaigns(2, 3)
	mutualPreVotes := c.drop(filter{from: nodeIDs{2, 3}, to: nodeIDs{2, 3}, kind: replica.PreVote})
	preVoteReplies := c.drop(filter{kind: replica.PreVoteReply})
	c.Advance(5 * time.Second)

	votes := c.drop(filter{kind: replica.Vote})
	preVoteReplies.release()
	votes.remove()
	for _, sent := range votes.intercepted {
		if sent.from == 2 && sent.to != 5 || sent.from == 3 && sent.to != 4 {
			c.inFlight = append(c.inFlight, sent)
		}
	}
	c.deliverAll()
	if c.getStatus(2).Term != term+1 || c.getStatus(3).Term != term+1 || c.FindLeader(2, 3) != 0 {
		t.Fatalf("nodes 2 and 3 have %+v and %+v, expected a split vote in term %d", c.getStatus(2), c.getStatus(3), term+1)
	}
	mutualPreVotes.remove()
	splitAt := c.Now
	c.WaitForLeader(2, 3)
	if elapsed := c.Now - splitAt; elapsed > 200*time.Millisecond {
		t.Fatalf("the next election ended after %v, expected at most 200ms", elapsed)
	}
}
