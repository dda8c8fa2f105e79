package server

import (
	"context"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/daemon/node"
)

// addActivity sets the load, the old forms in use and the events of status.
func (s *server) addActivity(ctx context.Context, status *wqkvv1.NodeStatus, eventLimit int) error {
	load, err := s.node.GetRecentLoad(ctx)
	if err != nil {
		return err
	}
	seconds := load.Duration.Seconds()
	status.Load = &wqkvv1.Load{
		WindowSeconds: seconds, FailuresPerSecond: float64(load.FailureCount) / seconds,
		RefusedWritesPerSecond: float64(load.RefusedWriteCount) / seconds,
		Reads:                  convertHistogram(&load.Reads, seconds), Writes: convertHistogram(&load.Writes, seconds),
	}
	if eventLimit == 0 {
		return nil
	}
	summaries, err := s.node.ListEvents(ctx, eventLimit)
	for _, summary := range summaries {
		converted := &wqkvv1.Event{
			Kind: summary.Kind.String(), Node: s.getNodeName(summary.Node), Detail: summary.Detail, Reporters: []string{s.config.Name},
			FirstUnixMs: summary.FirstUnixMs, LastUnixMs: summary.LastUnixMs, Count: uint32(summary.Count),
		}
		for _, shard := range summary.Shards {
			converted.Shards = append(converted.Shards, uint32(shard))
		}
		status.Events = append(status.Events, converted)
	}
	return err
}

func convertHistogram(histogram *node.Histogram, windowSeconds float64) *wqkvv1.RequestLoad {
	load := &wqkvv1.RequestLoad{}
	var totalCount uint64
	minMs := 0.0
	for index, count := range histogram.Buckets {
		maxMs := 0.0
		if index < node.BoundedBucketCount {
			maxMs = float64(node.FirstBucketBound<<index) / float64(time.Millisecond)
		}
		if count > 0 {
			load.Buckets = append(load.Buckets, &wqkvv1.LatencyBucket{MinMs: minMs, MaxMs: maxMs, PerSecond: float64(count) / windowSeconds})
		}
		minMs, totalCount = maxMs, totalCount+count
	}
	if totalCount > 0 {
		load.PerSecond, load.MeanMs = float64(totalCount)/windowSeconds, 1000*histogram.SumSeconds/float64(totalCount)
	}
	return load
}
