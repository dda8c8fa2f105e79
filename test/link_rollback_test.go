package test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/test/harness"
)

// rollBackUnevenly restarts all nodes from copies of their disks, taken under a load of transfers. The last node's copy is the newest.
func (c *testCluster) rollBackUnevenly() {
	stop, images := c.startTransfers(), make([]harness.DiskImage, len(c.Nodes))
	for round, firstIndex := range []int{0, len(c.Nodes) - 1} {
		if round > 0 {
			requireNoError(c.t, errors.Join(c.RestartNodes(c.t.Context(), c.Nodes...), c.WaitForRecovery(c.t.Context())))
		}
		time.Sleep(time.Second)
		requireNoError(c.t, c.KillNodes(c.Nodes...))
		for index := firstIndex; index < len(c.Nodes); index++ {
			var err error
			images[index], err = harness.ReadDiskImage(c.Nodes[index].DataDirectory)
			requireNoError(c.t, err)
		}
	}
	stop()
	for index, node := range c.Nodes {
		requireNoError(c.t, images[index].RestoreAsCopy(node.DataDirectory))
	}
	requireNoError(c.t, c.RestartNodes(c.t.Context(), c.Nodes...))
	// The flush marker or the last node shows that the other copies lack flushes.
	c.waitUntil(func(context.Context) error {
		err := c.runCommand("recover", "clear-lost-state", "--all")
		if err == nil {
			c.t.Fatal("clear-lost-state without --accept-damage succeeded, expected a refusal")
		} else if strings.Contains(err.Error(), "no node was cleared") && strings.Contains(err.Error(), "damaged or incomplete") {
			return nil
		}
		return err // a silent node is refused too
	})
	c.waitForCommand("recover", "clear-lost-state", "--all", "--accept-damage")
	requireNoError(c.t, c.WaitForRecovery(c.t.Context()))
}

func TestTransfersAfterRollbackOfAllDisks(t *testing.T) {
	const transferCount = 1200
	c := startCluster(t, 7, 5)
	store := c.openClient()
	runForEach := func(count int, run func(index int) error) {
		t.Helper()
		var group errgroup.Group
		for index := range count {
			group.Go(func() error { return run(index) })
		}
		requireNoError(t, group.Wait())
	}
	for prefix, count := range map[string]int{"account/": snapshotAccountCount, "from/": transferCount, "to/": transferCount} {
		runForEach(count, func(index int) error {
			_, err := store.Put(t.Context(), client.PutRequest{Key: fmt.Sprint(prefix, index), Balance: new(int64(1000))})
			return err
		})
	}
	c.rollBackUnevenly()

	// Each transfer has its own accounts, so that its answer can be compared with their balances.
	isApplied := make([]bool, transferCount)
	sendTransfers := func(timeout time.Duration) {
		runForEach(transferCount, func(index int) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			from, to := fmt.Sprint("from/", index), fmt.Sprint("to/", index)
			result, err := store.Transfer(ctx, client.TransferRequest{From: from, To: to, Amount: 1, IdempotencyKey: "payment"})
			if isApplied[index] = err == nil; errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrUnavailable) {
				return nil
			}
			for key, expected := range map[string]int{from: 999, to: 1001} {
				if entry, getErr := store.Get(t.Context(), key); err != nil || getErr != nil || !result.Applied || string(entry.Value) != strconv.Itoa(expected) {
					return fmt.Errorf("transfer %d returned %+v, and %s has %s; expected %d; error: %w", index, result, key, entry.Value, expected, errors.Join(err, getErr))
				}
			}
			return nil
		})
	}
	sendTransfers(3 * time.Second)
	c.waitForOutput("wqkv recover reset-links", "status")

	c.waitForCommand("recover", "reset-links")
	if sendTransfers(time.Minute); slices.Contains(isApplied, false) {
		t.Fatalf("transfer %d has no outcome after the reset", slices.Index(isApplied, false))
	}
	c.waitUntil(func(ctx context.Context) error {
		status, err := c.GetStatus(ctx)
		if payments := status.GetPayments(); err == nil && payments.GetTransitCount()+payments.GetStoppedLinkCount() > 0 {
			err = fmt.Errorf("the status has {%v}, expected no transfer in transit and no stopped link", payments)
		}
		return err
	})
	// A backup fails unless the two ends of every link agree.
	requireNoError(t, errors.Join(c.runCommand("backup", filepath.Join(c.directory, "backup")), c.CompareDigests(t.Context())))
}
