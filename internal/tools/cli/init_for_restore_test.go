package cli

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
)

type versionedAdmin struct {
	wqkvv1connect.AdminClient
	maxProtocolVersion uint32
}

func (a versionedAdmin) GetNodeInfo(context.Context, *connect.Request[wqkvv1.GetNodeInfoRequest]) (*connect.Response[wqkvv1.NodeInfo], error) {
	return connect.NewResponse(&wqkvv1.NodeInfo{MaxProtocolVersion: a.maxProtocolVersion}), nil
}

func TestInitForRestoreRefusesNodeThatWouldIgnoreIt(t *testing.T) {
	for _, test := range []struct {
		version                 uint32
		isForRestore, isRefused bool
	}{{2, true, true}, {2, false, false}, {3, true, false}} {
		request := &wqkvv1.InitRequest{Settings: &wqkvv1.ClusterSettings{ForRestore: test.isForRestore}}
		if err := checkForRestoreSupport(t.Context(), versionedAdmin{maxProtocolVersion: test.version}, request); (err != nil) != test.isRefused {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}
