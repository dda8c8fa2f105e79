package replica_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/replica"
)

// delayMajority holds all that nodes 1, 4 and 5 send, and lets only nodes 2 and 3 notice. It returns after their first attempts.
func (c *cluster) delayMajority(version protocol.Version) *rule {
	slowNodes := nodeIDs{1, 4, 5}
	c.setProtocolVersion(version)
	c.nodes[2].lateNodes = slowNodes
	c.nodes[3].lateNodes = slowNodes
	held := c.drop(filter{from: slowNodes})
	c.Advance(200 * time.Millisecond)
	return held
}

// deliverHop delivers the messages that the rule holds now, one by one, and holds those that they cause.
func (r *rule) deliverHop() {
	held := r.intercepted
	r.intercepted = nil
	for _, sent := range held {
		r.cluster.nodes[sent.to].receive(sent)
		r.cluster.deliverAll()
	}
}

func (r *rule) hasIntercepted(kind replica.MessageKind) bool {
	return slices.ContainsFunc(r.intercepted, func(sent *envelope) bool { return sent.Kind == kind })
}

func TestFastCandidateWinsAfterOneSlowHop(t *testing.T) {
	for version, expected := range map[protocol.Version]bool{protocol.Version4: false, protocol.Version5: true} {
		c := startCluster(t, majorityTable)
		c.delayMajority(version).deliverHop()
		if hasLeader := c.getStatus(2).IsLeader || c.getStatus(3).IsLeader; hasLeader != expected {
			t.Errorf("at version %d a fast node leads after one hop: %t, expected %t", version, hasLeader, expected)
		}
	}
}

func TestCutOffMinorityRaisesTheTermOnceAndElectsNobody(t *testing.T) {
	c := startCluster(t, majorityTable)
	term := c.getStatus(1).Term
	c.Partition(2, 3)
	c.delayMajority(protocol.Version5).remove()
	c.Put(1, "new")
	c.expectNoLeader(10*time.Second, 2, 3)
	if raised := max(c.getStatus(2).Term, c.getStatus(3).Term); raised != term+1 {
		t.Errorf("the minority is in term %d, expected %d", raised, term+1)
	}
}

func TestCrossingPreVotesYieldOneCandidate(t *testing.T) {
	c := startCluster(t, majorityTable)
	requests := c.drop(filter{kind: replica.PreVote, to: nodeIDs{2, 3}})
	votes := c.record(filter{kind: replica.Vote, to: nodeIDs{1}})
	c.nodes[2].env.FastTakeover = true
	c.nodes[3].env.FastTakeover = true
	// Each believes that it is the successor, and so has the higher priority.
	for _, id := range (nodeIDs{2, 3}) {
		hint := replica.Message{Kind: replica.CampaignHint, NamesSuccessor: true, Term: c.getStatus(id).Term}
		c.nodes[id].receive(&envelope{Message: hint, from: 1, to: id})
	}
	c.delayMajority(protocol.Version5)
	requests.release()
	if len(votes.intercepted) != 1 {
		t.Errorf("%d nodes ask for votes, expected 1", len(votes.intercepted))
	}
}

// Node 3 grants the pre-vote of node 2, and a hint makes it start a ballot of its own before node 2 has the reply.
func TestBallotThatFollowsAGrantedPreVoteSkipsNothing(t *testing.T) {
	c := startCluster(t, majorityTable)
	replies := c.drop(filter{kind: replica.PreVoteReply, to: nodeIDs{2}})
	requests := c.drop(filter{kind: replica.PreVote, from: nodeIDs{2}, to: nodeIDs{3}})
	votes := c.record(filter{kind: replica.Vote, to: nodeIDs{1}})
	own := c.drop(filter{kind: replica.PreVote, from: nodeIDs{3}})
	c.delayMajority(protocol.Version5)
	own.remove()
	requests.release()
	c.nodes[3].receive(&envelope{Message: replica.Message{Kind: replica.CampaignHint, Term: c.getStatus(3).Term}, from: 2, to: 3})
	c.deliverAll()
	if len(votes.intercepted) != 0 {
		t.Errorf("node %d asks for votes while node 2 may do so too, expected no request", votes.intercepted[0].from)
	}
	replies.release()
	c.WaitUntil("a node asks for votes", func() bool { return len(votes.intercepted) > 0 })
}
