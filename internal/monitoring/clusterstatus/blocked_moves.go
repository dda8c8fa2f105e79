package clusterstatus

import (
	"cmp"
	"slices"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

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
