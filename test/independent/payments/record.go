// Package payments checks the promises of docs/payments.md from outside. Its tests record what clients send and get back
// under faults, read every key's statement, and pass that Record to Check.
package payments

import (
	"math"
	"slices"
	"time"
)

// Key is a balance. Its bounds never change, so the statement alone shows whether they held.
type Key struct {
	Name, Asset            string
	MinBalance, MaxBalance int64
	// IsPlain describes the key at its creation. ConvertedAt is the end of the call that made it an account, or 0.
	IsPlain     bool
	ConvertedAt time.Duration
	RuleChanges []RuleChange
	// Statement is oldest first. Balance and Held are read after all payments have ended.
	Statement     []Change
	Balance, Held int64
	Reads         []Read
	// Listings are the statements that were read during the faults.
	Listings [][]Change
	// ChangeTimes has the time of each change of Statement.
	ChangeTimes []time.Time
	Periods     []Period
}

// Period is the listing of a key's changes before EndTime, which had passed.
type Period struct {
	Interval
	EndTime time.Time
	// LastVersion is that of its newest change.
	LastVersion uint64
}

// Interval is measured from the start of the test.
type Interval struct{ Start, End time.Duration }

const never = time.Duration(math.MaxInt64)

// RuleChange is an applied UpdateAccount with the rules after it. Those of one key do not overlap.
type RuleChange struct {
	Interval
	Version                                 uint64
	DebitsBlocked, CreditsBlocked, IsClosed bool
}

// Change is a row of a statement.
type Change struct {
	Version                                uint64
	Kind, Identity, Metadata, Counterparty string
	Delta, Balance                         int64
	Legs                                   []KeyLeg
}

// KeyLeg is a leg as one of its keys sees it.
type KeyLeg struct {
	Index        int
	Counterparty string
	Amount       int64
}

// Read has the fields that its method returns: Get and ListChanges a balance, GetAccount also the held amount, and ListHolds only that.
type Read struct {
	Interval
	Method        string
	Balance, Held int64
}

// Leg moves Amount.
type Leg struct {
	From, To string
	Amount   int64
}

// Payment is a Transfer or, with a HoldTimeout, a Hold.
type Payment struct {
	// Identity is an idempotency key if HasIdempotencyKey, and otherwise a request ID.
	Identity          string
	HasIdempotencyKey bool
	FirstSentAt       time.Time
	// Start precedes every call.
	Start       time.Duration
	Legs        []Leg
	HoldTimeout time.Duration
	// CaptureAmounts are those of every Capture of the hold.
	CaptureAmounts []int64
	Calls          []Call
}

// Call is one attempt that concerns a payment.
type Call struct {
	Interval
	// Method is Transfer (also for a Hold), Capture, Void or Lookup. IsResolve means that the write was passed to Resolve.
	Method    string
	IsResolve bool
	Interface string
	Answer
}

// Answer has an error Code, or the other fields.
type Answer struct {
	Code, Message string
	Outcome
	// State is that of a Lookup, or the outcome of a Resolve.
	State string
	// ExpiresAt is set in an answer about an open hold.
	ExpiresAt time.Time
}

// Outcome is what every repeat of a write must return.
type Outcome struct {
	IsApplied, IsRefunded bool
	Reason                string
	FailedLegIndex        int
	Version               uint64
	Balance               int64
}

// IsFinal reports whether a write or its Resolve has returned an outcome.
func (a *Answer) IsFinal() bool { return a.Code == "" && (a.IsApplied || a.Reason != "") }

// Feed is what the consumers of all partitions of a prefix have received.
type Feed struct {
	Name, Prefix string
	// StartedAt follows the first cursor of every partition.
	StartedAt    time.Duration
	WithSnapshot bool
	// ExportedBalances is nil unless the feed starts at the cursor of that export.
	ExportedBalances map[string]int64
	// Stored has each key's changes that a cursor has followed. Discarded has those of streams that ended before their next cursor.
	Stored, Discarded map[string][]Change
}

// Record is the evidence of one cluster.
type Record struct {
	Keys     map[string]*Key
	Payments []*Payment
	Feeds    []*Feed
	// SnapshotSums has, for each export, the balances plus the amounts held and in transit, by asset.
	SnapshotSums []map[string]int64
	// IsRestored means that the times of the calls say nothing about the order of the changes.
	IsRestored bool
	// Retention is that of both kinds of identity, or 0 if none is forgotten during the test.
	Retention time.Duration
	// WrongClocks has the periods in which most wall clocks may have been wrong, oldest first.
	WrongClocks []Interval
}

func (r *Record) hasWrongClocks(period Interval) bool {
	return slices.ContainsFunc(r.WrongClocks, func(wrong Interval) bool { return wrong.Start <= period.End && period.Start <= wrong.End })
}

// GetFirstKey returns the key that scopes the identity.
func (p *Payment) GetFirstKey() string { return p.Legs[0].From }

// GetMetadata returns what the payment's changes must show.
func (p *Payment) GetMetadata() string { return "for " + p.Identity }

// getShare returns the legs that name key, with amounts in place of their own unless that is nil, and their sum.
// A payee does not see a leg that a capture omits.
func (p *Payment) getShare(key string, amounts []int64) (legs []KeyLeg, sum int64, isPayer bool) {
	for index, leg := range p.Legs {
		if amounts != nil {
			leg.Amount = amounts[index]
		}
		switch {
		case leg.From == key:
			isPayer = true
			legs = append(legs, KeyLeg{index, leg.To, leg.Amount})
		case leg.To == key && leg.Amount > 0:
			legs = append(legs, KeyLeg{index, leg.From, leg.Amount})
		default:
			continue
		}
		sum += leg.Amount
	}
	return legs, sum, isPayer
}

func (p *Payment) collectKeys() map[string]bool {
	keys := map[string]bool{}
	for _, leg := range p.Legs {
		keys[leg.From] = true
		keys[leg.To] = true
	}
	return keys
}
