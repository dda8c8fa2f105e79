package payments

import (
	"slices"
	"testing"
	"time"
)

// buildCheckoutRecord returns a right record: a deposit, a checkout with a fee, a freeze, and a payment that it rejects.
func buildCheckoutRecord() *Record {
	record := &Record{Keys: map[string]*Key{}, SnapshotSums: []map[string]int64{{"USD": 0}}}
	for _, name := range []string{"bank", "alice", "shop", "fees"} {
		record.Keys[name] = &Key{Name: name, Asset: "USD", MaxBalance: 100, Statement: []Change{{Version: 1, Kind: "create_account"}}}
	}
	record.Keys["bank"].MinBalance = -100
	addPayment := func(payment *Payment, end ending, outcome Outcome) {
		payment.Calls = []Call{{Interval: Interval{payment.Start, payment.Start + 1}, Method: "Transfer", Answer: Answer{Outcome: outcome}}}
		record.Payments = append(record.Payments, payment)
		for name := range payment.collectKeys() {
			key := record.Keys[name]
			for _, change := range listExpectedChanges(payment, end, name) {
				key.Balance += change.Delta
				change.Balance = key.Balance
				change.Version = uint64(payment.Start)
				key.Statement = append(key.Statement, change)
			}
		}
	}
	addPayment(&Payment{Identity: "deposit", Start: 10, Legs: []Leg{{"bank", "alice", 100}}}, paid, Outcome{IsApplied: true, Version: 10, Balance: -100})
	addPayment(&Payment{Identity: "checkout", Start: 20, Legs: []Leg{{"alice", "shop", 48}, {"alice", "fees", 2}}}, paid, Outcome{IsApplied: true, Version: 20, Balance: 50})
	addPayment(&Payment{Identity: "frozen", Start: 40, Legs: []Leg{{"shop", "fees", 1}, {"alice", "fees", 1}}}, noEffect, Outcome{Reason: "debits_blocked", FailedLegIndex: 1})
	record.Keys["alice"].RuleChanges = []RuleChange{{Interval: Interval{30, 31}, Version: 30, DebitsBlocked: true}}
	record.Keys["fees"].Reads = []Read{{Interval: Interval{19, 23}, Method: "Get"}, {Interval: Interval{22, 23}, Method: "GetAccount", Balance: 2}}
	alice := record.Keys["alice"]
	alice.Listings = [][]Change{slices.Clone(alice.Statement[:2])}
	alice.ChangeTimes = []time.Time{time.Unix(1, 0), time.Unix(10, 0), time.Unix(15, 0)}
	alice.Periods = []Period{{EndTime: time.Unix(15, 0), LastVersion: 10}}
	record.Feeds = []*Feed{{Prefix: "alice", StartedAt: 5, WithSnapshot: true, ExportedBalances: map[string]int64{}, Discarded: map[string][]Change{},
		Stored: map[string][]Change{"alice": {alice.Statement[1], {Kind: snapshotKind, Balance: 100}, alice.Statement[2]}}}}
	return record
}

// addVoidedHold adds a hold whose Void has applied, and then a call with outcome.
func addVoidedHold(r *Record, method string, outcome Outcome) {
	hold := &Payment{Identity: "hold", Start: 50, HoldTimeout: time.Hour, Legs: []Leg{{"shop", "fees", 1}}}
	hold.Calls = []Call{{Method: "Void", Answer: Answer{Outcome: Outcome{IsApplied: true}}}, {Method: method, IsResolve: true, Answer: Answer{Outcome: outcome}}}
	r.Payments = append(r.Payments, hold)
	r.Keys["shop"].Statement = append(r.Keys["shop"].Statement, listExpectedChanges(hold, voided, "shop")...)
}

// addCapturedHold adds a hold whose Capture is first sent 2 s after it.
func addCapturedHold(r *Record, timeout, timeUntilExpiresAt time.Duration) {
	sentAt := time.Unix(1e9, 0)
	hold := &Payment{Identity: "hold", Start: 50, FirstSentAt: sentAt, HoldTimeout: timeout, Legs: []Leg{{"shop", "fees", 1}}}
	hold.Calls = []Call{
		{Interval: Interval{50, 51}, Method: "Transfer", Answer: Answer{Outcome: Outcome{IsApplied: true}, ExpiresAt: sentAt.Add(timeUntilExpiresAt)}},
		{Interval: Interval{2 * time.Second, 3 * time.Second}, Method: "Capture", Answer: Answer{Outcome: Outcome{IsApplied: true}}},
	}
	r.Payments = append(r.Payments, hold)
	r.Keys["shop"].Statement = append(r.Keys["shop"].Statement, listExpectedChanges(hold, captured, "shop")...)
}

