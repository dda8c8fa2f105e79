package test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/devcluster"
)

// A payments fixture has the directories of five nodes of a release, which were killed with transfers in flight
// and an unapplied log tail, and a backup with other transfers in flight. Payer N pays only payee N.
const (
	fixturePairCount = 16
	fixtureBalance   = 1000
	// Each payer makes fixtureTransferCount transfers of 1 during the backup, and as many at the kill.
	fixtureTransferCount = 20
	// fixtureRetention keeps the idempotency keys valid whenever the test runs.
	fixtureRetention = 100 * 365 * 24 * time.Hour
)

// paymentsFixture is a file in testdata. Each release writes its own, with the tests in fixture_writer_test.go.
type paymentsFixture struct {
	name string
	// hasRareState means that the fixture also has the state of writeRareState.
	hasRareState bool
	// hasUnkeyedOutcomes means that the writes are from before protocol version 4. From version 5, their repeats are refused.
	hasUnkeyedOutcomes bool
	// hasArchive means that the fixture has files of outcomes and of history, and all changes of its keys.
	hasArchive bool
	// isKeptAtVersion4 means that the cluster under test does not raise its protocol version.
	isKeptAtVersion4 bool
	// isRestored means that version 4 has made the cluster by a restore, so it may have forgotten keys.
	isRestored bool
}

var paymentsFixtures = []paymentsFixture{
	{name: "payments-2", hasUnkeyedOutcomes: true},                     // commit 8f30b3f
	{name: "payments-3", hasRareState: true, hasUnkeyedOutcomes: true}, // commit 6a4e5e2
	{name: "payments-4", hasRareState: true},                           // commit ef65440
	// Commit ef65440 restored the backup of payments-3, so it has restored holds and identities of both versions.
	{name: "restored-4", isRestored: true, hasRareState: true, hasUnkeyedOutcomes: true},
	{name: "payments-5", hasRareState: true, hasArchive: true}, // commit cc1d362a
}

func (f paymentsFixture) refusesRepeats() bool {
	return f.hasUnkeyedOutcomes && !f.isKeptAtVersion4
}

func (f paymentsFixture) getPath() string { return filepath.Join("testdata", f.name+".zip") }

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
			send := store.Transfer
			if step.request.HoldTimeout != 0 {
				send = store.Hold
			}
			if result, err := send(ctx, step.request); err != nil || result.Applied != (step.request.IdempotencyKey != "rejected") || result.Balance != step.expectedBalance {
				c.t.Fatalf("Transfer %+v returned %+v, error %v; expected the balance %d", step.request, result, err, step.expectedBalance)
			}
		}
		captured, captureErr := store.Capture(ctx, client.CaptureRequest{From: from, IdempotencyKey: "captured", CaptureAll: true})
		voided, voidErr := store.Void(ctx, client.VoidRequest{From: from, IdempotencyKey: "voided"})
		if err := errors.Join(captureErr, voidErr); err != nil || !captured.Applied || !voided.Applied {
			c.t.Fatalf("Capture returned %+v and Void %+v, error %v; expected both to be applied", captured, voided, err)
		}
	}
}

// expectRefusedRepeats is sendClosedPayments for outcomes that do not name their key.
func (c *testCluster) expectRefusedRepeats(store *client.Client) {
	ctx := c.t.Context()
	for pair := range fixturePairCount {
		paid := buildFixtureTransfer(pair, "paid", 10, 0)
		_, addErr := store.Add(ctx, client.AddRequest{Key: paid.From, Delta: fixtureBalance, Create: true, IdempotencyKey: "opening"})
		_, transferErr := store.Transfer(ctx, paid)
		_, voidErr := store.Void(ctx, client.VoidRequest{From: paid.From, IdempotencyKey: "voided"})
		for _, err := range []error{addErr, transferErr, voidErr} {
			if !errors.Is(err, client.ErrFailedPrecondition) {
				c.t.Fatalf("a repeat on %s returned %v, expected %v", paid.From, err, client.ErrFailedPrecondition)
			}
		}
	}
}

