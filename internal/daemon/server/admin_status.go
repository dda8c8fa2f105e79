package server

import (
	"context"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

// In a large cluster each node returns fewer events, which bounds the traffic of a page load.
const (
	maxEventsPerKind     = 1000
	minNodeEventsPerKind = 4
)

func (s *server) GetClusterStatus(ctx context.Context, request *connect.Request[wqkvv1.GetClusterStatusRequest]) (*connect.Response[wqkvv1.ClusterStatus], error) {
	clusterMap, err := s.getMap()
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(s.summarizeCluster(ctx, clusterMap, request.Msg)), nil
}

func (s *server) summarizeCluster(ctx context.Context, clusterMap *placement.Map, request *wqkvv1.GetClusterStatusRequest) *wqkvv1.ClusterStatus {
	query := statusQuery{hasHotKeys: request.IncludeHotKeys}
	if request.IncludeEvents {
		query.eventLimit = max(maxEventsPerKind/len(clusterMap.Nodes), minNodeEventsPerKind)
	}
	summary := s.collectStatus(ctx, clusterMap, query).Summarize(request.IncludeShards)
	summary.Settings = convertSettings(clusterMap)
	if request.IncludeHotKeys {
		summary.HotKeys = filterHotKeys(ctx, summary.HotKeys)
		summary.HotKeysAreFiltered = !mayReadPrefix(ctx, "")
	}
	return summary
}

// collectStatus asks for the followers' replicas only in the cells of shards without a serving leader, since they multiply the responses' size.
func (s *server) collectStatus(ctx context.Context, clusterMap *placement.Map, query statusQuery) *clusterstatus.View {
	ctx, cancel := shortenDeadline(ctx, actionTimeout)
	defer cancel()
	leadersQuery := query
	leadersQuery.leadersOnly = true
	reports := s.gatherReports(ctx, clusterMap, listCurrentNodes(clusterMap), leadersQuery)
	cells := clusterstatus.Merge(clusterMap, reports).FindCellsNotServing()
	var nodes []placement.Node
	indexes := map[string]int{}
	for index, report := range reports {
		// A silent node costs only one timeout.
		if report.Error == nil && cells[report.Node.Cell] {
			nodes, indexes[report.Node.Name] = append(nodes, report.Node), index
		}
	}
	for _, report := range s.gatherReports(ctx, clusterMap, nodes, query) {
		reports[indexes[report.Node.Name]] = report
	}
	return clusterstatus.Merge(clusterMap, reports)
}
