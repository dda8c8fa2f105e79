package clusterstatus

import (
	"cmp"
	"maps"
	"slices"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

const (
	// minHotCount entries are listed whatever their share.
	minHotCount = 10
	// minHotShare is half of the promised 1%, because the rates are estimates. It lists at most 200 keys.
	minHotShare = 0.005
)

// SumRequestRate returns the attempts per second of all classes.
func SumRequestRate(rate *wqkvv1.RequestRate) float64 {
	return rate.ReadsPerSecond + rate.WritesPerSecond + rate.RefusalsPerSecond
}

func (v *View) addHotKeys(summary *wqkvv1.ClusterStatus) {
	keys := v.mergeRates((*wqkvv1.NodeStatus).GetHotKeys)
	shards := v.mergeRates((*wqkvv1.NodeStatus).GetHotShards)
	// The window of Load is longer, so right after an overload it would hide the keys. The shards' sum is at most the true one.
	totalPerSecond := 0.0
	for _, shard := range shards {
		totalPerSecond += SumRequestRate(shard)
	}
	keyCount := min(len(keys), minHotCount)
	for keyCount < min(len(keys), 1/minHotShare) && SumRequestRate(keys[keyCount]) >= minHotShare*totalPerSecond {
		keyCount++
	}
	summary.HotKeys = keys[:keyCount]
	summary.HotShards = shards[:min(len(shards), minHotCount)]
}

// mergeRates sums the nodes' rates, and returns the busiest first.
func (v *View) mergeRates(getRates func(*wqkvv1.NodeStatus) []*wqkvv1.RequestRate) []*wqkvv1.RequestRate {
	type subject struct {
		key   string
		shard uint32
	}
	sums := map[subject]*wqkvv1.RequestRate{}
	for _, report := range v.reports {
		for _, rate := range getRates(report.Status) {
			sum := cmp.Or(sums[subject{rate.Key, rate.Shard}], &wqkvv1.RequestRate{Key: rate.Key, Shard: rate.Shard})
			sum.ReadsPerSecond += rate.ReadsPerSecond
			sum.WritesPerSecond += rate.WritesPerSecond
			sum.RefusalsPerSecond += rate.RefusalsPerSecond
			sums[subject{rate.Key, rate.Shard}] = sum
		}
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b *wqkvv1.RequestRate) int {
		return cmp.Or(cmp.Compare(SumRequestRate(b), SumRequestRate(a)), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Shard, b.Shard))
	})
}
