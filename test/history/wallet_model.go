package history

import (
	"fmt"
	"time"

	"github.com/anishathalye/porcupine"
)

// effect is a change or an observation of one wallet, at some instant from call to end.
type effect struct {
	call, end time.Duration
	delta     int64
	// creates allows a missing wallet, and expectsMissing requires one. Without either it must exist.
	creates, expectsMissing bool
	// balanceAfter is nil if no answer has it.
	balanceAfter *int64
}

type walletState struct {
	exists  bool
	balance int64
}

var walletModel = porcupine.Model{
	Init: func() any { return walletState{} },
	Step: func(state, input, _ any) (bool, any) {
		current, applied := state.(walletState), input.(effect)
		next := walletState{current.exists || applied.creates, current.balance + applied.delta}
		return next.exists != applied.expectsMissing && (applied.balanceAfter == nil || *applied.balanceAfter == next.balance), next
	},
}

func checkEffects(key string, effects []effect, timeout time.Duration) error {
	operations := make([]porcupine.Operation, len(effects))
	for index, checked := range effects {
		operations[index] = porcupine.Operation{Input: checked, Call: int64(checked.call), Return: int64(checked.end)}
	}
	// Porcupine takes a timeout of zero for none.
	switch porcupine.CheckOperationsTimeout(walletModel, operations, max(timeout, 1)) {
	case porcupine.Illegal:
		return fmt.Errorf("key %s: %w: its %d debits, credits, refunds and reads have no legal order", key, ErrNotLinearizable, len(effects))
	case porcupine.Unknown:
		return fmt.Errorf("key %s: %w", key, ErrCheckerTimeout)
	default:
		return nil
	}
}
