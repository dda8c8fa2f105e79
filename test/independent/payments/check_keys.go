package payments

import (
	"cmp"
	"slices"
	"time"
)

// state is that of a key after a change.
type state struct {
	Change
	balance, held int64
	payment       *Payment
	// The change happened after startedAt, and it or a later one was acknowledged at acknowledgedAt. Both rise along a timeline.
	startedAt, acknowledgedAt time.Duration
}

type timeline []state

func (c *checker) buildTimeline(key *Key) (states timeline) {
	var current state
	for _, change := range key.Statement {
		current.Change = change
		current.balance = change.Balance
		current.payment = c.payments[change.Identity]
		if current.payment != nil {
			_, sum, isPayer := current.payment.getShare(key.Name, nil)
			openedAt, closedAt := current.payment.findAcknowledgements()
			current.startedAt = max(current.startedAt, current.payment.Start)
			current.acknowledgedAt = closedAt
			switch {
			case change.Kind == "hold":
				current.held += sum
				current.acknowledgedAt = openedAt
			case isPayer && current.payment.HoldTimeout > 0 && change.Kind != "refund":
				current.held -= sum
			}
		}
		states = append(states, current)
	}
	for index := len(states) - 2; index >= 0; index-- {
		states[index].acknowledgedAt = min(states[index].acknowledgedAt, states[index+1].acknowledgedAt)
	}
	return states
}

// hasState reports whether a state that the key may have had during period matches.
func (t timeline) hasState(period Interval, matches func(*state) bool) bool {
	acknowledgedCount, _ := slices.BinarySearchFunc(t, period.Start, func(s state, start time.Duration) int { return cmp.Compare(s.acknowledgedAt, start) })
	for index := max(acknowledgedCount-1, 0); index < len(t) && t[index].startedAt <= period.End; index++ {
		if matches(&t[index]) {
			return true
		}
	}
	return false
}

func (c *checker) checkReads(key *Key) {
	for _, read := range key.Reads {
		matches := func(s *state) bool {
			return (read.Method == "ListHolds" || s.balance == read.Balance) && (read.Method == "Get" || read.Method == "ListChanges" || s.held == read.Held)
		}
		if !c.timelines[key.Name].hasState(read.Interval, matches) {
			c.report(ReadsAreCurrent, "%s had no state that explains %+v", key.Name, read)
		}
	}
}

func (c *checker) checkBounds(key *Key) {
	for _, s := range c.timelines[key.Name] {
		if s.balance < key.MinBalance || s.balance+s.held > key.MaxBalance {
			c.report(RulesHold, "%s, with the bounds %d and %d, has %d held after %+v", key.Name, key.MinBalance, key.MaxBalance, s.held, s.Change)
		}
		if s.Kind != "transfer_in" || s.payment == nil {
			continue
		}
		legs, _, _ := s.payment.getShare(key.Name, s.payment.CaptureAmounts)
		if slices.ContainsFunc(legs, func(leg KeyLeg) bool { return c.Keys[leg.Counterparty].Asset != key.Asset }) {
			c.report(RulesHold, "%s has received another asset in %+v", key.Name, s.Change)
		}
	}
}

// checkBlocks compares versions, which rule changes and balance changes of a key take from one sequence.
// A payment that the account may have accepted before the block still finishes, unless the account is its first key.
func (c *checker) checkBlocks(key *Key) {
	var rules RuleChange
	laterChanges := key.RuleChanges
	var previous state
	for _, s := range c.timelines[key.Name] {
		for len(laterChanges) > 0 && laterChanges[0].Version < s.Version {
			rules = laterChanges[0]
			laterChanges = laterChanges[1:]
			if rules.IsClosed && (previous.balance != 0 || previous.held != 0) {
				c.report(RulesHold, "%s was closed by %+v with the balance %d and %d held", key.Name, rules, previous.balance, previous.held)
			}
		}
		previous = s
		if s.payment == nil {
			continue
		}
		_, capturedSum, _ := s.payment.getShare(key.Name, s.payment.CaptureAmounts)
		isDebit := s.Kind == "transfer_out" || s.Kind == "hold" || s.Kind == "capture" && capturedSum > 0
		isBlocked := isDebit && rules.DebitsBlocked || s.Kind == "transfer_in" && rules.CreditsBlocked
		if rules.IsClosed || isBlocked && (s.payment.GetFirstKey() == key.Name || s.payment.findStepStart(s.Kind) > rules.End) {
			c.report(RulesHold, "%s has %+v after %+v", key.Name, s.Change, rules)
		}
	}
}

// findStepStart returns a time before which no key can have accepted the payment's change of kind.
func (p *Payment) findStepStart(kind string) time.Duration {
	if p.HoldTimeout == 0 || kind == "hold" {
		return p.Start
	}
	start := never
	for _, call := range p.Calls {
		if call.Method == "Capture" && !call.IsResolve {
			start = min(start, call.Start)
		}
	}
	return start
}

// mayHaveRules reports whether rules that may have been in force during period match.
func (k *Key) mayHaveRules(period Interval, matches func(*RuleChange) bool) bool {
	for index, rules := range k.RuleChanges {
		hasEnded := index+1 < len(k.RuleChanges) && k.RuleChanges[index+1].End < period.Start
		if !hasEnded && rules.Start <= period.End && matches(&rules) {
			return true
		}
	}
	return false
}
