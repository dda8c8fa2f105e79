package clusterstatus

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestEventsOfAllNodesAreMerged(t *testing.T) {
	clusterMap, reports := buildReports(t)
	buildEvent := func(reporter string, firstUnixMs int64, shard uint32) *wqkvv1.Event {
		return &wqkvv1.Event{
			Kind: "votes_changed", Node: "n5", Detail: "n5 is down", Reporters: []string{reporter},
			FirstUnixMs: firstUnixMs, LastUnixMs: firstUnixMs + 1500, Count: 10, Shards: []uint32{shard},
		}
	}
	reports[0].Events = []*wqkvv1.Event{buildEvent("n1", 0, 4), buildEvent("n1", 60_000, 4)}
	reports[1].Events = []*wqkvv1.Event{buildEvent("n2", 3000, 2)}
	events := mergeStatuses(clusterMap, reports).Summarize(false).Events
	if len(events) != 2 || !proto.Equal(events[0], reports[0].Events[1]) || events[1].LastUnixMs != 4500 || DescribeEventScope(events[1]) != "20 times on n1, n2; shard 2, 4" {
		t.Errorf("the events are %v", events)
	}
}

func TestVerdictsOfOneObserverAreItsOwnEvent(t *testing.T) {
	clusterMap, reports := buildReports(t)
	addVerdict := func(report *wqkvv1.NodeStatus, subject string) {
		report.Events = append(report.Events, &wqkvv1.Event{Kind: "node_faulty", Node: subject, Detail: subject + " is down", Count: 1, Reporters: []string{report.Info.Name}})
	}
	for _, report := range reports[1:] {
		addVerdict(report, "n1")
		addVerdict(reports[0], report.Info.Name)
	}
	events := mergeStatuses(clusterMap, reports).Summarize(false).Events
	if len(events) != 2 || events[0].Node != "n1" || events[1].Node != "n1" || events[0].Count != 4 || events[1].Count != 4 {
		t.Errorf("the events are %v, expected two about n1", events)
	}
}

func TestLoadWarnings(t *testing.T) {
	buildLoad := func(perSecond, meanMs, minMs, failuresPerSecond float64) *wqkvv1.Load {
		buckets := []*wqkvv1.LatencyBucket{{MinMs: minMs, MaxMs: 2 * minMs, PerSecond: perSecond}}
		return &wqkvv1.Load{WindowSeconds: 10, FailuresPerSecond: failuresPerSecond, Writes: &wqkvv1.RequestLoad{PerSecond: perSecond, MeanMs: meanMs, Buckets: buckets}}
	}
	for expected, second := range map[string]*wqkvv1.Load{
		"": buildLoad(5, 450, 256, 5),
		"Writes are slow: mean 93.2 ms, p99 256 to 512 ms.": buildLoad(250, 454, 256, 0),
		"20.0 attempts per second fail.":                    buildLoad(100, 3, 2, 20),
	} {
		clusterMap, reports := buildReports(t)
		reports[0].Load, reports[1].Load = buildLoad(1000, 3, 2, 0), second
		if actual := strings.Join(ListLoadWarnings(mergeStatuses(clusterMap, reports).Summarize(false)), " "); actual != expected {
			t.Errorf("the warnings are %q, expected %q", actual, expected)
		}
	}
}

func TestUnreportedLoadIsUnknown(t *testing.T) {
	if load := mergeStatuses(buildReports(t)).Summarize(false).Load; load != nil {
		t.Errorf("the load is {%v}, although no node reported one", load)
	}
}
