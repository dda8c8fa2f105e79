package test

import (
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
)

// The largest change has both a value and legs: that of a hold which returns to a key whose value is no longer a balance.
func TestRestoreKeepsLargestChange(t *testing.T) {
	c := startCluster(t, 5, 5)
	ctx, store, directory := t.Context(), c.openClient(), filepath.Join(c.directory, "backup")
	payer := strings.Repeat("p", client.MaxKeyBytes)
	hold := client.TransferRequest{
		IdempotencyKey: strings.Repeat("i", client.MaxIdempotencyKeyBytes), Metadata: strings.Repeat("m", client.MaxMetadataBytes), HoldTimeout: time.Hour,
	}
	for index := range command.MaxLegs {
		hold.Legs = append(hold.Legs, client.Leg{From: payer, To: fmt.Sprintf("%0*d", client.MaxKeyBytes, index), Amount: 1 << 58})
	}
	requireNoError(t, c.runCommand("put", payer, fmt.Sprint(command.MaxLegs<<58)))
	opened, err := store.Hold(ctx, hold)
	requireNoError(t, err)
	_, err = store.Put(ctx, client.PutRequest{Key: payer, Value: make([]byte, client.MaxValueBytes), ExpectedVersion: opened.Version})
	requireNoError(t, err)
	_, err = store.Void(ctx, client.VoidRequest{From: payer, IdempotencyKey: hold.IdempotencyKey})
	requireNoError(t, err)
	expected, err := store.ListChanges(ctx, client.ListChangesRequest{Key: payer})
	requireNoError(t, err)
	if void := expected.Changes[0]; len(void.Value) != client.MaxValueBytes || len(void.Legs) != command.MaxLegs {
		t.Fatalf("the last change has %d bytes of value and %d legs, expected the most of both", len(void.Value), len(void.Legs))
	}
	requireNoError(t, c.runCommand("backup", directory))

	restored := c.startRestoreTarget(c.Nodes...)
	requireNoError(t, restored.runCommand("restore", directory))
	actual, err := restored.openClient().ListChanges(ctx, client.ListChangesRequest{Key: payer})
	requireNoError(t, err)
	if !reflect.DeepEqual(actual.Changes, expected.Changes) {
		t.Errorf("the restored statement has %d changes, and differs from the original with %d", len(actual.Changes), len(expected.Changes))
	}
}
