package statuspage

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

const (
	// Up to maxTableNodes, the table lists every node. A larger cluster gets one tile per
	// node, and the table lists the worst maxTableNodes of those that need attention.
	maxTableNodes   = 20
	maxReasonGroups = 12
	maxListedShards = 200
)

// severity orders nodes by urgency. Its names are CSS classes.
type severity int

const (
	severityHealthy severity = iota
	severityNotice
	severitySlow
	severityDown
)

func (s severity) String() string { return [...]string{"healthy", "notice", "slow", "down"}[s] }

type nodeView struct {
	*wqkvv1.NodeSummary
	Severity severity
	Notes    string
}

type cellView struct {
	Number uint32
	Nodes  []*nodeView
}

// reasonGroup holds the shards whose last table change has one reason, apart from latency figures.
type reasonGroup struct {
	Example    *wqkvv1.ShardStatus
	ShardCount int
}

// limitedList is the first part of a list.
type limitedList[T any] struct {
	Items        []T
	OmittedCount int
}

func limitList[T any](items []T, limit int) limitedList[T] {
	count := min(len(items), limit)
	return limitedList[T]{items[:count], len(items) - count}
}

type clusterView struct {
	*wqkvv1.ClusterStatus
	CountByHealth map[string]int
	MaxVotes      uint32
	// Cells is empty if Rows lists every node.
	Cells   []cellView
	Rows    limitedList[*nodeView]
	Reasons limitedList[*reasonGroup]
	// Selected is the node of the query parameter, or nil.
	Selected *nodeView
	// Tables lists the shards of Selected, or else the shards that are not serving or below their margin.
	Tables limitedList[*wqkvv1.ShardStatus]
}

func buildView(status *wqkvv1.ClusterStatus, selectedName string) *clusterView {
	view := &clusterView{ClusterStatus: status, CountByHealth: map[string]int{}, MaxVotes: 1}
	var nodes []*nodeView
	for _, summary := range status.Nodes {
		node := buildNodeView(summary)
		nodes = append(nodes, node)
		view.CountByHealth[node.Health]++
		view.MaxVotes = max(view.MaxVotes, node.Votes)
		if node.Name == selectedName {
			view.Selected = node
		}
	}
	shards := status.Shards
	if view.Selected != nil {
		nodes = []*nodeView{view.Selected}
		shards = filterShards(shards, func(shard *wqkvv1.ShardStatus) bool {
			return slices.ContainsFunc(shard.Members, func(member *wqkvv1.Member) bool { return member.Node == selectedName })
		})
		view.Tables = limitList(shards, maxListedShards)
	} else {
		view.Tables = limitList(filterShards(shards, func(shard *wqkvv1.ShardStatus) bool {
			_, isBelowMargin := slices.BinarySearch(status.ShardsBelowMargin, shard.Shard)
			return isBelowMargin || !shard.Serving
		}), maxReasonGroups)
	}
	if len(nodes) > maxTableNodes {
		view.Cells = groupByCell(nodes)
		nodes = slices.DeleteFunc(nodes, func(node *nodeView) bool { return node.Severity == severityHealthy })
		slices.SortStableFunc(nodes, func(a, b *nodeView) int { return cmp.Compare(b.Severity, a.Severity) })
	}
	view.Rows = limitList(nodes, maxTableNodes)
	view.Reasons = limitList(groupByReason(shards), maxReasonGroups)
	return view
}

func filterShards(shards []*wqkvv1.ShardStatus, isKept func(*wqkvv1.ShardStatus) bool) []*wqkvv1.ShardStatus {
	return slices.DeleteFunc(slices.Clone(shards), func(shard *wqkvv1.ShardStatus) bool { return !isKept(shard) })
}

func buildNodeView(summary *wqkvv1.NodeSummary) *nodeView {
	notes := []string{summary.Cause, summary.DiskError, summary.ResourceLimit, summary.StatusError}
	if summary.State != "active" {
		notes = append(notes, summary.State)
	}
	if summary.RecoveringCount > 0 {
		notes = append(notes, fmt.Sprintf("%d replicas recovering, %d with lost state", summary.RecoveringCount, summary.LostStateCount))
	}
	node := &nodeView{NodeSummary: summary, Notes: strings.Join(slices.DeleteFunc(notes, func(note string) bool { return note == "" }), "; ")}
	switch {
	case summary.Health == "down":
		node.Severity = severityDown
	case summary.Health == "slow" || summary.Health == "limited":
		node.Severity = severitySlow
	case node.Notes != "":
		node.Severity = severityNotice
	}
	return node
}

func groupByCell(nodes []*nodeView) []cellView {
	nodesByCell := map[uint32][]*nodeView{}
	for _, node := range nodes {
		nodesByCell[node.Cell] = append(nodesByCell[node.Cell], node)
	}
	var cells []cellView
	for _, number := range slices.Sorted(maps.Keys(nodesByCell)) {
		cells = append(cells, cellView{number, nodesByCell[number]})
	}
	return cells
}

// latencyPattern matches the figures in which different leaders' reasons for one fault differ.
var latencyPattern = regexp.MustCompile(`\b[0-9.]+ ?(µs|ms|s)\b`)

// groupByReason returns the largest group first. It omits tables that never changed.
func groupByReason(shards []*wqkvv1.ShardStatus) []*reasonGroup {
	var groups []*reasonGroup
	groupsByKey := map[string]*reasonGroup{}
	for _, shard := range shards {
		if shard.Epoch <= 1 {
			continue
		}
		key := latencyPattern.ReplaceAllString(shard.Reason, "")
		if groupsByKey[key] == nil {
			groupsByKey[key] = &reasonGroup{Example: shard}
			groups = append(groups, groupsByKey[key])
		}
		groupsByKey[key].ShardCount++
	}
	slices.SortStableFunc(groups, func(a, b *reasonGroup) int { return cmp.Compare(b.ShardCount, a.ShardCount) })
	return groups
}
