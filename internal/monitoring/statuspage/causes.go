package statuspage

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/event"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

// voteGap describes the shards that are assigned to one node.
type voteGap struct {
	shardCount, withoutVoteCount int
	// countByCause counts the shards without its vote whose last change names the node, or was an operator's.
	countByCause map[string]int
}

func collectVoteGaps(shards []*wqkvv1.ShardStatus) map[string]*voteGap {
	gaps := map[string]*voteGap{}
	for _, shard := range shards {
		votesByNode := map[string]uint32{}
		for _, name := range shard.IntendedMembers {
			votesByNode[name] = 0
		}
		for _, member := range shard.Members {
			votesByNode[member.Node] = member.Votes
		}
		for name, votes := range votesByNode {
			if gaps[name] == nil {
				gaps[name] = &voteGap{countByCause: map[string]int{}}
			}
			gap := gaps[name]
			if gap.shardCount++; votes > 0 || len(shard.Members) == 0 {
				continue
			}
			gap.withoutVoteCount++
			for clause := range strings.SplitSeq(shard.Reason, clusterstatus.ClauseSeparator) {
				if shard.Manual || strings.HasPrefix(clause, name+" ") {
					gap.countByCause[clause]++
				}
			}
		}
	}
	return gaps
}

// explainMissingVotes returns "" unless node is healthy and active, and has no vote in most of its shards.
func (v *clusterView) explainMissingVotes(node *wqkvv1.NodeSummary, gap *voteGap) string {
	if gap == nil || node.Health != clusterstatus.Healthy || node.State != placement.Active.String() || 2*gap.withoutVoteCount <= gap.shardCount {
		return ""
	}
	cause := "no reason is recorded"
	if causes := slices.Sorted(maps.Keys(gap.countByCause)); len(causes) > 0 {
		cause = slices.MaxFunc(causes, func(a, b string) int { return cmp.Compare(gap.countByCause[a], gap.countByCause[b]) })
	} else if index := slices.IndexFunc(v.ClusterStatus.Events, func(candidate *wqkvv1.Event) bool {
		return candidate.Node == node.Name && candidate.Kind == event.VotesChanged.String()
	}); index >= 0 {
		cause = v.ClusterStatus.Events[index].Detail
	}
	return fmt.Sprintf("no vote in %d of %d shards: %s", gap.withoutVoteCount, gap.shardCount, v.RestateCause(cause))
}
