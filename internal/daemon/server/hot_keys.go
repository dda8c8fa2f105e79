package server

import (
	"context"
	"slices"
	"strings"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/monitoring/hotkeys"
)

func (s *server) addHotKeys(ctx context.Context, status *wqkvv1.NodeStatus) error {
	window, err := s.node.GetKeySamples(ctx)
	if err != nil {
		return err
	}
	keys, shards := window.ListBusiest()
	status.HotKeys = filterHotKeys(ctx, convertRates(keys))
	status.HotShards = convertRates(shards)
	return nil
}

func convertRates(rates []hotkeys.Rate) (converted []*wqkvv1.RequestRate) {
	for _, rate := range rates {
		converted = append(converted, &wqkvv1.RequestRate{
			Key: strings.ToValidUTF8(rate.Key, "\uFFFD"), Shard: uint32(rate.Shard), ReadsPerSecond: rate.PerSecond[hotkeys.Read],
			WritesPerSecond: rate.PerSecond[hotkeys.Write], RefusalsPerSecond: rate.PerSecond[hotkeys.Refusal],
		})
	}
	return converted
}

// filterHotKeys removes the keys that the caller in ctx may not read. The status itself needs only the role monitor.
func filterHotKeys(ctx context.Context, rates []*wqkvv1.RequestRate) []*wqkvv1.RequestRate {
	return slices.DeleteFunc(rates, func(rate *wqkvv1.RequestRate) bool { return !mayReadPrefix(ctx, rate.Key) })
}
