package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/test/harness"
)

const keyedWriterCount = 16

// With these, a tail has about 25 outcomes, and the filters of few files fit in memory.
var tinyArchiveArguments = []string{"--archive-tail-size", "1KiB", "--archive-file-size", "16KiB", "--archive-filter-memory", "64KiB"}

// keyedLedger adds 1 to its accounts, with an idempotency key each time, and keeps the first outcome of each write.
type keyedLedger struct {
	cluster  *testCluster
	client   *client.Client
	accounts []string
	// isDated sets first_sent_at.
	isDated bool

	mutex      sync.Mutex
	writeCount int
	outcomes   map[client.AddRequest]client.WriteResult
}

// openLedger returns a ledger with one account in each of shards.
func (c *testCluster) openLedger(shards ...uint32) *keyedLedger {
	ledger := &keyedLedger{cluster: c, client: c.openClient(), outcomes: map[client.AddRequest]client.WriteResult{}}
	for _, shard := range shards {
		ledger.accounts = append(ledger.accounts, c.findKey("account/", shard))
	}
	return ledger
}

func (l *keyedLedger) buildRequest() client.AddRequest {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writeCount++
	request := client.AddRequest{Key: l.accounts[l.writeCount%len(l.accounts)], Delta: 1, Create: true, IdempotencyKey: fmt.Sprint(l.writeCount)}
	if l.isDated {
		request.FirstSentAt = time.Now()
	}
	return request
}

func (l *keyedLedger) sendRequest(ctx context.Context, request client.AddRequest) error {
	result, err := l.client.Add(ctx, request)
	if err == nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.outcomes[request] = result
	}
	return err
}

// write repeats each of count new writes until it has an outcome.
func (l *keyedLedger) write(count int) error {
	var group errgroup.Group
	group.SetLimit(keyedWriterCount)
	for range count {
		request := l.buildRequest()
		group.Go(func() error {
			return harness.WaitUntil(l.cluster.t.Context(), func(ctx context.Context) error { return l.sendRequest(ctx, request) })
		})
	}
	return group.Wait()
}

// writeDuring writes before step, while it runs, and after it.
func (l *keyedLedger) writeDuring(step func() error) {
	const batchSize = 200
	requireNoError(l.cluster.t, l.write(batchSize))
	stepErrors := make(chan error, 1)
	go func() { stepErrors <- step() }()
	var err error
	for err == nil && len(stepErrors) == 0 {
		err = l.write(keyedWriterCount)
	}
	requireNoError(l.cluster.t, errors.Join(err, <-stepErrors, l.write(batchSize)))
}

// verify resends every write, and fails unless each gets its first outcome and the balances count it once.
func (l *keyedLedger) verify() {
	t := l.cluster.t
	t.Helper()
	var group errgroup.Group
	group.SetLimit(4 * keyedWriterCount)
	expectedBalances := map[string]int{}
	for request, first := range l.outcomes {
		expectedBalances[request.Key]++
		group.Go(func() error {
			var result client.WriteResult
			err := harness.WaitUntil(t.Context(), func(ctx context.Context) (err error) {
				result, err = l.client.Add(ctx, request)
				return err
			})
			if err == nil && !reflect.DeepEqual(result, first) {
				return fmt.Errorf("the resend of %+v returned %+v, expected %+v", request, result, first)
			}
			return err
		})
	}
	requireNoError(t, group.Wait())
	for account, expected := range expectedBalances {
		entry, err := l.client.Get(t.Context(), account)
		if err != nil || string(entry.Value) != strconv.Itoa(expected) {
			t.Fatalf("account %s has the balance %s, error %v; expected %d", account, entry.Value, err, expected)
		}
	}
}

func getArchiveDirectory(node devcluster.Node) string {
	return filepath.Join(node.DataDirectory, "archive")
}

// waitForEqualArchives waits until nodes, which must all have every shard, have exactly the listed files. It returns those.
func (c *testCluster) waitForEqualArchives(nodes ...devcluster.Node) (files harness.DiskImage) {
	c.t.Helper()
	c.waitUntil(func(ctx context.Context) error {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		for index, node := range nodes {
			image, err := harness.ReadDiskImage(getArchiveDirectory(node))
			if index == 0 {
				files = image
			}
			if err != nil || len(image) != int(status.GetArchive().GetFileCount()) || !maps.EqualFunc(image, files, bytes.Equal) {
				return fmt.Errorf("node %s has %d archive files, error %w; expected the %d of the cluster, as on node %s",
					node.ID, len(image), err, status.GetArchive().GetFileCount(), nodes[0].ID)
			}
		}
		if len(status.ShardsLackingCopies)+len(status.UnavailableFiles) > 0 {
			return fmt.Errorf("shards %v lack copies, and the files %v are unavailable", status.ShardsLackingCopies, status.UnavailableFiles)
		}
		return nil
	})
	return files
}

