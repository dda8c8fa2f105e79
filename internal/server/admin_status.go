package server

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/health"
	"bunting.example/wqkv/internal/placement"
	"bunting.example/wqkv/internal/planner"
	"bunting.example/wqkv/internal/quorum"
)

// healthOrder lists the verdicts from best to worst.
var healthOrder = []string{health.Healthy.String(), health.Limited.String(), health.Slow.String(), health.Down.String()}

// clusterView merges the reports of the nodes that answered.
type clusterView struct {
	clusterMap *placement.Map
	// nodes, reports and reportErrors are parallel.
	nodes        []placement.Node
	reports      []*wqkvv1.NodeStatus
	reportErrors []error
	// leaders is indexed by shard. It holds the report of the highest term, or the zero value.
	leaders []leaderReport
}

type leaderReport struct {
	status     *wqkvv1.ShardStatus
	mapVersion uint64
}

func (s *server) GetClusterStatus(ctx context.Context, request *connect.Request[wqkvv1.GetClusterStatusRequest]) (*connect.Response[wqkvv1.ClusterStatus], error) {
	clusterMap, err := s.getMap()
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(s.collectStatus(ctx, clusterMap).summarize(request.Msg.IncludeShards)), nil
}

func (s *server) collectStatus(ctx context.Context, clusterMap *placement.Map) *clusterView {
	ctx, cancel := shortenDeadline(ctx, actionTimeout)
	defer cancel()
	nodes := listCurrentNodes(clusterMap)
	reports, reportErrors := callEach(ctx, nodes, queryTimeout, func(ctx context.Context, target placement.Node) (*wqkvv1.NodeStatus, error) {
		response, err := s.GetNodeStatus(ctx, connect.NewRequest(&wqkvv1.GetNodeStatusRequest{Node: target.Name, LeadersOnly: true}))
		if err != nil {
			return nil, err
		}
		if response.Msg.GetInfo().GetClusterId() != clusterMap.ClusterID {
			return nil, newError(connect.CodeFailedPrecondition, "node %s does not have this cluster's map", target.Name)
		}
		return response.Msg, nil
	})
	return mergeReports(clusterMap, reports, reportErrors)
}

func mergeReports(clusterMap *placement.Map, reports []*wqkvv1.NodeStatus, reportErrors []error) *clusterView {
	view := &clusterView{clusterMap, listCurrentNodes(clusterMap), reports, reportErrors, make([]leaderReport, len(clusterMap.Shards))}
	for _, report := range reports {
		for _, status := range report.GetShards() {
			if int(status.Shard) < len(view.leaders) && status.Term >= view.leaders[status.Shard].status.GetTerm() {
				view.leaders[status.Shard] = leaderReport{status, report.Info.MapVersion}
			}
		}
	}
	return view
}

// countDependentShards counts the shards that may still need the named node. A shard is
// known not to only if a serving leader with the current map has committed a table without it.
func (v *clusterView) countDependentShards(name string) int {
	count := 0
	for _, leader := range v.leaders {
		if !leader.status.GetServing() || leader.status.Changing || leader.mapVersion < v.clusterMap.Version || hasMember(leader.status, name) {
			count++
		}
	}
	return count
}

func (v *clusterView) summarize(includeShards bool) *wqkvv1.ClusterStatus {
	summary := &wqkvv1.ClusterStatus{
		ClusterName: v.clusterMap.ClusterName, ClusterId: v.clusterMap.ClusterID, MapVersion: v.clusterMap.Version,
		Settings: convertSettings(v.clusterMap), Nodes: v.summarizeNodes(),
	}
	nodesByName := map[string]*wqkvv1.NodeSummary{}
	for _, node := range summary.Nodes {
		nodesByName[node.Name] = node
	}
	for index, leader := range v.leaders {
		shard, status := uint32(index), leader.status
		if !status.GetServing() {
			summary.ShardsNotServing = append(summary.ShardsNotServing, shard)
		}
		if status == nil {
			continue
		}
		countAssignments(status, nodesByName)
		if isBelowMargin(status, v.clusterMap.Settings, nodesByName) {
			summary.ShardsBelowMargin = append(summary.ShardsBelowMargin, shard)
		}
		if v.isMoving(status, nodesByName) {
			summary.ShardsMoving = append(summary.ShardsMoving, shard)
		}
		if quorum.ShardID(shard) != quorum.SystemShard {
			summary.KeyCount += status.KeyCount
		}
		if includeShards {
			summary.Shards = append(summary.Shards, status)
		}
	}
	summary.AllShardsServing = len(summary.ShardsNotServing) == 0
	return summary
}

