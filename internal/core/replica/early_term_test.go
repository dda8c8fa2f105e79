package replica_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/replica"
)

// delayMajority holds all that nodes 1, 4 and 5 send, so that they get no echo, and gives only nodes 2 and 3 a verdict. It returns after their first attempts.
func (c *cluster) delayMajority(version protocol.Version) *rule {
	slowNodes := nodeIDs{1, 4, 5}
	c.setProtocolVersion(version)
	c.nodes[2].lateNodes = slowNodes
	c.nodes[3].lateNodes = slowNodes
	for _, id := range slowNodes {
		c.nodes[id].staleEchoNodes = nodeIDs{1, 2, 3, 4, 5, 6}
	}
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
	for version, expected := range map[protocol.Version]bool{protocol.Version5: false, protocol.Version6: true} {
		c := startCluster(t, majorityTable)
		c.delayMajority(version).deliverHop()
		if hasLeader := c.getStatus(2).IsLeader || c.getStatus(3).IsLeader; hasLeader != expected {
			t.Errorf("at version %d a fast node leads after one hop: %t, expected %t", version, hasLeader, expected)
		}
	}
}

func TestCutOffMinorityRaisesNoTermAndElectsNobody(t *testing.T) {
	c := startCluster(t, majorityTable)
	term := c.getStatus(1).Term
	c.Partition(2, 3)
	c.delayMajority(protocol.Version6).remove()
	c.Put(1, "new")
	c.expectNoLeader(10*time.Second, 2, 3)
	if raised := max(c.getStatus(2).Term, c.getStatus(3).Term); raised != term {
		t.Errorf("the minority is in term %d, expected %d", raised, term)
	}
}

