package test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/test/harness"
)

func isExpiredCursor(err error) bool {
	failure, isFailure := errors.AsType[*client.Error](err)
	return isFailure && failure.Reason == "cursor_expired"
}

// consumeFeed passes each response to isDone until that returns true, and outlasts outages. It returns the last cursor.
func consumeFeed(ctx context.Context, store *client.Client, cursor string, isDone func(client.WatchResponse) bool) (lastCursor string, err error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	for ctx.Err() == nil {
		for response, err := range store.Watch(ctx, client.WatchRequest{Cursor: cursor}) {
			if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrResourceExhausted) {
				break
			} else if err != nil {
				return cursor, err
			}
			if response.Cursor != "" {
				cursor = response.Cursor
			}
			if isDone(response) {
				return cursor, nil
			}
		}
	}
	return cursor, ctx.Err()
}

// readFeed returns the first changeCount changes after cursor, and a cursor that follows them.
func readFeed(ctx context.Context, store *client.Client, cursor string, changeCount int) (changes []client.Change, lastCursor string, err error) {
	lastCursor, err = consumeFeed(ctx, store, cursor, func(response client.WatchResponse) bool {
		changes = append(changes, response.Changes...)
		return len(changes) >= changeCount && response.Cursor != ""
	})
	return changes, lastCursor, err
}

// The writes after the rollback repeat the undone ones, so positions, balances and identities cannot tell the two histories apart.
func TestCursorsOfUndoneChangesExpireAlsoInsideFiles(t *testing.T) {
	const key, keptCount, undoneCount, finalCount = "account", 150, 150, 900
	ctx := t.Context()
	c := startCluster(t, 5, 5, tinyArchiveArguments...)
	store := c.openClient()
	addUpTo := func(first, last int) {
		for number := first; number <= last; number++ {
			c.waitUntil(func(ctx context.Context) error {
				_, err := store.Add(ctx, client.AddRequest{Key: key, Delta: 1, Create: true, IdempotencyKey: fmt.Sprint(number)})
				return err
			})
		}
	}
	readFirstPage := func() (page client.ChangePage) {
		c.waitUntil(func(ctx context.Context) (err error) {
			page, err = store.ListChanges(ctx, client.ListChangesRequest{Key: key, Limit: 1})
			if err == nil && len(page.Changes) == 0 {
				return errors.New("the page is empty, expected the newest change")
			}
			return err
		})
		return page
	}
	requireBalances := func(changes []client.Change, err error, first, last int) {
		t.Helper()
		if err != nil || len(changes) != last-first+1 {
			t.Fatalf("there are %d changes, and the error %v; expected the balances %d to %d", len(changes), err, first, last)
		}
		for index, change := range changes {
			if change.Balance != int64(first+index) {
				t.Fatalf("change %d is %+v, expected the balance %d", index, change, first+index)
			}
		}
	}

	_, firstCursor, err := readFeed(ctx, store, "", 0)
	requireNoError(t, err)
	addUpTo(1, keptCount)
	_, keptCursor, err := readFeed(ctx, store, firstCursor, keptCount)
	requireNoError(t, err)
	keptPage := readFirstPage()
	requireNoError(t, c.KillNodes(c.Nodes...))
	images := make([]harness.DiskImage, len(c.Nodes))
	for index, node := range c.Nodes {
		images[index], err = harness.ReadDiskImage(node.DataDirectory)
		requireNoError(t, err)
	}
	requireNoError(t, errors.Join(c.RestartNodes(ctx, c.Nodes...), c.WaitForRecovery(ctx)))

	addUpTo(keptCount+1, keptCount+undoneCount)
	_, undoneCursor, err := readFeed(ctx, store, keptCursor, undoneCount)
	requireNoError(t, err)
	undonePage := readFirstPage()
	openStreamErrors := make(chan error, 1)
	go func() {
		_, _, err := readFeed(ctx, store, undoneCursor, 1)
		openStreamErrors <- err
	}()
	requireNoError(t, c.KillNodes(c.Nodes...))
	for index, node := range c.Nodes {
		requireNoError(t, images[index].RestoreAsCopy(node.DataDirectory))
	}
	requireNoError(t, c.RestartNodes(ctx, c.Nodes...))
	c.waitForCommand("recover", "clear-lost-state", "--all", "--accept-damage")
	requireNoError(t, c.WaitForRecovery(ctx))

	// The shard is first before the cursors, then at them, and then far past them, with their positions in merged files.
	balance := keptCount
	for _, nextBalance := range []int{keptCount, keptCount + undoneCount, finalCount} {
		addUpTo(balance+1, nextBalance)
		balance = nextBalance
		if changes, _, err := readFeed(ctx, store, undoneCursor, 0); !isExpiredCursor(err) || len(changes) > 0 {
			t.Errorf("at the balance %d, the feed's undone cursor gave %d changes and the error %v, expected cursor_expired", balance, len(changes), err)
		}
		if changes, err := readStatement(ctx, store, client.ListChangesRequest{Key: key, Cursor: undonePage.Cursor}); !isExpiredCursor(err) {
			t.Errorf("at the balance %d, the statement's undone cursor gave %d changes and the error %v, expected cursor_expired", balance, len(changes), err)
		}
		changes, _, err := readFeed(ctx, store, keptCursor, balance-keptCount)
		requireBalances(changes, err, keptCount+1, balance)
		changes, err = readStatement(ctx, store, client.ListChangesRequest{Key: key, Cursor: keptPage.Cursor})
		requireBalances(changes, err, 1, keptCount-1)
		changes, err = readStatement(ctx, store, client.ListChangesRequest{Key: key})
		requireBalances(changes, err, 1, balance)
	}
	if err := <-openStreamErrors; !isExpiredCursor(err) {
		t.Errorf("the stream that was open during the rollback ended with %v, expected cursor_expired", err)
	}
}
