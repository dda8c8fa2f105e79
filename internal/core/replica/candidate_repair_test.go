package replica_test

import (
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/replica"
)

// startWithDivergedHub leaves node 1 with an entry of its lost term. Node 2 has won the next and lost its messages of the kind dropped.
// The others then reach only node 1.
func startWithDivergedHub(t *testing.T, dropped replica.MessageKind) *cluster {
	c, spokes := startCluster(t, majorityTable), nodeIDs{2, 3, 4, 5}
	c.Put(1, "committed")
	undetected := c.dropAcross(1)
	c.Submit(1, c.BuildPut("uncommitted"))
	c.Partition(1)
	undetected.remove()
	lost := c.drop(filter{kind: dropped})
	c.winElection(2)
	c.Advance(50 * time.Millisecond)
	c.CutLinks(spokes, spokes)
	lost.remove()
	c.Advance(5 * time.Second)
	c.Heal()
	c.CutLinks(spokes, spokes)
	return c
}

func TestDivergedHubTakesUncommittedEntries(t *testing.T) {
	c := startWithDivergedHub(t, replica.AppendReply)
	c.WaitForLeader(1)
	c.expectValue("committed", 1)
}

func TestDelayedRepairTruncatesNoLaterTerm(t *testing.T) {
	c := startWithDivergedHub(t, replica.Append)
	repairs := c.drop(filter{to: nodeIDs{1}, kind: replica.PreVoteReply, predicate: func(sent *envelope) bool { return len(sent.Payload) > 0 }})
	preVotes := c.drop(filter{from: nodeIDs{3, 4, 5}, kind: replica.PreVoteReply})
	c.WaitUntil("node 2 sends its entry", func() bool { return len(repairs.intercepted) > 0 })
	preVotes.remove()
	c.drop(filter{kind: replica.AppendReply})
	c.WaitUntil("node 1 leads", func() bool { return c.getStatus(1).IsLeader })
	c.Partition(1)
	c.Advance(5 * time.Second)
	expected := c.getStatus(1).Last
	if repairs.replay(); c.getStatus(1).Last != expected {
		t.Fatalf("the log ends at %v, expected %v", c.getStatus(1).Last, expected)
	}
}

// raiseTermWithoutLeader passes a vote request of a later term, whose candidate loses, to every node.
func (c *cluster) raiseTermWithoutLeader() {
	c.T.Helper()
	request := replica.Message{Kind: replica.Vote, Shard: c.nodes[2].replica.GetShard(), Term: c.getStatus(2).Term + 1}
	for _, id := range (nodeIDs{1, 2, 3, 4}) {
		c.nodes[id].receive(&envelope{Message: request, from: 5, to: id})
	}
}

func TestDivergedHubTakesEntriesOfEarlierTerm(t *testing.T) {
	c := startWithDivergedHub(t, replica.AppendReply)
	c.raiseTermWithoutLeader()
	c.WaitForLeader(1)
	c.expectValue("committed", 1)
}

// A later leader can commit the hub's entry instead of node 2's, and tell the hub before it sends an entry of its own term.
func TestRepairOfEarlierTermKeepsCommittedEntry(t *testing.T) {
	c := startWithDivergedHub(t, replica.Append)
	repairs := c.drop(filter{to: nodeIDs{1}, kind: replica.PreVoteReply, predicate: func(sent *envelope) bool { return len(sent.Payload) > 0 }})
	c.drop(filter{from: nodeIDs{3, 4, 5}, kind: replica.PreVoteReply})
	c.WaitUntil("node 2 sends its entry", func() bool { return len(repairs.intercepted) > 0 })
	expected := c.getStatus(1).Last
	commit := replica.Message{Kind: replica.Append, Shard: c.nodes[1].replica.GetShard(), Term: c.getStatus(2).Term + 1, Position: expected, Commit: expected.Index}
	c.nodes[1].receive(&envelope{Message: commit, from: 3, to: 1})
	c.Partition(1)
	c.Advance(5 * time.Second)
	if repairs.replay(); c.getStatus(1).Last != expected || c.nodes[1].replica.IsHalted() {
		t.Fatalf("the log ends at %v and IsHalted is %t, expected %v and false", c.getStatus(1).Last, c.nodes[1].replica.IsHalted(), expected)
	}
}

// The logs share several appends' worth of uncommitted entries before they diverge.
func TestDivergedHubWithLongUncommittedPrefixIsElected(t *testing.T) {
	c, spokes := startCluster(t, majorityTable), nodeIDs{2, 3, 4, 5}
	c.Put(1, "committed")
	c.drop(filter{kind: replica.AppendReply, predicate: func(*envelope) bool { return !c.IsCut[2][3] }})
	for range 12 {
		c.Submit(1, c.BuildPut(strings.Repeat("x", command.MaxValueBytes)))
	}
	c.Advance(50 * time.Millisecond)
	undetected := c.dropAcross(1)
	c.Submit(1, c.BuildPut("uncommitted"))
	c.Partition(1)
	undetected.remove()
	c.winElection(2)
	c.Advance(50 * time.Millisecond)
	c.CutLinks(spokes, spokes)
	c.Advance(5 * time.Second)
	c.Heal()
	c.CutLinks(spokes, spokes)
	c.WaitForLeader(1)
}

// A leader of the hub's term never resends what the hub has acknowledged, so the repair must end that term.
func TestRepairOfEarlierTermRaisesTheTerm(t *testing.T) {
	c := startWithDivergedHub(t, replica.Append)
	repairs := c.drop(filter{to: nodeIDs{1}, kind: replica.PreVoteReply, predicate: func(sent *envelope) bool { return len(sent.Payload) > 0 }})
	c.drop(filter{from: nodeIDs{3, 4, 5}, kind: replica.PreVoteReply})
	c.WaitUntil("node 2 sends its entry", func() bool { return len(repairs.intercepted) > 0 })
	leaderTerm := c.getStatus(2).Term + 1
	heartbeat := replica.Message{Kind: replica.Append, Shard: c.nodes[1].replica.GetShard(), Term: leaderTerm, Position: c.getStatus(1).Last}
	c.nodes[1].receive(&envelope{Message: heartbeat, from: 3, to: 1})
	c.Partition(1)
	c.Advance(5 * time.Second)
	repairs.replay()
	if status := c.getStatus(1); status.Last != c.getStatus(2).Last || status.Term <= leaderTerm {
		t.Fatalf("the log ends at %v in term %d, expected %v and a term above %d", status.Last, status.Term, c.getStatus(2).Last, leaderTerm)
	}
}
