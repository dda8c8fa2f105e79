package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/tools/devcluster"
)

func TestTransferToStoppedCellFinishesAfterRestartOfAllNodes(t *testing.T) {
	c, config := prepareCluster(t, 16, 5)
	config.Settings.CellSize = placement.MinCellSize
	c.startNodes(config)
	clusterMap, err := c.FetchMap(t.Context())
	requireNoError(t, err)
	getCell := func(shard placement.Shard) int { return clusterMap.FindNode(shard.Members[0]).Cell }
	sourceCell := getCell(clusterMap.Shards[1])
	destination := 1 + slices.IndexFunc(clusterMap.Shards[1:], func(shard placement.Shard) bool { return getCell(shard) != sourceCell })
	from, to, store := c.findKey("from/", 1), c.findKey("to/", uint32(destination)), c.openClient()
	for _, key := range []string{from, to} {
		_, err := store.Put(t.Context(), client.PutRequest{Key: key, Balance: new(int64(100))})
		requireNoError(t, err)
	}
	transfer := func(idempotencyKey string, timeout time.Duration) (client.WriteResult, error) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return store.Transfer(ctx, client.TransferRequest{From: from, To: to, Amount: 10, IdempotencyKey: idempotencyKey})
	}
	expectApplied := func(idempotencyKey string, expectedBalance int64) {
		t.Helper()
		if result, err := transfer(idempotencyKey, time.Minute); err != nil || !result.Applied || result.Balance != expectedBalance {
			t.Fatalf("transfer %s returned %+v, %v; expected the balance %d", idempotencyKey, result, err, expectedBalance)
		}
	}
	expectApplied("before", 90)

	isInSourceCell := func(node devcluster.Node) bool { return clusterMap.FindNodeByName(node.ID).Cell == sourceCell }
	requireNoError(t, c.KillNodes(slices.DeleteFunc(slices.Clone(c.Nodes), isInSourceCell)...))
	resolveOutcome := func(idempotencyKey string) client.Outcome {
		t.Helper()
		result, err := store.Resolve(t.Context(), client.ResolveRequest{Key: from, IdempotencyKey: idempotencyKey})
		requireNoError(t, err)
		return result.Outcome
	}
	initialTerm := c.getShard(1).GetTerm()
	if _, err := transfer("during", 5*time.Second); !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("the transfer to the stopped cell returned %v, expected unknown", err)
	}
	if outcome := resolveOutcome("during"); outcome != client.OutcomePending {
		t.Fatalf("Resolve returned %s, expected pending", outcome)
	}
	debitedKeys := []string{"during"}
	waitForStalledTransfers := func() {
		t.Helper()
		expectedCount := int64(len(debitedKeys))
		c.waitUntil(func(ctx context.Context) error {
			status, err := c.GetStatus(ctx)
			if payments := status.GetPayments(); err == nil && (payments.GetTransitAmount() != 10*expectedCount || payments.GetStalledCount() != expectedCount) {
				err = fmt.Errorf("the status has {%v}, expected %d stalled transfers of 10", payments, expectedCount)
			}
			return err
		})
	}
	waitForStalledTransfers()

	// A call ends as unknown if its deadline passes with an attempt in flight, so Resolve decides whether it debited.
	// Each new leader may debit one, because it measures the destination's silence from its own election.
	const maxCallCount = 5
	var refusedKey string
	for callCount := 1; ; callCount++ {
		refusedKey = fmt.Sprintf("further-%d", callCount)
		_, err := transfer(refusedKey, 5*time.Second)
		if failure, _ := errors.AsType[*client.Error](err); errors.Is(err, client.ErrUnavailable) && failure.Reason == "destination_unavailable" {
			break
		}
		if callCount == maxCallCount || !errors.Is(err, client.ErrUnknown) && !errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("transfer %s returned %v, expected destination_unavailable", refusedKey, err)
		}
		outcome, term := resolveOutcome(refusedKey), c.getShard(1).GetTerm()
		t.Logf("transfer %s returned %v; its outcome is %s, and the term went from %d to %d", refusedKey, err, outcome, initialTerm, term)
		if outcome == client.OutcomePending && errors.Is(err, client.ErrUnknown) && term >= initialTerm+uint64(len(debitedKeys)) {
			debitedKeys = append(debitedKeys, refusedKey)
		} else if outcome != client.OutcomeCanceled {
			t.Fatalf("the outcome of transfer %s is %s, expected canceled", refusedKey, outcome)
		}
		waitForStalledTransfers()
	}
	waitForStalledTransfers()

	requireNoError(t, c.KillNodes(slices.DeleteFunc(slices.Clone(c.Nodes), func(node devcluster.Node) bool { return !isInSourceCell(node) })...))
	requireNoError(t, c.RestartNodes(t.Context(), c.Nodes...))
	// No caller takes part in the recovery.
	expectedValue := strconv.Itoa(110 + 10*len(debitedKeys))
	c.waitUntil(func(ctx context.Context) error {
		entry, err := store.Get(ctx, to)
		if err == nil && string(entry.Value) != expectedValue {
			err = fmt.Errorf("the destination has %s, expected %s", entry.Value, expectedValue)
		}
		return err
	})
	expectApplied("before", 90)
	for index, idempotencyKey := range append(debitedKeys, refusedKey) {
		expectApplied(idempotencyKey, int64(80-10*index))
	}
}
