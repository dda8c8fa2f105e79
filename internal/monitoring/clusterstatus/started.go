package clusterstatus

import (
	"slices"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// ListStartingShards returns, in order, the shards that neither serve nor wait for the restore that the cluster was created for.
func ListStartingShards(status *wqkvv1.ClusterStatus) []uint32 {
	return slices.DeleteFunc(slices.Clone(status.GetShardsNotServing()), func(shard uint32) bool {
		_, isRestoring := slices.BinarySearch(status.GetShardsRestoring(), shard)
		return isRestoring && status.GetSettings().GetForRestore()
	})
}
