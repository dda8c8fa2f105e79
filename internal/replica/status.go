package replica

import (
	"bunting.example/wqkv/internal/kv"
	"bunting.example/wqkv/internal/quorum"
)

// Status is a copy of a replica's state, for operators and invariant checks.
type Status struct {
	Shard    quorum.ShardID
	Term     uint64
	Leader   quorum.NodeID
	IsLeader bool
	// Serving is true on a leader that has committed in its term, reaches a write quorum and has no overdue commit.
	Serving bool
	// Table is the newest table in the log; during a change, the new one.
	Table quorum.Table
	// PreviousTable has members while the change is joint, and quorums need its threshold too.
	PreviousTable quorum.Table
	// Changing is true until the entry that ends a change is known to be committed.
	Changing bool
	// Reason explains the last table change.
	Reason                    string
	Manual                    bool
	Recovering, LostState     bool
	Last                      Position
	CommitIndex, AppliedIndex uint64
	// Ready lists, on a leader, the members that are caught up and not recovering.
	Ready []quorum.NodeID
	Store kv.Stats
}

// Counters count protocol events on all replicas of a node.
type Counters struct {
	Elections, Transfers, Reweights   uint64
	ReadRounds, Hedges                uint64
	SnapshotsSent, SnapshotsInstalled uint64
}

// GetStatus returns the state of the replica.
func (r *Replica) GetStatus() Status {
	config := r.getConfig()
	status := Status{
		Shard:         r.shard,
		Term:          r.state.Term,
		Leader:        r.leader,
		IsLeader:      r.IsLeader(),
		Serving:       r.HasCommittedInTerm() && r.canCommit(),
		Table:         config.Table,
		PreviousTable: config.Old,
		Changing:      r.IsChanging(),
		Reason:        config.Reason,
		Manual:        config.Manual,
		Recovering:    r.recovering,
		LostState:     r.state.Lost,
		Last:          r.log.last,
		CommitIndex:   r.commitIndex,
		AppliedIndex:  r.appliedIndex,
		Store:         r.machine.getStore().Stats(),
	}
	for _, member := range config.Table.Members {
		if r.IsReady(member.Node) {
			status.Ready = append(status.Ready, member.Node)
		}
	}
	return status
}
