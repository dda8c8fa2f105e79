package test

// These tests write the payments fixtures with the checkout's binary. Run each once at a release:
//
//	go test ./test -run TestWritePaymentsFixture -write-fixture testdata/payments-VERSION.zip

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

func TestWritePaymentsFixture(t *testing.T) {
	if *newFixturePath == "" {
		t.Skip("runs only with -write-fixture")
	}
	c, config := prepareCluster(t, 5, 5)
	config.Settings.HistoryRetention = durationpb.New(fixtureRetention)
	config.ServerArguments = append(config.ServerArguments, fixtureServerArguments...)
	config.ServerArguments = append(config.ServerArguments, "--archive-tail-size", "1KiB")
	c.startNodes(config)
	store, staging := c.openClient(), t.TempDir()
	c.sendClosedPayments(store)
	c.writeRareState(store)
	c.writeUntilCheckpointed(checkpointedData)
	c.openRareHold(store, "logged", loggedHoldAmount, command.MaxHoldTimeout)
	requireNoError(t, c.SetFault(t.Context(), &wqkvv1.SetFaultRequest{DiskDelay: durationpb.New(30 * time.Millisecond)}, c.Nodes...))

	ctx, cancel := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	senders.Go(func() { _ = sendFixtureTransfers(ctx, store, "backup", paymentsFixture{}) }) // the reader repeats them
	c.waitUntil(func(context.Context) error {
		directory := filepath.Join(staging, "backup")
		requireNoError(t, os.RemoveAll(directory))
		if output, _ := c.runExecutable(config.BinaryPath, "backup", directory, "--max-pause=0s", "--json", "--endpoints", c.Endpoints[0]); !strings.Contains(output, `"in_transit"`) || strings.Contains(output, `"in_transit":"0"`) {
			return fmt.Errorf("no transfer was in flight: %s", output)
		}
		return nil
	})
	senders.Wait()
	senders.Go(func() { _ = sendFixtureTransfers(ctx, store, "kill", paymentsFixture{}) })
	time.Sleep(500 * time.Millisecond)
	requireNoError(t, c.KillNodes(c.Nodes...))
	cancel()
	senders.Wait()
	c.saveFixture(staging)
}

// The fixture has the previous release's backup, as this release restores and then stores it.
func TestWriteRestoredFixture(t *testing.T) {
	if *newFixturePath == "" {
		t.Skip("runs only with -write-fixture")
	}
	c, config := prepareCluster(t, 5, 5)
	config.ServerArguments = append(config.ServerArguments, fixtureServerArguments...)
	config.Settings.HistoryRetention = durationpb.New(fixtureRetention)
	c.restoreFixture(config, fmt.Sprintf("testdata/payments-%d.zip", protocol.Latest-1))
	c.writeUntilCheckpointed(checkpointedData)
	staging := t.TempDir()
	requireNoError(t, c.runCommand("backup", filepath.Join(staging, "backup")))
	requireNoError(t, c.KillNodes(c.Nodes...))
	c.saveFixture(staging)
}
