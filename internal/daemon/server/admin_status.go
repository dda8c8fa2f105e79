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
	eventLimit := 0
	if request.IncludeEvents {
		eventLimit = max(maxEventsPerKind/len(clusterMap.Nodes), minNodeEventsPerKind)
	}
	summary := s.collectStatus(ctx, clusterMap, eventLimit).Summarize(request.IncludeShards)
	summary.Settings = convertSettings(clusterMap)
	return summary
}

// collectStatus asks for the followers' replicas only if a shard has no serving leader, since they multiply the responses' size.
func (s *server) collectStatus(ctx context.Context, clusterMap *placement.Map, eventLimit int) *clusterstatus.View {
	ctx, cancel := shortenDeadline(ctx, actionTimeout)
	defer cancel()
	var reports []clusterstatus.Report
	for _, node := range listCurrentNodes(clusterMap) {
		reports = append(reports, clusterstatus.Report{Node: node})
	}
	s.refreshReports(ctx, clusterMap, reports, eventLimit, true)
	if view := clusterstatus.Merge(clusterMap, reports); view.AreAllShardsServing() {
		return view
	}
	s.refreshReports(ctx, clusterMap, reports, eventLimit, false)
	return clusterstatus.Merge(clusterMap, reports)
}

// refreshReports queries each node that has not failed yet, so that a silent node costs one timeout.
func (s *server) refreshReports(ctx context.Context, clusterMap *placement.Map, reports []clusterstatus.Report, eventLimit int, leadersOnly bool) {
	statuses, callErrors := callEach(ctx, reports, queryTimeout, func(ctx context.Context, report clusterstatus.Report) (*wqkvv1.NodeStatus, error) {
		if report.Error != nil {
			return nil, report.Error
		}
		request := &wqkvv1.GetNodeStatusRequest{Node: report.Node.Name, LeadersOnly: leadersOnly, EventLimit: uint32(eventLimit)}
		response, err := s.GetNodeStatus(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		if response.Msg.GetInfo().GetClusterId() != clusterMap.ClusterID {
			return nil, newError(connect.CodeFailedPrecondition, "node %s does not have this cluster's map", report.Node.Name)
		}
		return response.Msg, nil
	})
	for index := range reports {
		reports[index].Status, reports[index].Error = statuses[index], callErrors[index]
	}
}
