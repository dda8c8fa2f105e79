// Package shardpolicy defines the values that steer a replica: its node's opinion of each peer, and the
// planner's policy for its shard. They decide timing and whom to ask first; no answer's correctness depends on them.
package shardpolicy

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// Health is a node's opinion of a peer or of itself.
type Health struct {
	Down bool
	// OutboundCut peers are Down because this node's frames do not reach them in time.
	OutboundCut bool
	// Isolated is set for the local node while all its peers are Down.
	Isolated bool
	// Suspect peers should not lead: followers campaign against them.
	Suspect bool
	// Stalled peers have left a probe unanswered for the stall timeout, a few milliseconds, and have not answered in time since.
	Stalled      bool
	ShuttingDown bool
	// Limited peers are near their memory or disk limit.
	Limited          bool
	RoundTrip, Flush time.Duration
	// RoundTripTail and FlushTail are about the 99.9th percentiles, without the stalls of either node. Zero is unknown.
	RoundTripTail, FlushTail time.Duration
	// Rank orders peers by predicted latency for each quorum.Kind; lower is faster.
	Rank [2]int
}

// MaxMembers bounds the members of a shard, in both tables of a joint change.
const MaxMembers = 2 * quorum.MaxMembers

// Inputs describe a shard to the planner. Health is parallel to Voters.Nodes.
type Inputs struct {
	Shard  quorum.ShardID
	Voters *quorum.Voters
	// Table is the newest table.
	Table quorum.Table
	// PreferredLeader comes from the cluster map; 0 if there is none.
	PreferredLeader quorum.NodeID
	Health          [MaxMembers]Health
}

// Policy is the policy for one shard. Its sets and indexes refer to Inputs.Voters.Nodes.
type Policy struct {
	// Eligible members may keep the leadership or be given it by a handover.
	Eligible quorum.Set
	// Receivers are sent the log: the members that are not Down, without
	// those at a resource limit, except voters while the others lack a write quorum.
	Receivers quorum.Set
	// Avoided members come last in the eager quorum and as successors. It is empty except on the leader of a hot shard.
	Avoided quorum.Set
	// HasCapacity is false if a write would need a member that is at a resource limit.
	HasCapacity bool
	// IsFull is true if that would be so even if every member were reachable, so that all leaders agree on it.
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
