package cli

import (
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestMembershipChangeWaitsOnlyForJoiningNodes(t *testing.T) {
	status := &wqkvv1.ClusterStatus{MapVersion: 2, AllShardsServing: true, Nodes: []*wqkvv1.NodeSummary{
		{Name: "n1", Address: "n1:1", Health: "down"}, {Name: "n2", Address: "n2:1", Health: "healthy"},
	}}
	if remaining := describeRemainingMoves(status, 2, []string{"n2:1"}); remaining != "" {
		t.Errorf("adding n2 reports %q, expected it to be done", remaining)
	}
	requireSubstring(t, describeRemainingMoves(status, 2, []string{"n1:1"}), "n1, which is down")
}