func (v *clusterView) summarizeNodes() []*wqkvv1.NodeSummary {
	verdictsByNode := map[string][]*wqkvv1.PeerHealth{}
	for _, report := range v.reports {
		for _, verdict := range report.GetPeers() {
			if verdict.Node != report.Info.Name {
				verdictsByNode[verdict.Node] = append(verdictsByNode[verdict.Node], verdict)
			}
		}
	}
	summaries := make([]*wqkvv1.NodeSummary, len(v.nodes))
	for index, node := range v.nodes {
		report := v.reports[index]
		summary := &wqkvv1.NodeSummary{
			Name: node.Name, Address: node.Address, Zone: node.Zone, Machine: node.Machine,
			Capacity: uint32(node.Capacity), Cell: uint32(node.Cell), State: node.State.String(), Health: health.Healthy.String(),
			RecoveringCount: report.GetRecoveringCount(), LostStateCount: report.GetLostStateCount(),
			DiskError: report.GetDiskError(), ResourceLimit: report.GetResourceLimit(),
		}
		if err := v.reportErrors[index]; err != nil {
			summary.StatusError, summary.Health = err.Error(), health.Down.String()
		}
		// The median keeps one observer with a bad link from deciding.
		if verdicts := verdictsByNode[node.Name]; len(verdicts) > 0 {
			median := findMedian(verdicts, func(verdict *wqkvv1.PeerHealth) int { return slices.Index(healthOrder, verdict.Health) })
			summary.Health, summary.Cause = median.Health, median.Cause
			if median.Probation {
				summary.Cause = "on probation"
			}
			// The latencies of a node that is down predate its fault.
			if summary.Health != health.Down.String() {
				summary.RoundTripMs = findMedian(verdicts, (*wqkvv1.PeerHealth).GetRoundTripMs).RoundTripMs
				summary.FlushMs = findMedian(verdicts, (*wqkvv1.PeerHealth).GetFlushMs).FlushMs
			}
		}
		summaries[index] = summary
	}
	return summaries
}

// findMedian sorts verdicts by key and returns the lower median.
func findMedian[Key cmp.Ordered](verdicts []*wqkvv1.PeerHealth, getKey func(*wqkvv1.PeerHealth) Key) *wqkvv1.PeerHealth {
	slices.SortFunc(verdicts, func(a, b *wqkvv1.PeerHealth) int { return cmp.Compare(getKey(a), getKey(b)) })
	return verdicts[(len(verdicts)-1)/2]
}

func countAssignments(status *wqkvv1.ShardStatus, nodesByName map[string]*wqkvv1.NodeSummary) {
	if leader := nodesByName[status.Leader]; leader != nil {
		leader.LeaderCount++
	}
	for _, member := range status.Members {
		if node := nodesByName[member.Node]; node != nil {
			node.ReplicaCount++
			node.Votes += member.Votes
		}
	}
}

// isBelowMargin applies the failure margin of the vote policy to the healthy voters alone.
func isBelowMargin(status *wqkvv1.ShardStatus, settings placement.Settings, nodesByName map[string]*wqkvv1.NodeSummary) bool {
	healthy := quorum.Table{WriteThreshold: int(status.WriteThreshold)}
	for _, member := range status.Members {
		if nodesByName[member.Node].GetHealth() == health.Healthy.String() {
			healthy.Members = append(healthy.Members, quorum.Member{Votes: int(member.Votes)})
		}
	}
	degradedCount := len(status.Members) - len(healthy.Members)
	return planner.ComputeFailureMargin(healthy) < planner.ComputeRequiredMargin(settings, degradedCount)
}

// isMoving reports whether the shard's members are still to change. A substitute for a
// node that is not healthy is no move: it stays for as long as that node's fault lasts.
func (v *clusterView) isMoving(status *wqkvv1.ShardStatus, nodesByName map[string]*wqkvv1.NodeSummary) bool {
	intended := v.clusterMap.Shards[status.Shard].Members
	isLeaving := func(member *wqkvv1.Member) bool { return !hasState(v.clusterMap, member.Node, placement.Active) }
	isAwaited := func(id quorum.NodeID) bool {
		name := v.clusterMap.FindNode(id).Name
		return nodesByName[name].GetHealth() == health.Healthy.String() && !hasMember(status, name)
	}
	return len(status.Members) != len(intended) || slices.ContainsFunc(status.Members, isLeaving) || slices.ContainsFunc(intended, isAwaited)
}

func hasMember(status *wqkvv1.ShardStatus, name string) bool {
	return slices.ContainsFunc(status.Members, func(member *wqkvv1.Member) bool { return member.Node == name })
}
