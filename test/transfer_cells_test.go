package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/devcluster"
	"bunting.example/wqkv/internal/placement"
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
	if _, err := transfer("during", 5*time.Second); !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("the transfer to the stopped cell returned %v, expected unknown", err)
	}
	if result, err := store.Resolve(t.Context(), client.ResolveRequest{Key: from, IdempotencyKey: "during"}); err != nil || result.Outcome != client.OutcomePending {
		t.Fatalf("Resolve returned %+v, %v; expected pending", result, err)
	}
	_, err = transfer("refused", 5*time.Second)
	if failure, _ := errors.AsType[*client.Error](err); !errors.Is(err, client.ErrUnavailable) || failure.Reason != "destination_unavailable" {
		t.Fatalf("a further transfer returned %v, expected destination_unavailable", err)
	}
	c.waitUntil(func(ctx context.Context) error {
		status, err := c.GetStatus(ctx)
		if payments := status.GetPayments(); err == nil && (payments.GetTransitAmount() != 10 || payments.GetStalledCount() != 1) {
			err = fmt.Errorf("the status has {%v}, expected one stalled transfer of 10", payments)
		}
		return err
	})

	requireNoError(t, c.KillNodes(slices.DeleteFunc(slices.Clone(c.Nodes), func(node devcluster.Node) bool { return !isInSourceCell(node) })...))
	requireNoError(t, c.RestartNodes(t.Context(), c.Nodes...))
	// No caller takes part in the recovery.
	c.waitUntil(func(ctx context.Context) error {
		entry, err := store.Get(ctx, to)
		if err == nil && string(entry.Value) != "120" {
			err = fmt.Errorf("the destination has %s, expected 120", entry.Value)
		}
		return err
	})
	expectApplied("before", 90)
	expectApplied("during", 80)
	expectApplied("refused", 70)
}
