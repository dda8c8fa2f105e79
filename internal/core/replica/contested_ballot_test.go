package replica_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/replica"
)

func TestContestedBallotWaitsForSlowVoters(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.suppressCampaigns(2)
	fastVotes := c.drop(filter{kind: replica.VoteReply, from: nodeIDs{3}})
	held := c.delayMajority(protocol.Version6)
	held.deliverMatching(filter{from: nodeIDs{1}}) // confirms the ballot
	fastVotes.intercepted[0].Accepted = false      // as if node 3 had voted for a rival
	fastVotes.deliverHop()
	c.Advance(600 * time.Millisecond)
	if held.deliverHop(); !c.getStatus(2).IsLeader {
		t.Error("node 2 does not lead with the votes of nodes 1, 4 and 5")
	}
}
