package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

// archivingCluster has one data shard, whose tail holds about a hundred outcomes, and no history.
type archivingCluster struct {
	*devcluster.Cluster
	nodes    []devcluster.Node
	store    *client.Client
	deposits []client.AddRequest
	// fileBytes is the size of the files at the end of waitForFiles.
	fileBytes uint64
}

func startArchivingCluster(t *testing.T) *archivingCluster { return startArchivingClusterOfSize(t, 5) }

// startArchivingClusterOfSize sets nodes to the five members of the data shard.
func startArchivingClusterOfSize(t *testing.T, nodeCount int) *archivingCluster {
	c := &archivingCluster{Cluster: clustertest.Start(t, devcluster.Config{
		BinaryPath: os.Args[0], NodeCount: nodeCount, Settings: &wqkvv1.ClusterSettings{ShardCount: 1, ReplicaCount: 5, HistoryRetention: durationpb.New(0)},
		ServerArguments: []string{"--archive-tail-size", "4KiB"},
	})}
	t.Setenv("WQKV_ENDPOINTS", strings.Join(c.ListEndpoints(), ","))
	t.Setenv("WQKV_TIMEOUT", "1m")
	clusterMap := connectBulkCluster(t, c.Cluster).Router.GetMap()
	c.nodes = slices.DeleteFunc(slices.Clone(c.Describe().Nodes), func(node devcluster.Node) bool {
		return !slices.Contains(clusterMap.Shards[1].Members, clusterMap.FindNodeByName(node.ID).ID)
	})
	c.store = openBackupTestClient(t, c.Cluster)
	c.addFiles(t, 3)
	return c
}

// addFiles deposits 1 at a time, until at least fileCount more tails are files.
func (c *archivingCluster) addFiles(t *testing.T, fileCount int) {
	for range fileCount {
		var group errgroup.Group
		for range 130 {
			deposit := client.AddRequest{Key: "account", Delta: 1, Create: true, IdempotencyKey: fmt.Sprint(len(c.deposits)), FirstSentAt: time.Now()}
			c.deposits = append(c.deposits, deposit)
			group.Go(func() error {
				_, err := c.store.Add(t.Context(), deposit)
				return err
			})
		}
		failOnError(t, group.Wait())
		c.waitForFiles(t)
	}
}

// waitForFiles returns once every replica has the same new files, and a tail below the size of a Freeze.
func (c *archivingCluster) waitForFiles(t *testing.T) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		fileBytes := map[uint64]int{}
		for _, node := range c.nodes {
			admin := wqkvv1connect.NewAdminClient(http.DefaultClient, node.APIURL)
			response, err := admin.GetNodeStatus(t.Context(), connect.NewRequest(&wqkvv1.GetNodeStatusRequest{}))
			failOnError(t, err)
			if status := response.Msg.Archive; status.GetMissingCount() == 0 && status.GetTailBytes() < 4<<10 {
				fileBytes[status.GetFileBytes()]++
			}
		}
		for sizeBytes, nodeCount := range fileBytes {
			if nodeCount == len(c.nodes) && sizeBytes != c.fileBytes {
				c.fileBytes = sizeBytes
				return
			}
		}
	}
	t.Fatal("the replicas did not get the same archive files")
}

func (c *archivingCluster) buildSource(t *testing.T, filter responseFilter) *backup.Source {
	return &backup.Source{Cluster: connectBulkCluster(t, c.Cluster), BuildClient: filter.buildClient}
}

func isArchiveResponse(response *http.Response) bool {
	return response.Request.URL.Path == wqkvv1connect.SnapshotsReadArchiveFileProcedure
}

func listBackupFiles(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "archive", "*"))
	if failOnError(t, err); len(paths) == 0 {
		t.Fatalf("%s has no archive files", directory)
	}
	return paths
}

func flipBit(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	failOnError(t, err)
	content[20] ^= 1
	failOnError(t, os.WriteFile(path, content, 0o600))
}

