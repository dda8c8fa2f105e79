package server

import (
	"strconv"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestInitRepeatsAfterChangeOfSettings(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5))
	values := map[string]string{"read_only": "false", "rebuild_delay": "1h", "max_concurrent_moves": "1"}
	mustCall(t, nodes[1].admin.SetSettings, &wqkvv1.SetSettingsRequest{Values: values})
	if response := mustCall(t, nodes[0].admin.Init, buildInitRequest(nodes)); !response.Resumed {
		t.Errorf("the repeat of Init returned %v, expected resumed", response)
	}
}

func TestSettingsAreInEffectOnEveryShardBesideADeadNode(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5))
	waitForStatus(t, nodes[0], "every shard has its margin", func(status *wqkvv1.ClusterStatus) bool {
		return status.AllShardsServing && len(status.ShardsBelowMargin) == 0
	})
	nodes[4].stop()
	mustCall(t, nodes[0].admin.SetSettings, &wqkvv1.SetSettingsRequest{Values: map[string]string{"read_only": "true"}})
	for index := range 20 {
		expectCallError(t, nodes[1].kv.Put, buildOverwrite(strconv.Itoa(index), "1"), connect.CodeUnavailable, "read_only")
	}
}
