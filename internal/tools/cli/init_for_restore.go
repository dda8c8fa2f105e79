package cli

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/protocol"
)

// checkForRestoreSupport keeps request from a node that would ignore for_restore, and create an open cluster.
// A node that knows the setting checks the versions of the others.
func checkForRestoreSupport(ctx context.Context, admin wqkvv1connect.AdminClient, request *wqkvv1.InitRequest) error {
	if !request.GetSettings().GetForRestore() {
		return nil
	}
	info, err := admin.GetNodeInfo(ctx, connect.NewRequest(&wqkvv1.GetNodeInfoRequest{}))
	if err == nil && info.Msg.MaxProtocolVersion < uint32(protocol.Version3) {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("for_restore requires protocol version %d on every node, and node %s has %d; "+
			"omit --for-restore, and keep clients away until the restore has finished", protocol.Version3, info.Msg.Name, info.Msg.MaxProtocolVersion))
	}
	return err
}
