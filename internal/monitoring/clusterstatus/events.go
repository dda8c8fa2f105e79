package clusterstatus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/event"
)

// maxEventsPerKind is a limit per kind, so that a frequent kind cannot hide a rare one.
const maxEventsPerKind = 50

var unconfirmedDetails = map[string]string{
	event.NodeFaulty.String():  "only %s finds peers faulty; its log names them",
	event.NodeHealthy.String(): "only %s finds peers healthy again",
}

// mergeEvents returns the events of all nodes, newest first.
func (v *View) mergeEvents() []*wqkvv1.Event {
	var reported []*wqkvv1.Event
	for _, report := range v.reports {
		reported = append(reported, report.Status.GetEvents()...)
	}
	merged := joinEqualEvents(reported)
	// A node with a faulty network finds all its peers down. What no other node confirms is shown as an event of the observer.
	for _, verdict := range merged {
		if detail, isVerdict := unconfirmedDetails[verdict.Kind]; isVerdict && len(verdict.Reporters) == 1 && verdict.Reporters[0] != verdict.Node {
			verdict.Node, verdict.Detail = verdict.Reporters[0], fmt.Sprintf(detail, verdict.Reporters[0])
		}
	}
	merged = joinEqualEvents(merged)
	slices.Reverse(merged)
	slices.SortStableFunc(merged, func(a, b *wqkvv1.Event) int { return cmp.Compare(b.LastUnixMs, a.LastUnixMs) })
	countByKind := map[string]int{}
	return slices.DeleteFunc(merged, func(candidate *wqkvv1.Event) bool {
		countByKind[candidate.Kind]++
		return countByKind[candidate.Kind] > maxEventsPerKind
	})
}

// joinEqualEvents joins the equal events that follow each other within event.Window. It returns copies, oldest first.
func joinEqualEvents(events []*wqkvv1.Event) (joined []*wqkvv1.Event) {
	slices.SortStableFunc(events, func(a, b *wqkvv1.Event) int { return cmp.Compare(a.FirstUnixMs, b.FirstUnixMs) })
	latestByContent := map[[3]string]*wqkvv1.Event{}
	for _, next := range events {
		content := [3]string{next.Kind, next.Node, next.Detail}
		latest := latestByContent[content]
		if latest == nil || next.FirstUnixMs > latest.LastUnixMs+event.Window.Milliseconds() {
			latestByContent[content] = proto.CloneOf(next)
			joined = append(joined, latestByContent[content])
			continue
		}
		latest.Count, latest.LastUnixMs = latest.Count+next.Count, max(latest.LastUnixMs, next.LastUnixMs)
		latest.Reporters, latest.Shards = joinSorted(latest.Reporters, next.Reporters), joinSorted(latest.Shards, next.Shards)
		latest.Shards = latest.Shards[:min(len(latest.Shards), event.MaxListedShards)]
	}
	return joined
}

func joinSorted[Element cmp.Ordered](a, b []Element) []Element {
	return slices.Compact(slices.Sorted(slices.Values(append(a, b...))))
}

// HasUnlistedShards reports whether the event may concern more shards than it lists.
func HasUnlistedShards(described *wqkvv1.Event) bool {
	return len(described.Shards) == event.MaxListedShards && described.Count > event.MaxListedShards
}

// DescribeEventScope says how often and where an event occurred, such as "31 times on n1, n2; shard 3, 5, ...".
func DescribeEventScope(described *wqkvv1.Event) string {
	scope := "on " + joinNames(described.Reporters)
	if len(described.Shards) == 0 && int(described.Count) == len(described.Reporters) {
		return scope
	}
	if described.Count > 1 {
		scope = fmt.Sprintf("%d times %s", described.Count, scope)
	}
	if len(described.Shards) > 0 {
		scope += "; shard " + strings.ReplaceAll(strings.Trim(fmt.Sprint(described.Shards), "[]"), " ", ", ")
	}
	if HasUnlistedShards(described) {
		scope += ", ..."
	}
	return scope
}
