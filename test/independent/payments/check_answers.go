package payments

import (
	"slices"
	"strings"
	"time"
)

// checkAnswers compares each call with the payment's ending, and with the earlier calls of its method.
func (c *checker) checkAnswers(payment *Payment) {
	end := c.endings[payment.Identity]
	firstOutcomes := map[string]Outcome{}
	openedAt, closedAt := payment.findAcknowledgements()
	for _, call := range payment.Calls {
		isTrue := true
		switch {
		case call.Code == "invalid_argument" && strings.Contains(call.Message, "ahead of the cluster's time"):
			isTrue = c.hasWrongClocks(call.Interval)
		case call.Code == "invalid_argument" || call.Code == "internal" || call.Code == "malformed":
			isTrue = false
		case call.Code == "failed_precondition" || call.State == "expired":
			// A restored cluster cannot tell a write that it lacks from a lost one.
			isTrue = c.IsRestored && (!payment.HasIdempotencyKey || call.Start < openedAt) || c.Retention > 0 && call.End-payment.Start > c.Retention/2
			// Request IDs expire by the wall clocks.
			isTrue = isTrue || !payment.HasIdempotencyKey && c.hasWrongClocks(Interval{payment.Start, call.End})
		case call.Code != "":
		case call.Method == "Lookup":
			isTrue = isLookupTrue(call.State, end) && (call.State != "not_found" || call.Start < openedAt) && (call.State != "held" || call.Start < closedAt)
		case call.IsFinal():
			isTrue = c.isOutcomeTrue(payment, &call, end) && repeatsFirstOutcome(&call, firstOutcomes)
		}
		if !isTrue {
			c.report(AnswersAreTrue, "%+v contradicts the ending %q, or another call, of %+v", call, end, payment)
		}
	}
}

// repeatsFirstOutcome exempts cancellations, which show the key's present state, and for a closing end with the hold.
func repeatsFirstOutcome(call *Call, firstOutcomes map[string]Outcome) bool {
	outcome := call.Outcome
	outcome.IsRefunded = outcome.IsRefunded && call.Method == "Transfer" // Of a closing, only the Resolve has that field.
	if outcome.Reason == "canceled" {
		if call.Method != "Transfer" {
			return true
		}
		outcome = Outcome{Reason: "canceled"}
	}
	first, isRepeat := firstOutcomes[call.Method]
	firstOutcomes[call.Method] = outcome
	return !isRepeat || first == outcome
}

func isLookupTrue(state string, end ending) bool {
	endings := map[string][]ending{
		"applied": {paid}, "rejected": {noEffect, refunded}, "canceled": {noEffect}, "held": {captured, captureRefunded, voided, expired},
		"captured": {captured}, "voided": {voided, captureRefunded}, "hold_expired": {expired},
	}
	return state == "not_found" || state == "pending" && end != noEffect || slices.Contains(endings[state], end)
}

func (c *checker) isOutcomeTrue(payment *Payment, call *Call, end ending) bool {
	changes := c.changes[payment.Identity][payment.GetFirstKey()]
	if call.Method == "Transfer" {
		if !call.IsApplied {
			return end == noEffect && !call.IsRefunded || end == refunded && call.IsRefunded
		}
		return end != noEffect && end != refunded && call.Version == changes[0].Version && call.Balance == changes[0].Balance
	}
	if call.IsRefunded && end != captureRefunded {
		return false
	}
	switch call.Reason {
	case "":
		return end == map[string]ending{"Capture": captured, "Void": voided}[call.Method] && call.Balance == changes[1].Balance
	case "canceled":
		return !slices.ContainsFunc(payment.Calls, func(other Call) bool { return other.Method == call.Method && hasClosedHold(&other) }) &&
			(call.Method == "Void" || end != captured && end != captureRefunded) && (end != voided || c.IsRestored || payment.hasOtherClosing(call.Method))
	case "hold_not_found":
		return end == noEffect
	case "hold_expired":
		return end == expired
	case "hold_captured":
		return end == captured
	case "hold_voided":
		return end == voided
	}
	return end == voided || end == captureRefunded
}

// hasClosedHold reports whether a Capture or a Void has the outcome of having closed its hold. A Capture that a key rejects does so too.
func hasClosedHold(call *Call) bool {
	return call.IsApplied || call.Method == "Capture" && call.IsFinal() && call.Reason != "canceled" && !strings.HasPrefix(call.Reason, "hold_")
}

// hasOtherClosing reports whether the closing that is not method was ever sent.
func (p *Payment) hasOtherClosing(method string) bool {
	return slices.ContainsFunc(p.Calls, func(call Call) bool { return call.Method == otherClosings[method] && !call.IsResolve })
}

var otherClosings = map[string]string{"Capture": "Void", "Void": "Capture"}

