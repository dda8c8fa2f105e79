package replica_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/internal/replica"
	"bunting.example/wqkv/internal/shard"
)

// The tests of this package are scripted schedules: real replicas of one shard in
// virtual time, where messages and flushes take no time unless the script intervenes.

const (
	nodeCount       = 7
	tickInterval    = 20 * time.Millisecond
	recoveryTimeout = 5 * time.Second
	// settleDelay is enough for a commit index to reach every connected replica and its disk.
	settleDelay = 500 * time.Millisecond
)

type nodeIDs = []quorum.NodeID

type cluster struct {
	t   *testing.T
	now time.Duration
	// nodes is indexed by node ID, from 1.
	nodes [nodeCount + 1]*node
	network
	requests      []*request
	leadersByTerm map[uint64]*shard.Shard
	startCount    uint64
}

// buildTable gives node i+1 votes[i]. A negative count omits the node.
func buildTable(readThreshold, writeThreshold int, votes ...int) quorum.Table {
	table := quorum.Table{Epoch: 1, ReadThreshold: readThreshold, WriteThreshold: writeThreshold}
	for index, count := range votes {
		if count >= 0 {
			table.Members = append(table.Members, quorum.Member{Node: quorum.NodeID(index + 1), Votes: count})
		}
	}
	return table
}

// omitted is the buildTable vote count of a node that is not a member.
const omitted = -1

var majorityTable = buildTable(3, 3, 1, 1, 1, 1, 1)

// createCluster returns a shard just after its creation, before any election.
func createCluster(t *testing.T, table quorum.Table) *cluster {
	c := &cluster{t: t, now: time.Second, leadersByTerm: map[uint64]*shard.Shard{}}
	for id := quorum.NodeID(1); id <= nodeCount; id++ {
		c.nodes[id] = &node{cluster: c, id: id}
		c.start(id)
		if table.FindMember(id) >= 0 {
			c.nodes[id].replica = shard.Create(c.nodes[id].env, 0, table)
		}
	}
	return c
}

// startCluster returns an idle shard that node 1 leads, with "old" stored on every member.
func startCluster(t *testing.T, table quorum.Table) *cluster {
	t.Helper()
	c := createCluster(t, table)
	c.elect(1)
	c.put(1, "old")
	c.advance(settleDelay)
	return c
}

// deliverAll runs the replicas until no message or flush is pending, without advancing the time.
func (c *cluster) deliverAll() {
	for progressed := true; progressed; {
		progressed = false
		for _, member := range c.nodes[1:] {
			progressed = member.flush() || progressed
		}
		progressed = c.routeMessages() || progressed
	}
}

func (c *cluster) advance(duration time.Duration) {
	c.deliverAll()
	for end := c.now + duration; c.now < end; {
		c.now += time.Millisecond
		for _, member := range c.nodes[1:] {
			member.tick()
		}
		c.deliverAll()
	}
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	c.deliverAll()
	for deadline := c.now + 4*recoveryTimeout; !condition(); c.advance(time.Millisecond) {
		if c.now > deadline {
			c.t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func (c *cluster) getStatus(id quorum.NodeID) shard.Status { return c.nodes[id].replica.GetStatus() }

// suppressCampaigns drops the pre-vote requests of all nodes except the given ones.
func (c *cluster) suppressCampaigns(except ...quorum.NodeID) *rule {
	return c.drop(filter{kind: replica.PreVote, predicate: func(sent *envelope) bool { return !slices.Contains(except, sent.from) }})
}

// winElection returns once id leads a new term. Its first entry may be uncommitted.
func (c *cluster) winElection(id quorum.NodeID) {
	c.t.Helper()
	defer c.suppressCampaigns(id).remove()
	term := c.getStatus(id).Term
	c.waitUntil("the candidate wins", func() bool { return c.getStatus(id).IsLeader && c.getStatus(id).Term > term })
}

func (c *cluster) elect(id quorum.NodeID) {
	c.t.Helper()
	c.winElection(id)
	c.waitUntil("the leader commits in its term", c.nodes[id].replica.HasCommittedInTerm)
}

// findLeader returns the serving leader among ids, or 0.
func (c *cluster) findLeader(ids ...quorum.NodeID) quorum.NodeID {
	for _, id := range ids {
		if c.getStatus(id).Serving {
			return id
		}
	}
	return 0
}

func (c *cluster) waitForLeader(ids ...quorum.NodeID) quorum.NodeID {
	c.t.Helper()
	c.waitUntil("a leader serves", func() bool { return c.findLeader(ids...) != 0 })
	return c.findLeader(ids...)
}

func (c *cluster) expectNoLeader(duration time.Duration, ids ...quorum.NodeID) {
	c.t.Helper()
	for end := c.now + duration; c.now < end; c.advance(tickInterval) {
		for _, id := range ids {
			if c.getStatus(id).IsLeader {
				c.t.Fatalf("node %d leads, expected no leader among %v", id, ids)
			}
		}
	}
}

func (c *cluster) waitForRecovery(ids ...quorum.NodeID) {
	c.t.Helper()
	c.waitUntil("recovery ends", func() bool {
		return !slices.ContainsFunc(ids, func(id quorum.NodeID) bool { return c.getStatus(id).Recovering })
	})
}

func (c *cluster) expectFlags(id quorum.NodeID, recovering, lost bool) {
	c.t.Helper()
	if status := c.getStatus(id); status.Recovering != recovering || status.LostState != lost {
		c.t.Fatalf("node %d has recovering=%t lost=%t, expected %t and %t", id, status.Recovering, status.LostState, recovering, lost)
	}
}

// beginReweight appends the joint entry.
func (c *cluster) beginReweight(leader quorum.NodeID, table quorum.Table) {
	c.t.Helper()
	if _, err := c.nodes[leader].replica.Reweight(table, "test", true); err != nil {
		c.t.Fatalf("Reweight on node %d: %v", leader, err)
	}
	c.deliverAll()
}

func (c *cluster) reweight(leader quorum.NodeID, table quorum.Table) {
	c.t.Helper()
	c.beginReweight(leader, table)
	c.waitUntil("the table change ends", func() bool { return !c.getStatus(leader).Changing })
	c.advance(settleDelay)
}