type archiveOutput struct {
	Archive struct {
		backup.ArchiveSummary
		backup.ArchiveTraffic
	}
}

func TestIncrementalBackup(t *testing.T) {
	c := startArchivingCluster(t)
	root := t.TempDir()
	getPath := func(name string) string { return filepath.Join(root, name) }
	runBackup := func(name, base string) archiveOutput {
		return runJSONCommand[archiveOutput](t, exitSuccess, "backup", getPath(name), "--base", getPath(base), "--max-pause", "0s")
	}
	full := runJSONCommand[archiveOutput](t, exitSuccess, "backup", getPath("full"), "--max-pause", "0s").Archive
	c.addFiles(t, 1)
	next := runBackup("next", "full").Archive
	if full.DownloadedBytes != full.FileBytes || next.ReusedBytes != full.FileBytes || next.DownloadedBytes != next.FileBytes-full.FileBytes || next.FileCount <= full.FileCount {
		t.Fatalf("the backups have the archives %+v and %+v, expected only the new files to be downloaded", full, next)
	}
	basePaths := listBackupFiles(t, getPath("full"))
	original, originalErr := os.Stat(basePaths[0])
	linked, linkedErr := os.Stat(filepath.Join(getPath("next"), "archive", filepath.Base(basePaths[0])))
	if failOnError(t, errors.Join(originalErr, linkedErr)); !os.SameFile(original, linked) {
		t.Error("the file of the base was copied, expected a hard link")
	}
	expectPrivateFile(t, basePaths[0])
	failOnError(t, os.RemoveAll(getPath("full")))
	runCommand(t, exitSuccess, "restore", getPath("next"), "--dry-run")

	t.Run("base with a symbolic link", func(t *testing.T) {
		path := listBackupFiles(t, getPath("next"))[0]
		failOnError(t, errors.Join(os.Rename(path, getPath("moved")), os.Symlink(getPath("moved"), path)))
		runBackup("linked", "next")
		failOnError(t, os.Rename(getPath("moved"), path))
		runCommand(t, exitSuccess, "restore", getPath("linked"), "--dry-run")
	})

	t.Run("damaged base", func(t *testing.T) {
		paths := listBackupFiles(t, getPath("next"))
		flipBit(t, paths[0])
		requireSubstring(t, runCommand(t, exitFailure, "restore", getPath("next"), "--dry-run").stderr, paths[0]+" is corrupt")
		failOnError(t, errors.Join(os.Remove(paths[1]), os.Truncate(paths[2], 100)))
		output := runCommand(t, exitSuccess, "backup", getPath("repaired"), "--base", getPath("next"), "--max-pause", "0s")
		requireSubstring(t, output.stderr, "warning: 3 archive files of the base")
		runCommand(t, exitSuccess, "restore", getPath("repaired"), "--dry-run")
		failOnError(t, os.RemoveAll(filepath.Join(getPath("next"), "archive")))
		requireSubstring(t, runCommand(t, exitFailure, "restore", getPath("next"), "--dry-run").stderr, "the backup is incomplete")
	})

	t.Run("unusable base", func(t *testing.T) {
		requireSubstring(t, runCommand(t, exitFailure, "backup", getPath("refused"), "--base", getPath("full")).stderr, "Pass a complete backup as --base")
		runCommand(t, exitUsage, "backup", getPath("refused"), "--base", "")
		startTestCluster(t, 5)
		requireSubstring(t, runCommand(t, exitFailure, "backup", getPath("refused"), "--base", getPath("repaired")).stderr, "Pass a backup of this cluster")
		if _, err := os.Stat(getPath("refused")); err == nil {
			t.Error("a refused backup has created its directory")
		}
	})
}

