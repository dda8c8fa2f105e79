// Package event records what operators need to reconstruct an incident: elections, vote changes,
// health verdicts and faults of the node. It reads no clock and does no I/O.
package event

import "bunting.example/wqkv/internal/quorum"

// Kind classifies an event.
type Kind uint8

// The kinds of event. Each comment defines Event.Node and Event.Detail.
const (
	// HealthChanged: Node has a new state; Detail is the state and its cause.
	HealthChanged Kind = iota
	// LeaderElected: this node leads the shard in place of Node; Detail is the cause.
	LeaderElected
	// HandoverStarted: this node hands over the leadership because of Node; Detail is the reason.
	HandoverStarted
	// VotesChanged: this node, the leader, changes the vote table because of Node; Detail is the reason.
	VotesChanged
	// PlanRefused: the replica refused an action of the planner; Detail is the error.
	PlanRefused
	// DiskRollback: the disk of Node is older than a flush that it completed; Detail is the evidence.
	DiskRollback
	// ReplicaStopped: the replica on Node no longer takes part in its shard; Detail is the reason.
	ReplicaStopped
	kindCount
)

var kindNames = [kindCount]string{
	"health_changed", "leader_elected", "handover_started", "votes_changed", "plan_refused", "disk_rollback", "replica_stopped",
}

func (k Kind) String() string { return kindNames[k] }

// Event is one occurrence. Equal events of different shards are summarized, so Detail should name no shard, index or latency.
type Event struct {
	Kind Kind
	// Node is the subject or the cause, and zero if there is none.
	Node   quorum.NodeID
	Detail string
}

// MaxListedShards bounds Summary.Shards.
const MaxListedShards = 8

// Summary stands for the equal events of one window.
type Summary struct {
	Event
	FirstUnixMs, LastUnixMs int64
	// Count is the number of events.
	Count int
	// Shards lists the first shards concerned. It is empty for an event of the whole node.
	Shards []quorum.ShardID
}