// sendFixtureTransfers sends the transfers of a phase, each pair's in sequence. If fixture refuses repeats, those that have an outcome may fail.
func sendFixtureTransfers(ctx context.Context, store *client.Client, phase string, fixture paymentsFixture) error {
	pairErrors := make([]error, fixturePairCount)
	var workers sync.WaitGroup
	for pair := range fixturePairCount {
		workers.Go(func() {
			for index := 0; index < fixtureTransferCount && pairErrors[pair] == nil; index++ {
				request := buildFixtureTransfer(pair, fmt.Sprint(phase, index), 1, 0)
				if fixture.isRestored && !fixture.isKeptAtVersion4 {
					request.FirstSentAt = time.Now() // no horizon covers it, so only its record keeps a repeat from applying
				}
				result, err := store.Transfer(ctx, request)
				isRefused := fixture.refusesRepeats() && errors.Is(err, client.ErrFailedPrecondition)
				if !isRefused && (err != nil || !result.Applied) {
					pairErrors[pair] = errors.Join(err, fmt.Errorf("transfer %s%d of pair %d returned %+v", phase, index, pair, result))
				}
			}
		})
	}
	workers.Wait()
	return errors.Join(pairErrors...)
}

// verifyFixturePayments repeats every payment of the fixture, and requires that each has taken effect exactly once.
func (c *testCluster) verifyFixturePayments(fixture paymentsFixture) {
	ctx, store := c.t.Context(), c.openClient()
	writtenAt := c.readBackupTime(filepath.Join(c.directory, "backup"))
	// Transfers in flight must settle without a resend.
	c.waitUntil(func(context.Context) error {
		if totals := runJSONCommand[backup.ExportSummary](c, "export", "--sum", "--prefix=paye"); totals.Sum != fmt.Sprint(fixturePairCount*fixtureBalance) {
			c.t.Fatalf("the totals are %+v, expected the sum %d", totals.Totals, fixturePairCount*fixtureBalance)
		} else if totals.InTransit != "0" {
			return fmt.Errorf("money is still in transit: %+v", totals.Totals)
		}
		return nil
	})
	if fixture.refusesRepeats() {
		c.expectRefusedRepeats(store)
	} else {
		c.sendClosedPayments(store)
	}
	for _, phase := range []string{"backup", "kill"} {
		requireNoError(c.t, sendFixtureTransfers(ctx, store, phase, fixture))
	}
	for pair := range fixturePairCount {
		request, paid := buildFixtureTransfer(pair, "", 0, 0), 110+2*fixtureTransferCount
		if c.closeFixtureHold(store, request.From, "open", writtenAt) {
			paid += 200
		}
		for key, expected := range map[string]int{request.From: fixtureBalance - paid, request.To: paid} {
			if entry, err := store.Get(ctx, key); err != nil || string(entry.Value) != fmt.Sprint(expected) {
				c.t.Errorf("%s has the balance %s, error %v; expected %d", key, entry.Value, err, expected)
			}
			if fixture.hasArchive {
				c.expectStatementSum(store, key, int64(expected))
			}
		}
	}
	if fixture.hasRareState {
		c.verifyRareState(store, writtenAt, fixture)
	}
	c.verifyData(checkpointedData)
	if !fixture.isKeptAtVersion4 { // its caller compares them once the stopped node is back
		requireNoError(c.t, c.CompareDigests(ctx))
	}
}

func (c *testCluster) expectStatementSum(store *client.Client, key string, expected int64) {
	var sum int64
	request := client.ListChangesRequest{Key: key}
	for isFirstPage := true; isFirstPage || request.Cursor != ""; isFirstPage = false {
		page, err := store.ListChanges(c.t.Context(), request)
		requireNoError(c.t, err)
		for _, change := range page.Changes {
			sum += change.Delta
		}
		request.Cursor = page.Cursor
	}
	if sum != expected {
		c.t.Errorf("the statement of %s has the sum %d, expected %d", key, sum, expected)
	}
}

// closeFixtureHold captures a hold of a fixture that was written at writtenAt, or voids it if the fixture has outlived its timeout.
func (c *testCluster) closeFixtureHold(store *client.Client, from, idempotencyKey string, writtenAt time.Time) (isCaptured bool) {
	firstSentAt := writtenAt.Add(-time.Hour)
	if time.Since(firstSentAt) > command.MaxHoldTimeout-time.Hour {
		_, err := store.Void(c.t.Context(), client.VoidRequest{From: from, IdempotencyKey: idempotencyKey})
		requireNoError(c.t, err)
		return false
	}
	request := client.CaptureRequest{From: from, IdempotencyKey: idempotencyKey, CaptureAll: true, FirstSentAt: firstSentAt}
	captured, err := store.Capture(c.t.Context(), request)
	if err != nil || !captured.Applied {
		c.t.Errorf("the capture of the hold %s of %s returned %+v, error %v", idempotencyKey, from, captured, err)
	}
	return captured.Applied
}

