package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/test/harness"
)

// The bounds are tight, so that many payments are rejected or wait for a reservation.
const (
	ledgerAccountCount = 12
	ledgerBound        = 100
	ledgerPrefix       = "ledger/"
)

var ledgerAssets = [...]string{"USD", "JPY"}

func getLedgerKey(index int) string { return fmt.Sprint(ledgerPrefix, index) }

// ledgerPayment is a transfer, or a hold with the one capture that its caller may send.
type ledgerPayment struct {
	client.TransferRequest
	capturedAmounts []int64
	// answer is nil unless the caller has received the result of the transfer or the hold.
	answer *client.WriteResult
}

// drawLedgerPayment returns up to 5 legs, each within one asset.
func drawLedgerPayment(random *rand.Rand, name string) *ledgerPayment {
	payment := &ledgerPayment{TransferRequest: client.TransferRequest{IdempotencyKey: name, FirstSentAt: time.Now()}}
	const perAsset = ledgerAccountCount / len(ledgerAssets)
	order := random.Perm(perAsset) // the first two pay, and the others receive
	for range 1 + random.IntN(5) {
		asset := random.IntN(len(ledgerAssets))
		leg := client.Leg{
			From: getLedgerKey(order[random.IntN(2)]*len(ledgerAssets) + asset), To: getLedgerKey(order[2+random.IntN(perAsset-2)]*len(ledgerAssets) + asset),
			Amount: 1 + random.Int64N(ledgerBound/3),
		}
		payment.Legs = append(payment.Legs, leg)
		payment.capturedAmounts = append(payment.capturedAmounts, 1+random.Int64N(leg.Amount))
	}
	if random.IntN(3) == 0 {
		payment.HoldTimeout = 3 * time.Second
	}
	return payment
}

// send makes each call once, so the cluster alone must finish what fails. Some holds are left to expire.
func (p *ledgerPayment) send(ctx context.Context, store *client.Client, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	open := store.Transfer
	if p.HoldTimeout != 0 {
		open = store.Hold
	}
	result, err := open(ctx, p.TransferRequest)
	if err != nil {
		return
	}
	p.answer = &result
	switch choice := random.IntN(20); { // Lookup tells later what the closing did
	case p.HoldTimeout == 0 || !result.Applied || choice == 0:
	case choice < 5:
		_, _ = store.Void(ctx, client.VoidRequest{From: p.Legs[0].From, IdempotencyKey: p.IdempotencyKey, FirstSentAt: p.FirstSentAt})
	default:
		_, _ = store.Capture(ctx, client.CaptureRequest{From: p.Legs[0].From, IdempotencyKey: p.IdempotencyKey, FirstSentAt: p.FirstSentAt, LegAmounts: p.capturedAmounts})
	}
}

// waitForEnd returns the payment's final state. Its Resolve keeps a delayed copy from applying afterward.
func (p *ledgerPayment) waitForEnd(ctx context.Context, store *client.Client) (state client.State, err error) {
	err = harness.WaitUntil(ctx, func(ctx context.Context) error {
		if _, err := store.Resolve(ctx, p.TransferRequest); err != nil {
			return err
		}
		result, err := store.Lookup(ctx, client.LookupRequest{Key: p.Legs[0].From, IdempotencyKey: p.IdempotencyKey, FirstSentAt: p.FirstSentAt})
		state = result.State
		if state == client.StatePending || state == client.StateHeld {
			return fmt.Errorf("payment %s is %s", p.IdempotencyKey, state)
		}
		return err
	})
	return state, err
}

// checkLedger requires that each balance is the sum of the whole payments that took effect, and that no change broke a rule.
func (c *testCluster) checkLedger(payments []*ledgerPayment) []client.State {
	c.t.Helper()
	ctx, store := c.t.Context(), c.openClient()
	states := make([]client.State, len(payments))
	var group errgroup.Group
	group.SetLimit(64)
	for index, payment := range payments {
		group.Go(func() (err error) {
			states[index], err = payment.waitForEnd(ctx, store)
			return err
		})
	}
	requireNoError(c.t, group.Wait())
	// deltas has, by key, what each payment has changed in all.
	deltas := map[string]map[string]int64{}
	for index := range ledgerAccountCount {
		deltas[getLedgerKey(index)] = map[string]int64{}
	}
	for index, payment := range payments {
		for legIndex, leg := range payment.Legs {
			amount := map[client.State]int64{client.StateApplied: leg.Amount, client.StateCaptured: payment.capturedAmounts[legIndex]}[states[index]]
			deltas[leg.From][payment.IdempotencyKey] -= amount
			deltas[leg.To][payment.IdempotencyKey] += amount
		}
	}
	for key, expected := range deltas {
		c.checkLedgerAccount(store, key, expected)
	}
	return states
}

