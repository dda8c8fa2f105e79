package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/test/harness"
)

// readStatement lists a key's changes, oldest first, in small pages. It repeats a page until it has an answer.
func readStatement(ctx context.Context, store *client.Client, request client.ListChangesRequest) (changes []client.Change, err error) {
	for isFirst := true; isFirst || request.Cursor != ""; isFirst = false {
		var page client.ChangePage
		var finalErr error
		err := harness.WaitUntil(ctx, func(ctx context.Context) (err error) {
			page, err = store.ListChanges(ctx, request)
			if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrResourceExhausted) {
				return err
			}
			finalErr = err
			return nil
		})
		if err = errors.Join(err, finalErr); err != nil {
			return nil, err
		}
		changes = append(changes, page.Changes...)
		request.Cursor = page.Cursor
	}
	slices.Reverse(changes)
	return changes, nil
}

// checkStatement requires that changes add up from 0, and have the payment exactly once.
func checkStatement(changes []client.Change, payment client.TransferRequest, counterparty string) error {
	var balance int64
	matchCount := 0
	for _, change := range changes {
		if balance += change.Delta; change.Balance != balance {
			return fmt.Errorf("the change %+v does not add up to the balance %d", change, balance)
		}
		if change.IdempotencyKey == payment.IdempotencyKey && change.Metadata == payment.Metadata && change.Counterparty == counterparty {
			matchCount++
		}
	}
	if matchCount != 1 {
		return fmt.Errorf("%d changes have the acknowledged payment %+v %d times, expected once", len(changes), payment, matchCount)
	}
	return nil
}

// payAndCheck makes a payment, and then reads it back through Lookup and through both statements.
func payAndCheck(ctx context.Context, store *client.Client, payment client.TransferRequest, pageSize int) error {
	var found client.LookupResult
	err := harness.WaitUntil(ctx, func(ctx context.Context) error {
		_, err := store.Transfer(ctx, payment)
		return err
	})
	err = errors.Join(err, harness.WaitUntil(ctx, func(ctx context.Context) (err error) {
		found, err = store.Lookup(ctx, client.LookupRequest{Key: payment.From, IdempotencyKey: payment.IdempotencyKey})
		return err
	}))
	if err != nil || found.State != client.StateApplied {
		return errors.Join(err, fmt.Errorf("the payment %+v has the state %+v, expected applied", payment, found))
	}
	for key, counterparty := range map[string]string{payment.From: payment.To, payment.To: payment.From} {
		changes, err := readStatement(ctx, store, client.ListChangesRequest{Key: key, Limit: pageSize})
		if err = errors.Join(err, checkStatement(changes, payment, counterparty)); err != nil {
			return fmt.Errorf("statement of %s: %w", key, err)
		}
	}
	return nil
}

func (c *testCluster) openRecordedAccounts(store *client.Client, count int) (accounts []string) {
	for index := range count {
		account := c.findKey(fmt.Sprint("account/", index, "/"), uint32(1+index%2))
		c.waitUntil(func(ctx context.Context) error {
			_, err := store.Put(ctx, client.PutRequest{Key: account, Balance: new(int64(1 << 40)), IdempotencyKey: "open"})
			return err
		})
		accounts = append(accounts, account)
	}
	return accounts
}

func TestStatementsAddUpThroughKillsAndReplacement(t *testing.T) {
	c := startCluster(t, 5, 5, tinyArchiveArguments...)
	store := c.openClient()
	accounts := c.openRecordedAccounts(store, 6)
	replacement := c.startSpareNode()
	group, ctx := errgroup.WithContext(t.Context())
	var paymentCount atomic.Int64
	var isDone atomic.Bool
	for worker := range uint64(4) {
		group.Go(func() (err error) {
			for random := rand.New(rand.NewPCG(worker, 0)); err == nil && !isDone.Load(); {
				order := random.Perm(len(accounts))
				id := fmt.Sprint("payment-", paymentCount.Add(1))
				err = payAndCheck(ctx, store, client.TransferRequest{
					From: accounts[order[0]], To: accounts[order[1]], Amount: 1 + random.Int64N(100), IdempotencyKey: id, Metadata: "note of " + id,
				}, 5+random.IntN(100))
			}
			return err
		})
	}
	waitForPayments := func() error {
		expectedCount := paymentCount.Load() + 50
		return harness.WaitUntil(ctx, func(context.Context) error {
			if paymentCount.Load() < expectedCount {
				return fmt.Errorf("%d payments have started, expected %d", paymentCount.Load(), expectedCount)
			}
			return nil
		})
	}
	leader := c.findNode(c.getShard(1).Leader)
	c.Endpoints = c.Endpoints[1:]
	faultErr := errors.Join(
		waitForPayments(), c.KillNodes(leader), waitForPayments(),
		os.RemoveAll(leader.DataDirectory), c.RestartNodes(ctx, leader), c.WaitForRecovery(ctx), waitForPayments(),
		c.KillNodes(c.Nodes...), c.RestartNodes(ctx, c.Nodes...), c.WaitForRecovery(ctx), waitForPayments(),
		c.runCommand("node", "replace", c.Nodes[0].ID, replacement.GetAddress()), c.KillNodes(c.Nodes[0]), waitForPayments(),
	)
	isDone.Store(true)
	requireNoError(t, errors.Join(group.Wait(), faultErr))
}

func TestStatementNeedsOneGoodCopyOfEachFile(t *testing.T) {
	c := startCluster(t, 5, 5, tinyArchiveArguments...)
	store := c.openClient()
	account := c.openRecordedAccounts(store, 1)[0]
	const addCount = 200
	for range addCount {
		request := client.AddRequest{Key: account, Delta: 1, RequestID: store.NewRequestID(), Metadata: "a note that fills the tail"}
		c.waitUntil(func(ctx context.Context) error {
			_, err := store.Add(ctx, request)
			return err
		})
	}
	if len(c.waitForEqualArchives(c.Nodes...)) == 0 {
		t.Fatal("the history has no file")
	}
	leader := c.findNode(c.getShard(1).Leader)
	for _, node := range append(c.ListOtherNodes(leader)[:3], leader) {
		requireNoError(t, harness.CorruptFiles(getArchiveDirectory(node), "*"))
	}
	changes, err := readStatement(t.Context(), store, client.ListChangesRequest{Key: account, Limit: 1000})
	if err != nil || len(changes) != 1+addCount {
		t.Fatalf("the statement has %d changes and the error %v, expected %d", len(changes), err, 1+addCount)
	}
}
