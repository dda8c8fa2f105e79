package backup

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/identity"
)

func TestClockOffsetFollowsMajorityOfNodes(t *testing.T) {
	const expected = -5 * time.Minute
	clusterMap, servers := &placement.Map{}, map[string]*httptest.Server{}
	for _, offset := range []time.Duration{24 * time.Hour, 24 * time.Hour, expected, expected, expected} {
		server := httptest.NewServer(connect.NewUnaryHandlerSimple(wqkvv1connect.AdminGetNodeInfoProcedure, func(context.Context, *wqkvv1.GetNodeInfoRequest) (*wqkvv1.NodeInfo, error) {
			return &wqkvv1.NodeInfo{UnixMs: time.Now().Add(offset).UnixMilli()}, nil
		}))
		defer server.Close()
		clusterMap.Nodes, servers[server.URL] = append(clusterMap.Nodes, placement.Node{Address: server.URL}), server
	}
	offset := MeasureClockOffset(t.Context(), clusterMap, func(target identity.Target) (connect.HTTPClient, string) {
		return servers[target.Address].Client(), target.Address
	})
	if (offset - expected).Abs() > time.Minute {
		t.Errorf("the offset is %v, expected %v", offset, expected)
	}
}
