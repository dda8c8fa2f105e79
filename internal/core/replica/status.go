package replica

import "bunting.example/wqkv/internal/core/quorum"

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
	// AwaitedVoters is the result of ListAwaitedVoters for writes.
	AwaitedVoters []quorum.NodeID
	// HaltReason is empty unless the replica has stopped.
	HaltReason string
}

// Counters count protocol events on all replicas of a node.
type Counters struct {
	Elections, Handovers, Reweights uint64
	// TakeoverPolls counts the polls of a successor, and Takeovers those that led to a campaign.
	TakeoverPolls, Takeovers              uint64
	ReadRounds, Hedges                    uint64
	StateCopiesSent, StateCopiesInstalled uint64
}

// GetStatus returns the state of the replica.
func (r *Replica) GetStatus() Status {
	config := r.members.getConfig()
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
		Recovering:    r.recovery.recovering,
		LostState:     r.state.Lost,
		Last:          r.log.last,
		CommitIndex:   r.log.commitIndex,
		AppliedIndex:  r.log.appliedIndex,
		AwaitedVoters: r.ListAwaitedVoters(quorum.Write),
		HaltReason:    r.haltReason,
	}
	for _, member := range config.Table.Members {
		if r.IsReady(member.Node) {
			status.Ready = append(status.Ready, member.Node)
		}
	}
	return status
}

// Shortfall says why a quorum is missing.
type Shortfall struct {
	Kind                      quorum.Kind
	ReachedVotes, NeededVotes int
	// AwaitedVoters is the result of ListAwaitedVoters.
	AwaitedVoters []quorum.NodeID
	LostState     bool
}

func (r *Replica) computeShortfall(kind quorum.Kind, reachedMembers quorum.Set) *Shortfall {
	reached, needed := r.members.voters.CountVotes(kind, reachedMembers)
	return &Shortfall{Kind: kind, ReachedVotes: reached, NeededVotes: needed, AwaitedVoters: r.ListAwaitedVoters(kind), LostState: r.state.Lost}
}

// GetWriteShortfall returns why a write cannot commit.
func (r *Replica) GetWriteShortfall() *Shortfall {
	if r.IsLeader() && r.reachesWriteQuorum() {
		return r.computeShortfall(quorum.Write, r.collectAcknowledgements(r.log.commitIndex+1).Accepted)
	}
	return r.computeShortfall(quorum.Write, r.getPolicy().Receivers)
}
