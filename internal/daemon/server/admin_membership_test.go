package server

import (
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/router"
)

func loadMapFrom(t *testing.T, node *testNode) *placement.Map {
	t.Helper()
	client := router.New(router.Config{Endpoints: []string{node.address}})
	defer client.Close()
	clusterMap, err := client.LoadMap(t.Context())
	requireNoError(t, err)
	return clusterMap
}

func TestMembershipBuildsOnAMapThatTheSystemShardLost(t *testing.T) {
	nodes := startNodes(t, 7)
	initCluster(t, nodes[:5])
	mustCall(t, nodes[0].admin.AddNodes, &wqkvv1.AddNodesRequest{Addresses: []string{nodes[5].address}})
	// As after a rollback of the system shard, the nodes have a version that it lacks.
	lost, err := loadMapFrom(t, nodes[0]).DrainNode("n5")
	requireNoError(t, err)
	mustCall(t, nodes[0].admin.InstallMap, &wqkvv1.InstallMapRequest{EncodedMap: lost.Encode()})

	mustCall(t, nodes[0].admin.AddNodes, &wqkvv1.AddNodesRequest{Addresses: []string{nodes[6].address}})
	if current := loadMapFrom(t, nodes[0]); !hasState(current, "n7", placement.Active) || !hasState(current, "n5", placement.Draining) {
		t.Errorf("the map has the nodes %+v, expected n7 active and n5 draining", current.Nodes)
	}
}
