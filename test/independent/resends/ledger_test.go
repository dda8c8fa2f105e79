package resends

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bunting.example/independent/check"
	"bunting.example/independent/record"
	"bunting.example/wqkv/client"
)

const (
	accountCount   = 12
	initialBalance = 1_000_000_000
	workerCount    = 32
)

var lastIdentity atomic.Int64

// settledWrite is a write with its first outcome.
type settledWrite struct {
	request record.Request
	outcome record.Response
	sentAt  time.Time
}

// ledger has the first outcomes of the writes to its keys, and the balances that follow from them.
// So a resend that applies again is noticed both in its answer and in the balances.
type ledger struct {
	cluster *testCluster
	prefix  string
	// isAlwaysDated gives every new write a first_sent_at, and not only half of them.
	isAlwaysDated bool
	// clockLead is added to each new first_sent_at.
	clockLead time.Duration
	// isLimitedToFirstRelease omits what that release lacks: idempotency keys, payments, and the field balance.
	isLimitedToFirstRelease bool
	// passesExpiresAt adds the hold's expires_at to each Capture. The restore of a backup that is no snapshot requires it.
	passesExpiresAt bool
	// allowsForgetting accepts the refusal of a resend in place of its first outcome. forgottenCount counts those.
	allowsForgetting bool
	forgottenCount   atomic.Int64

	mutex     sync.Mutex
	writes    []settledWrite
	openHolds []record.Request
	// balances has 0 for a key that must be absent.
	balances map[string]int64
}

func (c *testCluster) openLedger(prefix string) *ledger {
	c.t.Helper()
	l := &ledger{cluster: c, prefix: prefix, balances: map[string]int64{}, isLimitedToFirstRelease: c.runsFirstRelease}
	l.createAccounts()
	return l
}

func (l *ledger) createAccounts() {
	l.cluster.t.Helper()
	for index := range accountCount {
		key := l.getAccount(index)
		requireNoError(l.cluster.t, l.execute(l.buildCreation(key, initialBalance), "", map[string]int64{key: initialBalance}))
	}
}

// buildCreation returns a write that gives the missing key its balance.
func (l *ledger) buildCreation(key string, balance int64) record.Request {
	if l.isLimitedToFirstRelease {
		return l.addIdentity(record.Request{Method: record.Add, Key: key, Amount: balance, Create: true})
	}
	return l.addIdentity(record.Request{Method: record.Put, Key: key, Amount: balance})
}

// copyTo returns the ledger that a restore of a backup of this moment must give to restored.
func (l *ledger) copyTo(restored *testCluster) *ledger {
	return &ledger{
		cluster: restored, prefix: l.prefix, isAlwaysDated: l.isAlwaysDated, allowsForgetting: l.allowsForgetting, clockLead: l.clockLead,
		passesExpiresAt: l.passesExpiresAt, writes: slices.Clone(l.writes), openHolds: slices.Clone(l.openHolds), balances: maps.Clone(l.balances),
	}
}

func (l *ledger) getAccount(index int) string { return fmt.Sprintf("%s/account/%d", l.prefix, index) }

func (l *ledger) addIdentity(request record.Request) record.Request {
	if l.isLimitedToFirstRelease {
		request.RequestID = client.NewRequestID().String()
		return request
	}
	request.IdempotencyKey = fmt.Sprintf("order-%d", lastIdentity.Add(1))
	if !l.cluster.usesOldAPI && (l.isAlwaysDated || rand.N(2) == 0) {
		request.FirstSentUnixMs = time.Now().Add(l.clockLead).UnixMilli()
	}
	return request
}

