package cli

import (
	"context"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

// laggingCluster has one shard of five replicas, two of which are not ready in its first laggingStatusCount statuses.
type laggingCluster struct {
	wqkvv1connect.UnimplementedAdminHandler
	laggingStatusCount int32
	laggingHealth      string
	statusCount        atomic.Int32
}

func (*laggingCluster) GetNodeInfo(context.Context, *connect.Request[wqkvv1.GetNodeInfoRequest]) (*connect.Response[wqkvv1.NodeInfo], error) {
	return connect.NewResponse(&wqkvv1.NodeInfo{Initialized: true}), nil
}

func (c *laggingCluster) GetClusterStatus(context.Context, *connect.Request[wqkvv1.GetClusterStatusRequest]) (*connect.Response[wqkvv1.ClusterStatus], error) {
	shard := &wqkvv1.ShardStatus{Serving: true, WriteThreshold: 3}
	status := &wqkvv1.ClusterStatus{AllShardsServing: true, Settings: &wqkvv1.ClusterSettings{ReplicaCount: 5}, Shards: []*wqkvv1.ShardStatus{shard}}
	isLagging := c.statusCount.Add(1) <= c.laggingStatusCount
	for index, name := range []string{"n1", "n2", "n3", "n4", "n5"} {
		node := &wqkvv1.NodeSummary{Name: name, Health: clusterstatus.Healthy}
		if isLagging && index < 2 {
			node.Health = c.laggingHealth
		} else {
			shard.Ready = append(shard.Ready, name)
		}
		status.Nodes, shard.Members = append(status.Nodes, node), append(shard.Members, &wqkvv1.Member{Node: name, Votes: 1})
	}
	return connect.NewResponse(status), nil
}

func TestStatusCheckWaitsOnlyForReplicasOnHealthyNodes(t *testing.T) {
	for name, test := range map[string]struct {
		cluster          *laggingCluster
		timeout          string
		expectedExitCode int
	}{
		"the lag ends":       {&laggingCluster{laggingStatusCount: 1, laggingHealth: clusterstatus.Healthy}, "1m", exitSuccess},
		"the lag lasts":      {&laggingCluster{laggingStatusCount: 1000, laggingHealth: clusterstatus.Healthy}, "1s", exitUnavailable},
		"the nodes are down": {&laggingCluster{laggingStatusCount: 1, laggingHealth: clusterstatus.Down}, "1m", exitUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			_, handler := wqkvv1connect.NewAdminHandler(test.cluster)
			server := httptest.NewServer(handler)
			defer server.Close()
			runCommand(t, test.expectedExitCode, "status", "--check", "--endpoints", server.Listener.Addr().String(), "--timeout", test.timeout)
		})
	}
}

func TestUnavailableFilesShowTheirContent(t *testing.T) {
	var output strings.Builder
	printUnavailableFiles(&output, []*wqkvv1.UnavailableFile{{Name: "aa", Shard: 1}, {Name: "bb", Shard: 2, IsHistory: true}})
	for _, expected := range []string{"SHARD\tCONTENT\t", "aa\t1\toutcomes\t", "bb\t2\thistory\t"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the table lacks %q:\n%s", expected, output.String())
		}
	}
}
