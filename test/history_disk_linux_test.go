package test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/client"
)

// One key is overwritten, so only its history can fill the disks.
func TestHistoryFillsTheDiskAndLosesNoChange(t *testing.T) {
	const key = "document"
	ctx := t.Context()
	c, config := prepareCluster(t, 5, 5)
	config.ServerArguments = append(config.ServerArguments, "--min-free-disk", "8MiB", "--archive-tail-size", "64KiB", "--archive-file-size", "1MiB")
	mountSmallDisks(t, config, "size=64m")
	c.startNodes(config)
	store := c.openClient()
	c.waitUntil(func(ctx context.Context) error {
		_, err := store.Add(ctx, client.AddRequest{Key: "payer", Delta: 100, Create: true, IdempotencyKey: "deposit"})
		if err == nil {
			_, err = store.Hold(ctx, client.TransferRequest{From: "payer", To: key, Amount: 30, HoldTimeout: time.Hour, IdempotencyKey: "order"})
		}
		return err
	})
	_, firstCursor, err := readFeed(ctx, store, "", 0)
	requireNoError(t, err)

	drawValue := func() (value []byte) {
		for range 1000 { // history files are compressed
			value = append(value, rand.Text()...)
		}
		return value
	}
	var values []string
	var refusal error
	for refusal == nil {
		if len(values) == 4096 {
			t.Fatal("100 MiB of values were written to disks of 64 MiB, expected a refusal")
		}
		request := client.PutRequest{Key: key, Value: drawValue(), Overwrite: true, IdempotencyKey: fmt.Sprint(len(values))}
		c.waitUntil(func(ctx context.Context) error {
			_, err := store.Put(ctx, request)
			if errors.Is(err, client.ErrResourceExhausted) && strings.Contains(err.Error(), "disk") {
				refusal = err
				return nil
			} else if err == nil {
				values = append(values, string(request.Value))
			}
			return err
		})
	}
	t.Logf("after %d values: %v", len(values), refusal)
	c.waitUntil(func(ctx context.Context) error {
		_, err := store.Void(ctx, client.VoidRequest{From: "payer", IdempotencyKey: "order"})
		return err
	})

	hasValue := func(change client.Change, value string) bool { return string(change.Value) == value }
	requireAllChanges := func() {
		t.Helper()
		statement, err := readStatement(ctx, store, client.ListChangesRequest{Key: key})
		if err != nil || !slices.EqualFunc(statement, values, hasValue) {
			t.Fatalf("the statement has %d changes and the error %v, expected the %d acknowledged values", len(statement), err, len(values))
		}
		statement, err = readStatement(ctx, store, client.ListChangesRequest{Key: "payer"})
		if err != nil || len(statement) != 3 || statement[2].Kind != client.ChangeVoid || statement[2].Balance != 100 {
			t.Fatalf("the payer's statement is %+v, with the error %v; expected it to end with the void at the limit", statement, err)
		}
		changes, _, err := readFeed(ctx, store, firstCursor, len(values)+1)
		changes = slices.DeleteFunc(changes, func(change client.Change) bool { return change.Kind == client.ChangeVoid })
		if err != nil || !slices.EqualFunc(changes, values, hasValue) {
			t.Fatalf("the feed has %d values and the error %v, expected the %d acknowledged ones", len(changes), err, len(values))
		}
	}
	requireAllChanges()
	requireNoError(t, errors.Join(c.KillNodes(c.Nodes...), c.RestartNodes(ctx, c.Nodes...)))
	requireAllChanges()

	c.waitForCommand("settings", "set", "history_retention=1s", "--confirm")
	c.waitUntil(func(ctx context.Context) error {
		if _, _, err := readFeed(ctx, store, firstCursor, 0); !isExpiredCursor(err) {
			return fmt.Errorf("the first cursor gave the error %w, expected cursor_expired", err)
		}
		return nil
	})
	// Three times the writes that filled the disks pass only if expired files are deleted.
	for index := range 3 * len(values) {
		request := client.PutRequest{Key: key, Value: drawValue(), Overwrite: true, IdempotencyKey: fmt.Sprint("later ", index)}
		c.waitUntil(func(ctx context.Context) error {
			_, err := store.Put(ctx, request)
			return err
		})
	}
}
