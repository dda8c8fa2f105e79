package cli

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
	"bunting.example/wqkv/internal/tools/importfile"
)

// drainKeepersIf drains each node before it is read, while isDraining returns true.
func drainKeepersIf(t *testing.T, source *backup.Source, isDraining func() bool) backup.ClientBuilder {
	nodes := source.Router.GetMap().Nodes
	return func(target identity.Target) (connect.HTTPClient, string) {
		if !isDraining() {
			return http.DefaultClient, "http://" + target.Address
		}
		runCommand(t, exitSuccess, "node", "drain", nodes[slices.IndexFunc(nodes, func(node placement.Node) bool { return node.Address == target.Address })].Name)
		return discardAwaitingClient{}, "http://" + target.Address
	}
}

func TestExportStartsAgainAfterLossOfSnapshot(t *testing.T) {
	const rowCount = 64
	cluster, spoolDirectory := startTestCluster(t, 7), t.TempDir()
	content := "key,value\n"
	for index := range rowCount {
		content += fmt.Sprintf("key%d,1\n", index)
	}
	runCommand(t, exitSuccess, buildImportArguments(t, writeImportFile(t, content))...)
	attemptCount, visitedCount := 0, 0
	var stream strings.Builder
	_, err := exportRows(t.Context(), &stream, importfile.FormatCSV, spoolDirectory, func(restarts *backup.SnapshotRestarts, visit, _ backup.RowVisitor) (backup.ExportSummary, error) {
		attemptCount++
		source := &backup.Source{Cluster: connectBulkCluster(t, cluster), Restarts: restarts}
		source.BuildClient = drainKeepersIf(t, source, func() bool { return attemptCount == 1 && visitedCount > 0 })
		return source.VisitRows(t.Context(), "", ignoreProgress, func(key, value []byte) error {
			if visitedCount++; visitedCount == 1 {
				runCommand(t, exitSuccess, "add", "key-after-snapshot", "1", "--create")
			}
			return visit(key, value)
		})
	})
	failOnError(t, err)
	runCommand(t, exitSuccess, "import", writeImportFile(t, stream.String()), "--dry-run", "--expect-rows", fmt.Sprint(rowCount+1))
	if entries, _ := os.ReadDir(spoolDirectory); len(entries) != 0 {
		t.Errorf("the directory contains %v, expected no file", entries)
	}
}

func TestBackupOutlastsMovesOfThreeSnapshots(t *testing.T) {
	const lostCount = 3
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: os.Args[0], NodeCount: 5 + 2*lostCount, Settings: &wqkvv1.ClusterSettings{ShardCount: 1, ReplicaCount: 5}})
	t.Setenv("WQKV_ENDPOINTS", strings.Join(cluster.ListEndpoints(), ","))
	t.Setenv("WQKV_TIMEOUT", "1m")
	runCommand(t, exitSuccess, "add", "account/1", "100", "--create")
	source, snapshotCount := &backup.Source{Cluster: connectBulkCluster(t, cluster)}, 0
	source.BuildClient = drainKeepersIf(t, source, func() bool { return snapshotCount > 0 && snapshotCount <= lostCount })
	manifest, err := backup.Create(t.Context(), source, t.TempDir(), func(_ string, fraction float64) {
		if fraction == 0 {
			snapshotCount++
		}
	})
	if failOnError(t, err); snapshotCount <= lostCount || manifest.Totals.Sum != "100" {
		t.Errorf("the backup has the sum %s from snapshot %d, expected 100 from one after %d", manifest.Totals.Sum, snapshotCount, lostCount)
	}
}
