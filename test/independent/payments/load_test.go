package payments

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/driver"
	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
)

// The balances are small beside the amounts, so that the rules reject many payments.
const (
	maxAmount    = 60
	maxBalance   = 500
	defaultAsset = "USD"
	missingKey   = "missing"
)

// workload is the clients of one cluster, with their record.
type workload struct {
	*testCluster
	// keyNames is indexed by asset. The first of each is the bank, which has no bound.
	keyNames map[string][]string

	// checksClocks adds the clients whose answers depend on wall clocks.
	checksClocks bool
	// mayRefuseRequestIDs means that most clocks will be wrong.
	mayRefuseRequestIDs bool

	// mutex guards record, and the slices and ConvertedAt in it.
	mutex  sync.Mutex
	record Record

	// consumers read the feeds until cancelFeeds.
	consumers   sync.WaitGroup
	cancelFeeds context.CancelFunc
	// unstoredCount counts the changes that open streams have received since their last cursors. mutex guards it.
	unstoredCount int
	// areFeedsStopped makes the consumers ignore further responses. mutex guards it.
	areFeedsStopped bool
	// scriptedWatcher replaces the cluster's interfaces in the tests of the consumers, and is nil otherwise.
	scriptedWatcher driver.Watcher
}

// startWorkload requires protocol version 6, history and the default asset.
func startWorkload(c *testCluster) *workload {
	w := &workload{testCluster: c, keyNames: map[string][]string{}, record: Record{Keys: map[string]*Key{}}}
	for _, asset := range []string{defaultAsset, "EUR"} {
		w.createKey(Key{Name: "bank", Asset: asset, MinBalance: math.MinInt64, MaxBalance: math.MaxInt64})
		for index := range 20 {
			key := Key{Name: fmt.Sprint("account/", index), Asset: asset, MinBalance: int64(index%3) * -25, MaxBalance: math.MaxInt64}
			if index%2 == 0 {
				key.MaxBalance = maxBalance
			}
			w.createKey(key)
		}
	}
	for index := range 10 {
		w.createKey(Key{Name: fmt.Sprint("plain/", index), Asset: defaultAsset, MaxBalance: math.MaxInt64, IsPlain: true})
	}
	for _, names := range w.keyNames {
		for payees := range slices.Chunk(names[1:], client.MaxLegs) {
			var legs []Leg
			for _, payee := range payees {
				legs = append(legs, Leg{names[0], payee, maxBalance * 9 / 10})
			}
			w.settle(w.addPayment(&Payment{Legs: legs}), "Transfer")
		}
	}
	return w
}

// createKey gives some keys the greatest length, and as many as possible one hash.
func (w *workload) createKey(key Key) {
	const collisionInterval = 7
	key.Name = key.Asset + "/" + key.Name + "/"
	switch count := len(w.record.Keys); {
	case count%collisionInterval == 2 && count/collisionInterval < record.MaxCollidingKeys:
		key.Name = record.BuildCollidingKey(count / collisionInterval)
	case count%4 == 3:
		key.Name += strings.Repeat("x", client.MaxKeyBytes-len(key.Name))
	}
	var answer Answer
	if key.IsPlain {
		answer = w.invokeUntilAnswered(&api.PutRequest{Key: key.Name, Balance: new(int64), Overwrite: true, IdempotencyKey: "create"}, &api.PutResponse{})
	} else {
		rules := &api.AccountRules{MinBalance: &key.MinBalance, MaxBalance: &key.MaxBalance}
		answer = w.invokeUntilAnswered(&api.CreateAccountRequest{Key: key.Name, Asset: key.Asset, Rules: rules, IdempotencyKey: "create"}, &api.CreateAccountResponse{})
	}
	if !answer.IsApplied {
		w.t.Fatalf("the creation of %s got %+v", key.Name, answer)
	}
	w.record.Keys[key.Name] = &key
	w.keyNames[key.Asset] = append(w.keyNames[key.Asset], key.Name)
}

func (w *workload) updateRecord(update func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	update()
}

func (w *workload) pickKey() *Key {
	return w.record.Keys[pickRandom(w.keyNames[pickRandom(defaultAsset, "EUR")]...)]
}

