package statuspage

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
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
	// FaultStart is nil unless the node is faulty.
	FaultStart        *moment
	RequestsPerSecond float64
}

type cellView struct {
	Number uint32
	Nodes  []*nodeView
}

// reasonGroup contains the shards whose last table change has one cause, which is the first clause of its reason.
type reasonGroup struct {
	Cause      string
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
	clusterstatus.Tenses
	// CountByHealth counts the results of FormatHealth.
	CountByHealth map[string]int
	MaxVotes      uint32
	// Severity is that of the banner, which also shows WriteRefusal, FaultyNodes and Warnings.
	Severity                  severity
	WriteRefusal, FaultyNodes string
	Warnings, Caveats         []string
	// StoppedShards are the ShardsNotServing that are not merely changing their leader.
	StoppedShards []uint32
	// UnknownTableCount counts the shards in view of which no replica answered.
	UnknownTableCount int
	// Cells is empty if Rows lists every node.
	Cells    []cellView
	Rows     limitedList[*nodeView]
	Reasons  limitedList[*reasonGroup]
	Events   eventList
	Selected selection
	// Tables lists the selected shards, or else the shards that are not serving or below their margin.
	Tables limitedList[*wqkvv1.ShardStatus]
}

func buildView(observed observation, now time.Time, selected selection) *clusterView {
	status := observed.status
	slices.SortFunc(status.Nodes, clusterstatus.CompareNames)
	view := &clusterView{
		ClusterStatus: status, CountByHealth: map[string]int{}, MaxVotes: 1, Selected: selected, Events: listEvents(status.Events, now, selected),
		FaultyNodes: clusterstatus.DescribeFaultyNodes(status), Caveats: clusterstatus.ListCaveats(status),
		Warnings: clusterstatus.ListWarnings(status), WriteRefusal: clusterstatus.DescribeWriteRefusal(status),
		StoppedShards: observed.stoppedShards, Tenses: clusterstatus.NewTenses(status),
	}
	if len(view.StoppedShards)+len(status.UnavailableFiles) > 0 || view.WriteRefusal != "" {
		view.Severity = severityDown
	} else if len(status.ShardsNotServing)+len(status.ShardsBelowMargin) > 0 || view.FaultyNodes != "" || len(view.Warnings) > 0 {
		view.Severity = severitySlow
	}
	var nodes []*nodeView
	gaps := collectVoteGaps(status.Shards)
	for _, summary := range status.Nodes {
		view.CountByHealth[clusterstatus.FormatHealth(summary)]++
		view.MaxVotes = max(view.MaxVotes, summary.Votes)
		if selected.includesNode(summary.Name) {
			nodes = append(nodes, buildNodeView(summary, view.explainMissingVotes(summary, gaps[summary.Name]), now))
		}
	}
	shards := filterShards(status.Shards, selected.includesShard)
	if selected.IsSet() {
		view.Tables = limitList(shards, maxListedShards)
	} else {
		belowMargin := filterShards(shards, func(shard *wqkvv1.ShardStatus) bool {
			return containsShard(status.ShardsBelowMargin, shard.Shard) && shard.Serving
		})
		stopped := filterShards(shards, func(shard *wqkvv1.ShardStatus) bool { return !shard.Serving })
		view.Tables = limitList(append(stopped, belowMargin...), min(len(stopped)+maxReasonGroups, maxListedShards))
	}
	if len(nodes) > maxTableNodes {
		view.Cells = groupByCell(nodes)
		nodes = slices.DeleteFunc(nodes, func(node *nodeView) bool { return node.Severity == severityHealthy })
		slices.SortStableFunc(nodes, func(a, b *nodeView) int { return cmp.Compare(b.Severity, a.Severity) })
	}
	view.UnknownTableCount = len(filterShards(shards, func(shard *wqkvv1.ShardStatus) bool { return len(shard.Members) == 0 }))
	view.Rows = limitList(nodes, maxTableNodes)
	view.Reasons = limitList(groupByReason(shards), maxReasonGroups)
	return view
}

// IsUnknown reports whether the shard may serve among the nodes that did not answer.
func (v *clusterView) IsUnknown(shard uint32) bool { return containsShard(v.ShardsUnknown, shard) }

// CountKnownNotServing omits the shards in an unknown state.
func (v *clusterView) CountKnownNotServing() int {
	return len(v.ShardsNotServing) - len(v.ShardsUnknown)
}

// IsStopped reports whether the shard is one of StoppedShards.
func (v *clusterView) IsStopped(shard uint32) bool { return containsShard(v.StoppedShards, shard) }

func filterShards(shards []*wqkvv1.ShardStatus, isKept func(*wqkvv1.ShardStatus) bool) []*wqkvv1.ShardStatus {
	return slices.DeleteFunc(slices.Clone(shards), func(shard *wqkvv1.ShardStatus) bool { return !isKept(shard) })
}

func buildNodeView(summary *wqkvv1.NodeSummary, voteNote string, now time.Time) *nodeView {
	node := &nodeView{NodeSummary: summary, Notes: clusterstatus.DescribeNode(summary)}
	if voteNote != "" {
		node.Notes = strings.TrimSuffix(voteNote+clusterstatus.ClauseSeparator+node.Notes, clusterstatus.ClauseSeparator)
	}
	node.RequestsPerSecond = summary.Load.GetReads().GetPerSecond() + clusterstatus.SumWriteAttempts(summary.Load)
	if summary.FaultySeconds > 0 {
		node.FaultStart = new(describeMoment(now.Add(-time.Duration(summary.FaultySeconds*float64(time.Second))), now))
	}
	switch {
	case summary.Health == clusterstatus.Down:
		node.Severity = severityDown
	case summary.Health != clusterstatus.Healthy, len(summary.UnheardPeers) > 0:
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

// groupByReason returns the largest group first. It omits tables that never changed.
func groupByReason(shards []*wqkvv1.ShardStatus) []*reasonGroup {
	var groups []*reasonGroup
	groupsByKey := map[string]*reasonGroup{}
	for _, shard := range shards {
		if shard.Epoch <= 1 {
			continue
		}
		key, _, _ := strings.Cut(shard.Reason, clusterstatus.ClauseSeparator)
		if groupsByKey[key] == nil {
			groupsByKey[key] = &reasonGroup{Cause: key, Example: shard}
			groups = append(groups, groupsByKey[key])
		}
		groupsByKey[key].ShardCount++
	}
	slices.SortStableFunc(groups, func(a, b *reasonGroup) int { return cmp.Compare(b.ShardCount, a.ShardCount) })
	return groups
}
