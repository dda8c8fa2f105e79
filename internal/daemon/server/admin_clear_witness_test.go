package server

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func copyDataDirectory(t *testing.T, config Config) Config {
	original := config.DataDirectory
	config.DataDirectory = filepath.Join(t.TempDir(), "copy")
	requireNoError(t, os.CopyFS(config.DataDirectory, os.DirFS(original)))
	return config
}

// The copies of n1 and n2 are intact but old, which only their peers can tell.
func TestClearLostStateRefusesCopiesBehindTheirWitnesses(t *testing.T) {
	nodes, originals, oldCopies := initCluster(t, startNodes(t, 5)), make([]Config, 5), make([]Config, 2)
	for index := range oldCopies {
		nodes[index].stop()
		oldCopies[index] = copyDataDirectory(t, nodes[index].config)
		nodes[index] = startNode(t, nodes[index].config, nil)
		waitUntil(t, "the node has recovered", func() bool {
			return mustCall(t, nodes[index].admin.GetNodeStatus, &wqkvv1.GetNodeStatusRequest{}).RecoveringCount == 0
		})
	}
	// With two nodes stopped, n3 stores this write after it has heard the new flush numbers of n1 and n2.
	nodes[3].stop()
	nodes[4].stop()
	for _, value := range []string{"first", "second", "saved"} {
		mustCall(t, nodes[2].kv.Put, buildOverwrite("k", value))
	}
	for index, node := range nodes {
		node.stop()
		originals[index] = node.config
	}
	request := &wqkvv1.ClearLostStateRequest{AllNodes: true}
	configs := append(oldCopies, copyDataDirectory(t, originals[2]), copyDataDirectory(t, originals[3]), copyDataDirectory(t, originals[4]))
	for index, config := range configs {
		nodes[index] = startCopy(t, config)
	}
	expectCallError(t, nodes[2].admin.ClearLostState, request, connect.CodeFailedPrecondition, "no node was cleared")
	expectCallError(t, nodes[2].admin.ClearLostState, &wqkvv1.ClearLostStateRequest{Node: "n1"}, connect.CodeFailedPrecondition, "--accept-damage")
	for index, config := range oldCopies {
		waitUntil(t, "the damage is recorded", func() bool {
			_, err := os.Stat(filepath.Join(config.DataDirectory, "damaged"))
			return err == nil
		})
		nodes[index].stop()
		nodes[index] = startCopy(t, copyDataDirectory(t, originals[index]))
	}
	mustCall(t, nodes[2].admin.ClearLostState, request)
	waitForStatus(t, nodes[2], "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)
	if entry := mustCall(t, nodes[2].kv.Get, &wqkvv1.GetRequest{Key: "k"}); string(entry.GetValue()) != "saved" {
		t.Errorf("read %v, expected the saved value", entry)
	}
}

// n3 answers the command, but its frames, which could show another copy to be old, do not arrive.
func TestClearLostStateOfAllNodesRequiresAllWitnesses(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5))
	mustCall(t, nodes[0].kv.Put, buildOverwrite("k", "saved"))
	for _, node := range nodes {
		node.stop()
	}
	nodes[2] = startCopy(t, copyDataDirectory(t, nodes[2].config))
	mustCall(t, nodes[2].admin.SetFault, &wqkvv1.SetFaultRequest{DropTo: []string{"n1"}})
	for _, index := range []int{0, 1, 3, 4} {
		nodes[index] = startCopy(t, copyDataDirectory(t, nodes[index].config))
	}
	request := &wqkvv1.ClearLostStateRequest{AllNodes: true}
	expectCallError(t, nodes[3].admin.ClearLostState, request, connect.CodeUnavailable, "have not heard from all of their peers")
	mustCall(t, nodes[2].admin.SetFault, &wqkvv1.SetFaultRequest{})
	waitUntil(t, "all nodes have heard their witnesses", func() bool {
		return !slices.ContainsFunc(nodes, func(node *testNode) bool {
			return mustCall(t, node.admin.GetNodeStatus, &wqkvv1.GetNodeStatusRequest{}).AwaitsWitnesses
		})
	})
	mustCall(t, nodes[3].admin.ClearLostState, request)
	waitForStatus(t, nodes[3], "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)
}