func TestArchiveDownloadSurvivesFaults(t *testing.T) {
	c := startArchivingCluster(t)
	createBackup := func(t *testing.T, source *backup.Source, directory string) *backup.Manifest {
		manifest, err := backup.Create(t.Context(), source, directory, ignoreProgress)
		failOnError(t, err)
		runCommand(t, exitSuccess, "restore", directory, "--dry-run")
		return manifest
	}

	t.Run("export reads no file", func(t *testing.T) {
		summary, err := c.buildSource(t, func(response *http.Response) {
			if isArchiveResponse(response) {
				t.Error("the export has requested an archive file")
			}
		}).VisitRows(t.Context(), "", ignoreProgress, func(_, _ []byte) error { return nil })
		if err != nil || summary.RowCount != 1 {
			t.Errorf("the export has %d rows with error %v, expected 1", summary.RowCount, err)
		}
	})

	t.Run("all nodes but one cut their streams", func(t *testing.T) {
		createBackup(t, c.buildSource(t, func(response *http.Response) {
			if isArchiveResponse(response) && response.Request.URL.Host != c.nodes[4].GetAddress() {
				cutBody(response, 1000)
			}
		}), t.TempDir())
	})

	t.Run("salvage omits no file that a silent node may have", func(t *testing.T) {
		source := c.buildSource(t, func(response *http.Response) {
			if isArchiveResponse(response) {
				cutBody(response, 0)
			}
		})
		_, err := source.PrepareSalvage(t.Context(), transport.Dialer{}, nil)
		failOnError(t, err)
		source.RetryTimeout = 0
		if _, err := backup.Create(t.Context(), source, t.TempDir(), ignoreProgress); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("the salvage returned %v, expected unavailable", err)
		}
	})

	t.Run("interruption", func(t *testing.T) {
		directory := t.TempDir()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var responseCount atomic.Int64
		_, err := backup.Create(ctx, c.buildSource(t, func(response *http.Response) {
			if isArchiveResponse(response) && responseCount.Add(1) > 1 {
				<-ctx.Done()
				cutBody(response, 0)
			}
		}), directory, func(phase string, _ float64) {
			if phase == "copying the archive" {
				cancel()
			}
		})
		if !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "keeps the archive files") {
			t.Fatalf("the backup returned %v, expected a cancellation that names the kept files", err)
		}
		requireSubstring(t, runCommand(t, exitFailure, "restore", directory, "--dry-run").stderr, "incomplete")
		kept, _ := filepath.Glob(filepath.Join(directory, "incomplete", "*", "archive"))
		failOnError(t, os.WriteFile(filepath.Join(kept[0], strings.Repeat("0", 64)), []byte("merged since"), 0o600))
		manifest := createBackup(t, c.buildSource(t, func(*http.Response) {}), directory)
		entries, _ := os.ReadDir(directory)
		if manifest.Traffic.ReusedBytes == 0 || len(listBackupFiles(t, directory)) != manifest.Archive.FileCount || len(entries) != 4 {
			t.Errorf("the repeat has the traffic %+v and the entries %v, expected a reused file and no remains", manifest.Traffic, entries)
		}
	})

	// Only a pin keeps the files of the catalog through these merges.
	for _, hasSnapshot := range []bool{true, false} {
		t.Run(fmt.Sprint("merges before the download, snapshot ", hasSnapshot), func(t *testing.T) {
			c.addFiles(t, 1)
			var merge sync.Once
			source := c.buildSource(t, func(*http.Response) {})
			source.NoSnapshot = !hasSnapshot
			directory := t.TempDir()
			snapshotCount := 0
			_, err := backup.Create(t.Context(), source, directory, func(phase string, fraction float64) {
				if phase == "backing up" && fraction == 1 {
					snapshotCount++
					merge.Do(func() { c.addFiles(t, 24) })
				}
			})
			if failOnError(t, err); (snapshotCount == 1) != hasSnapshot {
				t.Errorf("the backup read the shard %d times", snapshotCount)
			}
			runCommand(t, exitSuccess, "restore", directory, "--dry-run")
		})
	}
}

