package replica

import (
	"fmt"
	"slices"
	"strings"

	"bunting.example/wqkv/internal/core/quorum"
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
	// AwaitedVoters is the result of ListAwaitedVoters for writes.
	AwaitedVoters []quorum.NodeID
	// HaltReason is empty unless the replica has stopped.
	HaltReason string
}

// Counters count protocol events on all replicas of a node.
type Counters struct {
	Elections, Handovers, Reweights uint64
	// TakeoverPolls counts the polls of a successor, and Takeovers those that led to a campaign.
	TakeoverPolls, Takeovers          uint64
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

// describeShortfall names the votes that the members in set have and the votes needed.
func (r *Replica) describeShortfall(kind quorum.Kind, set quorum.Set) string {
	reached, needed := r.voters.CountVotes(kind, set)
	operation := [...]string{quorum.Read: "read", quorum.Write: "write"}[kind]
	message := fmt.Sprintf("shard %d has no %s quorum: reached %d votes, needed %d", r.shard, operation, reached, needed)
	if awaited := r.ListAwaitedVoters(kind); len(awaited) > 0 {
		message += ", but " + r.describeAwaitedVoters(awaited)
	} else if reached >= needed {
		message += ", but an election, a recovery or a flush has not finished"
	}
	if r.state.Lost {
		message += "; this replica has lost state (if all data directories were moved by copy, run `wqkv recover clear-lost-state`)"
	}
	return message
}

func (r *Replica) describeAwaitedVoters(awaited []quorum.NodeID) string {
	names := make([]string, len(awaited))
	for index, node := range awaited {
		names[index] = r.env.Node.GetName(node)
	}
	slices.Sort(names)
	return fmt.Sprintf("restarted replicas cannot show that their disks are current, so it waits for %s;"+
		" if no disk was rolled back, `wqkv recover trust-disks` ends the wait", strings.Join(names, ", "))
}

// DescribeWriteShortfall explains why a write cannot commit.
func (r *Replica) DescribeWriteShortfall() string {
	if r.IsLeader() && r.reachesWriteQuorum() {
		return r.describeShortfall(quorum.Write, r.collectAcknowledgements(r.commitIndex+1).Accepted)
	}
	return r.describeShortfall(quorum.Write, r.getReachable())
}
