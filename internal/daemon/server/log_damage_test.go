package server

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestClearLostStateRefusesDamagedLogsAlsoAfterARestart(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5))
	for range 30 {
		mustCall(t, nodes[0].kv.Put, buildOverwrite("k", string(make([]byte, 4096))))
	}
	for round := range 2 {
		for _, node := range nodes {
			node.stop()
		}
		for index, node := range nodes {
			if round == 0 {
				requireNoError(t, os.Truncate(filepath.Join(node.config.DataDirectory, "log-0000000000000000"), 16*4096))
			}
			nodes[index] = startNode(t, node.config, nil)
		}
		waitUntil(t, "the status reports the damage", func() bool {
			status := mustCall(t, nodes[0].admin.GetClusterStatus, &wqkvv1.GetClusterStatusRequest{IncludeEvents: true})
			return slices.ContainsFunc(status.Events, func(event *wqkvv1.Event) bool { return event.Kind == "disk_damaged" })
		})
		expectCallError(t, nodes[0].admin.ClearLostState, &wqkvv1.ClearLostStateRequest{AllNodes: true}, connect.CodeFailedPrecondition, "--accept-damage")
	}
	mustCall(t, nodes[0].admin.ClearLostState, &wqkvv1.ClearLostStateRequest{AllNodes: true, AcceptDamage: true})
	waitUntil(t, "the damage is forgotten", func() bool {
		_, err := os.Stat(filepath.Join(nodes[0].config.DataDirectory, "damaged"))
		return errors.Is(err, fs.ErrNotExist)
	})
}

func TestNodeThatCannotRecordDamageStartsAndStillRefusesAfterARestart(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5))
	for range 30 {
		mustCall(t, nodes[0].kv.Put, buildOverwrite("k", string(make([]byte, 4096))))
	}
	for round := range 2 {
		for _, node := range nodes {
			node.stop()
		}
		for index, node := range nodes {
			if round == 0 {
				requireNoError(t, os.Truncate(filepath.Join(node.config.DataDirectory, "log-0000000000000000"), 16*4096))
				// A dangling link makes the creation fail, as a full disk does.
				requireNoError(t, os.Symlink("missing/target", filepath.Join(node.config.DataDirectory, "damaged")))
			}
			nodes[index] = startNode(t, node.config, nil)
		}
		for _, node := range nodes {
			waitUntil(t, "ClearLostState is refused", func() bool {
				_, err := node.admin.ClearLostState(t.Context(), connect.NewRequest(&wqkvv1.ClearLostStateRequest{AllNodes: true}))
				return connect.CodeOf(err) == connect.CodeFailedPrecondition && strings.Contains(err.Error(), "--accept-damage")
			})
		}
	}
	for _, node := range nodes {
		path := filepath.Join(node.config.DataDirectory, "damaged")
		requireNoError(t, os.Remove(path))
		waitUntil(t, "the damage is recorded", func() bool {
			_, err := os.Stat(path)
			return err == nil
		})
	}
	mustCall(t, nodes[0].admin.ClearLostState, &wqkvv1.ClearLostStateRequest{AllNodes: true, AcceptDamage: true})
	waitForStatus(t, nodes[0], "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)
}

// A shard that served after the failed call would lose its writes when the operator copies the directories again.
func TestRefusedClearLostStateClearsNoNode(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5))
	for range 30 {
		mustCall(t, nodes[0].kv.Put, buildOverwrite("k", string(make([]byte, 4096))))
	}
	for _, node := range nodes {
		node.stop()
	}
	for index, node := range nodes {
		original := node.config.DataDirectory
		node.config.DataDirectory = filepath.Join(t.TempDir(), "copy")
		requireNoError(t, os.CopyFS(node.config.DataDirectory, os.DirFS(original)))
		if index < 4 {
			nodes[index] = startCopy(t, node.config)
		}
	}
	request := &wqkvv1.ClearLostStateRequest{AllNodes: true}
	expectCallError(t, nodes[0].admin.ClearLostState, request, connect.CodeUnavailable, "no node was cleared")
	requireNoError(t, os.Truncate(filepath.Join(nodes[4].config.DataDirectory, "log-0000000000000000"), 16*4096))
	nodes[4] = startCopy(t, nodes[4].config)
	expectCallError(t, nodes[0].admin.ClearLostState, request, connect.CodeFailedPrecondition, "no node was cleared")
	for _, node := range nodes {
		for _, shard := range mustCall(t, node.admin.GetNodeStatus, &wqkvv1.GetNodeStatusRequest{}).Shards {
			if !shard.LostState {
				t.Errorf("shard %d on %s has no lost-state mark", shard.Shard, node.config.Name)
			}
		}
	}
}
