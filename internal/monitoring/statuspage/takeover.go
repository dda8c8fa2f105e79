package statuspage

import (
	"context"
	"slices"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/timeutil"
)

// takeoverTimeout is several times as long as the election that follows the loss of a leader.
const takeoverTimeout = 500 * time.Millisecond

// StatusGetter returns the status of the cluster, with the shards and the events.
type StatusGetter func(context.Context) (*wqkvv1.ClusterStatus, ShardFinder, error)

// observation is a status in which an outage has been told from a takeover.
type observation struct {
	status    *wqkvv1.ClusterStatus
	findShard ShardFinder
	// stoppedShards did not serve takeoverTimeout earlier either. The other ShardsNotServing are changing their leader.
	stoppedShards []uint32
}

// observeCluster asks twice if a shard does not serve, since one status cannot show for how long that has been so.
func observeCluster(ctx context.Context, getStatus StatusGetter) (observed observation, err error) {
	if observed.status, observed.findShard, err = getStatus(ctx); err != nil || len(observed.status.ShardsNotServing) == 0 {
		return observed, err
	}
	earlier := observed.status.ShardsNotServing
	if !timeutil.Sleep(ctx, takeoverTimeout) {
		return observed, context.Cause(ctx)
	}
	observed.status, observed.findShard, err = getStatus(ctx)
	observed.stoppedShards = slices.DeleteFunc(slices.Clone(observed.status.GetShardsNotServing()), func(shard uint32) bool { return !containsShard(earlier, shard) })
	return observed, err
}

func containsShard(sortedShards []uint32, shard uint32) bool {
	_, isFound := slices.BinarySearch(sortedShards, shard)
	return isFound
}