func TestArchivedOutcomesSurviveKillsAndReplacement(t *testing.T) {
	c := startCluster(t, 5, 5, tinyArchiveArguments...)
	ctx := t.Context()
	ledger := c.openLedger(1, 2)
	replacement := c.startSpareNode()
	restartNodes := func(nodes ...devcluster.Node) error {
		return errors.Join(c.KillNodes(nodes...), c.RestartNodes(ctx, nodes...), c.WaitForRecovery(ctx))
	}
	leader := c.findNode(c.getShard(1).Leader)
	ledger.writeDuring(func() error { return restartNodes(leader, c.ListOtherNodes(leader)[0]) })
	ledger.writeDuring(func() error { return restartNodes(c.Nodes...) })
	ledger.writeDuring(func() error {
		return errors.Join(c.KillNodes(leader), os.RemoveAll(leader.DataDirectory), c.RestartNodes(ctx, leader), c.WaitForRecovery(ctx))
	})
	c.Endpoints = c.Endpoints[1:]
	ledger.writeDuring(func() error {
		return errors.Join(c.runCommand("node", "replace", c.Nodes[0].ID, replacement.GetAddress()), c.KillNodes(c.Nodes[0]))
	})
	files := c.waitForEqualArchives(append(slices.Clone(c.Nodes[1:]), replacement)...)
	if maxTailCount := len(ledger.outcomes) / 25; len(files) == 0 || len(files) > maxTailCount {
		t.Errorf("%d outcomes are in %d files, expected 1 to %d", len(ledger.outcomes), len(files), maxTailCount)
	}
	ledger.verify()
}

func TestOneGoodCopyRepairsArchiveFiles(t *testing.T) {
	c := startCluster(t, 5, 5, tinyArchiveArguments...)
	ledger := c.openLedger(1)
	requireNoError(t, ledger.write(300))
	c.waitForEqualArchives(c.Nodes...)
	// No request reads these copies, so only the nodes' own checks can find the damage.
	followers := c.ListOtherNodes(c.findNode(c.getShard(1).Leader))
	// A rename is atomic. RemoveAll fails if the node repairs a file before the directory is empty.
	removedPath := filepath.Join(t.TempDir(), "archive")
	requireNoError(t, errors.Join(os.Rename(getArchiveDirectory(followers[0]), removedPath), harness.CorruptFiles(getArchiveDirectory(followers[1]), "*")))
	c.waitForEqualArchives(c.Nodes...)
	c.waitUntil(func(ctx context.Context) error {
		for index, node := range followers {
			metrics, err := c.fetchBody(ctx, node.APIURL+"/metrics", http.StatusOK)
			isRepaired := !strings.Contains(metrics, "\nwqkv_archive_repairs_total 0\n")
			if err != nil || isRepaired != (index < 2) {
				return errors.Join(err, fmt.Errorf("follower %d counts repairs: %t, expected them only on the first two", index, isRepaired))
			}
		}
		return nil
	})

	for _, node := range c.ListOtherNodes(followers[0]) {
		requireNoError(t, harness.CorruptFiles(getArchiveDirectory(node), "*"))
	}
	ledger.verify()
	c.waitForEqualArchives(c.Nodes...)
}

// findOutcomeFile returns the lowest name among files that is not one of the history's.
func (c *testCluster) findOutcomeFile(files harness.DiskImage) string {
	c.t.Helper()
	for _, fileName := range slices.Sorted(maps.Keys(files)) {
		_, name, _ := strings.Cut(fileName, "-")
		request := &wqkvv1.CheckArchiveFileRequest{Node: c.Nodes[0].ID, Name: name}
		response, err := c.ConnectAdmin(c.Nodes[0].APIURL).CheckArchiveFile(c.t.Context(), connect.NewRequest(request))
		requireNoError(c.t, err)
		if response.Msg.Listed && !response.Msg.IsHistory {
			return fileName
		}
	}
	c.t.Fatalf("none of the %d files has outcomes", len(files))
	return ""
}

func TestLostArchiveFileRefusesItsResendsUntilItIsDropped(t *testing.T) {
	c := startCluster(t, 5, 5, tinyArchiveArguments...)
	ledger := c.openLedger(1)
	ledger.isDated = true
	requireNoError(t, ledger.write(100))
	lostName := c.findOutcomeFile(c.waitForEqualArchives(c.Nodes...))
	for _, node := range c.Nodes {
		requireNoError(t, os.Remove(filepath.Join(getArchiveDirectory(node), lostName)))
	}
	_, name, _ := strings.Cut(lostName, "-")
	c.waitForOutput(name, "status")
	c.waitForResponse(c.Nodes[0].APIURL+"/", http.StatusOK, name)
	c.waitForResponse(c.Nodes[0].APIURL+"/metrics", http.StatusOK, "wqkv_archive_unavailable_files 1")

	// countFailedResends fails the test for any answer but the first outcome or expectedErr.
	countFailedResends := func(expectedErr error) (count int) {
		var mutex sync.Mutex
		var group sync.WaitGroup
		for request, first := range ledger.outcomes {
			group.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				defer cancel()
				result, err := ledger.client.Add(ctx, request)
				mutex.Lock()
				defer mutex.Unlock()
				switch {
				case errors.Is(err, expectedErr):
					count++
				case err != nil || !reflect.DeepEqual(result, first):
					t.Errorf("the resend of %+v returned %+v, error %v; expected %+v or %v", request, result, err, first, expectedErr)
				}
			})
		}
		group.Wait()
		return count
	}
	refusedCount := countFailedResends(client.ErrUnavailable)
	requireNoError(t, c.runCommand("recover", "drop-file", name, "--confirm"))
	if expiredCount := countFailedResends(client.ErrFailedPrecondition); refusedCount == 0 || expiredCount == 0 {
		t.Errorf("%d resends were refused before the drop and %d had expired after it, expected some of each", refusedCount, expiredCount)
	}
	requireNoError(t, ledger.write(100))
	c.waitForEqualArchives(c.Nodes...)
	entry, err := ledger.client.Get(t.Context(), ledger.accounts[0])
	if err != nil || string(entry.Value) != "200" {
		t.Errorf("the balance is %s, error %v; expected 200", entry.Value, err)
	}
}
