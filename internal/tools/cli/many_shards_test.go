package cli

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

// K500: each read of a small shard waited for the round trips of all earlier ones.
func TestReadsOfSmallShardsOverlap(t *testing.T) {
	const shardCount, rowCount, overlapCount = 64, 500, 8
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: os.Args[0], NodeCount: 5, Settings: &wqkvv1.ClusterSettings{ShardCount: shardCount, ReplicaCount: 5}})
	t.Setenv("WQKV_ENDPOINTS", strings.Join(cluster.ListEndpoints(), ","))
	t.Setenv("WQKV_TIMEOUT", "1m")
	content := "key,value\n"
	for index := range rowCount {
		content += fmt.Sprintf("key%d,1\n", index)
	}
	runCommand(t, exitSuccess, buildImportArguments(t, writeImportFile(t, content))...)
	// buildSource cuts every fifth response off. It passes the others to visitResponse, with their number.
	buildSource := func(t *testing.T, visitResponse func(number int64)) *backup.Source {
		var responseCount atomic.Int64
		return &backup.Source{Cluster: connectBulkCluster(t, cluster), BuildClient: responseFilter(func(response *http.Response) {
			if !strings.HasPrefix(response.Request.URL.Path, wqkvv1connect.SnapshotsReadShardProcedure) {
				return
			}
			if count := responseCount.Add(1); count%5 == 0 {
				cutBody(response, 0)
			} else {
				visitResponse(count - count/5)
			}
		}).buildClient}
	}
	waitForOverlap := func(t *testing.T, overlapped <-chan struct{}) {
		select {
		case <-overlapped:
		case <-time.After(time.Minute):
			t.Errorf("a read waited for a minute, expected %d concurrent ones", overlapCount)
		}
	}

	t.Run("export", func(t *testing.T) {
		var hashes []uint64
		overlapped := make(chan struct{})
		source := buildSource(t, func(number int64) {
			if number == shardCount/2+overlapCount {
				close(overlapped)
			}
		})
		summary, err := source.VisitRows(t.Context(), "", func(_ string, fraction float64) {
			if fraction == 0.5 {
				waitForOverlap(t, overlapped)
			}
		}, func(key, _ []byte) error {
			hashes = append(hashes, command.HashKey(key))
			return nil
		})
		failOnError(t, err)
		if len(hashes) != rowCount || !slices.IsSorted(hashes) || summary.Sum != fmt.Sprint(rowCount) {
			t.Errorf("the export has %d rows (sorted: %v) with the sum %s, expected %d in hash order", len(hashes), slices.IsSorted(hashes), summary.Sum, rowCount)
		}
	})

	t.Run("backup", func(t *testing.T) {
		overlapped := make(chan struct{})
		source := buildSource(t, func(number int64) {
			if number == shardCount/2+overlapCount {
				close(overlapped)
			} else if number > shardCount/2 {
				waitForOverlap(t, overlapped)
			}
		})
		manifest, err := backup.Create(t.Context(), source, t.TempDir(), ignoreProgress)
		failOnError(t, err)
		if manifest.CountKeys() != rowCount {
			t.Errorf("the backup has %d keys, expected %d", manifest.CountKeys(), rowCount)
		}
	})
}
