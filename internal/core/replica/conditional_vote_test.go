package replica_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/replica"
)

// startWithWriteOnSlowNodes commits "new" on nodes 1, 4 and 5 only, and then delays them.
func startWithWriteOnSlowNodes(t *testing.T) (c *cluster, held *rule) {
	c = startCluster(t, majorityTable)
	c.drop(filter{kind: replica.Append, from: nodeIDs{1}, to: nodeIDs{2, 3}})
	c.Put(1, "new")
	c.suppressCampaigns(2)
	return c, c.delayMajority(protocol.Version6)
}

func TestConditionalVoteBringsCommittedEntry(t *testing.T) {
	c, held := startWithWriteOnSlowNodes(t)
	if held.deliverHop(); !c.getStatus(2).IsLeader {
		t.Fatal("node 2 does not lead after one slow hop")
	}
	held.release()
	c.expectValue("new", 2)
}

func TestConditionalVoteWithoutItsEntriesIsARefusal(t *testing.T) {
	c, held := startWithWriteOnSlowNodes(t)
	for _, sent := range held.intercepted {
		sent.Payload = nil
	}
	held.deliverHop()
	c.expectNoLeader(time.Second, 2)
}

func TestConditionalVoteIsTheVoteOfItsTerm(t *testing.T) {
	c, held := startWithWriteOnSlowNodes(t)
	held.intercepted = nil
	status := c.getStatus(4)
	request := replica.Message{Kind: replica.Vote, Term: status.Term, Position: status.Last, BootID: 1}
	c.nodes[4].receive(&envelope{Message: request, from: 5, to: 4})
	c.deliverAll()
	if reply := held.intercepted[0]; reply.Kind != replica.VoteReply || reply.Accepted {
		t.Errorf("node 4 answers a second candidate with %+v, expected a refusal", reply.Message)
	}
}

func TestVoterWithNewerTableDoesNotVoteConditionally(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.drop(filter{kind: replica.Append, from: nodeIDs{1}, to: nodeIDs{2, 3}})
	c.reweight(1, buildTable(3, 3, 2, 0, 1, 1, 1))
	c.suppressCampaigns(2)
	if held := c.delayMajority(protocol.Version6); held.hasIntercepted(replica.ConditionalVote) || !held.hasIntercepted(replica.VoteReply) {
		t.Error("expected only refusals, since node 2 counts votes in an earlier table")
	}
}