// execute settles a new write, whose outcome must have expectedReason and changes the balances by deltas.
func (l *ledger) execute(request record.Request, expectedReason string, deltas map[string]int64) error {
	sentAt := time.Now()
	outcome := l.cluster.settle(request)
	if !outcome.IsFinal() || outcome.Reason != expectedReason || outcome.Applied != (expectedReason == "") {
		return fmt.Errorf("the new write %+v got %+v, expected the reason %q", request, outcome, expectedReason)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writes = append(l.writes, settledWrite{request.GetWrite(), outcome, sentAt})
	for key, delta := range deltas {
		l.balances[key] += delta
	}
	return nil
}

// executeRandomWrite makes one payment, which can be two writes.
func (l *ledger) executeRandomWrite() error {
	accounts := rand.Perm(accountCount)
	from := l.getAccount(accounts[0])
	to := l.getAccount(accounts[1])
	amount := 2 + rand.Int64N(1000)
	add := l.addIdentity(record.Request{Method: record.Add, Key: from, Amount: amount})
	transfer := l.addIdentity(record.Request{Method: record.Transfer, Key: from, To: to, Amount: amount})
	kind := rand.N(10)
	if l.isLimitedToFirstRelease && kind >= 3 {
		kind = 9
	}
	switch kind {
	case 0:
		add.MaxBalance = 1
		return l.execute(add, "above_max_balance", nil)
	case 1:
		if !l.cluster.usesOldAPI && !l.cluster.isRestored && !l.allowsForgetting && transfer.FirstSentUnixMs != 0 {
			return l.execute(transfer.BuildResolve(), "canceled", nil)
		}
	case 2:
		return l.createAndDeleteKey()
	case 3, 4:
		return l.execute(transfer, "", map[string]int64{from: -amount, to: amount})
	case 5, 6, 7:
		return l.openAndCloseHold(transfer)
	}
	return l.execute(add, "", map[string]int64{from: amount})
}

// createAndDeleteKey leaves a Put whose second application would create the key again.
func (l *ledger) createAndDeleteKey() error {
	put := l.buildCreation(fmt.Sprint(l.prefix, "/deleted/", lastIdentity.Add(1)), 1)
	if err := l.execute(put, "", map[string]int64{put.Key: 1}); err != nil {
		return err
	}
	return l.execute(l.addIdentity(record.Request{Method: record.Delete, Key: put.Key, Overwrite: true}), "", map[string]int64{put.Key: -1})
}

// openAndCloseHold leaves a few holds open.
func (l *ledger) openAndCloseHold(hold record.Request) error {
	hold.HoldTimeout = time.Hour
	if err := l.execute(hold, "", map[string]int64{hold.Key: -hold.Amount}); err != nil {
		return err
	}
	if rand.N(8) > 0 {
		return l.closeHold(hold)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.openHolds = append(l.openHolds, hold)
	return nil
}

// closeOpenHolds passes the first send of each, which a Capture needs for a hold from before protocol version 4.
func (l *ledger) closeOpenHolds(firstSentAt time.Time) {
	l.cluster.t.Helper()
	holds := l.openHolds
	l.openHolds = nil
	l.runConcurrently(len(holds), func(index int) error {
		holds[index].FirstSentUnixMs = cmp.Or(holds[index].FirstSentUnixMs, firstSentAt.UnixMilli())
		return l.closeHold(holds[index])
	})
}

func (l *ledger) closeHold(hold record.Request) error {
	closing := record.Request{Method: record.Void, Key: hold.Key, IdempotencyKey: hold.IdempotencyKey, FirstSentUnixMs: hold.FirstSentUnixMs}
	if rand.N(7) < 2 {
		return l.execute(closing, "", map[string]int64{hold.Key: hold.Amount})
	}
	closing.Method = record.Capture
	closing.Amount = hold.Amount - rand.Int64N(2)
	if l.passesExpiresAt {
		closing.HoldExpiresUnixMs = l.findExpiresUnixMs(hold)
	}
	return l.execute(closing, "", map[string]int64{hold.Key: hold.Amount - closing.Amount, hold.To: closing.Amount})
}

// findExpiresUnixMs returns the expires_at in the first outcome of hold.
func (l *ledger) findExpiresUnixMs(hold record.Request) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.IndexFunc(l.writes, func(write settledWrite) bool { return write.request.IdempotencyKey == hold.IdempotencyKey })
	return l.writes[index].outcome.ExpiresUnixMs
}

func isFirstOutcome(write settledWrite, response record.Response) bool {
	return response.IsFinal() && check.IsSameOutcome(write.request.Method, write.outcome, response)
}

func isForgotten(response record.Response) bool {
	return response.Outcome == "expired" || response.Code == "failed_precondition" && !strings.Contains(response.Message, "other arguments") ||
		response.Code == "invalid_argument" && strings.Contains(response.Message, "first_sent_at is required")
}

// resend repeats or resolves write.
func (l *ledger) resend(write settledWrite) error {
	request := write.request
	if !l.cluster.usesOldAPI && rand.N(3) == 0 {
		request = request.BuildResolve()
	}
	switch response := l.cluster.settle(request); {
	case l.allowsForgetting && isForgotten(response):
		l.forgottenCount.Add(1)
	case !isFirstOutcome(write, response):
		return fmt.Errorf("the resend %+v got %+v, expected the first outcome %+v", request, response, write.outcome)
	}
	return nil
}

func (l *ledger) resendRandomWrite() error {
	l.mutex.Lock()
	write := l.writes[rand.N(len(l.writes))]
	l.mutex.Unlock()
	return l.resend(write)
}

// runConcurrently calls action with each index below count, until one fails.
func (l *ledger) runConcurrently(count int, action func(index int) error) {
	l.cluster.t.Helper()
	group, ctx := errgroup.WithContext(l.cluster.t.Context())
	group.SetLimit(workerCount)
	for index := 0; index < count && ctx.Err() == nil; index++ {
		group.Go(func() error { return action(index) })
	}
	requireNoError(l.cluster.t, group.Wait())
}

func (l *ledger) writePayments(count int) {
	l.cluster.t.Helper()
	l.runConcurrently(count, func(int) error { return l.executeRandomWrite() })
}

// runUnderLoad calls inject while clients make new writes and resend old ones.
func (l *ledger) runUnderLoad(inject func()) {
	l.cluster.t.Helper()
	var isStopped atomic.Bool
	var group errgroup.Group
	for _, action := range slices.Repeat([]func() error{l.executeRandomWrite, l.resendRandomWrite}, 3) {
		group.Go(func() (err error) {
			for err == nil && !isStopped.Load() {
				err = action()
				time.Sleep(20 * time.Millisecond)
			}
			return err
		})
	}
	defer func() {
		l.cluster.t.Helper()
		isStopped.Store(true)
		requireNoError(l.cluster.t, group.Wait())
	}()
	inject()
}

// verify resends every write, and then reads every key and its statement.
func (l *ledger) verify() {
	l.cluster.t.Helper()
	l.runConcurrently(len(l.writes), func(index int) error { return l.resend(l.writes[index]) })
	keys := slices.Collect(maps.Keys(l.balances))
	l.runConcurrently(len(keys), func(index int) error {
		expectedBalance := l.balances[keys[index]]
		response := l.cluster.settle(record.Request{Method: record.Get, Key: keys[index]})
		if response.Code != "" || response.Found != (expectedBalance != 0) || response.Found && response.Value != strconv.FormatInt(expectedBalance, 10) {
			return fmt.Errorf("key %s has %+v, expected the balance %d", keys[index], response, expectedBalance)
		}
		return nil
	})
	changeCount := 0
	if !l.cluster.usesOldAPI {
		l.verifyLookups()
		changeCount = l.verifyStatements(keys)
	}
	l.cluster.t.Logf("verified %d writes and %d changes, with %d refused resends so far", len(l.writes), changeCount, l.forgottenCount.Load())
}
