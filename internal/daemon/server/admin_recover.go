package server

import (
	"context"
	"errors"
	"slices"
	"strings"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/node"
)

func (s *server) TrustDisks(ctx context.Context, request *connect.Request[wqkvv1.TrustDisksRequest]) (*connect.Response[wqkvv1.TrustDisksResponse], error) {
	switch name := request.Msg.Node; {
	case request.Msg.AllNodes && name != "":
		return nil, newError(connect.CodeInvalidArgument, "node and all_nodes are mutually exclusive")
	case request.Msg.AllNodes:
		return s.trustAllDisks(ctx, request.Msg.FencedNodes, request.Msg.Rebooted)
	case !s.isLocal(name):
		return forwardRequest(ctx, s, name, wqkvv1connect.AdminClient.TrustDisks, request)
	}
	fencing := node.FenceNoHost
	if slices.Contains(request.Msg.FencedNodes, s.config.Name) {
		fencing = node.FenceAllHosts
	} else if request.Msg.Rebooted {
		fencing = node.FenceSameMachine
	}
	switch err := s.node.TrustDisk(ctx, fencing); {
	case errors.Is(err, node.ErrUnfencedHost):
		return nil, newError(connect.CodeFailedPrecondition, "%w; reboot or power off the earlier machine of this and every other cloned or moved node, then pass --fenced %s", err, s.config.Name)
	case errors.Is(err, node.ErrUnconfirmedReboot):
		return nil, newError(connect.CodeFailedPrecondition, "%w; power off the original of every cloned or moved node in the cluster, also of one that is down, then pass --rebooted", err)
	case err != nil:
		return nil, connect.NewError(connect.CodeUnknown, err)
	}
	s.config.Logger.Warn("an operator declared the disk current")
	return connect.NewResponse(&wqkvv1.TrustDisksResponse{Nodes: []string{s.config.Name}}), nil
}

// trustAllDisks succeeds although nodes do not answer: they are the reason for the call.
func (s *server) trustAllDisks(ctx context.Context, fencedNodes []string, isRebooted bool) (*connect.Response[wqkvv1.TrustDisksResponse], error) {
	clusterMap, err := s.getMap()
	if err != nil {
		return nil, err
	}
	for _, name := range fencedNodes {
		if _, err := findNode(clusterMap, name); err != nil {
			return nil, err
		}
	}
	ctx, cancel := shortenDeadline(ctx, actionTimeout)
	defer cancel()
	nodes := listCurrentNodes(clusterMap)
	_, callErrors := callEach(ctx, nodes, queryTimeout, func(ctx context.Context, target placement.Node) (*connect.Response[wqkvv1.TrustDisksResponse], error) {
		return s.TrustDisks(ctx, connect.NewRequest(&wqkvv1.TrustDisksRequest{Node: target.Name, FencedNodes: fencedNodes, Rebooted: isRebooted}))
	})
	response := &wqkvv1.TrustDisksResponse{}
	for index, target := range nodes {
		if callErrors[index] == nil {
			response.Nodes = append(response.Nodes, target.Name)
		} else {
			response.UnconfirmedNodes = append(response.UnconfirmedNodes, target.Name)
		}
		if refusal, found := errors.AsType[*connect.Error](callErrors[index]); found && refusal.Code() == connect.CodeFailedPrecondition {
			// Without the prefix, the refusals after a power loss are equal, and the command prints one.
			response.Refusals = append(response.Refusals, strings.TrimPrefix(refusal.Message(), "node "+target.Name+": "))
		}
	}
	return connect.NewResponse(response), nil
}
