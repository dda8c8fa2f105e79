package server

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/daemon/node"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
	"bunting.example/wqkv/internal/network/nodedeadline"
)

func (s *server) TrustDisks(ctx context.Context, request *connect.Request[wqkvv1.TrustDisksRequest]) (*connect.Response[wqkvv1.TrustDisksResponse], error) {
	switch {
	case request.Msg.AllNodes && request.Msg.Node != "":
		return nil, newError(connect.CodeInvalidArgument, "node and all_nodes are mutually exclusive")
	case !request.Msg.AllNodes:
		// A node of the previous release sends this for all_nodes.
		return nil, newError(connect.CodeFailedPrecondition,
			"trust counts only among nodes that receive one command; send all_nodes to a node of this release, as `wqkv recover trust-disks` does")
	}
	return s.trustAllDisks(ctx, &wqkvv1.GrantTrustRequest{FencedNodes: request.Msg.FencedNodes, Rebooted: request.Msg.Rebooted})
}

// GrantTrust is a method of its own, since a node of the previous release must not act on any part of it.
func (s *server) GrantTrust(ctx context.Context, request *connect.Request[wqkvv1.GrantTrustRequest]) (*connect.Response[wqkvv1.TrustDisksResponse], error) {
	ctx, cancel, err := nodedeadline.ApplyDeadline(ctx, request, s.node.BootID())
	if err != nil {
		return nil, err
	}
	defer cancel()
	message := request.Msg
	switch {
	case (message.TrustId == 0) != (message.Node == ""):
		return nil, newError(connect.CodeInvalidArgument, "only one of node and trust_id is set, expected neither")
	case message.TrustId == 0:
		return s.trustAllDisks(ctx, message)
	case !s.isLocal(message.Node):
		return forwardDeclaration(ctx, s, message.Node, wqkvv1connect.AdminClient.GrantTrust, request)
	}
	fencing := node.FenceNoHost
	if slices.Contains(message.FencedNodes, s.config.Name) {
		fencing = node.FenceAllHosts
	} else if message.Rebooted {
		fencing = node.FenceSameMachine
	}
	witnessesByShard, err := s.node.TrustDisk(ctx, replica.TrustID(message.TrustId), fencing, message.NoImages)
	switch {
	case errors.Is(err, node.ErrUnfencedHost):
		return nil, newError(connect.CodeFailedPrecondition, "%w; reboot or power off the earlier machine of this and every other cloned or moved node, then pass --fenced %s", err, s.config.Name)
	case errors.Is(err, node.ErrPossibleOriginal):
		return nil, newError(connect.CodeFailedPrecondition,
			"%w; if the disk of a node in --fenced was copied, delete the original data directory; delete every image and snapshot taken since a node stopped; then add --no-images", err)
	case errors.Is(err, node.ErrUnconfirmedReboot):
		return nil, newError(connect.CodeFailedPrecondition, "%w; power off the original of every cloned or moved node in the cluster, also of one that is down, then pass --rebooted", err)
	case err != nil:
		return nil, connect.NewError(connect.CodeUnknown, err)
	}
	s.config.Logger.Warn("an operator declared the disk current", "trust_id", message.TrustId, "no_images", message.NoImages)
	response := &wqkvv1.TrustDisksResponse{Nodes: []string{s.config.Name}}
	for shard, witnesses := range witnessesByShard {
		limit := &wqkvv1.TrustLimit{Shard: uint32(shard)}
		for _, witness := range witnesses {
			limit.Witnesses = append(limit.Witnesses, s.getNodeName(witness))
		}
		response.RecordedNodes, response.TrustLimits = response.Nodes, append(response.TrustLimits, limit)
	}
	return connect.NewResponse(response), nil
}