func TestBackupFindsFilesThatNoIntendedMemberHas(t *testing.T) {
	c := startArchivingClusterOfSize(t, 10)
	runCommand(t, exitSuccess, "settings", "set", "max_concurrent_moves=0")
	for _, node := range c.nodes {
		runCommand(t, exitSuccess, "node", "drain", node.ID, "--no-wait")
	}
	directory := filepath.Join(t.TempDir(), "backup")
	runCommand(t, exitSuccess, "backup", directory, "--max-pause", "0s")
	runCommand(t, exitSuccess, "restore", directory, "--dry-run")
	listBackupFiles(t, directory)
}

func TestFileWithoutGoodCopyIsNeverSilentlyOmitted(t *testing.T) {
	c := startArchivingCluster(t)
	paths := listArchivePaths(t, c.nodes[0])
	for _, node := range c.nodes[1:] {
		flipBit(t, filepath.Join(node.DataDirectory, "archive", filepath.Base(paths[0])))
	}
	directory := filepath.Join(t.TempDir(), "backup")
	runCommand(t, exitSuccess, "backup", directory, "--max-pause", "0s")
	runCommand(t, exitSuccess, "restore", directory, "--dry-run")

	name := filepath.Base(paths[1])
	failOnError(t, os.Remove(paths[1]))
	for _, node := range c.nodes[1:] {
		flipBit(t, filepath.Join(node.DataDirectory, "archive", name))
	}
	if runJSONCommand[archiveOutput](t, exitSuccess, "backup", t.TempDir(), "--salvage", "--base", directory).Archive.LostFiles != nil {
		t.Error("the salvage has omitted a file that its base has")
	}
	failOnError(t, os.RemoveAll(directory))
	requireSubstring(t, runCommand(t, exitFailure, "backup", directory).stderr, "has a good copy of archive file "+name[len("1-"):])
	requireSubstring(t, runCommand(t, exitSuccess, "backup", directory, "--salvage").stderr, "no good copy of 1 archive files")
	failOnError(t, c.Stop())

	store := openBackupTestClient(t, startRestoreTarget(t))
	requireSubstring(t, runCommand(t, exitSuccess, "restore", directory).stderr, "requires first_sent_at")
	refusedCount := 0
	for _, deposit := range c.deposits {
		if _, err := store.Add(t.Context(), deposit); errors.Is(err, client.ErrFailedPrecondition) {
			refusedCount++
		} else {
			failOnError(t, err)
		}
	}
	entry, err := store.Get(t.Context(), "account")
	if failOnError(t, err); string(entry.Value) != fmt.Sprint(len(c.deposits)) || refusedCount == 0 || refusedCount == len(c.deposits) {
		t.Errorf("the balance is %s after %d deposits, of whose resends %d were refused; expected those of one file", entry.Value, len(c.deposits), refusedCount)
	}
	requireSubstring(t, strings.Join(strings.Fields(runCommand(t, exitSuccess, "settings").stdout), " "), "require_first_sent_at true")
}

func TestRestoreKeepsTheRulesOfTheRetention(t *testing.T) {
	unlimited, required := filepath.Join(t.TempDir(), "unlimited"), filepath.Join(t.TempDir(), "required")
	source := startArchivingCluster(t)
	runCommand(t, exitSuccess, "backup", unlimited, "--max-pause", "0s")
	runCommand(t, exitSuccess, "settings", "set", "require_first_sent_at=true")
	runCommand(t, exitSuccess, "backup", required, "--max-pause", "0s")
	failOnError(t, source.Stop())

	target := startRestoreTarget(t)
	runCommand(t, exitSuccess, "restore", required)
	requireSubstring(t, strings.Join(strings.Fields(runCommand(t, exitSuccess, "settings").stdout), " "), "require_first_sent_at true")
	failOnError(t, target.Stop())

	startRestoreTarget(t)
	runCommand(t, exitSuccess, "settings", "set", "idempotency_retention=8760h", "--confirm")
	requireSubstring(t, runCommand(t, exitFailure, "restore", unlimited).stderr, "retention of unlimited, and this one has 8760h")
	runCommand(t, exitSuccess, "restore", unlimited, "--accept-shorter-retention")
}
