package test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
)

func TestOnlyARefundedTransferChangesItsPayersVersion(t *testing.T) {
	c := startCluster(t, 5, 5)
	ctx, store, call := t.Context(), c.openClient(), c.listCallFuncs(c.Endpoints[0])["json"]
	requireNoError(t, c.runCommand("put", "payee", "0"))
	var refundCount int
	for index := range 24 {
		key := fmt.Sprint("payer/", index)
		opened, err := store.Put(ctx, client.PutRequest{Key: key, Balance: new(int64(100))})
		requireNoError(t, err)
		legs := [][]client.Leg{
			{{From: key, To: "missing", Amount: 50}},
			{{From: key, To: "missing", Amount: 101}},
			{{From: key, To: "missing", Amount: 50}, {From: key, To: "payee", Amount: 1}},
		}[index%3]
		request := client.TransferRequest{Legs: legs, IdempotencyKey: "payment"}
		result, err := store.Transfer(ctx, request)
		requireNoError(t, err)
		resolved, err := store.Resolve(ctx, request)
		requireNoError(t, err)
		if result.Applied || result.Refunded != (result.Version != opened.Version) || resolved.Refunded != result.Refunded {
			t.Errorf("%v gave %+v and then %+v, expected refunded exactly if the version is no longer %d", legs, result, resolved, opened.Version)
		}
		lookup := c.formatAnswer(call, "Lookup", fmt.Sprintf(`{"key": %q, "idempotency_key": "payment"}`, key))
		if strings.Contains(lookup, `"refunded":true`) != result.Refunded {
			t.Errorf("%v gave %+v, and its Lookup %s", legs, result, lookup)
		}
		if result.Refunded {
			refundCount++
		}
		corrected, err := store.Put(ctx, client.PutRequest{Key: key, Balance: new(int64(200)), ExpectedVersion: result.Version})
		if err != nil || !corrected.Applied {
			t.Errorf("a Put with the version of %+v gave %+v and the error %v, expected it to apply", result, corrected, err)
		}
	}
	if refundCount == 0 {
		t.Error("no transfer was refunded")
	}
}

// The destination is in another cell and still answers reads, so the source learns of the outage only from its own credit.
func TestTransferToStalledShardIsPendingAndCreditedOnce(t *testing.T) {
	c := startCellCluster(t)
	plain, account, to, store := c.findKey("plain/", 1), c.findKey("account/", 1), c.findKey("to/", c.destination), c.openClient()
	requireNoError(t, errors.Join(
		c.runCommand("settings", "set", "default_asset=USD"), c.runCommand("put", plain, "100"), c.runCommand("put", to, "0"),
		c.runCommand("account", "create", account, "--asset=USD", "--min-balance=-100"),
		c.SetFault(t.Context(), &wqkvv1.SetFaultRequest{DiskDelay: durationpb.New(time.Minute)}, c.destinationNodes...),
	))
	transfer := func(from string, timeout time.Duration) (client.WriteResult, error) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return store.Transfer(ctx, client.TransferRequest{From: from, To: to, Amount: 10, IdempotencyKey: "payment"})
	}
	expectBalances := func(expected string) {
		t.Helper()
		entries, err := store.BatchGet(t.Context(), []string{plain, account})
		requireNoError(t, err)
		if actual := fmt.Sprintf("%s %s", entries[0].Value, entries[1].Value); actual != expected {
			t.Errorf("the payers have %q, expected %q", actual, expected)
		}
	}
	c.waitUntil(func(context.Context) error {
		_, err := transfer(plain, 5*time.Second)
		if failure, ok := errors.AsType[*client.Error](err); !ok || !errors.Is(err, client.ErrUnknown) || failure.Reason != "transfer_pending" {
			return fmt.Errorf("the transfer gave the error %v, expected transfer_pending", err) //nolint:errorlint // err may be nil
		}
		return nil
	})
	if result, err := transfer(account, 2*time.Second); err == nil {
		t.Errorf("the account's transfer gave %+v, expected an error", result)
	}
	expectBalances("90 0")

	requireNoError(t, c.SetFault(t.Context(), &wqkvv1.SetFaultRequest{}, c.destinationNodes...))
	for _, from := range []string{plain, account, plain} {
		c.waitUntil(func(context.Context) error {
			_, err := transfer(from, 5*time.Second)
			return err
		})
	}
	expectBalances("90 -10")
	if entry, err := store.Get(t.Context(), to); err != nil || string(entry.Value) != "20" {
		t.Errorf("the payee is %+v with the error %v, expected 20", entry, err)
	}
}
