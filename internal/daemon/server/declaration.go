package server

// An operator's declaration about disks holds only while its command runs. So each hop of trust-disks and
// clear-lost-state has a deadline on the receiver's clock, and the event loop checks it before the effect.

import (
	"context"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/network/nodedeadline"
)

// forwardDeclaration is forwardRequest for a request that must have no effect once the call has returned.
func forwardDeclaration[Request, Response any](ctx context.Context, s *server, name string, method unaryMethod[Request, Response], request *connect.Request[Request]) (*connect.Response[Response], error) {
	ctx, cancel := shortenDeadline(ctx, actionTimeout)
	defer cancel()
	info, err := forwardRequest(ctx, s, name, wqkvv1connect.AdminClient.GetNodeInfo, connect.NewRequest(&wqkvv1.GetNodeInfoRequest{}))
	if err != nil {
		return nil, err
	}
	return forwardRequest(ctx, s, name, nodedeadline.WrapMethod(method, info.Msg), request)
}
