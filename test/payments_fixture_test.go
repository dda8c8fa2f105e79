package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/backup"
)

// The payments fixture has the directories of five nodes of commit 8f30b3f, which were killed with transfers
// in flight, and a backup with other transfers in flight. Payer N pays only payee N.
const (
	paymentsFixturePath = "testdata/payments-2.zip"
	fixturePairCount    = 16
	fixtureBalance      = 1000
	// Each payer makes fixtureTransferCount transfers of 1 during the backup, and as many at the kill.
	fixtureTransferCount = 20
	// fixtureRetention keeps the idempotency keys valid whenever the test runs.
	fixtureRetention = 100 * 365 * 24 * time.Hour
)

func buildFixtureTransfer(pair int, idempotencyKey string, amount int64, holdTimeout time.Duration) client.TransferRequest {
	return client.TransferRequest{From: fmt.Sprint("payer/", pair), To: fmt.Sprint("payee/", pair), Amount: amount, IdempotencyKey: idempotencyKey, HoldTimeout: holdTimeout}
}

// sendClosedPayments moves 110 in each pair, and leaves a hold of 200 open. A repeat must get the same answers.
func (c *testCluster) sendClosedPayments(store *client.Client) {
	ctx := c.t.Context()
	for pair := range fixturePairCount {
		from := fmt.Sprint("payer/", pair)
		opened, err := store.Add(ctx, client.AddRequest{Key: from, Delta: fixtureBalance, Create: true, IdempotencyKey: "opening"})
		if err != nil || opened.Balance != fixtureBalance {
			c.t.Fatalf("the opening of %s returned %+v, error %v", from, opened, err)
		}
		_, err = store.Add(ctx, client.AddRequest{Key: fmt.Sprint("payee/", pair), Create: true, IdempotencyKey: "opening"})
		requireNoError(c.t, err)
		for _, step := range []struct {
			request         client.TransferRequest
			expectedBalance int64
		}{
			{buildFixtureTransfer(pair, "paid", 10, 0), 990},
			{buildFixtureTransfer(pair, "rejected", 5000, 0), 990},
			{buildFixtureTransfer(pair, "captured", 100, command.MaxHoldTimeout), 890},
			{buildFixtureTransfer(pair, "open", 200, command.MaxHoldTimeout), 690},
			{buildFixtureTransfer(pair, "voided", 300, command.MaxHoldTimeout), 390},
		} {
			if result, err := store.Transfer(ctx, step.request); err != nil || result.Applied != (step.request.IdempotencyKey != "rejected") || result.Balance != step.expectedBalance {
				c.t.Fatalf("Transfer %+v returned %+v, error %v; expected the balance %d", step.request, result, err, step.expectedBalance)
			}
		}
		captured, captureErr := store.Capture(ctx, client.CaptureRequest{From: from, IdempotencyKey: "captured"})
		voided, voidErr := store.Void(ctx, client.VoidRequest{From: from, IdempotencyKey: "voided"})
		if err := errors.Join(captureErr, voidErr); err != nil || !captured.Applied || !voided.Applied {
			c.t.Fatalf("Capture returned %+v and Void %+v, error %v; expected both to be applied", captured, voided, err)
		}
	}
}

// sendFixtureTransfers sends the transfers of a phase, each pair's in sequence.
func sendFixtureTransfers(ctx context.Context, store *client.Client, phase string) error {
	pairErrors := make([]error, fixturePairCount)
	var workers sync.WaitGroup
	for pair := range fixturePairCount {
		workers.Go(func() {
			for index := 0; index < fixtureTransferCount && pairErrors[pair] == nil; index++ {
				if result, err := store.Transfer(ctx, buildFixtureTransfer(pair, fmt.Sprint(phase, index), 1, 0)); err != nil || !result.Applied {
					pairErrors[pair] = errors.Join(err, fmt.Errorf("transfer %s%d of pair %d returned %+v", phase, index, pair, result))
				}
			}
		})
	}
	workers.Wait()
	return errors.Join(pairErrors...)
}

