package backup

import (
	"context"
	"fmt"
	"os"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/router/routertest"
	"bunting.example/wqkv/internal/testsupport/kvtest"
	"bunting.example/wqkv/internal/tools/bulk"
)

// archiveTimeMs is after the Freezes of the restored shards, so those leave the records' times unchanged.
const archiveTimeMs = 5_000_000

// buildArchivedBackup returns a backup of one shard whose files fill several batches for each of two shards.
func buildArchivedBackup(t *testing.T, idempotencyPrefix string) (*Backup, []archive.Record) {
	return buildBackupOfSize(t, idempotencyPrefix, 9000)
}

func buildBackupOfSize(t *testing.T, idempotencyPrefix string, recordCount int) (*Backup, []archive.Record) {
	source := kvtest.NewShard()
	for index := range recordCount {
		source.Execute(kvtest.WithKey(fmt.Sprint(idempotencyPrefix, index), kvtest.BuildAdd(fmt.Sprint("account/", index%100), 1)))
		if index%3000 == 2999 {
			source.ArchiveTail(archiveTimeMs + int64(index))
		}
	}
	b := &Backup{Manifest: &Manifest{}, id: 1, archiveFiles: archiveDirectory(t.TempDir()), progress: ignoreProgress}
	b.shards = []verifiedShard{{catalogs: historyfile.Catalogs{Outcomes: *source.GetOutcomes().GetCatalog()}}}
	for name, content := range source.Files {
		requireNoError(t, os.WriteFile(b.archiveFiles.getPath(name), content, fileMode))
	}
	return b, listArchived(t, source)
}

func listArchived(t *testing.T, shard *kvtest.Shard) (records []archive.Record) {
	requireNoError(t, shard.GetOutcomes().GetCatalog().ScanRecords(shard.Files.GetData, func(record archive.Record) error {
		record.Body = slices.Clone(record.Body)
		records = append(records, record)
		return nil
	}))
	return records
}

// restoringCluster has two restoring shards, which make a file of each batch at once and then restart.
type restoringCluster struct {
	bulk.Cluster
	mutex  sync.Mutex
	shards []*kvtest.Shard
	// editResult may change the answer to the call with that number, counted from 1.
	editResult func(callNumber int, result *command.Result)
	callCount  int
	// refusedCalls are the numbers of those that find a full tail.
	refusedCalls []int
	// batches has those of the counted calls. The router sends one again if its answer is late.
	batches map[string]bool
	// nodes are those of the latest connect. A late copy that reaches an earlier node is executed, and not counted.
	nodes *routertest.Cluster
}

func startRestoringCluster(t *testing.T) *restoringCluster {
	c := &restoringCluster{shards: []*kvtest.Shard{kvtest.NewShard(), kvtest.NewShard()}}
	c.setEditor(func(int, *command.Result) {})
	for _, shard := range c.shards {
		shard.Execute(command.RestoreArguments{Step: command.RestoreBegin, BackupID: 1}.BuildCommand())
	}
	c.connect(t)
	return c
}

// connect gives the shards new nodes and a new router.
func (c *restoringCluster) connect(t *testing.T) {
	nodes := routertest.NewCluster(t, 6, len(c.shards))
	c.mutex.Lock()
	c.nodes = nodes
	c.mutex.Unlock()
	nodes.SetProtocolVersion(protocol.Latest)
	for _, node := range nodes.ListNodes() {
		node.SetScript(func(call *routertest.Call) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			var request command.Command
			if err := request.Decode(call.Request.Body); err != nil {
				t.Error(err)
			}
			if slices.Contains(c.refusedCalls, c.callCount+1) {
				c.callCount++
				call.Reply(command.Result{Status: command.StatusExhausted, Refusal: command.RefusalResourceLimit})
				return
			}
			shard := c.shards[call.Request.Shard-1]
			result := shard.Execute(request)
			shard.ArchiveTail(1000)
			shard.ReloadStore(t)
			if c.nodes == nodes {
				c.callCount++
				c.batches[string(request.GetRestore().Records)] = true
				c.editResult(c.callCount, &result)
			}
			call.Reply(result)
		})
	}
	c.Cluster = bulk.Cluster{Router: router.New(router.Config{Endpoints: nodes.ListEndpoints()}), RetryTimeout: time.Minute}
	t.Cleanup(c.Router.Close)
	_, err := c.Router.LoadMap(t.Context())
	requireNoError(t, err)
}

// setEditor restarts the count of calls.
func (c *restoringCluster) setEditor(editResult func(callNumber int, result *command.Result)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.editResult = editResult
	c.callCount = 0
	c.batches = map[string]bool{}
}

