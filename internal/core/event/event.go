// Package event records what operators need to reconstruct an incident: elections, vote changes,
// health verdicts and faults of the node. It reads no clock and does no I/O.
package event

import "bunting.example/wqkv/internal/core/quorum"

// Kind classifies an event.
type Kind uint8

// The kinds of event.
const (
	// NodeFaulty: this node finds Event.Node slow, down or limited.
	NodeFaulty Kind = iota
	// NodeHealthy: this node finds Event.Node healthy again.
	NodeHealthy
	// LeaderElected: this node has won an election.
	LeaderElected
	// HandoverStarted: the planner has started to hand over a leadership of this node.
	HandoverStarted
	// VotesChanged: other votes for the same members, which this node proposed, are committed.
	VotesChanged
	// MembersChanged: a replica has joined or left, as this node proposed.
	MembersChanged
	// PlanRefused: the replica refused an action of the planner.
	PlanRefused
	// DiskRollback: this node's disk is older than a flush that it completed.
	DiskRollback
	// ReplicaStopped: a replica of this node no longer takes part in its shard.
	ReplicaStopped
	// DiskDamaged: this node started from a damaged log, and has not recovered since.
	DiskDamaged
	kindCount
)

var kindNames = [kindCount]string{
	"node_faulty", "node_healthy", "leader_elected", "handover_started", "votes_changed", "members_changed",
	"plan_refused", "disk_rollback", "replica_stopped", "disk_damaged",
}

func (k Kind) String() string { return kindNames[k] }

// Event is one occurrence. Equal events of different shards are summarized, so Detail should name no shard, index or latency.
type Event struct {
	Kind Kind
	// Node is the subject or the cause, and zero if there is none.
	Node quorum.NodeID
	// Detail states the cause.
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