// verifyFixturePayments repeats every payment of the fixture, and requires that each has taken effect exactly once.
func (c *testCluster) verifyFixturePayments(writtenAt time.Time) {
	ctx, store := c.t.Context(), c.openClient()
	// Transfers in flight must settle without a resend.
	c.waitUntil(func(context.Context) error {
		if totals := runJSONCommand[backup.ExportSummary](c, "export", "--sum", "--prefix=paye"); totals.Sum != fmt.Sprint(fixturePairCount*fixtureBalance) {
			c.t.Fatalf("the totals are %+v, expected the sum %d", totals.Totals, fixturePairCount*fixtureBalance)
		} else if totals.InTransit != "0" {
			return fmt.Errorf("money is still in transit: %+v", totals.Totals)
		}
		return nil
	})
	c.sendClosedPayments(store)
	requireNoError(c.t, errors.Join(sendFixtureTransfers(ctx, store, "backup"), sendFixtureTransfers(ctx, store, "kill")))
	for pair := range fixturePairCount {
		request, paid := buildFixtureTransfer(pair, "", 0, 0), 110+2*fixtureTransferCount
		captured, err := store.Capture(ctx, client.CaptureRequest{From: request.From, IdempotencyKey: "open"})
		if captured.Applied {
			paid += 200
		} else if err != nil || time.Since(writtenAt) < command.MaxHoldTimeout-time.Hour {
			c.t.Errorf("the capture of the open hold of %s returned %+v, error %v", request.From, captured, err)
		}
		for key, expected := range map[string]int{request.From: fixtureBalance - paid, request.To: paid} {
			if entry, err := store.Get(ctx, key); err != nil || string(entry.Value) != fmt.Sprint(expected) {
				c.t.Errorf("%s has the balance %s, error %v; expected %d", key, entry.Value, err, expected)
			}
		}
	}
	c.verifyData(checkpointedData)
	requireNoError(c.t, c.CompareDigests(ctx))
}

func (c *testCluster) readBackupTime(directory string) time.Time {
	return runJSONCommand[backup.Manifest](c, "restore", directory, "--dry-run").StartedAt
}

func TestCommittedPaymentDirectoriesOpen(t *testing.T) {
	c, nodes := prepareFixtureCluster(t, paymentsFixturePath)
	c.clearLostState(nodes)
	c.verifyFixturePayments(c.readBackupTime(filepath.Join(c.directory, "backup")))
}

func TestCommittedPaymentBackupRestores(t *testing.T) {
	c, config := prepareCluster(t, 5, 5)
	config.Settings.ShardCount, config.Settings.IdempotencyRetention = 5, durationpb.New(fixtureRetention)
	c.startNodes(config)
	c.extractFixture(paymentsFixturePath)
	directory := filepath.Join(c.directory, "backup")
	requireNoError(t, c.runCommand("restore", directory))
	c.verifyFixturePayments(c.readBackupTime(directory))
}

func TestWritePaymentsFixture(t *testing.T) {
	if *newFixturePath == "" {
		t.Skip("runs only with -write-fixture")
	}
	c, config := prepareCluster(t, 5, 5)
	config.BinaryPath, config.Settings.IdempotencyRetention = c.getReleasedBuild().binaryPath, durationpb.New(fixtureRetention)
	config.ServerArguments = append(config.ServerArguments, fixtureServerArguments...)
	c.startNodes(config)
	store, staging := c.openClient(), t.TempDir()
	c.sendClosedPayments(store)
	c.writeUntilCheckpointed(checkpointedData)
	requireNoError(t, c.SetFault(t.Context(), &wqkvv1.SetFaultRequest{DiskDelay: durationpb.New(30 * time.Millisecond)}, c.Nodes...))

	ctx, cancel := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	senders.Go(func() { _ = sendFixtureTransfers(ctx, store, "backup") }) // the reader repeats them
	c.waitUntil(func(context.Context) error {
		directory := filepath.Join(staging, "backup")
		requireNoError(t, os.RemoveAll(directory))
		if output, _ := c.runExecutable(config.BinaryPath, "backup", directory, "--max-pause=0s", "--json", "--endpoints", c.Endpoints[0]); !strings.Contains(output, `"in_transit"`) || strings.Contains(output, `"in_transit":"0"`) {
			return fmt.Errorf("no transfer was in flight: %s", output)
		}
		return nil
	})
	senders.Wait()
	senders.Go(func() { _ = sendFixtureTransfers(ctx, store, "kill") })
	time.Sleep(500 * time.Millisecond)
	requireNoError(t, c.KillNodes(c.Nodes...))
	cancel()
	senders.Wait()
	c.saveFixture(staging)
}
