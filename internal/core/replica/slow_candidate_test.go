package replica_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/replica"
)

func TestPreVoteNeverCountsAsAVote(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.suppressCampaigns(2)
	held := c.delayMajority(protocol.Version6)
	for _, sent := range held.intercepted {
		if sent.Kind == replica.VoteReply || sent.Kind == replica.ConditionalVote {
			sent.Kind = replica.PreVoteReply
			sent.Accepted = true
		}
	}
	held.deliverHop()
	c.expectNoLeader(100*time.Millisecond, 2)
}

// A node whose own frames are late also sees every other member as slow.
func TestLoneFastMemberRaisesNoTerm(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.setProtocolVersion(protocol.Version6)
	term := c.getStatus(2).Term
	c.nodes[2].lateNodes = nodeIDs{1, 3, 4, 5}
	held := c.drop(filter{from: nodeIDs{2}})
	c.Advance(time.Second)
	if raised := c.getStatus(2).Term; raised != term || held.hasIntercepted(replica.EarlyVote) {
		t.Errorf("node 2 is in term %d and has an early ballot: %t, expected %d and false", raised, held.hasIntercepted(replica.EarlyVote), term)
	}
}

func TestVoterDoesNotCampaignWhileItsCandidateAwaitsSlowVotes(t *testing.T) {
	c := startCluster(t, majorityTable)
	campaigns := c.suppressCampaigns(2)
	c.delayMajority(protocol.Version6)
	campaigns.remove()
	requests := c.record(filter{kind: replica.PreVote, from: nodeIDs{3}})
	c.Advance(time.Second)
	if len(requests.intercepted) > 0 {
		t.Errorf("node 3 sent %d pre-votes, expected none", len(requests.intercepted))
	}
	c.crash(2)
	c.WaitUntil("node 3 campaigns without its candidate", func() bool { return len(requests.intercepted) > 0 })
}

// Node 3 has voted for node 2, and campaigns before it notices that the other voters are slow.
func TestVotersEarlierPreVoteDoesNotDeposeItsCandidate(t *testing.T) {
	c := startCluster(t, majorityTable)
	campaigns := c.suppressCampaigns(2)
	held := c.delayMajority(protocol.Version6)
	campaigns.remove()
	held.deliverMatching(filter{kind: replica.NotLeader, to: nodeIDs{2}}) // confirms the ballot
	term := c.getStatus(2).Term
	votes := held.intercepted
	held.intercepted = nil
	c.nodes[3].lateNodes = nil
	c.Advance(300 * time.Millisecond)
	c.nodes[3].lateNodes = c.nodes[2].lateNodes
	c.suppressCampaigns(3)
	held.deliverMatching(filter{kind: replica.PreVoteReply, to: nodeIDs{3}})
	held.intercepted = votes
	held.deliverMatching(filter{to: nodeIDs{2}})
	if status := c.getStatus(2); !status.IsLeader || status.Term != term {
		t.Errorf("node 2 has the status %+v, expected the leader of term %d", status, term)
	}
}

// Node 4 would win with the late votes, and its replacement would then cost two more slow round trips.
func TestCandidateThatTurnsSlowIsReplacedWithoutLatePreVotes(t *testing.T) {
	c := startCluster(t, majorityTable)
	handover := replica.Message{Kind: replica.Handover, Term: c.getStatus(4).Term, Position: c.getStatus(4).Last}
	c.drop(filter{kind: replica.VoteReply, to: nodeIDs{4}})
	c.nodes[4].receive(&envelope{Message: handover, from: 1, to: 4})
	c.deliverAll()
	c.suppressCampaigns(2)
	c.delayMajority(protocol.Version6).deliverHop()
	if !c.getStatus(2).IsLeader {
		t.Error("node 2 does not lead after one slow hop")
	}
}

func TestUnsettledVoterNamesItsCandidate(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.suppressCampaigns(2)
	c.delayMajority(protocol.Version6)
	c.nodes[3].isUnsettled = true
	if result := c.ExpectStatus(c.Submit(3, c.BuildPut("new")), command.StatusRedirect); result.Leader != 2 {
		t.Errorf("the redirect names node %d, expected 2", result.Leader)
	}
}

func TestUnsettledFollowerNamesALeaderWhoseFramesArrive(t *testing.T) {
	for isUnsettled, expected := range map[bool]command.Status{true: command.StatusRedirect, false: command.StatusUnavailable} {
		c := startCluster(t, majorityTable)
		c.suppressCampaigns()
		c.nodes[2].lateNodes = nodeIDs{1, 3, 4, 5}
		c.nodes[2].isUnsettled = isUnsettled
		c.ExpectStatus(c.Submit(2, c.BuildPut("new")), expected)
	}
}
