package server

import (
	"maps"
	"net/http"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestRollingRestartKeepsData(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5))
	expected := putKeys(t, nodes[0], 20)
	for index, old := range nodes {
		old.stop()
		key := "written while " + old.config.Name + " was stopped"
		expected[key] = "1"
		mustCall(t, nodes[(index+1)%len(nodes)].kv.Put, buildOverwrite(key, "1"))

		nodes[index] = startNode(t, old.config, nil)
		waitUntil(t, old.config.Name+" is ready", func() bool {
			statusCode, _ := nodes[index].sendHTTP(t, "/readyz", "", nil)
			return statusCode == http.StatusOK
		})
		if status := mustCall(t, nodes[index].admin.GetNodeStatus, &wqkvv1.GetNodeStatusRequest{}); status.RecoveringCount > 0 {
			t.Errorf("%s is ready with %d recovering replicas", old.config.Name, status.RecoveringCount)
		}
	}
	if actual := scanKeys(t, nodes[0], ""); !maps.Equal(actual, expected) {
		t.Errorf("scan returned %v, expected %v", actual, expected)
	}
}
