package test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/test/harness"
)

const (
	feedAccountCount   = 200
	feedInitialBalance = 1 << 30
)

// feedLedger is built by Go consumers, which get no change twice because they continue from their last cursor.
type feedLedger struct {
	mutex sync.Mutex
	// latest has the last change of each key.
	latest map[string]client.Change
	// creditCounts has the credits by idempotency key.
	creditCounts  map[string]int
	snapshotCount int
}

func (l *feedLedger) applyChanges(changes []client.Change) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, change := range changes {
		previous, found := l.latest[change.Key]
		isOrdered := change.Version > previous.Version || change.Kind == client.ChangeSnapshot && change.Version == previous.Version
		if found && (!isOrdered || previous.Balance+change.Delta != change.Balance) {
			return fmt.Errorf("the change %+v does not follow %+v", change, previous)
		}
		l.latest[change.Key] = change
		switch change.Kind {
		case client.ChangeTransferIn:
			l.creditCounts[change.IdempotencyKey]++
		case client.ChangeSnapshot:
			l.snapshotCount++
		}
	}
	return nil
}

// followFeed returns nil when ctx ends. It closes started at the first cursor.
func (l *feedLedger) followFeed(ctx context.Context, store *client.Client, request client.WatchRequest, started chan<- struct{}) error {
	for ctx.Err() == nil {
		for response, err := range store.Watch(ctx, request) {
			if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrResourceExhausted) {
				break
			}
			if err = errors.Join(err, l.applyChanges(response.Changes)); err != nil {
				return err
			}
			if response.Cursor != "" {
				if request.Cursor == "" {
					close(started)
				}
				request.Cursor = response.Cursor
				request.WithSnapshot = false
			}
		}
	}
	return nil
}

// checkPayments requires the credit of each payment from firstID through lastID exactly once, and all money.
func (l *feedLedger) checkPayments(firstID, lastID int64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id := firstID; id <= lastID; id++ {
		if count := l.creditCounts[fmt.Sprint(id)]; count != 1 {
			return fmt.Errorf("the feed has %d credits of payment %d, expected 1", count, id)
		}
	}
	var total int64
	for _, change := range l.latest {
		total += change.Balance
	}
	if total != feedAccountCount*feedInitialBalance || l.snapshotCount != feedAccountCount {
		return fmt.Errorf("the total is %d after %d values of the snapshot, expected %d accounts of %d", total, l.snapshotCount, feedAccountCount, feedInitialBalance)
	}
	return nil
}

// runPythonConsumer stores the example's latest line, and returns nil when ctx ends.
func runPythonConsumer(ctx context.Context, endpoints []string, latestLine *atomic.Value) error {
	const script = "../examples/python/reconcile.py"
	_, statErr := os.Stat(script) // registers the script with the test cache
	process := exec.CommandContext(ctx, "python3", append([]string{"-B", script, "account/"}, endpoints...)...)
	var stderr strings.Builder
	process.Stderr = &stderr
	stdout, err := process.StdoutPipe()
	if err = errors.Join(statErr, err, process.Start()); err != nil {
		return err
	}
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		latestLine.Store(lines.Text())
	}
	if err = process.Wait(); ctx.Err() == nil {
		return errors.Join(err, fmt.Errorf("the Python consumer has ended: %s", &stderr))
	}
	return nil
}

