package test

// The rare state of a payments fixture is what plain payments do not leave behind: a tombstone, a canceled write,
// an expired hold, a partial capture, and a hold that is in the log and in no checkpoint.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
)

const (
	rarePayerKey   = "rare/payer"
	rarePayeeKey   = "rare/payee"
	rareDeletedKey = "rare/deleted"

	partialCaptureAmount = 30
	loggedHoldAmount     = 7
)

var canceledAdd = client.AddRequest{Key: rarePayerKey, Delta: 500, IdempotencyKey: "canceled"}

// importRareAccounts returns the output and the exit code of an import that is the same every time.
func (c *testCluster) importRareAccounts() (string, int) {
	path := filepath.Join(c.directory, "rare.csv")
	content := fmt.Sprintf("key,balance\n%s,%d\n%s,0\n%s,5\n", rarePayerKey, fixtureBalance, rarePayeeKey, rareDeletedKey)
	requireNoError(c.t, os.WriteFile(path, []byte(content), 0o600))
	return c.runBinary("import", path, "--expect-rows", "3", "--expect-sum", fmt.Sprint(fixtureBalance+5),
		"--endpoints", strings.Join(c.Endpoints, ","))
}

func (c *testCluster) openRareHold(store *client.Client, idempotencyKey string, amount int64, timeout time.Duration) {
	result, err := store.Hold(c.t.Context(), client.TransferRequest{
		From: rarePayerKey, To: rarePayeeKey, Amount: amount, IdempotencyKey: idempotencyKey, HoldTimeout: timeout,
	})
	if err != nil || !result.Applied {
		c.t.Fatalf("the hold %s returned %+v, error %v; expected it to be applied", idempotencyKey, result, err)
	}
}

func (c *testCluster) writeRareState(store *client.Client) {
	ctx := c.t.Context()
	output, exitCode := c.importRareAccounts()
	if exitCode != 0 {
		c.t.Fatalf("import exited with code %d: %s", exitCode, output)
	}
	_, err := store.Delete(ctx, client.DeleteRequest{Key: rareDeletedKey, Overwrite: true})
	requireNoError(c.t, err)
	_, err = store.Resolve(ctx, canceledAdd)
	requireNoError(c.t, err)

	c.openRareHold(store, "partial", 100, command.MaxHoldTimeout)
	amount := int64(partialCaptureAmount)
	_, err = store.Capture(ctx, client.CaptureRequest{From: rarePayerKey, IdempotencyKey: "partial", Amount: &amount})
	requireNoError(c.t, err)
	c.openRareHold(store, "expired", 200, time.Second)
	c.waitUntil(func(ctx context.Context) error {
		return checkBalance(ctx, store, rarePayerKey, fixtureBalance-partialCaptureAmount)
	})
}

func (c *testCluster) verifyRareState(store *client.Client, writtenAt time.Time, fixture paymentsFixture) {
	ctx := c.t.Context()
	if !fixture.isKeptAtVersion4 { // an import needs version 5
		output, exitCode := c.importRareAccounts()
		deleted, err := store.Get(ctx, rareDeletedKey)
		if exitCode != 3 || err != nil || deleted.Found {
			c.t.Errorf("the repeated import exited with code %d and left %+v, error %v; expected code 3 and no such key: %s",
				exitCode, deleted, err, output)
		}
	}
	isExpected := func(result client.WriteResult, err error, reason client.Reason) bool {
		if fixture.refusesRepeats() {
			return errors.Is(err, client.ErrFailedPrecondition)
		}
		return err == nil && result.Reason == reason
	}
	added, err := store.Add(ctx, canceledAdd)
	if !isExpected(added, err, client.ReasonCanceled) {
		c.t.Errorf("the canceled Add returned %+v, error %v; expected the reason canceled", added, err)
	}
	expired, err := store.Capture(ctx, client.CaptureRequest{From: rarePayerKey, IdempotencyKey: "expired", CaptureAll: true})
	if !isExpected(expired, err, client.ReasonHoldExpired) {
		c.t.Errorf("the capture of the expired hold returned %+v, error %v; expected the reason hold_expired", expired, err)
	}

	paid := partialCaptureAmount
	if c.closeFixtureHold(store, rarePayerKey, "logged", writtenAt) {
		paid += loggedHoldAmount
	}
	c.waitUntil(func(ctx context.Context) error { return checkBalance(ctx, store, rarePayerKey, fixtureBalance-paid) })
	requireNoError(c.t, checkBalance(ctx, store, rarePayeeKey, paid))
}

func checkBalance(ctx context.Context, store *client.Client, key string, expected int) error {
	entry, err := store.Get(ctx, key)
	if err == nil && string(entry.Value) != fmt.Sprint(expected) {
		return fmt.Errorf("%s has the balance %q, expected %d", key, entry.Value, expected)
	}
	return err
}
