package clusterstatus

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// These limits equal the thresholds of the alert rules in deploy/alerts.yml.
const (
	maxLatencyMs    = 100
	maxFailureShare = 0.01
)

// sumLoads returns nil if no node reported its load.
func sumLoads(nodes []*wqkvv1.NodeSummary) *wqkvv1.Load {
	sum := &wqkvv1.Load{Reads: &wqkvv1.RequestLoad{}, Writes: &wqkvv1.RequestLoad{}}
	for _, node := range nodes {
		sum.WindowSeconds = max(sum.WindowSeconds, node.Load.GetWindowSeconds())
		sum.FailuresPerSecond += node.Load.GetFailuresPerSecond()
		sum.RefusedWritesPerSecond += node.Load.GetRefusedWritesPerSecond()
		addRequestLoad(sum.Reads, node.Load.GetReads())
		addRequestLoad(sum.Writes, node.Load.GetWrites())
	}
	if sum.WindowSeconds == 0 {
		return nil
	}
	return sum
}

func addRequestLoad(sum, added *wqkvv1.RequestLoad) {
	if added.GetPerSecond() == 0 {
		return
	}
	sum.MeanMs = (sum.MeanMs*sum.PerSecond + added.MeanMs*added.PerSecond) / (sum.PerSecond + added.PerSecond)
	sum.PerSecond += added.PerSecond
	for _, bucket := range added.Buckets {
		index, isFound := slices.BinarySearchFunc(sum.Buckets, bucket, func(a, b *wqkvv1.LatencyBucket) int { return cmp.Compare(a.MinMs, b.MinMs) })
		if isFound {
			sum.Buckets[index].PerSecond += bucket.PerSecond
		} else {
			sum.Buckets = slices.Insert(sum.Buckets, index, proto.CloneOf(bucket))
		}
	}
}

// findP99Bucket returns nil if there was no request.
func findP99Bucket(load *wqkvv1.RequestLoad) *wqkvv1.LatencyBucket {
	slowerPerSecond := 0.0
	for _, bucket := range slices.Backward(load.GetBuckets()) {
		if slowerPerSecond += bucket.PerSecond; slowerPerSecond > 0.01*load.PerSecond {
			return bucket
		}
	}
	return nil
}

// DescribeLatency gives p99 as the range of its bucket, because a single figure would be a guess.
func DescribeLatency(load *wqkvv1.RequestLoad) string {
	bucket := findP99Bucket(load)
	switch {
	case bucket == nil:
		return "no requests"
	case bucket.MaxMs == 0:
		return fmt.Sprintf("mean %.1f ms, p99 over %g ms", load.MeanMs, bucket.MinMs)
	}
	return fmt.Sprintf("mean %.1f ms, p99 %g to %g ms", load.MeanMs, bucket.MinMs, bucket.MaxMs)
}

// SumWriteAttempts returns the writes per second, the refused ones included.
func SumWriteAttempts(load *wqkvv1.Load) float64 {
	return load.GetWrites().GetPerSecond() + load.GetRefusedWritesPerSecond()
}

// DescribeWrites is DescribeLatency with the refused writes, which have no latency.
func DescribeWrites(load *wqkvv1.Load) string {
	switch refused := load.GetRefusedWritesPerSecond(); {
	case refused == 0:
		return DescribeLatency(load.GetWrites())
	case load.GetWrites().GetPerSecond() == 0:
		return "all refused"
	default:
		return fmt.Sprintf("%.1f/s refused; the others %s", refused, DescribeLatency(load.GetWrites()))
	}
}

// DescribeWriteRefusal says why shards that serve refuse writes, or returns "".
func DescribeWriteRefusal(status *wqkvv1.ClusterStatus) string {
	switch {
	case status.ReadOnly:
		return "Writes are refused: the cluster refuses new writes until `wqkv settings set read_only=false`."
	case len(status.ShardsRefusingData) > 0:
		return fmt.Sprintf("Writes are refused: %d shards take no new data.", len(status.ShardsRefusingData))
	case 2*status.Load.GetRefusedWritesPerSecond() > SumWriteAttempts(status.Load):
		return fmt.Sprintf("Writes are refused: most of those in the last %.0f s met a limit of load, memory or disk.", status.Load.WindowSeconds)
	}
	return ""
}

// ListWarnings returns what needs attention besides faulty nodes, stopped shards and DescribeWriteRefusal.
func ListWarnings(status *wqkvv1.ClusterStatus) []string {
	return slices.Concat(ListNetworkWarnings(status), ListLoadWarnings(status), ListStorageWarnings(status))
}

// ListLoadWarnings reports what no health verdict does: a verdict compares nodes, and so misses equal slowness everywhere.
func ListLoadWarnings(status *wqkvv1.ClusterStatus) (warnings []string) {
	reads, writes := status.Load.GetReads(), status.Load.GetWrites()
	for index, load := range []*wqkvv1.RequestLoad{writes, reads} {
		if load.GetMeanMs() > maxLatencyMs || findP99Bucket(load).GetMinMs() > maxLatencyMs {
			warnings = append(warnings, fmt.Sprintf("%s are slow: %s.", []string{"Writes", "Reads"}[index], DescribeLatency(load)))
		}
	}
	if failures := status.Load.GetFailuresPerSecond(); failures > maxFailureShare*(reads.GetPerSecond()+writes.GetPerSecond()) {
		warnings = append(warnings, fmt.Sprintf("%.1f attempts per second fail.", failures))
	}
	// This needs no requests, and says where the time goes.
	slowCount, example := 0, &wqkvv1.NodeSummary{}
	for _, node := range status.Nodes {
		if node.RoundTripMs+node.FlushMs > maxLatencyMs {
			slowCount, example = slowCount+1, node
		}
	}
	if 2*slowCount > len(status.Nodes) {
		warnings = append(warnings, fmt.Sprintf("Most nodes have high latencies, such as %s: round trip %.0f ms, flush %.0f ms.", example.Name, example.RoundTripMs, example.FlushMs))
	}
	return warnings
}
