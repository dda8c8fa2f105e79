package server

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestInitLeavesOutOneSilentAddressInFifty(t *testing.T) {
	nodes := startNodes(t, nodesPerOmission)
	admin, request, late := nodes[1].admin, buildInitRequest(nodes), nodes[0]
	late.stop()
	expectCallError(t, admin.Init, buildInitRequest(nodes[:nodesPerOmission-1]), connect.CodeUnavailable, late.address)

	expectOmission := func(isResumed bool, expectedReason string) {
		t.Helper()
		response := mustCall(t, admin.Init, request)
		if response.Resumed != isResumed || int(response.NodeCount) != len(nodes)-1 || !strings.Contains(response.OmittedAddresses[late.address], expectedReason) {
			t.Fatalf("init returned {%v}, expected it to leave out only %s, with the reason %q", response, late.address, expectedReason)
		}
	}
	expectOmission(false, late.address)
	waitForStatus(t, nodes[1], "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)
	startNode(t, late.config, nil)
	expectOmission(true, "did not answer when the cluster was created")

	mustCall(t, admin.AddNodes, &wqkvv1.AddNodesRequest{Addresses: []string{late.address}})
	if response := mustCall(t, admin.Init, request); int(response.NodeCount) != len(nodes) || len(response.OmittedAddresses) != 0 {
		t.Errorf("init returned {%v} after the node was added, expected all nodes", response)
	}
}
