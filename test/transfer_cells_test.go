package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/test/harness"
)

// cellCluster has two cells. Shard 1 is in the source cell, and destination is a shard in the other.
type cellCluster struct {
	*testCluster
	sourceNodes, destinationNodes []devcluster.Node
	destination                   uint32
}

func startCellCluster(t *testing.T) cellCluster {
	c, config := prepareCluster(t, 16, 5)
	config.Settings.CellSize = placement.MinCellSize
	c.startNodes(config)
	clusterMap, err := c.FetchMap(t.Context())
	requireNoError(t, err)
	getCell := func(shard placement.Shard) int { return clusterMap.FindNode(shard.Members[0]).Cell }
	sourceCell := getCell(clusterMap.Shards[1])
	destination := 1 + slices.IndexFunc(clusterMap.Shards[1:], func(shard placement.Shard) bool { return getCell(shard) != sourceCell })
	sourceNodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(node devcluster.Node) bool { return clusterMap.FindNodeByName(node.ID).Cell != sourceCell })
	return cellCluster{c, sourceNodes, c.ListOtherNodes(sourceNodes...), uint32(destination)}
}

func TestTransferToStoppedCellFinishesAfterRestartOfAllNodes(t *testing.T) {
	c := startCellCluster(t)
	from, to, store := c.findKey("from/", 1), c.findKey("to/", c.destination), c.openClient()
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

	_, err := store.Hold(t.Context(), client.TransferRequest{From: from, To: to, Amount: 5, IdempotencyKey: "hold", HoldTimeout: time.Hour})
	requireNoError(t, errors.Join(err, c.KillNodes(c.destinationNodes...)))
	if _, err := transfer("during", 5*time.Second); !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("the transfer to the stopped cell returned %v, expected unknown", err)
	}
	if result, err := store.Resolve(t.Context(), client.TransferRequest{From: from, To: to, Amount: 10, IdempotencyKey: "during"}); err != nil || result.Outcome != client.OutcomePending {
		t.Fatalf("Resolve returned %+v, %v; expected pending", result, err)
	}
	expectRefusal := func(_ client.WriteResult, err error) {
		t.Helper()
		if failure, _ := errors.AsType[*client.Error](err); !errors.Is(err, client.ErrUnavailable) || failure.Reason != "destination_unavailable" {
			t.Fatalf("a further payment returned %v, expected destination_unavailable", err)
		}
	}
	expectRefusal(transfer("refused", 5*time.Second))
	// The next leader has measured no silence yet.
	leader := c.findNode(c.getShard(1).GetLeader())
	requireNoError(t, c.KillNodes(leader))
	expectApplied("before", 90)
	expectRefusal(transfer("refused", 5*time.Second))
	captureContext, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	expectRefusal(store.Capture(captureContext, client.CaptureRequest{From: from, IdempotencyKey: "hold", CaptureAll: true}))
	c.waitUntil(func(ctx context.Context) error {
		status, err := c.GetStatus(ctx)
		if payments := status.GetPayments(); err == nil && (payments.GetTransitAmount() != 10 || payments.GetStalledCount() != 1) {
			err = fmt.Errorf("the status has {%v}, expected one stalled transfer of 10", payments)
		}
		return err
	})
	_, err = store.Void(t.Context(), client.VoidRequest{From: from, IdempotencyKey: "hold"})
	requireNoError(t, err)

	requireNoError(t, errors.Join(c.KillNodes(c.ListOtherNodes(append(c.destinationNodes, leader)...)...), c.RestartNodes(t.Context(), c.Nodes...)))
	// No caller takes part in the recovery.
	c.waitUntil(func(ctx context.Context) error {
		entry, err := store.Get(ctx, to)
		if err == nil && string(entry.Value) != "120" {
			err = fmt.Errorf("the destination has %s, expected 120", entry.Value)
		}
		return err
	})
	expectApplied("before", 90)
	expectApplied("during", 75) // the hold was open
	expectApplied("refused", 70)
}

func TestLeaderCutOffFromAnotherCellStillDelivers(t *testing.T) {
	c := startCellCluster(t)
	from, to, store := c.findKey("from/", 1), c.findKey("to/", c.destination), c.openClient()
	for _, key := range []string{from, to} {
		_, err := store.Put(t.Context(), client.PutRequest{Key: key, Balance: new(int64(100))})
		requireNoError(t, err)
	}
	// One follower is cut off too, so that the first relay may fail.
	status := c.getShard(1)
	leader := c.findNode(status.GetLeader())
	follower := slices.DeleteFunc(c.listMembers(status), func(member devcluster.Node) bool { return member.ID == leader.ID })[0]
	requireNoError(t, c.SetFault(t.Context(), &wqkvv1.SetFaultRequest{DropTo: harness.ListNames(c.destinationNodes)}, leader, follower))
	for index := range int64(50) {
		request := client.TransferRequest{From: from, To: to, Amount: 1, IdempotencyKey: fmt.Sprint(index)}
		if result, err := store.Transfer(t.Context(), request); err != nil || !result.Applied || result.Balance != 99-index {
			t.Fatalf("transfer %d returned %+v, %v; expected the balance %d", index, result, err, 99-index)
		}
	}
}
