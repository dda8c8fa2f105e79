package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
)

const (
	archivePayerCount = 16
	// archiveRoundCount rounds of each payer fill about ten tails of each of two shards.
	archiveRoundCount = 30
)

// keyedWrite is a write of the load, with its first outcome.
type keyedWrite struct {
	request client.Write
	first   client.WriteResult
}

func sendWrite(ctx context.Context, store *client.Client, request client.Write) (client.WriteResult, error) {
	switch typed := request.(type) {
	case client.AddRequest:
		return store.Add(ctx, typed)
	case client.CaptureRequest:
		return store.Capture(ctx, typed)
	case client.TransferRequest:
		if typed.HoldTimeout != 0 {
			return store.Hold(ctx, typed)
		}
		return store.Transfer(ctx, typed)
	}
	return client.WriteResult{}, fmt.Errorf("unexpected request %T", request)
}

func buildPayerKey(payer int) string { return fmt.Sprint("payer/", payer) }

// buildRound returns writes whose effects do not depend on the order of the payers.
// Its Capture is that of the hold of five rounds ago, which is then in another file.
func buildRound(payer, round int, sentTimes []time.Time) []client.Write {
	from, to, now := buildPayerKey(payer), buildPayerKey((payer+1)%archivePayerCount), sentTimes[round]
	writes := []client.Write{
		client.AddRequest{Key: from, Delta: int64(100 + payer), IdempotencyKey: fmt.Sprint("add ", round), FirstSentAt: now},
		client.AddRequest{Key: from, Delta: -1 << 40, HasMinBalance: true, IdempotencyKey: fmt.Sprint("overdraft ", round), FirstSentAt: now},
		client.TransferRequest{From: from, To: to, Amount: int64(1 + payer), IdempotencyKey: fmt.Sprint("transfer ", round), FirstSentAt: now},
		client.TransferRequest{From: from, To: to, Amount: 7, HoldTimeout: time.Hour, IdempotencyKey: fmt.Sprint("hold ", round), FirstSentAt: now},
	}
	if held := round - 5; held >= 0 {
		writes = append(writes, client.CaptureRequest{From: from, Amount: new(int64(3)), IdempotencyKey: fmt.Sprint("hold ", held), FirstSentAt: sentTimes[held]})
	}
	return writes
}

// keyedLoad runs the rounds of all payers until it is stopped.
type keyedLoad struct {
	// writes may be read once group has ended. answeredCounts has their lengths at any time.
	writes         [archivePayerCount][]keyedWrite
	answeredCounts [archivePayerCount]atomic.Int64
	isStopped      atomic.Bool
	group          errgroup.Group
}

func (c *testCluster) startKeyedLoad(store *client.Client) *keyedLoad {
	load := &keyedLoad{}
	for payer := range archivePayerCount {
		_, err := store.Add(c.t.Context(), client.AddRequest{Key: buildPayerKey(payer), Create: true})
		requireNoError(c.t, err)
	}
	for payer := range archivePayerCount {
		load.group.Go(func() error {
			var sentTimes []time.Time
			for round := 0; !load.isStopped.Load(); round++ {
				sentTimes = append(sentTimes, time.Now())
				for _, request := range buildRound(payer, round, sentTimes) {
					first, err := sendWrite(c.t.Context(), store, request)
					if err != nil {
						load.isStopped.Store(true)
						return fmt.Errorf("%+v: %w", request, err)
					}
					load.writes[payer] = append(load.writes[payer], keyedWrite{request, first})
					load.answeredCounts[payer].Add(1)
				}
				time.Sleep(10 * time.Millisecond) // it bounds the number of resends on a fast machine
			}
			return nil
		})
	}
	return load
}

