package server

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
)

func buildMapOfInfos(t *testing.T, infos []*wqkvv1.NodeInfo, addresses []string, config placement.Config) *placement.Map {
	t.Helper()
	var nodes []placement.Node
	for index, info := range infos {
		nodes = append(nodes, placement.Node{Name: info.Name, Address: addresses[index]})
	}
	clusterMap, err := placement.NewMap(config, nodes)
	requireNoError(t, err)
	return clusterMap
}

func TestLinkMemoryBoundsTheLayout(t *testing.T) {
	for _, test := range []struct {
		nodeCount, cellSize, shardCount int
		memoryLimitMiB                  int64
		isRefused                       bool
	}{
		{7, 15, 2400, 4096, true},
		{7, 15, 2400, 8192, false},
		{63, 9, 2400, 800, false},
		{300, 15, 2400, 256, false},
		{7, 15, 128, 16, false},
		{7, 15, 2400, 0, false}, // an earlier release reports no limit
	} {
		var infos []*wqkvv1.NodeInfo
		var addresses []string
		for index := range test.nodeCount {
			infos = append(infos, &wqkvv1.NodeInfo{Name: fmt.Sprint("n", index), MemoryLimitBytes: test.memoryLimitMiB << 20})
			addresses = append(addresses, fmt.Sprint("host:", index+1))
		}
		clusterMap := buildMapOfInfos(t, infos, addresses, placement.Config{ShardCount: test.shardCount, Settings: placement.Settings{CellSize: test.cellSize}})
		if _, err := checkInitialLinkMemory(clusterMap, infos, false); (err != nil) != test.isRefused {
			t.Errorf("%+v: got the error %v", test, err)
		}
		if warning, err := checkInitialLinkMemory(clusterMap, infos, true); err != nil || (warning != "") != test.isRefused {
			t.Errorf("%+v with permission: got the warning %q and the error %v", test, warning, err)
		}
	}
}

func TestLinkMemoryIsJudgedByTheLimitsThatNodesReport(t *testing.T) {
	nodes := startNodes(t, 6, func(config *Config) { config.MemoryLimitBytes = 64 << 30 })
	request := buildInitRequest(nodes[:5])
	request.Settings.ShardCount = 16_000
	expectCallError(t, nodes[0].admin.Init, request, connect.CodeInvalidArgument, "at most about 6768 shards")

	// 7,000 shards fit on six nodes and not on five. They are too many to run here, so the nodes stay empty.
	var infos []*wqkvv1.NodeInfo
	for _, node := range nodes {
		infos = append(infos, mustCall(t, node.admin.GetNodeInfo, &wqkvv1.GetNodeInfoRequest{}))
	}
	current := buildMapOfInfos(t, infos, buildInitRequest(nodes).Addresses, placement.Config{ShardCount: 7000, Settings: placement.Settings{ReplicaCount: 5}})
	if excess := findLinkExcess(current, infos); excess != nil {
		t.Fatalf("six nodes have the excess %+v, expected none", excess)
	}
	next, err := current.DrainNode("n6")
	requireNoError(t, err)
	fetchInfos := func(growingNodes []placement.Node) []*wqkvv1.NodeInfo { return infos[:len(growingNodes)] }
	if _, err := checkDepartureLinkMemory(current, next, fetchInfos, func() bool { return false }); err == nil {
		t.Error("the drain was accepted, expected a refusal")
	}
	if warning, err := checkDepartureLinkMemory(current, next, fetchInfos, func() bool { return true }); err != nil || !strings.Contains(warning, "7009 MiB") {
		t.Errorf("with permission, got the warning %q and the error %v, expected a warning of 7009 MiB", warning, err)
	}
}
