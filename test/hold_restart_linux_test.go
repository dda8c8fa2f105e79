package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"bunting.example/wqkv/client"
)

// A Void shows whether the shard's clock has counted the outage, since no wall clock can refuse it.
func TestHoldExpiresDuringOutageOfAllProcesses(t *testing.T) {
	const timeout = 8 * time.Second
	c := startCluster(t, 5, 5)
	ctx, store := t.Context(), c.openClient()
	requireNoError(t, c.runCommand("add", "payer", "10", "--create"))
	// The clock readings begin at offset 1,024 of the marker file.
	for name, path := range c.listMarkerPaths() {
		c.waitUntil(func(context.Context) error {
			if info, err := os.Stat(path); err != nil || info.Size() <= 1024 {
				return errors.Join(fmt.Errorf("node %s has saved no clock readings", name), err)
			}
			return nil
		})
	}
	opened, err := store.Hold(ctx, client.TransferRequest{From: "payer", To: "payee", Amount: 1, IdempotencyKey: "hold", HoldTimeout: timeout})
	if err != nil || !opened.Applied {
		t.Fatalf("the hold returned %+v and %v", opened, err)
	}
	requireNoError(t, c.KillNodes(c.Nodes...))
	time.Sleep(timeout + time.Second)
	requireNoError(t, c.RestartNodes(ctx, c.Nodes...))
	var voided client.WriteResult
	c.waitUntil(func(ctx context.Context) (err error) {
		voided, err = store.Void(ctx, client.VoidRequest{From: "payer", IdempotencyKey: "hold"})
		return err
	})
	if voided.Reason != client.ReasonHoldExpired {
		t.Errorf("the Void returned %+v, expected %s", voided, client.ReasonHoldExpired)
	}
}
