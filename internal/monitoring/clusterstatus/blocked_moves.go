package clusterstatus

import (
	"cmp"
	"slices"
	"strings"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/planner"
)

// minLastingFaultSeconds exceeds the time for which the copies of a membership change make a sound node look slow.
const minLastingFaultSeconds = 60

// AppendRemedy adds the advice to repair or replace node to a description of it, unless the node may only be busy.
func AppendRemedy(description string, node *wqkvv1.NodeSummary) string {
	if node.GetHealth() == Down || node.GetHealth() == Limited || node.GetFaultySeconds() >= minLastingFaultSeconds {
		return description + ": " + planner.DescribeRemedy(node.Name)
	}
	return description
}

// DescribeBlockedMove returns the leader's reason. One leader's verdict is no ground for a replacement, so the cluster's decides that advice.
func DescribeBlockedMove(status *wqkvv1.ClusterStatus, blocked *wqkvv1.BlockedMove) string {
	description, hasRemedy := strings.CutSuffix(blocked.Reason, ": "+planner.DescribeRemedy(blocked.Node))
	index := slices.IndexFunc(status.Nodes, func(node *wqkvv1.NodeSummary) bool { return node.Name == blocked.Node })
	if !hasRemedy || index < 0 {
		return description
	}
	return AppendRemedy(description, status.Nodes[index])
}

// mergeBlockedMoves returns what the leaders report of movingShards, which is sorted, merged by node and reason.
func (v *View) mergeBlockedMoves(movingShards []uint32) (merged []*wqkvv1.BlockedMove) {
	for _, report := range v.reports {
		for _, reported := range report.Status.GetBlockedMoves() {
			for _, shard := range reported.Shards {
				if _, isMoving := slices.BinarySearch(movingShards, shard); !isMoving || v.shards[shard].reporter.GetName() != report.Node.Name {
					continue
				}
				index, isFound := slices.BinarySearchFunc(merged, reported, func(a, b *wqkvv1.BlockedMove) int {
					return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Reason, b.Reason))
				})
				if !isFound {
					merged = slices.Insert(merged, index, &wqkvv1.BlockedMove{Node: reported.Node, Reason: reported.Reason})
				}
				merged[index].Shards = append(merged[index].Shards, shard)
			}
		}
	}
	return merged
}