// trustAllDisks succeeds although nodes do not answer: they are the reason for the call.
func (s *server) trustAllDisks(ctx context.Context, declaration *wqkvv1.GrantTrustRequest) (*connect.Response[wqkvv1.TrustDisksResponse], error) {
	clusterMap, err := s.getCurrentMap(ctx)
	if err != nil {
		return nil, err
	}
	for _, name := range declaration.FencedNodes {
		if _, err := findNode(clusterMap, name); err != nil {
			return nil, err
		}
	}
	ctx, cancel := shortenDeadline(ctx, actionTimeout)
	defer cancel()
	nodes := listCurrentNodes(clusterMap)
	trustID := rand.Uint64() | 1
	type grantResult struct {
		status  *wqkvv1.NodeStatus
		granted *wqkvv1.TrustDisksResponse
	}
	results, callErrors := callEach(ctx, nodes, queryTimeout, func(ctx context.Context, target placement.Node) (grantResult, error) {
		status, err := s.GetNodeStatus(ctx, connect.NewRequest(&wqkvv1.GetNodeStatusRequest{Node: target.Name}))
		if err != nil {
			return grantResult{}, err
		}
		grant := connect.NewRequest(&wqkvv1.GrantTrustRequest{
			Node: target.Name, TrustId: trustID, FencedNodes: declaration.FencedNodes, Rebooted: declaration.Rebooted, NoImages: declaration.NoImages,
		})
		var granted *connect.Response[wqkvv1.TrustDisksResponse]
		if s.isLocal(target.Name) {
			granted, err = s.GrantTrust(ctx, grant)
		} else {
			// A node that is 800 ms slow has no time for the further round trip of forwardDeclaration.
			granted, err = forwardRequest(ctx, s, target.Name, nodedeadline.WrapMethod(wqkvv1connect.AdminClient.GrantTrust, status.Msg.Info), grant)
		}
		if err != nil {
			return grantResult{status: status.Msg}, err
		}
		return grantResult{status.Msg, granted.Msg}, nil
	})
	response := &wqkvv1.TrustDisksResponse{}
	var reports []clusterstatus.Report
	var lostCount uint32
	limits := map[string][]*wqkvv1.TrustLimit{}
	for index, target := range nodes {
		lostCount += results[index].status.GetLostStateCount()
		reports = append(reports, clusterstatus.Report{Status: results[index].status})
		if callErrors[index] == nil {
			response.Nodes = append(response.Nodes, target.Name)
			response.RecordedNodes = append(response.RecordedNodes, results[index].granted.RecordedNodes...)
			limits[target.Name] = results[index].granted.TrustLimits
			continue
		}
		response.UnconfirmedNodes = append(response.UnconfirmedNodes, target.Name)
		if refusal := describeTrustRefusal(target.Name, callErrors[index]); refusal != "" {
			response.Refusals = append(response.Refusals, refusal)
		}
	}
	view := clusterstatus.Merge(clusterMap, reports)
	releasedCount, waitingCount := view.CountShardsByTrust(response.Nodes, limits)
	if releasedCount == 0 && waitingCount > 0 && len(response.Refusals) == 0 {
		if limitedCount, _ := view.CountShardsByTrust(response.Nodes, nil); limitedCount > 0 {
			return nil, newError(connect.CodeFailedPrecondition,
				"%s stopped beside dead nodes, and %d shards keep waiting for the nodes that were running then; start more of the nodes that did not answer (%s), then repeat the command. "+
					"If those cannot return, delete the original of every copied disk and every image and snapshot taken since a node stopped, then add --no-images",
				strings.Join(response.RecordedNodes, ", "), limitedCount, strings.Join(response.UnconfirmedNodes, ", "))
		}
		if lostCount > 0 {
			return nil, newError(connect.CodeFailedPrecondition,
				"%d of %d nodes answered, but %d of their replicas have lost state, and do not count; the rest are a write quorum of none of the %d shards that do not serve. "+
					"Start the nodes that have intact disks; if the directories are complete copies, see `wqkv recover clear-lost-state --help`",
				len(response.Nodes), len(nodes), lostCount, waitingCount)
		}
		return nil, newError(connect.CodeFailedPrecondition,
			"%d of %d nodes answered, which are a write quorum of none of the %d shards that do not serve, and trust counts only in such a quorum; start more nodes, then repeat the command",
			len(response.Nodes), len(nodes), waitingCount)
	}
	response.WaitingShardCount = uint32(waitingCount)
	return connect.NewResponse(response), nil
}

// describeTrustRefusal returns "" unless the named node answered and refused.
func describeTrustRefusal(name string, err error) string {
	refusal, found := errors.AsType[*connect.Error](err)
	switch {
	case found && refusal.Code() == connect.CodeFailedPrecondition:
		// Without the prefix, the refusals after a power loss are equal, and the command prints one.
		return strings.TrimPrefix(refusal.Message(), "node "+name+": ")
	case found && refusal.Code() == connect.CodeUnimplemented:
		return "the node runs the previous release, which cannot take part; restart it with this release"
	}
	return ""
}
