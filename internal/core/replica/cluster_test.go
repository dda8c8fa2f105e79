package replica_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// The tests of this package are scripted schedules: real replicas of one shard in
// virtual time, where messages and flushes take no time unless the script intervenes.

const (
	nodeCount       = scripted.MaxNodeID
	tickInterval    = 20 * time.Millisecond
	recoveryTimeout = 5 * time.Second
	settleDelay     = scripted.SettleDelay
)

type nodeIDs = []quorum.NodeID

type cluster struct {
	*scripted.Cluster
	// nodes is indexed by node ID, from 1.
	nodes [nodeCount + 1]*node
	network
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
	c := &cluster{leadersByTerm: map[uint64]*shard.Shard{}}
	c.Cluster = scripted.New(t, scripted.Nodes{
		RunStep: c.tickAll, RunInstant: c.deliverAll, GetStatus: c.getStatus,
		NewRequestID: func() command.RequestID { return command.BuildRequestID(1, 0, uint64(len(c.Requests))) },
		Submit: func(id quorum.NodeID, ticket shard.Ticket, _ quorum.ShardID, keyHash uint64, body []byte) {
			c.nodes[id].replica.Submit(ticket, keyHash, 0, body)
		},
	})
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
	c.Put(1, "old")
	c.Advance(settleDelay)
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

func (c *cluster) tickAll() {
	for _, member := range c.nodes[1:] {
		member.tick()
	}
}

func (c *cluster) getStatus(id quorum.NodeID) shard.Status { return c.nodes[id].replica.GetStatus() }

// suppressCampaigns drops the pre-vote requests of all nodes except the given ones.
func (c *cluster) suppressCampaigns(except ...quorum.NodeID) *rule {
	return c.drop(filter{kind: replica.PreVote, predicate: func(sent *envelope) bool { return !slices.Contains(except, sent.from) }})
}

// winElection returns once id leads a new term. Its first entry may be uncommitted.
func (c *cluster) winElection(id quorum.NodeID) {
	c.T.Helper()
	defer c.suppressCampaigns(id).remove()
	term := c.getStatus(id).Term
	c.WaitUntil("the candidate wins", func() bool { return c.getStatus(id).IsLeader && c.getStatus(id).Term > term })
}

func (c *cluster) elect(id quorum.NodeID) {
	c.T.Helper()
	c.winElection(id)
	c.WaitUntil("the leader commits in its term", c.nodes[id].replica.HasCommittedInTerm)
}

func (c *cluster) expectNoLeader(duration time.Duration, ids ...quorum.NodeID) {
	c.T.Helper()
	for end := c.Now + duration; c.Now < end; c.Advance(tickInterval) {
		for _, id := range ids {
			if c.getStatus(id).IsLeader {
				c.T.Fatalf("node %d leads, expected no leader among %v", id, ids)
			}
		}
	}
}

func (c *cluster) waitForRecovery(ids ...quorum.NodeID) {
	c.T.Helper()
	c.WaitUntil("recovery ends", func() bool {
		return !slices.ContainsFunc(ids, func(id quorum.NodeID) bool { return c.getStatus(id).Recovering })
	})
}

// beginReweight appends the joint entry.
func (c *cluster) beginReweight(leader quorum.NodeID, table quorum.Table) {
	c.T.Helper()
	if _, err := c.nodes[leader].replica.Reweight(table, "test", true); err != nil {
		c.T.Fatalf("Reweight on node %d: %v", leader, err)
	}
	c.deliverAll()
}

func (c *cluster) reweight(leader quorum.NodeID, table quorum.Table) {
	c.T.Helper()
	c.beginReweight(leader, table)
	c.WaitUntil("the table change ends", func() bool { return !c.getStatus(leader).Changing })
	c.Advance(settleDelay)
}
