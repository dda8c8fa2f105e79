package cli

// A command that drains, removes or replaces a node repeats its call, and may be suspended for any time in between.
// By then a new node can have the name, so each call also has the ID that the name had at the start.

import (
	"context"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/placement"
)

type departingNode struct {
	name string
	id   uint64
	// allowsCriticalZones is the flag --allow-critical-zones.
	allowsCriticalZones bool
}

func identifyDepartingNode(ctx context.Context, admin *failoverClient, name string) (departingNode, error) {
	response, err := callWithFailover(ctx, admin, wqkvv1connect.AdminClient.IdentifyNode, &wqkvv1.IdentifyNodeRequest{Node: name})
	if connect.CodeOf(err) == connect.CodeUnimplemented && !admin.clusterMap.Supports(protocol.Version6) {
		// That node runs the previous release, so no name has been reused yet.
		admin.failedAddresses = nil
		return departingNode{name: name, id: uint64(placement.DeriveNodeID(name))}, nil
	}
	return departingNode{name: name, id: response.GetNodeId()}, err
}

// callForNodeID is callWithFailover for the request that buildRequest returns. It passes 0 for id while the cluster
// is at protocol version 5, which reuses no name and whose nodes refuse the field.
func callForNodeID[Request any](ctx context.Context, admin *failoverClient, method adminMethod[Request, wqkvv1.MembershipResponse],
	id uint64, buildRequest func(id uint64) *Request,
) (*wqkvv1.MembershipResponse, error) {
	// Each attempt has just fetched a map.
	send := func(client wqkvv1connect.AdminClient, ctx context.Context, request *connect.Request[Request]) (*connect.Response[wqkvv1.MembershipResponse], error) {
		if admin.clusterMap.Supports(protocol.Version6) {
			request.Msg = buildRequest(id)
		}
		return method(client, ctx, request)
	}
	return callWithFailover(ctx, admin, send, buildRequest(0))
}

func callDrainNode(ctx context.Context, admin *failoverClient, departing departingNode, _ []string) (*wqkvv1.MembershipResponse, error) {
	return callForNodeID(ctx, admin, wqkvv1connect.AdminClient.DrainNode, departing.id, func(id uint64) *wqkvv1.DrainNodeRequest {
		return &wqkvv1.DrainNodeRequest{Node: departing.name, NodeId: id, AllowCriticalZones: departing.allowsCriticalZones}
	})
}

func callRemoveNode(ctx context.Context, admin *failoverClient, departing departingNode, _ []string) (*wqkvv1.MembershipResponse, error) {
	return callForNodeID(ctx, admin, wqkvv1connect.AdminClient.RemoveNode, departing.id, func(id uint64) *wqkvv1.RemoveNodeRequest {
		return &wqkvv1.RemoveNodeRequest{Node: departing.name, NodeId: id, AllowCriticalZones: departing.allowsCriticalZones}
	})
}

func callReplaceNode(ctx context.Context, admin *failoverClient, departing departingNode, addresses []string) (*wqkvv1.MembershipResponse, error) {
	if len(addresses) != 1 {
		return nil, newUsageError("got %d addresses, expected 1", len(addresses))
	}
	response, err := callForNodeID(ctx, admin, wqkvv1connect.AdminClient.ReplaceNode, departing.id, func(id uint64) *wqkvv1.ReplaceNodeRequest {
		return &wqkvv1.ReplaceNodeRequest{Node: departing.name, NodeId: id, AllowCriticalZones: departing.allowsCriticalZones, Address: addresses[0]}
	})
	if err == nil {
		_, err = admin.admitDirectly(ctx, addresses)
	}
	return response, err
}