// waitForRounds returns the number of answered writes of each payer, once each has finished roundCount more rounds.
func (l *keyedLoad) waitForRounds(t *testing.T, roundCount int) (counts [archivePayerCount]int) {
	for payer := range counts {
		counts[payer] = int(l.answeredCounts[payer].Load()) + 5*roundCount
	}
	for payer := range counts {
		for int(l.answeredCounts[payer].Load()) < counts[payer] {
			if l.isStopped.Load() {
				t.Fatal(l.group.Wait())
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	return counts
}

// resendWrites expects the first outcome of each payer's first savedCounts writes, and resends the others too.
func (l *keyedLoad) resendWrites(ctx context.Context, store *client.Client, savedCounts [archivePayerCount]int) error {
	var group errgroup.Group
	for payer, writes := range l.writes {
		group.Go(func() error {
			for index, write := range writes {
				first, isSaved := write.first, index < savedCounts[payer]
				if isSaved && index%3 == 0 {
					resolved, err := store.Resolve(ctx, write.request)
					if err != nil || (resolved.Outcome == client.OutcomeApplied) != first.Applied || resolved.Reason != first.Reason || resolved.Version != first.Version {
						return errors.Join(err, fmt.Errorf("the Resolve of %+v returned %+v, expected %+v", write.request, resolved, first))
					}
				}
				repeat, err := sendWrite(ctx, store, write.request)
				if err != nil || repeat.Applied != first.Applied || isSaved && (repeat.Version != first.Version || repeat.Balance != first.Balance) {
					return errors.Join(err, fmt.Errorf("the resend of %+v returned %+v, expected %+v", write.request, repeat, first))
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func readPayerBalances(t *testing.T, store *client.Client) (balances [archivePayerCount]string) {
	for payer := range balances {
		entry, err := store.Get(t.Context(), buildPayerKey(payer))
		requireNoError(t, err)
		balances[payer] = string(entry.Value)
	}
	return balances
}

type archiveBackupResult struct {
	Archive struct {
		Files           int
		Bytes           int64
		DownloadedBytes int64 `json:"downloaded_bytes"`
	}
}

// After a resend of every write, the balances show both an outcome that a backup lacks and one without its effect.
func TestRestoreKeepsArchivedOutcomes(t *testing.T) {
	c, config := prepareCluster(t, 5, 5)
	config.Settings.ShardCount = 2
	config.ServerArguments = append(config.ServerArguments, "--archive-tail-size", "4KiB", "--archive-file-size", "16KiB")
	c.startNodes(config)
	store := c.openClient()
	load := c.startKeyedLoad(store)
	fullDirectory, nextDirectory := filepath.Join(c.directory, "full"), filepath.Join(c.directory, "incremental")
	fullCounts := load.waitForRounds(t, 3*archiveRoundCount)
	full := runJSONCommand[archiveBackupResult](c, "backup", fullDirectory).Archive
	nextCounts := load.waitForRounds(t, archiveRoundCount/3)
	next := runJSONCommand[archiveBackupResult](c, "backup", nextDirectory, "--base", fullDirectory).Archive
	load.waitForRounds(t, 2)
	load.isStopped.Store(true)
	requireNoError(t, load.group.Wait())
	if full.Files == 0 || full.DownloadedBytes < full.Bytes || next.Files == 0 {
		t.Fatalf("the backups have the archives %+v and %+v, expected files in both", full, next)
	}
	t.Logf("full backup: %+v, incremental backup: %+v", full, next)
	expectedBalances := readPayerBalances(t, store)
	requireNoError(t, c.KillNodes(c.Nodes...))

	restoreInto := func(directory string, shardCount uint32, savedCounts [archivePayerCount]int) {
		restored := &testCluster{t: t, directory: filepath.Join(c.directory, fmt.Sprint("restored-", shardCount))}
		config.DataDirectory = restored.directory
		config.BasePort += 5
		config.Settings = &wqkvv1.ClusterSettings{ReplicaCount: 5, ShardCount: shardCount, ForRestore: true}
		restored.startNodes(config)
		requireNoError(t, restored.runCommand("restore", directory))
		store := restored.openClient()
		requireNoError(t, load.resendWrites(t.Context(), store, savedCounts))
		if balances := readPayerBalances(t, store); balances != expectedBalances {
			t.Errorf("%d shards have the balances %v after all resends, expected %v", shardCount, balances, expectedBalances)
		}
		requireNoError(t, restored.KillNodes(restored.Nodes...))
	}
	restoreInto(fullDirectory, 2, fullCounts)
	requireNoError(t, os.RemoveAll(fullDirectory))
	restoreInto(nextDirectory, 3, nextCounts)
}
