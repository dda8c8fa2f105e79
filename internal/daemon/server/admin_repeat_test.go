package server

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/placement"
)

// mapAddress returns another address of node than that in the cluster map.
func mapAddress(t *testing.T, node *testNode) string {
	return startPortMapping(t, reserveAddress(t), node.address).Addr().String()
}

func TestRepeatedCallsIdentifyNodesByName(t *testing.T) {
	nodes := startNodes(t, 6)
	admin, request := initCluster(t, nodes[:5])[0].admin, buildInitRequest(nodes[:5])
	request.Addresses[1] = mapAddress(t, nodes[1])
	if response := mustCall(t, admin.Init, request); !response.Resumed || len(response.OmittedAddresses) > 0 {
		t.Errorf("a repeated init returned {%v}, expected it to confirm all nodes", response)
	}
	request.Addresses[1] = nodes[5].address
	expectCallError(t, admin.Init, request, connect.CodeAlreadyExists, "already initialized")

	mustCall(t, admin.ReplaceNode, &wqkvv1.ReplaceNodeRequest{Node: "n5", Address: nodes[5].address})
	waitUntil(t, "the new node has the map", func() bool { return mustCall(t, nodes[5].admin.GetNodeInfo, &wqkvv1.GetNodeInfoRequest{}).Initialized })
	address := mapAddress(t, nodes[5])
	for _, response := range []*wqkvv1.MembershipResponse{
		mustCall(t, admin.ReplaceNode, &wqkvv1.ReplaceNodeRequest{Node: "n5", Address: address}),
		mustCall(t, admin.AddNodes, &wqkvv1.AddNodesRequest{Addresses: []string{address}}),
	} {
		if !slices.Equal(response.JoiningNodes, []string{"n6"}) {
			t.Errorf("a repeated call returned {%v}, expected the joining node n6", response)
		}
	}
	duplicate := startNode(t, buildTestConfig(t, "n6"), nil)
	expectCallError(t, admin.AddNodes, &wqkvv1.AddNodesRequest{Addresses: []string{duplicate.address}}, connect.CodeInvalidArgument, "already in use")
}

func TestInitRefusesEmptyNodeWithNameOfMember(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5))
	duplicate, request := startNode(t, buildTestConfig(t, "n2"), nil), buildInitRequest(nodes)
	mustCall(t, duplicate.admin.GetNodeInfo, &wqkvv1.GetNodeInfoRequest{})
	request.Addresses[1] = duplicate.address
	expectCallError(t, nodes[0].admin.Init, request, connect.CodeAlreadyExists, "already initialized")
	if mustCall(t, duplicate.admin.GetNodeInfo, &wqkvv1.GetNodeInfoRequest{}).Initialized {
		t.Error("the empty node has received the map")
	}
}

func buildMapOfNodes(t *testing.T, nodes []*testNode, shardCount uint32) *placement.Map {
	var members []placement.Node
	for _, node := range nodes {
		members = append(members, placement.Node{Name: node.config.Name, Address: node.address, InitBootID: mustCall(t, node.admin.GetNodeInfo, &wqkvv1.GetNodeInfoRequest{}).BootId})
	}
	clusterMap, err := buildInitialMap(nodes[0].config.ClusterName, &wqkvv1.ClusterSettings{ReplicaCount: 5, ShardCount: shardCount}, members, placement.DefaultCellSize, protocol.Latest)
	requireNoError(t, err)
	return clusterMap
}

func TestShardsStartFromAFirstMapWithAChangedAddress(t *testing.T) {
	nodes := startNodes(t, 5)
	moved, err := buildMapOfNodes(t, nodes, testShardCount).MoveNode("n1", mapAddress(t, nodes[0]))
	requireNoError(t, err)
	mustCall(t, nodes[0].admin.InstallMap, &wqkvv1.InstallMapRequest{EncodedMap: moved.Encode()})
	waitForStatus(t, nodes[0], "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)

	// Another process must not create them again.
	for _, node := range nodes {
		node.stop()
	}
	wiped := startNode(t, buildTestConfig(t, "n2"), nil)
	mustCall(t, wiped.admin.AdmitNode, &wqkvv1.AdmitNodeRequest{ClusterId: moved.ClusterID})
	mustCall(t, wiped.admin.InstallMap, &wqkvv1.InstallMapRequest{EncodedMap: moved.Encode()})
	if count := mustCall(t, wiped.admin.GetNodeStatus, &wqkvv1.GetNodeStatusRequest{}).ReplicaCount; count != 0 {
		t.Errorf("a wiped node created %d replicas, expected 0", count)
	}
}

func TestInitIsRepeatableAfterTheFirstMapWasNotSaved(t *testing.T) {
	nodes := startNodes(t, 5)
	restoreDirectory := blockFirstMap(t, nodes[0])
	expectCallError(t, nodes[1].admin.Init, buildInitRequest(nodes), connect.CodeFailedPrecondition, "save cluster map version 1")
	nodes[0] = restoreDirectory()
	initCluster(t, nodes)
}

func TestReweightRefusesOmittedMember(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5))
	request := &wqkvv1.ReweightRequest{Target: &wqkvv1.ReweightRequest_Shard{Shard: 1}}
	for _, node := range nodes[:4] {
		request.Members = append(request.Members, &wqkvv1.Member{Node: node.config.Name, Votes: 1})
	}
	expectCallError(t, nodes[0].admin.Reweight, request, connect.CodeInvalidArgument, "member n5 is not listed")
}

