package server

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// startIncompleteCopies moves a cluster of five nodes by copy. The first incompleteCount copies lack the files that match pattern.
func startIncompleteCopies(t *testing.T, pattern string, incompleteCount int) []*testNode {
	nodes := initCluster(t, startNodes(t, 5, func(config *Config) {
		config.Engine.MinLogBytes, config.Engine.Mechanisms.MoveVotes = 256<<10, false
	}))
	listFiles := func(node *testNode) []string {
		paths, err := filepath.Glob(filepath.Join(node.config.DataDirectory, pattern))
		requireNoError(t, err)
		return paths
	}
	mustCall(t, nodes[0].kv.Put, buildOverwrite("saved", "value"))
	for _, node := range nodes {
		waitUntil(t, "a file matches "+pattern, func() bool {
			mustCall(t, nodes[0].kv.Put, buildOverwrite("padding", string(make([]byte, 32<<10))))
			return len(listFiles(node)) > 0
		})
	}
	for _, node := range nodes {
		node.stop()
	}
	for index, node := range nodes {
		original := node.config.DataDirectory
		node.config.DataDirectory = filepath.Join(t.TempDir(), "copy")
		requireNoError(t, os.CopyFS(node.config.DataDirectory, os.DirFS(original)))
		for _, path := range listFiles(node) {
			if index < incompleteCount {
				requireNoError(t, os.Remove(path))
			}
		}
		nodes[index] = startCopy(t, node.config)
	}
	waitForMaps(t, nodes, 1)
	return nodes
}

func waitForMaps(t *testing.T, nodes []*testNode, minVersion uint64) {
	for _, node := range nodes {
		waitUntil(t, "the node has the map", func() bool {
			return mustCall(t, node.admin.GetNodeInfo, &wqkvv1.GetNodeInfoRequest{}).MapVersion >= minVersion
		})
	}
}

func TestClearLostStateWithThreeIncompleteCopies(t *testing.T) {
	for name, pattern := range map[string]string{"no manifest": "manifest", "no checkpoints": "checkpoint-*", "no log": "log-*", "empty": "*"} {
		t.Run(name, func(t *testing.T) {
			intact := startIncompleteCopies(t, pattern, 3)[4]
			expectCallError(t, intact.admin.ClearLostState, &wqkvv1.ClearLostStateRequest{AllNodes: true}, connect.CodeFailedPrecondition, "no node was cleared")
			mustCall(t, intact.admin.ClearLostState, &wqkvv1.ClearLostStateRequest{AllNodes: true, AcceptDamage: true})
			waitForStatus(t, intact, "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)
			if entry := mustCall(t, intact.kv.Get, &wqkvv1.GetRequest{Key: "saved"}); string(entry.GetValue()) != "value" {
				t.Errorf("read %v, expected the saved value", entry)
			}
		})
	}
}

func TestClearLostStateRefusesShardWithoutReplica(t *testing.T) {
	statuses := []*wqkvv1.NodeStatus{{Info: &wqkvv1.NodeInfo{Name: "n1"}, Shards: []*wqkvv1.ShardStatus{{Shard: 0}}}}
	if err := checkReplicasExist(2, statuses, true); err == nil || !strings.Contains(err.Error(), "no node has data of shard 1") {
		t.Errorf("the check returned %v, expected a refusal for shard 1", err)
	}
}
