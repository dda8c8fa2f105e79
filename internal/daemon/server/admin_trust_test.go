package server

import (
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

// restartAloneWithoutMarker stops a new cluster, and starts n3 with a disk that stays unverified.
func restartAloneWithoutMarker(t *testing.T, version protocol.Version) *testNode {
	nodes := initCluster(t, startNodes(t, 5, func(config *Config) { config.MaxProtocolVersion = version }))
	waitUntil(t, "n3 has a replica", func() bool {
		return len(mustCall(t, nodes[2].admin.GetNodeStatus, &wqkvv1.GetNodeStatusRequest{}).Shards) > 0
	})
	for _, node := range nodes {
		node.stop()
	}
	config := nodes[2].config
	config.RuntimeDirectory = clustertest.CreateRuntimeDirectory(t)
	return startNode(t, config, nil)
}

func TestFencedDiskIsTrustedOnlyWithoutOriginal(t *testing.T) {
	node := restartAloneWithoutMarker(t, protocol.Version6)
	grant := &wqkvv1.GrantTrustRequest{Node: "n3", TrustId: 1, Rebooted: true, FencedNodes: []string{"n3"}}
	expectCallError(t, node.admin.GrantTrust, grant, connect.CodeFailedPrecondition, "--no-images")
	grant.NoImages = true
	mustCall(t, node.admin.GrantTrust, grant)
	mustCall(t, node.admin.GrantTrust, &wqkvv1.GrantTrustRequest{Node: "n3", TrustId: 1, Rebooted: true, FencedNodes: []string{"n2"}})
}

// No original has a shutdown record at version 5, and the command of commit cc1d362a cannot send no_images.
func TestFencedDiskIsTrustedAtVersion5(t *testing.T) {
	node := restartAloneWithoutMarker(t, protocol.Version5)
	mustCall(t, node.admin.GrantTrust, &wqkvv1.GrantTrustRequest{Node: "n3", TrustId: 1, FencedNodes: []string{"n3"}})
}
