package cli

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

func TestSalvageKeepsTheShardsThatHaveAReplica(t *testing.T) {
	const writeCount = 16
	settings := &wqkvv1.ClusterSettings{ReplicaCount: 5, ShardCount: 4}
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: os.Args[0], NodeCount: 10, Settings: settings})
	t.Setenv("WQKV_ENDPOINTS", strings.Join(cluster.ListEndpoints(), ","))
	t.Setenv("WQKV_TIMEOUT", "1m")
	for index := range writeCount {
		runCommand(t, exitSuccess, "add", fmt.Sprint("account/", index), "1", "--create")
	}
	connection := connectBulkCluster(t, cluster).Router
	clusterMap := connection.GetMap()
	for _, node := range clusterMap.Nodes {
		if slices.Contains(clusterMap.Shards[1].Members, node.ID) {
			failOnError(t, cluster.SignalNode(node.Name, syscall.SIGKILL))
		}
	}
	directory := t.TempDir()
	result := runJSONCommand[backupResult](t, exitSuccess, "backup", directory, "--salvage")
	if result.Unmatched == nil || len(result.Unmatched.MissingShards) == 0 {
		t.Fatalf("the result is %+v, expected shard 1 as missing", result)
	}
	var expectedCount int64
	for index := range writeCount {
		if !slices.Contains(result.Unmatched.MissingShards, int(connection.FindShard(fmt.Append(nil, "account/", index)))) {
			expectedCount++
		}
	}
	if result.KeyCount != expectedCount || expectedCount == 0 {
		t.Errorf("the salvage has %d keys, expected the %d of the other shards", result.KeyCount, expectedCount)
	}
	startRestoreTarget(t)
	requireSubstring(t, runCommand(t, exitFailure, "restore", directory).stderr, "lacks all keys")
	requireSubstring(t, runCommand(t, exitSuccess, "restore", directory, "--accept-unmatched").stderr, "refuses every request ID until")
	requireSubstring(t, strings.Join(strings.Fields(runCommand(t, exitSuccess, "export", "--sum").stdout), " ")+" ", fmt.Sprintf("rows: %d ", expectedCount))
}
