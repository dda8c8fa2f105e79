package server

import (
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestInitRepeatsAfterChangeOfSettings(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5))
	values := map[string]string{"api_version": "4", "rebuild_delay": "1h", "max_concurrent_moves": "1"}
	mustCall(t, nodes[1].admin.SetSettings, &wqkvv1.SetSettingsRequest{Values: values})
	if response := mustCall(t, nodes[0].admin.Init, buildInitRequest(nodes)); !response.Resumed {
		t.Errorf("the repeat of Init returned %v, expected resumed", response)
	}
}
