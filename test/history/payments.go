package history

// A payment changes two keys at different instants, and no answer has the version of its credit, so the
// key model does not apply. Each payment is instead split into the effects that its outcome implies: a
// debit, a credit, a refund. Each has the interval of its operation, and each wallet's effects and reads
// must be linearizable as a counter. That finds a lost, doubled, early or late effect, and an overdraft.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/client"
)

// walletLedger holds the effects of a history by key.
type walletLedger struct {
	effects map[string][]effect
	// isUndetermined marks the wallets of unresolved payments and of open holds.
	isUndetermined map[string]bool
}

func (h History) buildLedger() (ledger walletLedger, err error) {
	ledger = walletLedger{map[string][]effect{}, map[string]bool{}}
	closings := map[client.RequestID][]Operation{}
	for _, operation := range h {
		if id := operation.Request.RequestID; operation.Request.IsClosing() && operation.Outcome != Refused {
			closings[id] = append(closings[id], operation)
		}
	}
	for _, operation := range h {
		switch request, response := operation.Request, operation.Response; {
		case !operation.IsWallet || operation.IsResend:
		case operation.isUnresolvedWrite():
			ledger.isUndetermined[request.Key], ledger.isUndetermined[request.To] = true, true
		case operation.Outcome != Answered:
		case request.Kind == Get:
			ledger.addEffect(request.Key, operation, effect{expectsMissing: !response.OK, balanceAfter: &response.Value})
		case request.Kind == Add:
			ledger.addEffect(request.Key, operation, effect{creates: true, balanceAfter: &response.Value})
		case request.Kind == Transfer:
			err = cmp.Or(err, ledger.addTransfer(operation, closings[request.RequestID]))
		}
	}
	return ledger, err
}

func (l walletLedger) addEffect(key string, interval Operation, added effect) {
	added.call, added.end = interval.Call, interval.Return
	l.effects[key] = append(l.effects[key], added)
}

func (l walletLedger) addTransfer(transfer Operation, closings []Operation) error {
	request, balance := transfer.Request, &transfer.Response.Value
	switch isHold := request.HoldTimeout != 0; {
	case transfer.Response.OK && *balance >= request.MinBalance:
		if l.addEffect(request.Key, transfer, effect{delta: -request.Amount, balanceAfter: balance}); isHold {
			return l.addClosing(transfer, closings)
		}
		l.addEffect(request.To, transfer, effect{delta: request.Amount})
	case transfer.Reason == client.ReasonNotFound:
		l.addEffect(request.Key, transfer, effect{expectsMissing: true})
	case transfer.Reason == client.ReasonBelowMinBalance && *balance-request.Amount < request.MinBalance:
		l.addEffect(request.Key, transfer, effect{balanceAfter: balance})
	case transfer.Reason == client.ReasonDestinationNotFound && !isHold:
		l.addEffect(request.Key, transfer, effect{delta: -request.Amount})
		l.addEffect(request.To, transfer, effect{expectsMissing: true})
		l.addEffect(request.Key, transfer, effect{delta: request.Amount, balanceAfter: balance})
	default:
		return fmt.Errorf("%w: %v", ErrImpossibleOutcome, transfer)
	}
	return nil
}

// expiry is no method, but closes a hold as Capture and Void do.
const expiry Kind = "expiry"

// findCloser returns what has closed the hold according to an answered Capture or Void, or "" if its outcome is impossible.
func findCloser(closing Operation) Kind {
	switch isCapture := closing.Request.Kind == Capture; {
	case closing.Response.OK:
		return closing.Request.Kind
	case closing.Reason == client.ReasonDestinationNotFound:
		return Capture
	case closing.Reason == client.ReasonHoldExpired:
		return expiry
	case closing.Reason == client.ReasonHoldVoided && isCapture:
		return Void
	case closing.Reason == client.ReasonHoldCaptured && !isCapture:
		return Capture
	}
	return ""
}