func (c *testCluster) readBackupTime(directory string) time.Time {
	return runJSONCommand[backup.Manifest](c, "restore", directory, "--dry-run").StartedAt
}

func TestCommittedPaymentDirectoriesOpen(t *testing.T) {
	t.Parallel()
	for _, fixture := range paymentsFixtures {
		t.Run(fixture.name, func(t *testing.T) {
			c, nodes := prepareFixtureCluster(t, fixture.getPath())
			c.clearLostState(nodes)
			c.waitForProtocolVersion(protocol.Latest, nodes...)
			c.verifyFixturePayments(fixture)
		})
	}
}

// Only version 4 shows the first outcomes of the earlier writes, and only commit ef65440 raises a directory to it.
// This release then reads those outcomes from the fixture's entries, or from a checkpoint that has replaced them.
func TestCommittedPaymentDirectoriesKeepOutcomesAtVersion4(t *testing.T) {
	t.Parallel()
	for _, fixture := range paymentsFixtures {
		if fixture.hasArchive {
			continue
		}
		t.Run(fixture.name, func(t *testing.T) {
			fixture.isKeptAtVersion4 = true
			c, nodes := prepareFixtureCluster(t, fixture.getPath())
			c.recoverAtVersion4(nodes)
			// The raise waits for the stopped node.
			c.Endpoints = c.Endpoints[1:]
			for _, node := range nodes[1:] {
				c.startProcess(node)
			}
			c.waitUntil(func(context.Context) error {
				// The nodes need it only if the test's directory is not on tmpfs, where they keep no flush marker.
				_ = c.runCommand("recover", "trust-disks", "--fenced", "n2,n3,n4,n5", "--no-images")
				return c.runCommand("status", "--check", "--without", "n1")
			})
			c.verifyFixturePayments(fixture)
			c.waitForProtocolVersion(protocol.Version4, nodes[1:]...)
			c.Endpoints = append(c.Endpoints, nodes[0].APIURL)
			c.startProcess(nodes[0])
			requireNoError(t, c.WaitForRecovery(t.Context()))
			c.waitForProtocolVersion(protocol.Latest, nodes...)
			requireNoError(t, c.CompareDigests(t.Context()))
		})
	}
}

// recoverAtVersion4 leaves the copied directories of nodes at protocol version 4, without lost state.
func (c *testCluster) recoverAtVersion4(nodes []devcluster.Node) {
	releasedPath := c.getBuildOf(refusedRelease).binaryPath
	var processes []*exec.Cmd
	for _, node := range nodes {
		processes = append(processes, c.startExecutable(releasedPath, node))
	}
	c.waitUntil(func(context.Context) error {
		output, exitCode := c.runExecutable(releasedPath, "recover", "clear-lost-state", "--all", "--endpoints", strings.Join(c.Endpoints, ","))
		if exitCode != 0 {
			return errors.New(output)
		}
		return nil
	})
	requireNoError(c.t, c.WaitForRecovery(c.t.Context()))
	c.waitForProtocolVersion(protocol.Version4, nodes...)
	for _, process := range processes {
		requireNoError(c.t, process.Process.Kill())
		_ = process.Wait() // it reports the signal
	}
}

func TestCommittedPaymentBackupRestores(t *testing.T) {
	t.Parallel()
	for _, fixture := range paymentsFixtures {
		t.Run(fixture.name, func(t *testing.T) {
			c, config := prepareCluster(t, 5, 5)
			config.Settings.ShardCount = 5
			if fixture.hasArchive {
				config.Settings.HistoryRetention = durationpb.New(fixtureRetention)
			}
			c.restoreFixture(config, fixture.getPath())
			c.verifyFixturePayments(fixture)
		})
	}
}

// restoreFixture starts a cluster, and loads the backup of the fixture at path into it.
func (c *testCluster) restoreFixture(config devcluster.Config, path string) {
	config.Settings.ForRestore = true
	c.startNodes(config)
	c.extractFixture(path)
	requireNoError(c.t, c.runCommand("restore", filepath.Join(c.directory, "backup")))
}
