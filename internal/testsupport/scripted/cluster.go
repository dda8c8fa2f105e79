// Package scripted is the virtual cluster of scripted schedules: its clock, links and client. The tests
// of package replica attach replicas to it and control single messages; those of package engine attach
// whole engines and control frames. Package sim draws its schedules at random instead.
package scripted

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
)

const (
	// MaxNodeID bounds the node IDs, which start at 1.
	MaxNodeID = 7
	// StepInterval is the resolution of the clock.
	StepInterval = time.Millisecond
	// SettleDelay is enough for a commit index to reach every connected replica and its disk.
	SettleDelay = 500 * time.Millisecond
	// waitTimeout is several recovery timeouts.
	waitTimeout = 20 * time.Second
)

// Nodes connects a Cluster to the code under test.
type Nodes struct {
	// Shard receives the requests that name no other.
	Shard quorum.ShardID
	// RunStep runs every node once, after the clock has advanced by StepInterval.
	RunStep func()
	// RunInstant, if set, performs the effects that take no time.
	RunInstant func()
	// Submit passes a request to a node, which must pass ticket to Cluster.Respond.
	Submit       func(id quorum.NodeID, ticket shard.Ticket, target quorum.ShardID, keyHash uint64, body []byte)
	NewRequestID func() command.RequestID
	// GetStatus describes a node's replica of Shard.
	GetStatus func(id quorum.NodeID) shard.Status
}

// Cluster is embedded by a package's test cluster.
type Cluster struct {
	T   testing.TB
	Now time.Duration
	// IsCut is indexed by sender and receiver.
	IsCut [MaxNodeID + 1][MaxNodeID + 1]bool
	// Requests is indexed by ticket.
	Requests []*Request
	nodes    Nodes
}

// New returns a cluster with all links working.
func New(t testing.TB, nodes Nodes) *Cluster {
	if nodes.RunInstant == nil {
		nodes.RunInstant = func() {}
	}
	return &Cluster{T: t, Now: time.Second, nodes: nodes}
}

// Advance runs the nodes for duration.
func (c *Cluster) Advance(duration time.Duration) {
	c.nodes.RunInstant()
	for end := c.Now + duration; c.Now < end; {
		c.Now += StepInterval
		c.nodes.RunStep()
		c.nodes.RunInstant()
	}
}

// WaitUntil advances the clock until condition is true, or fails the test.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.T.Helper()
	c.nodes.RunInstant()
	for deadline := c.Now + waitTimeout; !condition(); c.Advance(StepInterval) {
		if c.Now > deadline {
			c.T.Fatalf("timeout waiting until %s", description)
		}
	}
}

// CutLinks disconnects every node of a from every node of b, in both directions.
func (c *Cluster) CutLinks(a, b []quorum.NodeID) {
	for _, first := range a {
		for _, second := range b {
			c.IsCut[first][second], c.IsCut[second][first] = true, true
		}
	}
}

// Partition disconnects ids from all other nodes, and restores every other link.
func (c *Cluster) Partition(ids ...quorum.NodeID) {
	for from := range quorum.NodeID(MaxNodeID + 1) {
		for to := range quorum.NodeID(MaxNodeID + 1) {
			c.IsCut[from][to] = slices.Contains(ids, from) != slices.Contains(ids, to)
		}
	}
	c.nodes.RunInstant()
}

// Heal restores every link.
func (c *Cluster) Heal() { c.Partition() }

// FindLeader returns the serving leader among ids, or 0.
func (c *Cluster) FindLeader(ids ...quorum.NodeID) quorum.NodeID {
	for _, id := range ids {
		if c.nodes.GetStatus(id).Serving {
			return id
		}
	}
	return 0
}

// WaitForLeader waits until one of ids is a serving leader, and returns it.
func (c *Cluster) WaitForLeader(ids ...quorum.NodeID) quorum.NodeID {
	c.T.Helper()
	c.WaitUntil("a leader serves", func() bool { return c.FindLeader(ids...) != 0 })
	return c.FindLeader(ids...)
}

// ExpectFlags requires the recovery flags of a replica.
func (c *Cluster) ExpectFlags(id quorum.NodeID, isRecovering, isLost bool) {
	c.T.Helper()
	if status := c.nodes.GetStatus(id); status.Recovering != isRecovering || status.LostState != isLost {
		c.T.Fatalf("node %d has recovering=%t lost=%t, expected %t and %t", id, status.Recovering, status.LostState, isRecovering, isLost)
	}
}