// addClosing requires that all closings agree on what closed hold, and adds the effects of that.
func (l walletLedger) addClosing(hold Operation, closings []Operation) error {
	request := hold.Request
	answered := slices.DeleteFunc(slices.Clone(closings), func(closing Operation) bool { return closing.Outcome != Answered })
	slices.SortFunc(answered, func(a, b Operation) int { return cmp.Compare(a.Return, b.Return) })
	for _, closing := range answered {
		if findCloser(closing) == "" {
			return fmt.Errorf("%w: %v", ErrImpossibleOutcome, closing)
		} else if findCloser(closing) != findCloser(answered[0]) {
			return fmt.Errorf("%w: a hold was closed twice:\n%v\n%v", ErrAppliedTwice, answered[0], closing)
		} else if (closing.Reason == client.ReasonDestinationNotFound) != (answered[0].Reason == client.ReasonDestinationNotFound) {
			return fmt.Errorf("%w: a capture was both credited and refused:\n%v\n%v", ErrImpossibleOutcome, answered[0], closing)
		}
	}
	if len(answered) == 0 || slices.ContainsFunc(closings, Operation.isUnresolvedWrite) {
		l.isUndetermined[request.Key], l.isUndetermined[request.To] = true, true
		return nil
	}
	// Only the closer's own answer has the amount of a capture.
	closer := findCloser(answered[0])
	firstIndex := slices.IndexFunc(answered, func(closing Operation) bool { return closer == expiry || closing.Request.Kind == closer })
	if firstIndex < 0 {
		return fmt.Errorf("%w: no %s was sent, or each was refused: %v", ErrRefusedVisible, closer, answered[0])
	}
	closed := answered[firstIndex]
	for _, closing := range closings {
		if closing.Request.Kind == closer {
			closed.Call = min(closed.Call, closing.Call)
		}
	}
	var captured int64
	switch closer {
	case Capture:
		if captured = cmp.Or(closed.Request.Amount, request.Amount); closed.Response.OK {
			l.addEffect(request.To, closed, effect{delta: captured})
		} else {
			l.addEffect(request.To, closed, effect{expectsMissing: true})
			l.addEffect(request.Key, closed, effect{delta: captured})
		}
	case expiry:
		if closed.Call = hold.Call + request.HoldTimeout; closed.Call > closed.Return {
			return fmt.Errorf("%w: a hold expired early:\n%v\n%v", ErrImpossibleOutcome, hold, answered[0])
		}
	default:
	}
	if captured < request.Amount {
		l.addEffect(request.Key, closed, effect{delta: request.Amount - captured})
	}
	return nil
}

// checkFinalWallets compares each wallet's last read with the sum of its effects. Wallets start at zero.
func (h History) checkFinalWallets() error {
	ledger, err := h.buildLedger()
	if err != nil {
		return nil // checkWallets reports it.
	}
	for key := range ledger.isUndetermined {
		return fmt.Errorf("%w: a payment of %q is unresolved, or its hold is open", ErrIncomplete, key)
	}
	lastReads := h.findLastReads()
	for key, effects := range ledger.effects {
		var expected int64
		for _, added := range effects {
			expected += added.delta
		}
		if actual := lastReads[key].Response.Value; actual != expected {
			return fmt.Errorf("%w: %s holds %d, and its acknowledged payments sum to %d", ErrMoneyChanged, key, actual, expected)
		}
	}
	return nil
}

// checkWallets skips the wallets whose effects are not all known. timeout bounds the search for one key.
func (h History) checkWallets(timeout time.Duration) error {
	ledger, err := h.buildLedger()
	for key, effects := range ledger.effects {
		if err == nil && !ledger.isUndetermined[key] {
			err = checkEffects(key, effects, timeout)
		}
	}
	return errors.Join(err, h.checkSnapshots())
}

func (h History) checkSnapshots() error {
	for _, operation := range h {
		if operation.Request.Kind == Snapshot && (!operation.Response.OK || operation.Response.Value != 0) {
			return fmt.Errorf("%w, expected the sum 0: %v %v", ErrSnapshotSum, operation, operation.Failures)
		}
	}
	return nil
}