func TestCheckFindsPlantedViolations(t *testing.T) {
	if violations := Check(buildCheckoutRecord()); len(violations) > 0 {
		t.Fatalf("the right record has the violations %v", violations)
	}
	for _, planted := range []struct {
		name     string
		expected Promise
		plant    func(r *Record)
	}{
		{"a leg is missing", AllOrNothing, func(r *Record) { r.Keys["fees"].Statement = r.Keys["fees"].Statement[:1] }},
		{"a leg applies twice", AllOrNothing, func(r *Record) { r.Keys["fees"].Statement = slices.Repeat(r.Keys["fees"].Statement[1:], 2) }},
		{"a leg has another index", AllOrNothing, func(r *Record) { r.Keys["fees"].Statement[1].Legs[0].Index = 0 }},
		{"a rejected payment has a leg", AllOrNothing, func(r *Record) { r.Keys["fees"].Statement[1].Identity = "frozen" }},
		{"a balance is not in the statement", StatementAddsUp, func(r *Record) { r.Keys["shop"].Balance++ }},
		{"a row skips an amount", StatementAddsUp, func(r *Record) { r.Keys["alice"].Statement[1].Balance++ }},
		{"money stays held", StatementAddsUp, func(r *Record) { r.Keys["alice"].Held = 1 }},
		{"a snapshot lacks money", AssetsSumToZero, func(r *Record) { r.SnapshotSums[0]["USD"] = -2 }},
		{"a leg changes the asset", RulesHold, func(r *Record) { r.Keys["fees"].Asset = "JPY" }},
		{"a debit passes min_balance", RulesHold, func(r *Record) { r.Keys["bank"].MinBalance = -99 }},
		{"a credit passes max_balance", RulesHold, func(r *Record) { r.Keys["shop"].MaxBalance = 47 }},
		{"a frozen account pays", RulesHold, func(r *Record) { r.Keys["alice"].RuleChanges[0].Version = 15 }},
		{"a blocked account receives", RulesHold, func(r *Record) {
			r.Keys["shop"].RuleChanges = []RuleChange{{Interval: Interval{5, 6}, Version: 5, CreditsBlocked: true}}
		}},
		{"a rejected payment applies", AnswersAreTrue, func(r *Record) { r.Payments[1].Calls[0].Outcome = Outcome{Reason: "canceled"} }},
		{"an applied payment is lost", AnswersAreTrue, func(r *Record) { r.Payments[2].Calls[0].Outcome = Outcome{IsApplied: true} }},
		{"a resend gets another outcome", AnswersAreTrue, func(r *Record) {
			r.Payments[2].Calls = slices.Repeat(r.Payments[2].Calls, 2)
			r.Payments[2].Calls[1].FailedLegIndex = 0
		}},
		{"a Lookup misses an outcome", AnswersAreTrue, func(r *Record) {
			r.Payments[1].Calls = append(r.Payments[1].Calls, Call{Interval: Interval{25, 26}, Method: "Lookup", Answer: Answer{State: "not_found"}})
		}},
		{"a rejection names another leg", RejectionsAreTrue, func(r *Record) { r.Payments[2].Calls[0].FailedLegIndex = 0 }},
		{"an affordable payment is rejected", RejectionsAreTrue, func(r *Record) { r.Payments[2].Calls[0].Reason = "below_min_balance" }},
		{"a hold expires early", HoldsAreTimely, func(r *Record) {
			r.Payments[2].HoldTimeout = time.Hour
			r.Payments[2].Calls[0].Reason = "hold_expired"
		}},
		{"a hold is captured after its timeout", HoldsAreTimely, func(r *Record) { addCapturedHold(r, time.Second, time.Hour) }},
		{"a hold is captured after its expires_at", HoldsAreTimely, func(r *Record) { addCapturedHold(r, time.Hour, time.Second) }},
		{"wrong clocks let a hold outlast its timeout", HoldsAreTimely, func(r *Record) {
			addCapturedHold(r, time.Second, time.Hour)
			r.WrongClocks = []Interval{{0, never}}
		}},
		{"wrong clocks make an idempotency key expire", AnswersAreTrue, func(r *Record) {
			r.Payments[1].HasIdempotencyKey = true
			r.Payments[1].Calls[0].Code = "failed_precondition"
			r.WrongClocks = []Interval{{0, never}}
		}},
		{"a request ID is refused after the clocks were corrected", AnswersAreTrue, func(r *Record) {
			r.Payments[1].Calls[0].Code = "failed_precondition"
			r.WrongClocks = []Interval{{0, 10}}
		}},
		{"a timestamp is refused while the clocks are right", AnswersAreTrue, func(r *Record) {
			r.Payments[1].Calls[0].Answer = Answer{Code: "invalid_argument", Message: "request_id is 700000 ms ahead of the cluster's time"}
		}},
		{"a listed period gets a change", PeriodsAreFinal, func(r *Record) { r.Keys["alice"].ChangeTimes[2] = time.Unix(14, 0) }},
		{"a read lacks an acknowledged leg", ReadsAreCurrent, func(r *Record) { r.Keys["fees"].Reads[1].Balance = 0 }},
		{"a canceled Void closes its hold", AnswersAreTrue, func(r *Record) { addVoidedHold(r, "Void", Outcome{Reason: "canceled"}) }},
		{"a listing skips a change", ListingsHaveNoGap, func(r *Record) { r.Keys["alice"].Listings[0][1] = r.Keys["alice"].Statement[2] }},
		{"a feed starts late", FeedsHaveNoGap, func(r *Record) {
			r.Feeds[0].ExportedBalances = nil
			r.Feeds[0].Stored["alice"] = r.Feeds[0].Stored["alice"][1:]
		}},
		{"a feed lacks the last change", FeedsHaveNoGap, func(r *Record) { r.Feeds[0].Stored["alice"] = r.Feeds[0].Stored["alice"][:2] }},
		{"a feed repeats a stored change", FeedsHaveNoGap, func(r *Record) {
			r.Feeds[0].Stored["alice"] = append(r.Feeds[0].Stored["alice"], r.Keys["alice"].Statement[2])
		}},
		{"a feed has a key without its prefix", FeedsHaveNoGap, func(r *Record) { r.Feeds[0].Stored["fees"] = r.Keys["fees"].Statement[1:] }},
		{"a snapshot is stale", FeedsHaveNoGap, func(r *Record) { r.Feeds[0].Stored["alice"][1].Balance = 0 }},
		{"a snapshot lacks a key", FeedsHaveNoGap, func(r *Record) { r.Feeds[0].Stored["alice"] = r.Keys["alice"].Statement[1:] }},
		{"an export is not at its cursor", FeedsHaveNoGap, func(r *Record) { r.Feeds[0].ExportedBalances["alice"] = 100 }},
		{"a feed delivers an uncommitted change", FeedsHaveNoGap, func(r *Record) { r.Feeds[0].Discarded["alice"] = []Change{{Version: 15, Kind: "add"}} }},
	} {
		record := buildCheckoutRecord()
		planted.plant(record)
		if violations := Check(record); len(violations[planted.expected]) == 0 {
			t.Errorf("%s: Check returned %v, expected a violation of %q", planted.name, violations, planted.expected)
		}
	}
}

func TestRejectedCaptureMustNameFirstLegOfPaidPayee(t *testing.T) {
	for failedLegIndex, isTrue := range []bool{false, true, false} {
		record := buildCheckoutRecord()
		for _, name := range []string{"alice", "fees"} {
			record.Keys[name].RuleChanges = []RuleChange{{Interval: Interval{45, 46}, Version: 45, IsClosed: true}}
		}
		hold := &Payment{Start: 50, HoldTimeout: time.Hour, Legs: []Leg{{"shop", "alice", 1}, {"shop", "fees", 1}, {"shop", "fees", 1}}, CaptureAmounts: []int64{0, 0, 1}}
		call := &Call{Interval: Interval{51, 52}, Method: "Capture", Answer: Answer{Outcome: Outcome{Reason: "destination_account_closed", FailedLegIndex: failedLegIndex}}}
		if actual := (&checker{Record: record}).isRejectionTrue(hold, call); actual != isTrue {
			t.Errorf("isRejectionTrue returned %t for the leg %d, expected %t", actual, failedLegIndex, isTrue)
		}
	}
}
