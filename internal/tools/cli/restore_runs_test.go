package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/bulk"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

// startClosedCluster starts a cluster that waits for a restore, and makes it the default endpoints.
func startClosedCluster(t *testing.T, settings *wqkvv1.ClusterSettings) bulk.Cluster {
	settings.ForRestore = true
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: os.Args[0], Settings: settings})
	t.Setenv("WQKV_ENDPOINTS", strings.Join(cluster.ListEndpoints(), ","))
	return connectBulkCluster(t, cluster)
}

func TestRestoreRuns(t *testing.T) {
	oldCluster, directory := startTestCluster(t, 5), filepath.Join(t.TempDir(), "backup")
	runCommand(t, exitSuccess, "add", "account/1", "100", "--create", "--idempotency-key=saved")
	checksum := runJSONCommand[backupResult](t, exitSuccess, "backup", directory).Checksum
	failOnError(t, oldCluster.Stop())

	t.Run("shorter retention", func(t *testing.T) {
		startClosedCluster(t, &wqkvv1.ClusterSettings{IdempotencyRetention: durationpb.New(time.Hour)})
		requireSubstring(t, runCommand(t, exitFailure, "restore", directory).stderr, "retention of unlimited, and this one has 1h0m0s")
		runCommand(t, exitSuccess, "restore", directory, "--accept-shorter-retention")
		requireSubstring(t, runCommand(t, exitSuccess, "restore", directory).stdout, "already_restored")
	})

	t.Run("clock offset", func(t *testing.T) {
		cluster := startClosedCluster(t, &wqkvv1.ClusterSettings{})
		verified, err := backup.Open(t.Context(), directory, ignoreProgress)
		failOnError(t, err)
		// The fence has the offset, which these nodes' clocks lack. TestRowsHaveRequestIDsOfTheClusterTime shows that the rows pass it.
		cluster.RetryTimeout = 5 * time.Second
		if _, err = verified.Restore(t.Context(), cluster, backup.RestoreOptions{ClockOffset: 5 * time.Minute}); err == nil {
			t.Fatal("the nodes accepted a fence that is 5m ahead of their clocks")
		}
		requireSubstring(t, err.Error(), "ahead of the nodes' clocks")
		runCommand(t, exitSuccess, "restore", directory)
		requireSubstring(t, runCommand(t, exitSuccess, "add", "account/1", "1").stdout, "101")
	})

	t.Run("overtaken run", func(t *testing.T) {
		cluster := startClosedCluster(t, &wqkvv1.ClusterSettings{})
		var once sync.Once
		stale, err := backup.Open(t.Context(), directory, func(phase string, _ float64) {
			if phase != "verifying" {
				once.Do(func() { runCommand(t, exitSuccess, "restore", directory) })
			}
		})
		failOnError(t, err)
		if _, err := stale.Restore(t.Context(), cluster, backup.RestoreOptions{}); !errors.Is(err, backup.ErrAlreadyRestored) {
			t.Errorf("the overtaken run returned %v, expected %v", err, backup.ErrAlreadyRestored)
		}
	})

	t.Run("wrong value from an earlier run", func(t *testing.T) {
		cluster, backupID := startClosedCluster(t, &wqkvv1.ClusterSettings{}), xxh3.HashString(checksum)
		_, err := cluster.RunOnDataShards(t.Context(), func(quorum.ShardID) *command.Command {
			return new(command.RestoreArguments{Step: command.RestoreBegin, BackupID: backupID}.BuildCommand())
		})
		failOnError(t, err)
		plan := cluster.BuildUniformPlan(command.ImportArguments{BackupID: backupID, Create: true})
		_, err = cluster.WriteRecords(t.Context(), bulk.WriteOptions{Plan: plan}, func(write func(bulk.Record) error) error {
			return write(bulk.Record{Key: []byte("account/1"), Value: []byte("99")})
		})
		failOnError(t, err)
		requireSubstring(t, runCommand(t, exitFailure, "restore", directory).stderr, "differ from the backup's")
	})

	t.Run("cancellation once a shard serves", func(t *testing.T) {
		cluster := startClosedCluster(t, &wqkvv1.ClusterSettings{ShardCount: 512})
		ctx, cancel := context.WithCancel(t.Context())
		var watcher sync.WaitGroup
		defer watcher.Wait()
		defer cancel()
		watcher.Go(func() {
			inspect := new(command.RestoreArguments{BackupID: xxh3.HashString(checksum)}.BuildCommand())
			for ctx.Err() == nil {
				if result, _ := cluster.Router.DoOnShard(ctx, 1, inspect); result.RestorePhase == command.PhaseRestored {
					cancel()
				}
			}
		})
		verified, err := backup.Open(ctx, directory, func(string, float64) {})
		failOnError(t, err)
		if _, err := verified.Restore(ctx, cluster, backup.RestoreOptions{}); err != nil {
			requireSubstring(t, err.Error(), "Some may already serve clients")
		}
	})
}