func TestConsumersRebuildEveryBalanceThroughKillsPartitionsAndMoves(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil && os.Getenv("CI") == "" {
		t.Skip("python3 is not installed")
	}
	c := startClusterWithoutHistory(t, tinyArchiveArguments...)
	store := c.openClient()
	for index := range feedAccountCount + 1 { // the snapshot has keys that are older than the history
		request := client.PutRequest{Key: fmt.Sprint("account/", index), Balance: new(int64(feedInitialBalance)), IdempotencyKey: "open"}
		if index == feedAccountCount {
			request.Key = "outside the prefix"
		}
		c.waitUntil(func(ctx context.Context) error {
			_, err := store.Put(ctx, request)
			return err
		})
	}
	requireNoError(t, c.runCommand("settings", "set", "history_retention=720h"))
	replacement := c.startSpareNode()

	groupCtx, stopGroup := context.WithCancel(t.Context())
	group, ctx := errgroup.WithContext(groupCtx)
	defer func() {
		stopGroup()
		requireNoError(t, group.Wait())
	}()
	var paymentCount atomic.Int64
	var isDone atomic.Bool
	var payers errgroup.Group
	for worker := range uint64(4) {
		payers.Go(func() (err error) {
			for random := rand.New(rand.NewPCG(worker, 0)); err == nil && !isDone.Load(); {
				order := random.Perm(feedAccountCount)
				payment := client.TransferRequest{
					From: fmt.Sprint("account/", order[0]), To: fmt.Sprint("account/", order[1]), Amount: 1 + random.Int64N(100),
					IdempotencyKey: fmt.Sprint(paymentCount.Add(1)),
				}
				err = harness.WaitUntil(ctx, func(ctx context.Context) error {
					_, err := store.Transfer(ctx, payment)
					return err
				})
			}
			return err
		})
	}
	waitUntil := func(check func() error) {
		t.Helper()
		requireNoError(t, harness.WaitUntil(ctx, func(context.Context) error { return check() }))
	}
	waitForPayments := func() {
		t.Helper()
		expectedCount := paymentCount.Load() + 200
		waitUntil(func() error {
			if paymentCount.Load() < expectedCount {
				return fmt.Errorf("%d payments have started, expected %d", paymentCount.Load(), expectedCount)
			}
			return nil
		})
	}
	var latestLine atomic.Value
	waitForLine := func(expected string) {
		t.Helper()
		latestLine.Store("")
		waitUntil(func() error {
			if line := latestLine.Load().(string); !strings.HasPrefix(line, fmt.Sprint("reconciled ", feedAccountCount)) || !strings.HasSuffix(line, expected) {
				return fmt.Errorf("the Python consumer has printed %q, expected a reconciliation that ends with %q", line, expected)
			}
			return nil
		})
	}

	waitForPayments()
	endpoints := c.Endpoints
	group.Go(func() error { return runPythonConsumer(ctx, endpoints, &latestLine) })
	ledger := &feedLedger{latest: map[string]client.Change{}, creditCounts: map[string]int{}}
	const partitionCount = 3 // the boundaries are inside shards
	for index := range partitionCount {
		started := make(chan struct{})
		request := client.WatchRequest{Prefix: "account/", WithSnapshot: true, PartitionIndex: index, PartitionCount: partitionCount}
		group.Go(func() error { return ledger.followFeed(ctx, store, request, started) })
		select {
		case <-started:
		case <-ctx.Done():
		}
	}
	firstID := paymentCount.Load() + 1
	waitForLine("")

	requireNoError(t, errors.Join(c.KillNodes(c.Nodes[0]), os.RemoveAll(c.Nodes[0].DataDirectory))) // it serves the Python consumer
	waitForPayments()
	requireNoError(t, errors.Join(c.RestartNodes(ctx, c.Nodes[0]), c.WaitForRecovery(ctx)))
	c.isolateNodes(c.Nodes[1])
	waitForPayments()
	waitForLine("")
	c.clearFaults()
	requireNoError(t, errors.Join(c.KillNodes(c.Nodes...), c.RestartNodes(ctx, c.Nodes...), c.WaitForRecovery(ctx)))
	waitForPayments()
	requireNoError(t, errors.Join(c.runCommand("node", "replace", c.Nodes[2].ID, replacement.GetAddress()), c.KillNodes(c.Nodes[2])))
	waitForPayments()

	isDone.Store(true)
	requireNoError(t, payers.Wait())
	waitUntil(func() error { return ledger.checkPayments(firstID, paymentCount.Load()) })
	waitForLine(fmt.Sprint("total ", feedAccountCount*feedInitialBalance))
	t.Logf("%d payments; Python: %s", paymentCount.Load(), latestLine.Load())
}
