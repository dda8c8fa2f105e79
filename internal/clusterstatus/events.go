package clusterstatus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/event"
)

// maxEventsPerKind is a limit per kind, so that a frequent kind cannot hide a rare one.
const maxEventsPerKind = 50

// mergeEvents joins the equal events of all nodes that follow each other within event.Window. The newest is first.
func (v *View) mergeEvents() []*wqkvv1.Event {
	var reported, merged []*wqkvv1.Event
	for _, report := range v.reports {
		reported = append(reported, report.Status.GetEvents()...)
	}
	slices.SortStableFunc(reported, func(a, b *wqkvv1.Event) int { return cmp.Compare(a.FirstUnixMs, b.FirstUnixMs) })
	latestByContent := map[[3]string]*wqkvv1.Event{}
	for _, next := range reported {
		content := [3]string{next.Kind, next.Node, next.Detail}
		latest := latestByContent[content]
		if latest == nil || next.FirstUnixMs > latest.LastUnixMs+event.Window.Milliseconds() {
			latestByContent[content] = proto.CloneOf(next)
			merged = append(merged, latestByContent[content])
			continue
		}
		latest.Count, latest.LastUnixMs = latest.Count+next.Count, max(latest.LastUnixMs, next.LastUnixMs)
		latest.Reporters, latest.Shards = joinSorted(latest.Reporters, next.Reporters), joinSorted(latest.Shards, next.Shards)
		latest.Shards = latest.Shards[:min(len(latest.Shards), event.MaxListedShards)]
	}
	slices.Reverse(merged)
	slices.SortStableFunc(merged, func(a, b *wqkvv1.Event) int { return cmp.Compare(b.LastUnixMs, a.LastUnixMs) })
	countByKind := map[string]int{}
	return slices.DeleteFunc(merged, func(candidate *wqkvv1.Event) bool {
		countByKind[candidate.Kind]++
		return countByKind[candidate.Kind] > maxEventsPerKind
	})
}

func joinSorted[Element cmp.Ordered](a, b []Element) []Element {
	return slices.Compact(slices.Sorted(slices.Values(append(a, b...))))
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
	if len(described.Shards) == event.MaxListedShards && described.Count > event.MaxListedShards {
		scope += ", ..."
	}
	return scope
}