func (c *restoringCluster) interruptRestore(t *testing.T, b *Backup, callCount int) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c.setEditor(func(callNumber int, _ *command.Result) {
		if callNumber == callCount {
			cancel()
		}
	})
	if b.restoreArchive(ctx, c.Cluster) == nil {
		t.Fatalf("the restore ended before call %d", callCount)
	}
}

func (c *restoringCluster) expectRecords(t *testing.T, expected []archive.Record) {
	t.Helper()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	actual := slices.Concat(listArchived(t, c.shards[0]), listArchived(t, c.shards[1]))
	indexRecords := func(records []archive.Record) map[uint64]archive.Record {
		byHash := map[uint64]archive.Record{}
		for _, record := range records {
			byHash[record.Hash] = record
		}
		return byHash
	}
	if len(actual) != len(expected) || !reflect.DeepEqual(indexRecords(actual), indexRecords(expected)) {
		t.Errorf("the shards have %d records, expected the backup's %d with their times", len(actual), len(expected))
	}
}

func TestRepeatedRestoreAddsEachArchivedRecordOnce(t *testing.T) {
	b, expected := buildArchivedBackup(t, "write ")
	c := startRestoringCluster(t)
	c.interruptRestore(t, b, 4)
	// Every second answer is lost, so the batch is sent again.
	c.setEditor(func(callNumber int, result *command.Result) {
		if callNumber%2 == 1 {
			*result = command.Result{Status: command.StatusUnknown}
		}
	})
	requireNoError(t, b.restoreArchive(t.Context(), c.Cluster))
	c.expectRecords(t, expected)

	c.connect(t)
	c.setEditor(func(int, *command.Result) {})
	requireNoError(t, b.restoreArchive(t.Context(), c.Cluster))
	c.expectRecords(t, expected)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.batches) != len(c.shards) {
		t.Errorf("a repeat of a complete stream sent %d batches, expected one to each shard", len(c.batches))
	}
}

func TestRestoreRepeatsTheBatchesBehindOneThatWasRefused(t *testing.T) {
	b, expected := buildBackupOfSize(t, "write ", 45_000)
	c := startRestoringCluster(t)
	c.refusedCalls = []int{2*maxPendingBatches - 3, 3 * maxPendingBatches}
	requireNoError(t, b.restoreArchive(t.Context(), c.Cluster))
	c.expectRecords(t, expected)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.callCount <= slices.Max(c.refusedCalls) {
		t.Errorf("the restore took %d calls, expected it to meet each refusal", c.callCount)
	}
}

func TestConcurrentRestoresAddEachArchivedRecordOnce(t *testing.T) {
	b, expected := buildArchivedBackup(t, "write ")
	c := startRestoringCluster(t)
	var runs sync.WaitGroup
	for range 3 {
		runs.Go(func() {
			if err := b.restoreArchive(t.Context(), c.Cluster); err != nil {
				t.Error(err)
			}
		})
	}
	runs.Wait()
	c.expectRecords(t, expected)
}

func TestEachOfTheMostShardsHasItsOwnStream(t *testing.T) {
	b, expected := buildBackupOfSize(t, "write ", 6000)
	c := startRestoringCluster(t)
	// The two files become those of two old shards whose streams agree in their low 16 bits.
	both := b.shards[0]
	b.shards = make([]verifiedShard, placement.MaxShardCount)
	for index, file := range slices.Collect(both.catalogs.IterateFiles) {
		shard := &b.shards[(index+1)*len(b.shards)/2-1]
		shard.catalogs = both.catalogs
		shard.catalogs.DropFile(file.Name)
	}
	requireNoError(t, b.restoreArchive(t.Context(), c.Cluster))
	c.expectRecords(t, expected)
}

// A count of batches would skip records that the shard has never seen.
func TestRestoreFailsIfAnEarlierRunSentOtherBatches(t *testing.T) {
	earlier, _ := buildArchivedBackup(t, "earlier ")
	later, _ := buildArchivedBackup(t, "later ")
	c := startRestoringCluster(t)
	c.interruptRestore(t, earlier, 2)
	c.setEditor(func(int, *command.Result) {})
	requireErrorText(t, later.restoreArchive(t.Context(), c.Cluster), "has other records of the backup")
}

func TestRestoreFailsIfAnArchiveFileChangesAfterItsVerification(t *testing.T) {
	b, _ := buildArchivedBackup(t, "write ")
	requireNoError(t, os.Truncate(b.archiveFiles.getPath(b.listFiles()[0].Name), 8192))
	requireErrorText(t, b.restoreArchive(t.Context(), startRestoringCluster(t).Cluster), "is damaged")
}
