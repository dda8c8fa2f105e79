package payments

import (
	"fmt"
	"reflect"
	"strings"
)

// Promise names one check.
type Promise string

// The promises of docs/payments.md, docs/history.md and section 6 of docs/guarantees.md.
const (
	AllOrNothing      Promise = "all or nothing, exactly once"
	StatementAddsUp   Promise = "each statement adds up"
	AssetsSumToZero   Promise = "each asset sums to 0"
	RulesHold         Promise = "no rule is broken"
	AnswersAreTrue    Promise = "each answer is the payment's only outcome"
	RejectionsAreTrue Promise = "a rejection names a key that was at fault"
	HoldsAreTimely    Promise = "a hold neither expires early nor is captured late"
	ReadsAreCurrent   Promise = "a read shows every acknowledged payment"
	ListingsHaveNoGap Promise = "a listing has every earlier change of its key"
	PeriodsAreFinal   Promise = "a listed period gets no further change"
	FeedsHaveNoGap    Promise = "a feed has every change after its start, once and in order"
)

// Violations has the descriptions of the broken promises.
type Violations map[Promise][]string

// ending is the sequence of the kinds of a payment's changes on its first key.
type ending string

const (
	noEffect        ending = ""
	paid            ending = "transfer_out"
	refunded        ending = "transfer_out refund"
	captured        ending = "hold capture"
	captureRefunded ending = "hold capture refund"
	voided          ending = "hold void"
	expired         ending = "hold hold_expired"
)

type checker struct {
	*Record
	violations Violations
	payments   map[string]*Payment
	// changes is indexed by identity and key.
	changes map[string]map[string][]Change
	endings map[string]ending
	// timelines is indexed by key.
	timelines map[string]timeline
}

// Check requires that every payment of record has ended, and that every hold is closed.
func Check(record *Record) Violations {
	c := checker{
		Record: record, violations: Violations{}, payments: map[string]*Payment{},
		changes: map[string]map[string][]Change{}, endings: map[string]ending{}, timelines: map[string]timeline{},
	}
	for _, payment := range record.Payments {
		c.payments[payment.Identity] = payment
		c.changes[payment.Identity] = map[string][]Change{}
	}
	finalSums := map[string]int64{}
	for _, key := range record.Keys {
		c.checkStatement(key)
		finalSums[key.Asset] += key.Balance
	}
	for index, sums := range append([]map[string]int64{finalSums}, record.SnapshotSums...) {
		for asset, sum := range sums {
			if sum != 0 {
				c.report(AssetsSumToZero, "%s sums to %d in snapshot %d, where 0 is the final state", asset, sum, index)
			}
		}
	}
	for _, payment := range record.Payments {
		c.checkChanges(payment)
		c.checkAnswers(payment)
	}
	for _, key := range record.Keys {
		c.timelines[key.Name] = c.buildTimeline(key)
		c.checkBounds(key)
		c.checkListings(key)
		for _, feed := range record.Feeds {
			c.checkFeed(feed, key)
		}
	}
	if !record.IsRestored {
		c.checkTimes()
	}
	return c.violations
}

func (c *checker) checkTimes() {
	for _, key := range c.Keys {
		c.checkBlocks(key)
		c.checkReads(key)
		c.checkPeriods(key)
	}
	for _, payment := range c.Payments {
		c.checkRejections(payment)
		c.checkHoldTimes(payment)
	}
}

func (c *checker) report(promise Promise, format string, arguments ...any) {
	c.violations[promise] = append(c.violations[promise], fmt.Sprintf(format, arguments...))
}

// checkStatement also fills c.changes.
func (c *checker) checkStatement(key *Key) {
	var previous Change
	for index, change := range key.Statement {
		if change.Version <= previous.Version || change.Balance != previous.Balance+change.Delta {
			c.report(StatementAddsUp, "%s has %+v after %+v", key.Name, change, previous)
		}
		previous = change
		changes, isPayment := c.changes[change.Identity]
		if isPayment {
			changes[key.Name] = append(changes[key.Name], change)
		} else if index > 0 || change.Delta != 0 {
			c.report(AllOrNothing, "%s has %+v, which is no payment's", key.Name, change)
		}
	}
	if key.Balance != previous.Balance || key.Held != 0 {
		c.report(StatementAddsUp, "%s ends with the balance %d and %d held, and its statement with %+v", key.Name, key.Balance, key.Held, previous)
	}
}

// checkChanges takes the payment's ending from its first key, and compares the changes of all keys with it.
func (c *checker) checkChanges(payment *Payment) {
	changes := c.changes[payment.Identity]
	var kinds []string
	for _, change := range changes[payment.GetFirstKey()] {
		kinds = append(kinds, change.Kind)
	}
	end := ending(strings.Join(kinds, " "))
	c.endings[payment.Identity] = end
	if (end == refunded || end == captureRefunded) && (len(payment.Legs) > 1 || !c.Keys[payment.GetFirstKey()].IsPlain) {
		c.report(AllOrNothing, "%+v was refunded, although it is not one leg from a plain key", payment)
	}
	keys := payment.collectKeys()
	for key := range changes {
		keys[key] = true
	}
	for key := range keys {
		var actual []Change
		for _, change := range changes[key] {
			change.Version = 0
			change.Balance = 0
			actual = append(actual, change)
		}
		expected := listExpectedChanges(payment, end, key)
		if !reflect.DeepEqual(actual, expected) {
			c.report(AllOrNothing, "%s has %+v; expected %+v for %+v", key, actual, expected, payment)
		}
	}
}

// listExpectedChanges returns changes without a version and a balance.
func listExpectedChanges(payment *Payment, end ending, key string) []Change {
	legs, sum, isPayer := payment.getShare(key, nil)
	capturedLegs, capturedSum, _ := payment.getShare(key, payment.CaptureAmounts)
	build := func(kind string, delta int64, legs []KeyLeg) Change {
		change := Change{Kind: kind, Delta: delta, Identity: payment.Identity, Metadata: payment.GetMetadata()}
		if len(legs) == 1 {
			change.Counterparty = legs[0].Counterparty
		}
		if len(payment.Legs) > 1 {
			change.Legs = legs
		}
		return change
	}
	if !isPayer {
		if (end == paid || end == captured) && capturedSum > 0 {
			return []Change{build("transfer_in", capturedSum, capturedLegs)}
		}
		return nil
	}
	debit, hold, capture := build("transfer_out", -sum, legs), build("hold", -sum, legs), build("capture", sum-capturedSum, capturedLegs)
	if payment.HoldTimeout == 0 {
		return map[ending][]Change{paid: {debit}, refunded: {debit, build("refund", sum, legs)}}[end]
	}
	return map[ending][]Change{
		captured: {hold, capture}, captureRefunded: {hold, capture, build("refund", capturedSum, legs)},
		voided: {hold, build("void", sum, legs)}, expired: {hold, build("hold_expired", sum, legs)},
	}[end]
}
