// Package shardpolicy defines the values that steer a replica: its node's opinion of each peer, and the
// planner's policy for its shard. They decide timing and whom to ask first; no answer's correctness depends on them.
package shardpolicy

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// MaxReserveLatency bounds the round trip plus flush of a member whose fault is mild enough that a shard without a fast quorum
// relies on it. A candidate also waits that long for such a member's pre-vote, which saves one or two slow rounds.
const MaxReserveLatency = 100 * time.Millisecond

// Health is a node's opinion of a peer or of itself.
type Health struct {
	Down bool
	// OutboundCut peers are Down because this node's frames do not reach them in time.
	OutboundCut bool
	// Late peers are Down although their frames arrive.
	Late bool
	// HasStaleEcho peers have not lately shown that they receive this node's frames. That precedes Down by half its timeout.
	HasStaleEcho bool
	// Isolated is set for the local node while all its peers are Down.
	Isolated bool
	// Unsettled is set for the local node just after it has lost or regained most peers.
	Unsettled bool
	// HasFastPeers is set for the local node while the faults that it sees are unlikely to be its own.
	HasFastPeers bool
	// Suspect peers should not lead: followers campaign against them.
	Suspect bool
	// HasSlowDisk peers are Suspect only for their flushes.
	HasSlowDisk bool
	// Stalled peers have left a probe unanswered for the stall timeout, a few milliseconds, and have not answered in time since.
	Stalled      bool
	ShuttingDown bool
	// Limited peers are near their memory or disk limit.
	Limited          bool
	RoundTrip, Flush time.Duration
	// Rank orders peers by predicted latency for each quorum.Kind; lower is faster.
	Rank [2]int
}

// IsFitSuccessor reports that the node has no verdict against it.
func (h Health) IsFitSuccessor() bool {
	return !h.Down && !h.Suspect && !h.Stalled && !h.ShuttingDown && !h.Limited
}

// MaxMembers bounds the members of a shard, in both tables of a joint change.
const MaxMembers = 2 * quorum.MaxMembers

// Inputs describe a shard to the planner. The replica sets all fields but the health, which is its node's.
type Inputs struct {
	Shard  quorum.ShardID
	Voters *quorum.Voters
	// Table is the newest table.
	Table quorum.Table
	// PreferredLeader comes from the cluster map; 0 if there is none.
	PreferredLeader quorum.NodeID
	// SelfIndex is the local replica's index in Voters.Nodes, or -1.
	SelfIndex int
	// MaxDownLatency bounds the latency that is predicted for a member that is Down.
	MaxDownLatency time.Duration
	// MaxWriteLatency bounds the latency that is predicted for a write quorum.
	MaxWriteLatency time.Duration
	// SilentFlushLatency, unless 0, is the flush latency from which quorum rule C proceeds without a member.
	SilentFlushLatency time.Duration
	// Recovering are the members whose latest reply said so.
	Recovering quorum.Set

	// Health is parallel to Voters.Nodes.
	Health    [MaxMembers]Health
	OwnHealth Health
}

// FillHealth sets Health and OwnHealth from the opinions of the node self.
func (i *Inputs) FillHealth(self quorum.NodeID, getHealth func(quorum.NodeID) Health) {
	i.OwnHealth = getHealth(self)
	for index, node := range i.Voters.Nodes {
		i.Health[index] = getHealth(node)
	}
}

// Policy is the policy for one shard. Its sets and indexes refer to Inputs.Voters.Nodes.
type Policy struct {
	// Eligible members may keep the leadership or be given it by a handover.
	Eligible quorum.Set
	// Receivers are sent the log: the members that are not Down, without
	// those at a resource limit, except voters while the others lack a write quorum.
	Receivers quorum.Set
	// Avoided members come last in the eager quorum and as successors. It is empty except for a hot shard.
	Avoided quorum.Set
	// Responsive are the receivers that have not stalled.
	Responsive quorum.Set
	// Overdue are the receivers whose round trip and flush take Inputs.MaxWriteLatency or longer.
	Overdue quorum.Set
	// Retained members keep a leadership although they are Suspect: only their disks are slow, and so is the fastest write quorum.
	// A successor would commit no sooner, and its election would wait for slow flushes.
	Retained quorum.Set
	// HasAlternativeLeader is true if some member is overdue, and another member may reach the write threshold without
	// the overdue ones: with a voter that is no receiver here, or with any voters if the local replica is overdue.
	HasAlternativeLeader bool
	// Down, Suspect, Limited and OutboundCut are the members with that field of Health.
	Down, Suspect, Limited, OutboundCut quorum.Set
	// Fastest is the quorum of each quorum.Kind that should answer first, and Latency the time that it should take.
	Fastest [2]quorum.Set
	Latency [2]time.Duration
	// IsSelfSuspect is the local node's Suspect, also if it is no member.
	IsSelfSuspect bool
	// HasCapacity is false if a write would need a member that is at a resource limit: in its quorum, or as the only possible leader.
	HasCapacity bool
	// IsFull is true if its quorum would need one even if every member were reachable, so that all leaders agree on it.
	IsFull bool
	// Priorities orders the members as leaders, highest first. Nodes with equal verdicts compute equal orders.
	Priorities [MaxMembers]uint64
}

// SelectSuccessor returns the index of the eligible candidate that should lead next, or -1.
func (s *Policy) SelectSuccessor(candidates quorum.Set) int {
	best := -1
	for index, remaining := 0, candidates&s.Eligible; remaining>>index != 0; index++ {
		if remaining.Has(index) && (best < 0 || s.Priorities[index] > s.Priorities[best]) {
			best = index
		}
	}
	return best
}