func TestCrossingPreVotesYieldOneCandidate(t *testing.T) {
	c := startCluster(t, majorityTable)
	requests := c.drop(filter{kind: replica.PreVote, to: nodeIDs{2, 3}})
	votes := c.record(filter{kind: replica.EarlyVote, to: nodeIDs{1}})
	c.nodes[2].env.FastTakeover = true
	c.nodes[3].env.FastTakeover = true
	// Each believes that it is the successor, and so has the higher priority.
	for _, id := range (nodeIDs{2, 3}) {
		hint := replica.Message{Kind: replica.CampaignHint, NamesSuccessor: true, Term: c.getStatus(id).Term}
		c.nodes[id].receive(&envelope{Message: hint, from: 1, to: id})
	}
	c.delayMajority(protocol.Version6)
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
	votes := c.record(filter{kind: replica.EarlyVote, to: nodeIDs{1}})
	own := c.drop(filter{kind: replica.PreVote, from: nodeIDs{3}})
	c.delayMajority(protocol.Version6)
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

// deafenMinority drops all that nodes 2 and 3 receive from the others, whose echoes from each other stay current.
func (c *cluster) deafenMinority() *rule {
	c.setProtocolVersion(protocol.Version6)
	c.nodes[2].env.Planner = fastPairPlanner{}
	for _, id := range (nodeIDs{2, 3}) {
		c.nodes[id].lateNodes = nodeIDs{1, 4, 5}
	}
	for _, id := range (nodeIDs{1, 4, 5}) {
		c.nodes[id].staleEchoNodes = nodeIDs{2, 3}
	}
	return c.drop(filter{from: nodeIDs{1, 4, 5}, to: nodeIDs{2, 3}})
}

func TestMinorityThatCannotHearTheLeaderTakesNeitherTermNorVotes(t *testing.T) {
	c := startCluster(t, majorityTable)
	before := c.getStatus(1)
	requests := c.record(filter{kind: replica.EarlyVote, to: nodeIDs{1}})
	for _, duration := range []time.Duration{10 * time.Second, 500 * time.Millisecond, 500 * time.Millisecond} {
		requests.intercepted = nil
		cut := c.deafenMinority()
		c.Advance(duration)
		c.Put(1, "during the cut")
		if len(requests.intercepted) == 0 {
			t.Fatal("the minority has started no early ballot")
		}
		cut.remove()
		for _, restored := range c.nodes[1:] {
			restored.lateNodes, restored.staleEchoNodes = nil, nil
		}
		c.Advance(500 * time.Millisecond)
		c.Put(1, "new")
		c.expectValue("new", 2, 3)
	}
	if after := c.getStatus(1); !after.IsLeader || after.Term != before.Term || after.Table.Epoch != before.Table.Epoch {
		t.Errorf("node 1 has the status %+v, expected the leader of term %d with epoch %d", after, before.Term, before.Table.Epoch)
	}
}

// Node 1 lacks a fast quorum and so votes, but node 4 still hears it. The old table can commit with the slow node 5, and the requested one never could.
func TestLeaderAppendsNoTableForACandidateThatCannotHearIt(t *testing.T) {
	c := startCluster(t, majorityTable)
	before := c.getStatus(1)
	c.suppressCampaigns(2)
	c.deafenMinority()
	c.nodes[1].lateNodes = nodeIDs{5}
	c.Advance(200 * time.Millisecond)
	if after := c.getStatus(1); after.Term == before.Term || after.Table.Epoch != before.Table.Epoch {
		t.Errorf("node 1 has the status %+v, expected a later term than %d and epoch %d", after, before.Term, before.Table.Epoch)
	}
}

// A candidate of version 5 enters its term at once, and sends the table with an ordinary Vote.
func TestLeaderWithAFastQuorumAppendsNoRequestedTable(t *testing.T) {
	c := startCluster(t, majorityTable)
	before := c.getStatus(1)
	c.suppressCampaigns(2)
	requests := c.drop(filter{kind: replica.EarlyVote, to: nodeIDs{1}})
	c.deafenMinority()
	c.Advance(200 * time.Millisecond)
	c.nodes[1].staleEchoNodes = nil
	vote := requests.intercepted[0]
	vote.Kind, vote.Term = replica.Vote, before.Term+1
	c.nodes[1].receive(vote)
	if after := c.getStatus(1); after.Term != vote.Term || after.Table.Epoch != before.Table.Epoch {
		t.Errorf("node 1 has the status %+v, expected term %d and epoch %d", after, vote.Term, before.Table.Epoch)
	}
}

// The entry left node 1 before its vote, and the ballot would not survive it.
func TestLateAppendDoesNotEndAnEarlyBallot(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.suppressCampaigns(2)
	appends := c.drop(filter{kind: replica.Append, from: nodeIDs{1}})
	c.Submit(1, c.BuildPut("late"))
	c.deliverAll()
	held := c.delayMajority(protocol.Version6)
	appends.deliverHop()
	if held.deliverHop(); !c.getStatus(2).IsLeader {
		t.Error("node 2 does not lead after one slow hop")
	}
}

// Nodes 1, 4 and 5 are a write quorum by themselves. A leader that had not flushed its term could win that term again after a restart.
func TestEarlyVotesElectOnlyAfterTheCandidatesOwnFlush(t *testing.T) {
	c := startCluster(t, majorityTable)
	term := c.getStatus(2).Term
	c.suppressCampaigns(2)
	held := c.delayMajority(protocol.Version6)
	c.setDiskStalled(true, 2)
	if held.deliverHop(); c.getStatus(2).IsLeader {
		t.Fatal("node 2 leads before it has flushed its vote")
	}
	c.setDiskStalled(false, 2)
	c.deliverAll()
	if status := c.getStatus(2); !status.IsLeader || status.Term != term+1 {
		t.Errorf("node 2 has the status %+v, expected the leader of term %d", status, term+1)
	}
}

// Nodes 1, 6 and 7 are late, and vote for node 2. That turns slow too, while nodes 3, 4 and 5 are still in the earlier term.
func TestEarlyCandidateThatTurnsSlowIsReplacedInOneSlowHop(t *testing.T) {
	c := startCluster(t, buildTable(4, 5, 2, 1, 1, 1, 1, 1, 1))
	c.setProtocolVersion(protocol.Version6)
	delayNodes := func(slowNodes nodeIDs, fastNodes nodeIDs) {
		for _, id := range slowNodes {
			c.nodes[id].staleEchoNodes = nodeIDs{1, 2, 3, 4, 5, 6, 7}
		}
		for _, id := range fastNodes {
			c.nodes[id].lateNodes = slowNodes
		}
		c.Advance(200 * time.Millisecond)
	}
	campaigns := c.suppressCampaigns(2)
	held := c.drop(filter{from: nodeIDs{1, 6, 7}})
	delayNodes(nodeIDs{1, 6, 7}, nodeIDs{2, 3, 4, 5})
	campaigns.remove()
	c.suppressCampaigns(3)
	c.crash(2)
	delayNodes(nodeIDs{1, 2, 6, 7}, nodeIDs{3, 4, 5})
	if held.deliverHop(); !c.getStatus(3).IsLeader {
		t.Errorf("node 3 has the status %+v, expected a leader after one slow hop", c.getStatus(3))
	}
}

// Node 4 entered the term before it turned slow. Without the fast members' votes, neither it nor node 2 could win.
func TestLateVoteRequestDoesNotEndAnEarlyBallot(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.suppressCampaigns(2)
	requests := c.drop(filter{kind: replica.Vote, from: nodeIDs{4}})
	handover := replica.Message{Kind: replica.Handover, Term: c.getStatus(4).Term, Position: c.getStatus(4).Last}
	c.nodes[4].receive(&envelope{Message: handover, from: 1, to: 4})
	c.deliverAll()
	held := c.delayMajority(protocol.Version6)
	requests.deliverHop()
	if held.deliverMatching(filter{from: nodeIDs{1, 5}}); !c.getStatus(2).IsLeader {
		t.Error("node 2 does not lead after one slow hop")
	}
}

// Nodes 1 and 2 hear only each other, and their frames still arrive. The others learn that from the echoes, before their verdicts.
func TestMajorityTakesNoTableFromALeaderThatCannotHearIt(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.setProtocolVersion(protocol.Version6)
	c.drop(filter{from: nodeIDs{3, 4, 5}, to: nodeIDs{1, 2}})
	for _, id := range (nodeIDs{3, 4, 5}) {
		c.nodes[id].staleEchoNodes = nodeIDs{1, 2}
	}
	c.beginReweight(1, buildTable(4, 4, 2, 2, 1, 1, 1))
	c.deliverAll()
	for _, id := range (nodeIDs{3, 4, 5}) {
		c.nodes[id].lateNodes = nodeIDs{1, 2}
	}
	c.Put(c.WaitForLeader(3, 4, 5), "new")
}

// Nodes 1, 4 and 5 are late only toward nodes 2 and 3. They decline the early ballot until they judge themselves slow.
func TestEarlyBallotAwaitsVotersThatDeclinedAtFirst(t *testing.T) {
	c := startCluster(t, majorityTable)
	term := c.getStatus(2).Term
	campaigns := c.suppressCampaigns(2)
	held := c.deafenMinority()
	c.Advance(200 * time.Millisecond)
	campaigns.remove()
	rivalRequests := c.record(filter{kind: replica.PreVote, from: nodeIDs{3}})
	c.Advance(1200 * time.Millisecond)
	if c.getStatus(1).Term != term {
		t.Fatalf("node 1 has the status %+v, expected term %d", c.getStatus(1), term)
	}
	for _, id := range (nodeIDs{1, 4, 5}) {
		c.nodes[id].staleEchoNodes = nodeIDs{1, 2, 3, 4, 5}
	}
	c.Advance(time.Second)
	held.deliverHop()
	if status := c.getStatus(2); !status.IsLeader || status.Term != term+1 || len(rivalRequests.intercepted) != 0 {
		t.Errorf("node 2 has the status %+v and node 3 has sent %d pre-votes, expected the leader of term %d and 0", status, len(rivalRequests.intercepted), term+1)
	}
}

// Without a known leader or candidate, the late voters may be in an election of their own, and would all grant the early vote.
func TestMinorityWithoutALeaderStartsNoEarlyBallot(t *testing.T) {
	c := startCluster(t, majorityTable)
	requests := c.record(filter{kind: replica.EarlyVote})
	c.deafenMinority()
	for _, id := range (nodeIDs{2, 3}) {
		c.nodes[id].receive(&envelope{Message: replica.Message{Kind: replica.NotLeader, Term: c.getStatus(id).Term}, from: 1, to: id})
	}
	c.Advance(5 * time.Second)
	if len(requests.intercepted) != 0 {
		t.Errorf("the minority has sent %d early votes, expected 0", len(requests.intercepted))
	}
}

func TestEarlyBallotHasADeadline(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.suppressCampaigns(2)
	held := c.delayMajority(protocol.Version6)
	c.suppressCampaigns()
	c.Advance(3 * time.Second)
	if held.deliverHop(); c.getStatus(2).IsLeader {
		t.Error("node 2 leads with votes that took over 3 s, expected an abandoned ballot")
	}
}