// runClients runs the load during inject.
func (w *workload) runClients(inject func()) {
	ctx, cancel := context.WithCancel(w.t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	start := func(clientCount int, maxPause time.Duration, step func()) {
		for range clientCount {
			clients.Go(func() {
				for ; ctx.Err() == nil && !w.t.Failed(); time.Sleep(rand.N(maxPause)) {
					step()
				}
			})
		}
	}
	start(10, 60*time.Millisecond, w.pay)
	start(10, 60*time.Millisecond, w.openAndCloseHold)
	start(4, 20*time.Millisecond, func() { w.readKey(w.pickKey()) })
	start(2, 50*time.Millisecond, w.repeatOldCall)
	start(1, time.Second, w.exportSums)
	start(1, time.Second, w.recordListing)
	if w.checksClocks {
		start(40, 60*time.Millisecond, w.captureNearExpiry)
		start(2, 200*time.Millisecond, w.recordPeriod)
	}
	if w.record.Retention == 0 { // The checker must know the outcome of each of these writes.
		if !w.mayRefuseRequestIDs {
			start(1, 2*time.Second, w.convertKey)
		}
		for _, names := range w.keyNames {
			for _, name := range names[1:5] {
				start(1, 400*time.Millisecond, func() { w.changeRules(w.record.Keys[name]) })
			}
		}
	}
	inject()
}

// drawLegs repeats keys, and sometimes names a missing key or mixes the assets of a leg.
func (w *workload) drawLegs() (legs []Leg) {
	isPayer := map[string]bool{}
	legCount := pickRandom(1, 1, 2, 2, 3, 5, client.MaxLegs)
	for len(legs) < legCount {
		names := w.keyNames[pickRandom(defaultAsset, defaultAsset, "EUR")]
		leg := Leg{pickRandom(names...), pickRandom(names...), 1 + rand.N[int64](maxAmount/int64(legCount))}
		switch draw := rand.N(40 * legCount); {
		case draw == 0:
			leg.To = missingKey
		case draw == 1:
			leg.To = w.pickKey().Name
		case draw%8 == 0:
			leg.From = names[0]
		}
		wasPayer, isKnownSource := isPayer[leg.From]
		isPlainFurtherPayer := len(legs) > 0 && leg.From != legs[0].From && w.record.Keys[leg.From].IsPlain
		if leg.From == leg.To || isKnownSource && !wasPayer || isPayer[leg.To] || isPlainFurtherPayer && rand.N(2*legCount) != 0 {
			if len(isPayer) > 0 && rand.N(1000) == 0 {
				break // Every key may have its role already.
			}
			continue
		}
		isPayer[leg.From] = true
		isPayer[leg.To] = false
		legs = append(legs, leg)
	}
	return legs
}

func (w *workload) addPayment(payment *Payment) *Payment {
	payment.Identity = w.store.NewRequestID().String()
	payment.HasIdempotencyKey = rand.N(3) > 0
	payment.FirstSentAt = time.Now()
	payment.Start = w.getTime()
	w.updateRecord(func() { w.record.Payments = append(w.record.Payments, payment) })
	return payment
}

// send makes and records one attempt. With the shortest timeout the caller leaves in the middle of the payment.
func (w *workload) send(payment *Payment, call Call) Answer {
	timeout := pickRandom(rand.N(8*time.Millisecond)+time.Millisecond, 2*time.Second, 2*time.Second, 5*time.Second)
	call.Start = w.getTime()
	if call.Method != "Lookup" && rand.N(2) == 0 {
		ctx, cancel := context.WithTimeout(w.t.Context(), timeout)
		call.Interface = "go"
		call.Answer = sendWithGoClient(ctx, w.store, payment, call)
		cancel()
	} else {
		request, response := buildMessages(payment, call)
		call.Interface, call.Answer = w.invoke(timeout, request, response)
	}
	call.End = w.getTime()
	w.updateRecord(func() { payment.Calls = append(payment.Calls, call) })
	return call.Answer
}

// settle sends a write until it has an outcome: sometimes twice at once, beside a Lookup, or as a Resolve.
func (w *workload) settle(payment *Payment, method string) (answer Answer) {
	var others sync.WaitGroup
	defer others.Wait()
	if rand.N(4) == 0 {
		other := pickRandom(Call{Method: method}, Call{Method: method}, Call{Method: "Lookup"}, Call{Method: method, IsResolve: true})
		others.Go(func() {
			time.Sleep(rand.N(5 * time.Millisecond))
			w.send(payment, other)
		})
	}
	isResolve := false
	w.waitUntil(func() error {
		answer = w.send(payment, Call{Method: method, IsResolve: isResolve})
		if answer.IsFinal() || answer.Code == "failed_precondition" {
			return nil
		}
		isResolve = rand.N(4) == 0
		return fmt.Errorf("%s of %s %v has no outcome: %+v", method, payment.Identity, payment.Legs, answer)
	})
	w.readKeyOf(payment)
	return answer
}

// readKeyOf reads at the moment at which a missing Finish would show.
func (w *workload) readKeyOf(payment *Payment) {
	leg := pickRandom(payment.Legs...)
	key := w.record.Keys[pickRandom(leg.From, leg.To)]
	if key != nil && !w.record.IsRestored {
		w.readKey(key)
	}
}

func (w *workload) pay() { w.settle(w.addPayment(&Payment{Legs: w.drawLegs()}), "Transfer") }

// openAndCloseHold lets a Capture, a Void and the expiry race.
func (w *workload) openAndCloseHold() {
	hold := &Payment{Legs: w.drawLegs(), HoldTimeout: pickRandom(time.Millisecond, 100*time.Millisecond, time.Second, time.Hour, time.Hour)}
	if rand.N(2) == 0 {
		for _, leg := range hold.Legs {
			hold.CaptureAmounts = append(hold.CaptureAmounts, pickRandom(0, rand.N(leg.Amount+1), leg.Amount))
		}
		if slices.Max(hold.CaptureAmounts) == 0 {
			hold.CaptureAmounts[len(hold.Legs)-1] = 1
		}
	}
	w.addPayment(hold)
	var calls sync.WaitGroup
	defer calls.Wait()
	calls.Go(func() { w.settle(hold, "Transfer") })
	if rand.N(5) > 0 {
		calls.Wait()
		time.Sleep(rand.N(150 * time.Millisecond))
	} else {
		time.Sleep(rand.N(10 * time.Millisecond))
	}
	// Only one of the two closings is resolved before it has an outcome, so that the hold always has one left.
	resolved := pickRandom("Capture", "Capture", "Void")
	closeByResolved := func() {
		if w.raceWithResolve(hold, resolved).Reason == "canceled" {
			w.closeHold(hold, otherClosings[resolved])
		}
	}
	closeByOther := func() { w.closeHold(hold, otherClosings[resolved]) }
	for _, closeHold := range pickRandom([]func(){closeByResolved}, []func(){closeByResolved}, []func(){closeByOther}, []func(){closeByResolved, closeByOther}) {
		calls.Go(closeHold)
	}
}

// captureNearExpiry keeps a hold open for long enough that outages begin and end within its timeout.
func (w *workload) captureNearExpiry() {
	hold := w.addPayment(&Payment{Legs: w.drawLegs(), HoldTimeout: time.Second + rand.N(10*time.Second).Truncate(time.Millisecond)})
	if w.settle(hold, "Transfer").IsApplied {
		time.Sleep(hold.HoldTimeout + pickRandom(-time.Second, -100*time.Millisecond, 10*time.Millisecond, 10*time.Millisecond))
		w.closeHold(hold, "Capture")
	}
}

// raceWithResolve settles a closing. In a third of the calls its Resolve starts within a few milliseconds of it.
func (w *workload) raceWithResolve(hold *Payment, method string) Answer {
	var resolver sync.WaitGroup
	defer resolver.Wait()
	if rand.N(3) == 0 {
		resolver.Go(func() {
			time.Sleep(rand.N(6 * time.Millisecond))
			w.send(hold, Call{Method: method, IsResolve: true})
		})
		time.Sleep(rand.N(2 * time.Millisecond))
	}
	return w.settle(hold, method)
}

// closeHold repeats a closing until it has an outcome, and never resolves it.
func (w *workload) closeHold(hold *Payment, method string) {
	w.waitUntil(func() error {
		answer := w.send(hold, Call{Method: method})
		if !answer.IsFinal() && answer.Code != "failed_precondition" {
			return fmt.Errorf("the %s of %s %v has no outcome: %+v", method, hold.Identity, hold.Legs, answer)
		}
		return nil
	})
	w.readKeyOf(hold)
}

// repeatOldCall repeats a call that had an outcome, which is often in an archive file by now.
func (w *workload) repeatOldCall() {
	var payment *Payment
	var call Call
	w.updateRecord(func() {
		if len(w.record.Payments) > 0 {
			payment = pickRandom(w.record.Payments...)
			call = pickRandom(append([]Call{{}}, payment.Calls...)...)
		}
	})
	if call.IsFinal() && (payment.HasIdempotencyKey || w.getTime()-payment.Start < 5*time.Minute) {
		w.send(payment, pickRandom(Call{Method: call.Method}, Call{Method: call.Method, IsResolve: call.Method != "Lookup"}, Call{Method: "Lookup"}))
	}
}

func (w *workload) readKey(key *Key) {
	read := Read{Interval: Interval{Start: w.getTime()}, Method: pickRandom("Get", "GetAccount", "ListHolds", "ListChanges")}
	var answer Answer
	switch read.Method {
	case "Get":
		_, answer = w.invoke(time.Second, &api.GetRequest{Key: key.Name}, &api.GetResponse{})
		read.Balance = answer.Balance
	case "GetAccount":
		var response api.GetAccountResponse
		_, answer = w.invoke(time.Second, &api.GetAccountRequest{Key: key.Name}, &response)
		if !response.Found && key.IsPlain {
			return
		}
		read.Balance = response.Account.GetBalance()
		read.Held = response.Account.GetHeldAmount()
	case "ListChanges":
		var response api.ListChangesResponse
		_, answer = w.invoke(time.Second, &api.ListChangesRequest{Key: key.Name, Limit: 1}, &response)
		if len(response.Changes) == 0 && response.Cursor != "" {
			return
		}
		for _, change := range response.Changes {
			read.Balance = change.GetBalance()
		}
	case "ListHolds":
		var response api.ListHoldsResponse
		_, answer = w.invoke(time.Second, &api.ListHoldsRequest{Key: key.Name, Limit: client.MaxListHoldsLimit}, &response)
		if response.Cursor != "" {
			return
		}
		for _, hold := range response.Holds {
			read.Held += hold.Amount
		}
	}
	read.End = w.getTime()
	if answer.Code == "" {
		w.updateRecord(func() { key.Reads = append(key.Reads, read) })
	}
}

// assetAmounts are those of `wqkv export --sum`.
type assetAmounts struct {
	InTransit int64 `json:"in_transit,string"`
	Sum       int64 `json:"sum,string"`
}

func (w *workload) exportAssets() (map[string]assetAmounts, error) {
	summary, err := cluster.RunJSONCommand[struct{ Assets map[string]assetAmounts }](w.t.Context(), w.Cluster,
		"export", "--sum", "--retry-timeout", "3s", "--max-pause", pickRandom("0s", "0s", "200ms"))
	return summary.Assets, err
}

// exportSums ignores a failed export, since many faults leave no quorum.
func (w *workload) exportSums() {
	assets, err := w.exportAssets()
	if err != nil {
		return
	}
	sums := map[string]int64{}
	for asset, amounts := range assets {
		sums[asset] = amounts.Sum
	}
	w.updateRecord(func() { w.record.SnapshotSums = append(w.record.SnapshotSums, sums) })
}

// convertKey leaves half of the plain keys as they are.
func (w *workload) convertKey() {
	names := w.keyNames[defaultAsset]
	key := w.record.Keys[pickRandom(names[len(names)-5:]...)]
	version := w.invokeUntilAnswered(&api.GetRequest{Key: key.Name}, &api.GetResponse{}).Version
	request := &api.CreateAccountRequest{Key: key.Name, Asset: defaultAsset, ExpectedVersion: version, RequestId: w.store.NewRequestID().String()}
	if w.invokeUntilAnswered(request, &api.CreateAccountResponse{}).IsApplied {
		w.updateRecord(func() { key.ConvertedAt = w.getTime() })
	}
}

// changeRules blocks key for a moment, or empties and closes it. Only one goroutine calls it for each key.
func (w *workload) changeRules(key *Key) {
	rules := pickRandom(RuleChange{DebitsBlocked: true}, RuleChange{CreditsBlocked: true}, RuleChange{IsClosed: true}, RuleChange{IsClosed: true})
	if rules.IsClosed {
		bank := w.keyNames[key.Asset][0]
		balance := w.invokeUntilAnswered(&api.GetRequest{Key: key.Name}, &api.GetResponse{}).Balance
		leg := Leg{key.Name, bank, balance}
		if balance < 0 {
			leg = Leg{bank, key.Name, -balance}
		}
		if balance != 0 {
			w.settle(w.addPayment(&Payment{Legs: []Leg{leg}}), "Transfer")
		}
	}
	if w.updateRules(key, rules) {
		time.Sleep(rand.N(150 * time.Millisecond))
		w.updateRules(key, RuleChange{})
	}
}

func (w *workload) updateRules(key *Key, rules RuleChange) (isApplied bool) {
	rules.Start = w.getTime()
	answer := w.invokeUntilAnswered(&api.UpdateAccountRequest{
		Key: key.Name, IdempotencyKey: w.store.NewRequestID().String(),
		Rules: &api.AccountRules{DebitsBlocked: &rules.DebitsBlocked, CreditsBlocked: &rules.CreditsBlocked, Closed: &rules.IsClosed},
	}, &api.UpdateAccountResponse{})
	rules.End = w.getTime()
	rules.Version = answer.Version
	if answer.IsApplied {
		w.updateRecord(func() { key.RuleChanges = append(key.RuleChanges, rules) })
	} else if !rules.IsClosed || answer.Reason != "not_empty" {
		w.t.Errorf("the update of %s to %+v got %+v", key.Name, rules, answer)
	}
	return answer.IsApplied
}
