package cli

import (
	"context"
	"math"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
)

// unsteadyCluster has one node down, and at every status another shard that does not serve.
type unsteadyCluster struct {
	wqkvv1connect.UnimplementedAdminHandler
	statusCount atomic.Uint32
}

func (*unsteadyCluster) GetNodeInfo(context.Context, *connect.Request[wqkvv1.GetNodeInfoRequest]) (*connect.Response[wqkvv1.NodeInfo], error) {
	return connect.NewResponse(&wqkvv1.NodeInfo{}), nil
}

func (*unsteadyCluster) Init(_ context.Context, request *connect.Request[wqkvv1.InitRequest]) (*connect.Response[wqkvv1.InitResponse], error) {
	return connect.NewResponse(&wqkvv1.InitResponse{OmittedAddresses: map[string]string{request.Msg.Addresses[0]: "no answer"}}), nil
}

func (c *unsteadyCluster) GetClusterStatus(context.Context, *connect.Request[wqkvv1.GetClusterStatusRequest]) (*connect.Response[wqkvv1.ClusterStatus], error) {
	// Shard 1 starts to serve at the third status.
	status := &wqkvv1.ClusterStatus{Nodes: []*wqkvv1.NodeSummary{{Name: "n7", Health: "down"}}, ShardsNotServing: []uint32{1, 1 + c.statusCount.Add(1)}}
	if c.statusCount.Load() >= 3 {
		status.ShardsNotServing = status.ShardsNotServing[1:]
	}
	return connect.NewResponse(status), nil
}

func TestInitWaitsForEachShardOnceAndNamesTheRest(t *testing.T) {
	cluster := &unsteadyCluster{}
	_, handler := wqkvv1connect.NewAdminHandler(cluster)
	running, stopped := httptest.NewServer(handler), httptest.NewServer(handler)
	defer running.Close()
	stopped.Close()
	output := runCommand(t, 0, "init", stopped.URL, running.URL)
	requireSubstring(t, output.stderr, stopped.Listener.Addr().String()+" is not in the cluster")
	requireSubstring(t, output.stderr, "node n7 is down")
	if count := cluster.statusCount.Load(); count != 3 {
		t.Errorf("init asked for %d statuses, expected 3", count)
	}
}

// handoverCluster has another shard without a leader in each of its first handoverCount statuses.
type handoverCluster struct {
	unsteadyCluster
	handoverCount uint32
}

func (c *handoverCluster) GetClusterStatus(context.Context, *connect.Request[wqkvv1.GetClusterStatusRequest]) (*connect.Response[wqkvv1.ClusterStatus], error) {
	status := &wqkvv1.ClusterStatus{Nodes: []*wqkvv1.NodeSummary{{Zone: "a"}, {Zone: "b"}}, HasCriticalZones: true}
	if count := c.statusCount.Add(1); count <= c.handoverCount {
		status.ShardsNotServing = []uint32{count}
	}
	return connect.NewResponse(status), nil
}

func TestInitJudgesZonesAfterAHandover(t *testing.T) {
	for handoverCount, expected := range map[uint32]string{
		2:              "Every shard survives the loss of any one zone",
		math.MaxUint32: "is unknown for the 1 shards that do not serve",
	} {
		_, handler := wqkvv1connect.NewAdminHandler(&handoverCluster{handoverCount: handoverCount})
		running, stopped := httptest.NewServer(handler), httptest.NewServer(handler)
		t.Cleanup(running.Close)
		stopped.Close()
		requireSubstring(t, runCommand(t, 0, "init", stopped.URL, running.URL).stdout, expected)
	}
}
