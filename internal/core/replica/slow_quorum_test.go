package replica_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/replica"
)

func TestBallotWaitsForLateVotesWithinItsBound(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{800 * time.Millisecond: true, 2500 * time.Millisecond: false} {
		c := startCluster(t, majorityTable)
		campaigns, votes := c.suppressCampaigns(2), c.drop(filter{kind: replica.VoteReply})
		c.Partition(1)
		c.WaitUntil("the others vote", func() bool { return len(votes.intercepted) > 0 })
		campaigns.remove()
		c.suppressCampaigns()
		c.Advance(delay)
		if votes.release(); c.getStatus(2).IsLeader != expected {
			t.Errorf("IsLeader is %t after votes that took %v, expected %t", !expected, delay, expected)
		}
	}
}

// The leader's last entry reaches nodes 4 and 5 between their pre-votes and their votes.
func TestCandidateTakesEntriesOfSlowVoter(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.suppressCampaigns(2)
	appends, preVotes := c.drop(filter{kind: replica.Append, to: nodeIDs{4, 5}}), c.drop(filter{kind: replica.PreVoteReply})
	missed := c.drop(filter{kind: replica.Append, to: nodeIDs{2, 3}})
	c.Submit(1, c.BuildPut("late"))
	c.Advance(50 * time.Millisecond)
	c.Partition(1)
	c.WaitUntil("the pre-votes are granted", func() bool { return len(preVotes.intercepted) >= 3 })
	c.suppressCampaigns()
	requests, votes := c.drop(filter{kind: replica.Vote}), c.drop(filter{kind: replica.VoteReply})
	preVotes.release()
	c.Heal()
	appends.release()
	missed.remove()
	requests.release()
	term := c.getStatus(2).Term
	for _, suspect := range (nodeIDs{1, 4, 5}) {
		c.IsCut[2][suspect] = true
	}
	votes.release()
	if status := c.getStatus(2); status.Term != term+1 || status.Last != c.getStatus(4).Last {
		t.Fatalf("node 2 is in term %d at %v, expected term %d at %v", status.Term, status.Last, term+1, c.getStatus(4).Last)
	}
	c.Heal()
	c.WaitForLeader(2)
	c.expectValue("late", 2)
}