func TestNodeIsRemovedBeforeTheRestore(t *testing.T) {
	nodes := startNodes(t, 6)
	admin, request := nodes[0].admin, buildInitRequest(nodes)
	request.Settings.ForRestore = true
	mustCall(t, admin.Init, request)
	waitForStatus(t, nodes[0], "all data shards wait for the restore", func(status *wqkvv1.ClusterStatus) bool { return len(status.ShardsRestoring) == testShardCount })
	waitUntil(t, "the node is removed", func() bool { return mustCall(t, admin.RemoveNode, &wqkvv1.RemoveNodeRequest{Node: "n6"}).Done })
	if shard := mustCall(t, admin.ShowShard, &wqkvv1.ShowShardRequest{Target: &wqkvv1.ShowShardRequest_Shard{Shard: 1}}); shard.Serving || !shard.Restoring {
		t.Errorf("the shard is {%v}, expected it to be restoring and not serving", shard)
	}
}

func TestAddNodesReconnectsAMemberThatKnowsNoCurrentAddress(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5))
	nodes[0].stop()
	for index := 1; index < len(nodes); index++ {
		nodes[index] = restartAtNewPort(t, nodes[index])
		waitForReadiness(t, nodes[index], "ok")
	}
	returned := restartAtNewPort(t, nodes[0])
	waitForReadiness(t, returned, "no peer accepts this node")
	mustCall(t, nodes[1].admin.AddNodes, &wqkvv1.AddNodesRequest{Addresses: []string{returned.address}})
	waitForReadiness(t, returned, "ok")
}

func TestAddNodesReconnectsAClusterWhoseAddressesAllChanged(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5))
	expected := putKeys(t, nodes[0], 8)
	for _, node := range nodes {
		node.stop()
	}
	for index := range nodes {
		nodes[index] = restartAtNewPort(t, nodes[index])
	}
	waitUntil(t, "AddNodes succeeds", func() bool {
		_, err := nodes[0].admin.AddNodes(t.Context(), connect.NewRequest(&wqkvv1.AddNodesRequest{Addresses: buildInitRequest(nodes).Addresses}))
		return err == nil
	})
	for _, node := range nodes {
		waitForReadiness(t, node, "ok")
	}
	if actual := scanKeys(t, nodes[0], ""); !maps.Equal(actual, expected) {
		t.Errorf("the keys are %v, expected %v", actual, expected)
	}
}

func restartAtNewPort(t *testing.T, node *testNode) *testNode {
	node.stop()
	config := node.config
	config.ListenAddress = reserveAddress(t)
	return startNode(t, config, nil)
}

func TestNodeReturnsToItsAddressAfterAnInterruptedMove(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5))
	waitUntil(t, "the node has recorded its address", func() bool {
		_, err := os.Stat(filepath.Join(nodes[0].config.DataDirectory, localAddressFileName))
		return err == nil
	})
	// A process that was killed at once has committed another address.
	unreachable := httptest.NewServer(http.NotFoundHandler())
	defer unreachable.Close()
	moved, err := loadMapFrom(t, nodes[1]).MoveNode("n1", unreachable.Listener.Addr().String())
	requireNoError(t, err)
	mustCall(t, nodes[1].admin.InstallMap, &wqkvv1.InstallMapRequest{EncodedMap: moved.Encode()})
	waitUntil(t, "the map has the node's address again", func() bool { return loadMapFrom(t, nodes[1]).FindNodeByName("n1").Address == nodes[0].address })
}