func (c *testCluster) checkLedgerAccount(store *client.Client, key string, deltas map[string]int64) {
	c.t.Helper()
	var account client.Account
	c.waitUntil(func(ctx context.Context) (err error) {
		account, err = store.GetAccount(ctx, key)
		if err == nil && (account.PendingCount != 0 || account.HeldAmount != 0) {
			return fmt.Errorf("account %s is %+v after all its payments have ended", key, account)
		}
		return err
	})
	var expectedBalance int64
	for _, delta := range deltas {
		expectedBalance += delta
	}
	if !account.Found || account.Balance != expectedBalance || *account.Rules.MaxBalance != ledgerBound {
		c.t.Fatalf("account %s is %+v, expected the balance %d and its rules", key, account, expectedBalance)
	}
	for request := (client.ListChangesRequest{Key: key, Limit: client.MaxListChangesLimit}); ; {
		var page client.ChangePage
		c.waitUntil(func(ctx context.Context) (err error) {
			page, err = store.ListChanges(ctx, request)
			return err
		})
		for _, change := range page.Changes {
			deltas[change.IdempotencyKey] -= change.Delta
			if math.Abs(float64(change.Balance)) > ledgerBound {
				c.t.Errorf("the change %+v breaks a rule", change)
			}
		}
		request.Cursor = page.Cursor
		if page.Cursor == "" {
			break
		}
	}
	for name, delta := range deltas {
		if delta != 0 {
			c.t.Errorf("the history of %s lacks %+d of payment %s", key, delta, name)
		}
	}
}

// requireZeroSums runs a command that prints totals, and returns them.
func (c *testCluster) requireZeroSums(arguments ...string) (totals backup.Totals) {
	c.t.Helper()
	output, exitCode := c.runBinary(append(arguments, "--json", "--max-pause=0s", "--endpoints", strings.Join(c.Endpoints, ","))...)
	_, encoded, _ := strings.Cut(output, "{")
	if err := json.NewDecoder(strings.NewReader("{" + encoded)).Decode(&totals); exitCode != 0 || err != nil {
		c.t.Fatalf("wqkv %q exited with %d, and its output gave the error %v: %s", arguments, exitCode, err, output)
	}
	for _, asset := range ledgerAssets {
		if totals.Assets[asset].Sum != "0" {
			c.t.Fatalf("wqkv %q printed %s, expected the sum 0 for %s", arguments, output, asset)
		}
	}
	return totals
}

// backUpPaymentsInFlight returns a backup that has a payment between its decision and its last posting. Slow flushes make that likely.
func (c *testCluster) backUpPaymentsInFlight() (directory string) {
	requireNoError(c.t, c.SetFault(c.t.Context(), &wqkvv1.SetFaultRequest{DiskDelay: durationpb.New(50 * time.Millisecond)}, c.Nodes...))
	c.waitUntil(func(context.Context) error {
		c.requireZeroSums("export", "--sum", "--prefix", ledgerPrefix)
		directory = filepath.Join(c.t.TempDir(), "backup")
		totals := c.requireZeroSums("backup", directory)
		if totals.Assets["USD"].InTransit == "0" && totals.Assets["JPY"].InTransit == "0" {
			return errors.New("no backup has money in transit")
		}
		return nil
	})
	requireNoError(c.t, c.SetFault(c.t.Context(), &wqkvv1.SetFaultRequest{}, c.Nodes...))
	return directory
}

func TestPaymentsStayWholeThroughFaultsAndARestore(t *testing.T) {
	c := startCluster(t, 7, 5, "--recovery-timeout", "2s")
	store := c.openClient()
	for index := range ledgerAccountCount {
		rules := client.AccountRules{MinBalance: new(int64(-ledgerBound)), MaxBalance: new(int64(ledgerBound))}
		_, err := store.CreateAccount(t.Context(), client.CreateAccountRequest{Key: getLedgerKey(index), Asset: ledgerAssets[index%len(ledgerAssets)], Rules: rules})
		requireNoError(t, err)
	}
	requireNoError(t, c.runCommand("settings", "set", "default_asset=points"))
	ctx, stopPayments := context.WithCancel(t.Context())
	defer stopPayments()
	var callers sync.WaitGroup
	var mutex sync.Mutex
	var payments []*ledgerPayment
	for caller := range uint64(8) {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(caller, 1))
			for count := 0; timeutil.Sleep(ctx, 20*time.Millisecond); count++ {
				payment := drawLedgerPayment(random, fmt.Sprint(caller, "/", count))
				payment.send(ctx, store, random)
				mutex.Lock()
				payments = append(payments, payment)
				mutex.Unlock()
			}
		})
	}
	kinds := []harness.FaultKind{harness.Kill, harness.Pause, harness.Isolate, harness.Wipe, harness.KillAll}
	var directory string
	c.recordRun(harness.RunConfig{}, func(run *harness.Run) error {
		defer callers.Wait()
		defer stopPayments()
		err := c.InjectFaults(t.Context(), run, kinds, 0)
		if err == nil {
			directory = c.backUpPaymentsInFlight()
		}
		return err
	})

	stateCounts := map[client.State]int{}
	for index, state := range c.checkLedger(payments) {
		stateCounts[state]++
		answer := payments[index].answer
		if answer != nil && (state == client.StateCanceled || answer.Applied == (state == client.StateRejected)) {
			t.Errorf("payment %s was answered with %+v, and is now %s", payments[index].IdempotencyKey, *answer, state)
		}
	}
	t.Log(stateCounts)
	for _, state := range []client.State{client.StateApplied, client.StateRejected, client.StateCaptured, client.StateVoided} {
		if stateCounts[state] == 0 {
			t.Errorf("no payment is %s", state)
		}
	}
	requireNoError(t, c.CompareDigests(t.Context()))

	restored := c.startRestoreTarget(c.Nodes...)
	requireNoError(t, restored.runCommand("restore", directory))
	restored.checkLedger(payments)
	restored.waitForOutput("points", "settings")
}
