package backup

// A leader applies a write before it acknowledges it. So while every member of a shard answers and none has
// restarted, the highest applied state has every acknowledged write. Otherwise only the logs of a write quorum are certain to have it,
// and the salvage takes the log that would win an election. A longer log of an earlier term can be a deposed leader's.

import (
	"cmp"
	"slices"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

type reportedReplica struct {
	*wqkvv1.ShardStatus
	node *placement.Node
}

type salvageChoice struct {
	// Each of nodes has the same entries through index.
	nodes      []*placement.Node
	index      uint64
	isComplete bool
}

// chooseReplica requires at least one replica.
func chooseReplica(replicas []reportedReplica) (choice salvageChoice) {
	isCurrent, hasLog, hasIntactLog, hasCurrentLog := map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, replica := range replicas {
		name := replica.node.Name
		isCurrent[name] = !replica.LostState && !replica.Recovering
		if replica.LastIndex > 0 { // nodes up to commit 6a4e5e2 report no log position
			hasLog[name], hasIntactLog[name], hasCurrentLog[name] = true, !replica.LostState, isCurrent[name]
		}
	}
	best := slices.MaxFunc(replicas, func(a, b reportedReplica) int {
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
	})
	mostApplied := slices.MaxFunc(replicas, func(a, b reportedReplica) int { return cmp.Compare(a.AppliedIndex, b.AppliedIndex) })
	newestTable := best
	for _, replica := range replicas {
		if !hasLog[replica.node.Name] && replica.Epoch > newestTable.Epoch {
			newestTable = replica
		}
	}
	members := slices.Concat(newestTable.Members, newestTable.PreviousMembers)
	choice.isComplete = !slices.ContainsFunc(members, func(member *wqkvv1.Member) bool { return !isCurrent[member.Node] })
	// Without one of these proofs, the best log may be a deposed leader's, and contradict what mostApplied knows to be committed.
	isLogUsable := len(hasLog) > 0 && (best.LastTerm >= mostApplied.Term || newestTable.overlapsWriteQuorums(hasLog) ||
		slices.ContainsFunc(replicas, func(r reportedReplica) bool { return hasLog[r.node.Name] && r.AppliedIndex == mostApplied.AppliedIndex }))
	// During a change, the last leader may no longer be a member.
	if choice.isComplete && !newestTable.Changing || !isLogUsable || !hasLog[mostApplied.node.Name] && mostApplied.AppliedIndex > best.LastIndex {
		best, choice.index = mostApplied, mostApplied.AppliedIndex
	} else {
		// A restarted replica's disk may be old, so it counts only together with all other voters.
		choice.index = best.LastIndex
		choice.isComplete = best == newestTable && (best.overlapsWriteQuorums(hasCurrentLog) || countAbsentVotes(members, hasIntactLog) == 0)
	}
	// A replica that has applied less must copy its store, so it comes later.
	for _, replica := range slices.SortedStableFunc(slices.Values(replicas), func(a, b reportedReplica) int { return cmp.Compare(b.AppliedIndex, a.AppliedIndex) }) {
		if replica.AppliedIndex >= choice.index || replica.LastTerm == best.LastTerm && replica.LastIndex >= choice.index {
			choice.nodes = append(choice.nodes, replica.node)
		}
	}
	return choice
}

// overlapsWriteQuorums uses the read threshold, which also covers the table before a direct change.
func (r reportedReplica) overlapsWriteQuorums(isPresent map[string]bool) bool {
	return countAbsentVotes(r.Members, nil)-countAbsentVotes(r.Members, isPresent) >= r.getEffectiveReadThreshold() &&
		(len(r.PreviousMembers) == 0 || countAbsentVotes(r.PreviousMembers, isPresent) < r.PreviousWriteThreshold)
}

// getEffectiveReadThreshold exceeds the votes of a minority, which may consist of replaced processes.
func (r reportedReplica) getEffectiveReadThreshold() uint32 {
	table := quorum.Table{ReadThreshold: int(r.ReadThreshold), WriteThreshold: int(r.WriteThreshold)}
	for _, member := range r.Members {
		table.Members = append(table.Members, quorum.Member{Votes: int(member.Votes)})
	}
	return uint32(table.GetEffectiveReadThreshold())
}

func countAbsentVotes(members []*wqkvv1.Member, isPresent map[string]bool) (votes uint32) {
	for _, member := range members {
		if !isPresent[member.Node] {
			votes += member.Votes
		}
	}
	return votes
}
