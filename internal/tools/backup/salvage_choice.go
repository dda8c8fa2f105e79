package backup

// A leader applies a write before it acknowledges it. So while every member of a shard answers and none has
// restarted, the highest applied state has every acknowledged write. Otherwise only the logs of a write quorum are certain to have it,
// and the salvage takes the log that would win an election. A longer log of an earlier term can be a deposed leader's.

import (
	"cmp"
	"slices"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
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
	isIntact, isCurrent, hasPositions := map[string]bool{}, map[string]bool{}, true
	for _, replica := range replicas {
		isIntact[replica.node.Name], isCurrent[replica.node.Name] = !replica.LostState, !replica.LostState && !replica.Recovering
		hasPositions = hasPositions && replica.LastIndex > 0
	}
	compare := func(a, b reportedReplica) int {
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
	}
	if !hasPositions {
		compare = func(a, b reportedReplica) int { return cmp.Compare(a.Epoch, b.Epoch) }
	}
	best := slices.MaxFunc(replicas, compare)
	members := slices.Concat(best.Members, best.PreviousMembers)
	choice.isComplete = !slices.ContainsFunc(members, func(member *wqkvv1.Member) bool { return !isCurrent[member.Node] })
	// During a change, the last leader may no longer be a member.
	if choice.isComplete && !best.Changing || !hasPositions {
		compare = func(a, b reportedReplica) int { return cmp.Compare(a.AppliedIndex, b.AppliedIndex) }
		best = slices.MaxFunc(replicas, compare)
		choice.index = best.AppliedIndex
	} else {
		// A restarted replica's disk may be old, so it counts only together with all other voters.
		choice.index, choice.isComplete = best.LastIndex, best.overlapsWriteQuorums(isCurrent) || countAbsentVotes(members, isIntact) == 0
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
	return countAbsentVotes(r.Members, nil)-countAbsentVotes(r.Members, isPresent) >= r.ReadThreshold &&
		(len(r.PreviousMembers) == 0 || countAbsentVotes(r.PreviousMembers, isPresent) < r.PreviousWriteThreshold)
}

func countAbsentVotes(members []*wqkvv1.Member, isPresent map[string]bool) (votes uint32) {
	for _, member := range members {
		if !isPresent[member.Node] {
			votes += member.Votes
		}
	}
	return votes
}
