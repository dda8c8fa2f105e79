package server

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

// startClusterWithArchive returns five nodes that all have the same fileCount files of one shard.
func startClusterWithArchive(t *testing.T, fileCount uint64) []*testNode {
	nodes := startNodes(t, 5, func(config *Config) {
		config.Engine.Archive.TailBytes = 1
		config.Engine.Mechanisms.MoveVotes = false
	})
	initCluster(t, nodes)
	for index := range fileCount {
		mustCall(t, nodes[0].kv.Add, &wqkvv1.AddRequest{Key: "account", Delta: new(int64(1)), Create: true, IdempotencyKey: fmt.Sprint(index)})
		waitForStatus(t, nodes[0], "every node has the new file", func(status *wqkvv1.ClusterStatus) bool {
			return !slices.ContainsFunc(status.Nodes, func(node *wqkvv1.NodeSummary) bool {
				return node.Archive.GetFileCount() <= index || node.Archive.GetMissingCount() > 0
			})
		})
	}
	return nodes
}

func truncateArchiveFiles(t *testing.T, dataDirectory string) {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "archive", "*"))
	requireNoError(t, err)
	for _, path := range paths {
		requireNoError(t, os.Truncate(path, 0))
	}
}

func TestNodeWithoutItsArchiveFilesIsNotRecovered(t *testing.T) {
	nodes := startClusterWithArchive(t, 3)
	for index := 3; index < len(nodes); index++ {
		config := nodes[index].config
		nodes[index].stop()
		requireNoError(t, os.RemoveAll(filepath.Join(config.DataDirectory, "archive")))
		// The node fetches one old file, and the next only after hours.
		config.Engine.Archive.CopyBytesPerSecond = 1
		nodes[index] = startNode(t, config, nil)
	}
	fetching := nodes[4]
	waitUntil(t, "/startupz names the files", func() bool {
		statusCode, body := fetching.sendHTTP(t, "/startupz", "", nil)
		if statusCode == http.StatusOK {
			t.Fatal("/startupz passed while the node lacked archive files")
		}
		return strings.Contains(body, "archive files have not arrived")
	})
	waitUntil(t, "only the files keep a shard below its margin", func() bool {
		status := mustCall(t, nodes[0].admin.GetClusterStatus, &wqkvv1.GetClusterStatusRequest{IncludeShards: true})
		isRecovering := func(node *wqkvv1.NodeSummary) bool { return node.StatusError != "" || node.RecoveringCount > 0 }
		if len(status.ShardsBelowMargin) != 1 || slices.ContainsFunc(status.Nodes, isRecovering) {
			return false
		}
		shard := status.Shards[status.ShardsBelowMargin[0]]
		return len(shard.Ready) == 3 && len(shard.IncompleteMembers) == 2 && clusterstatus.CheckMaintenance(status, nil) != nil
	})

	config := fetching.config
	fetching.stop()
	truncateArchiveFiles(t, config.DataDirectory)
	config.Engine.Archive.CopyBytesPerSecond = 1 << 30
	repaired := startNode(t, config, nil)
	waitUntil(t, "/startupz passes", func() bool {
		statusCode, _ := repaired.sendHTTP(t, "/startupz", "", nil)
		return statusCode == http.StatusOK
	})
	paths, err := filepath.Glob(filepath.Join(config.DataDirectory, "archive", "*-"+strings.Repeat("?", 64)))
	requireNoError(t, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil || info.Size() == 0 {
			t.Errorf("/startupz passed while %s was empty; error %v", path, err)
		}
	}
}

// countListedFiles waits until node has found the files on its disk.
func countListedFiles(t *testing.T, node *testNode) uint64 {
	var status *wqkvv1.NodeStatus
	waitUntil(t, "the node has the map and has listed its files", func() bool {
		status = mustCall(t, node.admin.GetNodeStatus, &wqkvv1.GetNodeStatusRequest{})
		return status.Info.GetInitialized() && len(status.Shards) > 0 && !slices.ContainsFunc(status.Shards, (*wqkvv1.ShardStatus).GetListingArchive)
	})
	return status.Archive.GetFileCount()
}

func TestClearLostStateRefusesCopiesWithoutArchive(t *testing.T) {
	for name, keepsOneArchive := range map[string]bool{"no complete copy": false, "one complete copy": true} {
		t.Run(name, func(t *testing.T) {
			nodes := startClusterWithArchive(t, 3)
			for _, node := range nodes {
				node.stop()
			}
			// A node that stops before it has saved its commit index restarts with an older catalog.
			newestIndex := 0
			for index, node := range nodes {
				original := node.config.DataDirectory
				node.config.DataDirectory = filepath.Join(t.TempDir(), "copy")
				requireNoError(t, os.CopyFS(node.config.DataDirectory, os.DirFS(original)))
				nodes[index] = startCopy(t, node.config)
				if countListedFiles(t, nodes[index]) > countListedFiles(t, nodes[newestIndex]) {
					newestIndex = index
				}
			}
			for index, node := range nodes {
				if index != newestIndex || !keepsOneArchive {
					node.stop()
					truncateArchiveFiles(t, node.config.DataDirectory)
					nodes[index] = startCopy(t, node.config)
					countListedFiles(t, nodes[index])
				}
			}
			admin := nodes[newestIndex].admin
			if keepsOneArchive {
				waitUntil(t, "the nodes have heard their witnesses", func() bool {
					return !slices.ContainsFunc(nodes, func(node *testNode) bool {
						return mustCall(t, node.admin.GetNodeStatus, &wqkvv1.GetNodeStatusRequest{}).AwaitsWitnesses
					})
				})
				mustCall(t, admin.ClearLostState, &wqkvv1.ClearLostStateRequest{AllNodes: true})
				return
			}
			for _, request := range []*wqkvv1.ClearLostStateRequest{{AllNodes: true}, {Node: nodes[newestIndex].config.Name}} {
				expectCallError(t, admin.ClearLostState, request, connect.CodeFailedPrecondition, "no node has all archive files")
			}
			mustCall(t, admin.ClearLostState, &wqkvv1.ClearLostStateRequest{AllNodes: true, AcceptDamage: true})
		})
	}
}