// findAcknowledgements returns the times from which the payment's first and second step must be visible on every key.
func (p *Payment) findAcknowledgements() (openedAt, closedAt time.Duration) {
	openedAt, closedAt = never, never
	for _, call := range p.Calls {
		isClosed := slices.Contains([]string{"captured", "voided", "hold_expired"}, call.State) ||
			call.IsFinal() && (call.Method == "Capture" || call.Method == "Void") && call.Reason != "canceled"
		isOpened := slices.Contains([]string{"applied", "rejected", "held"}, call.State) && call.Method == "Lookup" || call.IsFinal() && call.Method == "Transfer"
		if isClosed || isOpened && p.HoldTimeout == 0 {
			closedAt = min(closedAt, call.End)
		}
		if isClosed || isOpened {
			openedAt = min(openedAt, call.End)
		}
	}
	return openedAt, closedAt
}

// checkHoldTimes relies on the timeout starting between the hold's first call and its acknowledgement.
func (c *checker) checkHoldTimes(hold *Payment) {
	// The timeout is measured in whole milliseconds, at each of its ends.
	const precision = 5 * time.Millisecond
	openedAt, closedAt := hold.findAcknowledgements()
	captureStart := hold.findStepStart("capture")
	if c.endings[hold.Identity] == captured && captureStart-openedAt > hold.HoldTimeout+precision {
		c.report(HoldsAreTimely, "%+v was captured after its timeout", hold)
	}
	isBoundByExpiresAt := c.endings[hold.Identity] == captured && !c.hasWrongClocks(Interval{captureStart, closedAt})
	for _, call := range hold.Calls {
		// FirstSentAt is the wall time of Start.
		if isBoundByExpiresAt && !call.ExpiresAt.IsZero() && captureStart-hold.Start > call.ExpiresAt.Sub(hold.FirstSentAt)+precision {
			c.report(HoldsAreTimely, "%+v was captured after its expires_at %v", hold, call.ExpiresAt)
		}
		if (call.Reason == "hold_expired" || call.State == "hold_expired") && call.End < hold.Start+hold.HoldTimeout {
			c.report(HoldsAreTimely, "%+v had expired at %v", hold, call.End)
		}
	}
}

// checkRejections requires for the first answer with each reason that its key could have been in that state during the payment.
func (c *checker) checkRejections(payment *Payment) {
	isChecked := map[string]bool{"": true, "canceled": true, "hold_not_found": true, "hold_expired": true, "hold_captured": true, "hold_voided": true}
	for _, call := range payment.Calls {
		if isChecked[call.Reason] {
			continue
		}
		isChecked[call.Reason] = true
		if call.FailedLegIndex >= len(payment.Legs) || !c.isRejectionTrue(payment, &call) {
			c.report(RejectionsAreTrue, "nothing explains %+v of %+v", call, payment)
		}
	}
}

func (c *checker) isRejectionTrue(payment *Payment, call *Call) bool {
	leg, period := payment.Legs[call.FailedLegIndex], Interval{payment.Start, call.End}
	payer, payee := c.Keys[leg.From], c.Keys[leg.To]
	debitLegs, debit, _ := payment.getShare(leg.From, nil)
	// A capture asks only the payees that it pays, and names each by its first leg even if that has the amount 0.
	creditLegs, _, _ := payment.getShare(leg.To, nil)
	_, credit, _ := payment.getShare(leg.To, payment.CaptureAmounts)
	namesPayer := debitLegs[0].Index == call.FailedLegIndex
	namesPayee := credit > 0 && creditLegs[0].Index == call.FailedLegIndex
	if payee == nil && call.Reason != "below_min_balance" && call.Reason != "not_an_account" && call.Reason != "debits_blocked" && call.Reason != "account_closed" {
		return namesPayee && call.Reason == "destination_not_found"
	}
	switch call.Reason {
	case "asset_mismatch":
		return payer.Asset != payee.Asset
	case "not_an_account":
		return namesPayer && leg.From != payment.GetFirstKey() && payer.IsPlain && (payer.ConvertedAt == 0 || payer.ConvertedAt > period.Start)
	case "below_min_balance":
		return namesPayer && c.timelines[leg.From].hasState(period, func(s *state) bool { return s.balance-debit < payer.MinBalance })
	case "destination_above_max_balance":
		return namesPayee && c.timelines[leg.To].hasState(period, func(s *state) bool { return s.balance+s.held+credit > payee.MaxBalance })
	case "debits_blocked":
		return namesPayer && payer.mayHaveRules(period, func(r *RuleChange) bool { return r.DebitsBlocked })
	case "account_closed":
		return namesPayer && payer.mayHaveRules(period, func(r *RuleChange) bool { return r.IsClosed })
	case "destination_credits_blocked":
		return namesPayee && payee.mayHaveRules(period, func(r *RuleChange) bool { return r.CreditsBlocked })
	case "destination_account_closed":
		return namesPayee && payee.mayHaveRules(period, func(r *RuleChange) bool { return r.IsClosed })
	}
	return false
}
