package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"bunting.example/wqkv/client"
)

// waitForRefusal writes until a new write gets resource_exhausted with expectedText. It returns that write.
func (l *keyedLedger) waitForRefusal(expectedText string) (refused client.AddRequest) {
	l.cluster.t.Helper()
	refused = l.buildRequest()
	l.cluster.waitUntil(func(ctx context.Context) error {
		err := l.sendRequest(ctx, refused)
		if errors.Is(err, client.ErrResourceExhausted) && strings.Contains(err.Error(), expectedText) {
			return nil
		}
		if err == nil {
			refused = l.buildRequest()
		}
		return errors.Join(fmt.Errorf("expected resource_exhausted with %q", expectedText), err)
	})
	return refused
}

func TestFullDiskKeepsArchivedOutcomes(t *testing.T) {
	const minFreeBytes = 8 << 20
	c, config := prepareCluster(t, 5, 5)
	config.ServerArguments = slices.Concat(config.ServerArguments, tinyArchiveArguments, []string{"--min-free-disk", fmt.Sprint(minFreeBytes)})
	directories := mountSmallDisks(t, config, "size=64m")
	c.startNodes(config)
	ledger := c.openLedger(1, 2, 3, 4, 5, 6, 7, 8)
	ledger.isDated = true
	requireNoError(t, ledger.write(2000))
	c.waitUntil(func(ctx context.Context) error {
		requireNoError(t, ledger.write(100))
		status, err := c.GetStatus(ctx)
		if err == nil && status.Nodes[0].Disk.GetDaysUntilFull() <= 0 {
			return fmt.Errorf("the forecast is %v, expected days until the disk is full", status.Nodes[0].Disk)
		}
		return err
	})
	c.waitForEqualArchives(c.Nodes...)

	for _, directory := range directories {
		if err := os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 64<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("filling the disk returned %v", err)
		}
		// The log keeps a part of its room.
		info, err := os.Stat(filepath.Join(directory, "filler"))
		requireNoError(t, err)
		requireNoError(t, os.Truncate(filepath.Join(directory, "filler"), info.Size()-minFreeBytes/4))
	}
	refused := ledger.waitForRefusal("disk")
	c.waitForOutput("Shards that refuse new data at a memory or disk limit: 8 ", "status")
	ledger.verify()
	requireNoError(t, c.runCommand("settings", "set", "idempotency_retention=24h", "--confirm"))
	requireNoError(t, errors.Join(c.KillNodes(c.Nodes...), c.RestartNodes(t.Context(), c.Nodes...)))
	ledger.verify()

	for _, directory := range directories {
		requireNoError(t, os.Remove(filepath.Join(directory, "filler")))
	}
	c.waitUntil(func(ctx context.Context) error { return ledger.sendRequest(ctx, refused) })
	requireNoError(t, ledger.write(400))
	c.waitForEqualArchives(c.Nodes...)
	ledger.verify()
}
