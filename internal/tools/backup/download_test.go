package backup

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/tools/bulk"
)

// The replica at index 12 has restarted since it was selected, so its log can be a deposed leader's.
func TestSalvageSkipsReplicaThatHasGoneBack(t *testing.T) {
	choice, servers := salvageChoice{index: 9}, map[string]*httptest.Server{}
	for _, appliedIndex := range []uint64{5, 12, 9} {
		mux := http.NewServeMux()
		mux.Handle(wqkvv1connect.AdminGetNodeInfoProcedure, connect.NewUnaryHandler(wqkvv1connect.AdminGetNodeInfoProcedure,
			func(context.Context, *connect.Request[wqkvv1.GetNodeInfoRequest]) (*connect.Response[wqkvv1.NodeInfo], error) {
				return connect.NewResponse(&wqkvv1.NodeInfo{BootId: appliedIndex / 12}), nil
			}))
		mux.Handle("/", connect.NewServerStreamHandler(wqkvv1connect.SnapshotsReadShardProcedure,
			func(_ context.Context, _ *connect.Request[wqkvv1.ReadShardRequest], stream *connect.ServerStream[wqkvv1.ShardPart]) error {
				return stream.Send(&wqkvv1.ShardPart{AppliedIndex: appliedIndex})
			}))
		server := httptest.NewServer(mux)
		defer server.Close()
		choice.nodes, servers[server.URL] = append(choice.nodes, &placement.Node{Address: server.URL}), server
	}
	reader := shardReader{Source: &Source{
		Cluster: bulk.Cluster{RetryTimeout: time.Minute}, salvage: &Salvage{clusterMap: &placement.Map{}, shards: []salvageChoice{choice}},
		BuildClient: func(target identity.Target) (connect.HTTPClient, string) {
			return servers[target.Address].Client(), target.Address
		},
	}}
	var indexes []uint64
	requireNoError(t, reader.readShard(t.Context(), func(stream func(partVisitor) error) error {
		return stream(func(part *wqkvv1.ShardPart) error {
			indexes = append(indexes, part.AppliedIndex)
			return nil
		})
	}))
	if !slices.Equal(indexes, []uint64{9}) {
		t.Errorf("the copied parts have the indexes %v, expected 9", indexes)
	}
}
