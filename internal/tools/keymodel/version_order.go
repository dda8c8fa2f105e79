package keymodel

// A history whose writes are all resolved needs no search, because it has at most one order that matters:
//   - Applied writes take effect in the order of their versions. Merged Updates share a
//     version, and with positive deltas their values order them.
//   - An observation (a Get or a rejected write) of a version follows that version's writes and precedes
//     the next write. Observations of one state commute, so the order of their calls is as good as any.
//   - An observation of a missing key has no version. It may follow the start or any Delete, and
//     takes the first of them from which it delays no later operation beyond that operation's return.
//     A later one could only be too late for it, and this choice hinders no other such observation:
//     one that is left for later was called after it.
//
// That order is then replayed on the model and compared with real time. So an acceptance depends on
// nothing above; only a rejection does. version_order_test.go compares both with Porcupine's search.

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// The results of a check, other than nil. Test for them with errors.Is.
var (
	ErrNotLinearizable = errors.New("not linearizable")
	// ErrUndecided means that only a search can decide the history, and that none has finished.
	ErrUndecided = errors.New("linearizability is undecided")
)

// CheckVersionOrder decides in O(n log n) time whether the history of one key is linearizable. If the order
// fails, and the history has an unresolved write or an Update with a delta below 1, it returns ErrUndecided.
func CheckVersionOrder(history []Operation) error {
	var versioned, missing []*Operation
	failure := ErrNotLinearizable
	for index := range history {
		operation := &history[index]
		if operation.IsUnresolved || operation.Request.Kind == Update && operation.Request.Delta < 1 {
			failure = ErrUndecided
		}
		switch {
		case operation.IsUnresolved:
		case operation.Response.Version == 0 && !operation.isAppliedWrite():
			missing = append(missing, operation)
		default:
			versioned = append(versioned, operation)
		}
	}
	slices.SortFunc(versioned, compareVersions)
	slices.SortFunc(missing, func(a, b *Operation) int { return cmp.Compare(a.Call, b.Call) })
	if err := verifyOrder(insertMissing(versioned, missing)); err != nil {
		return fmt.Errorf("%w: in version order, %w", failure, err)
	}
	return nil
}

func compareVersions(a, b *Operation) int {
	switch {
	case a.Response.Version != b.Response.Version:
		return cmp.Compare(a.Response.Version, b.Response.Version)
	case a.isAppliedWrite() && b.isAppliedWrite():
		return cmp.Compare(a.Response.Value, b.Response.Value)
	case a.isAppliedWrite():
		return -1
	case b.isAppliedWrite():
		return 1
	}
	return cmp.Compare(a.Call, b.Call)
}

// insertMissing merges the observations of a missing key, sorted by call, into versioned.
// Those that fit nowhere come last, where verifyOrder rejects them.
func insertMissing(versioned, missing []*Operation) []*Operation {
	// deadlines[i] is the earliest return in versioned[i:].
	deadlines := make([]int64, len(versioned)+1)
	deadlines[len(versioned)] = math.MaxInt64
	for index, operation := range slices.Backward(versioned) {
		deadlines[index] = min(operation.Return, deadlines[index+1])
	}
	order := make([]*Operation, 0, len(versioned)+len(missing))
	isMissing := true
	for index, operation := range versioned {
		for isMissing && len(missing) > 0 && missing[0].Call <= deadlines[index] {
			order, missing = append(order, missing[0]), missing[1:]
		}
		order, isMissing = append(order, operation), operation.Request.Kind == Delete && operation.Response.OK
	}
	return append(order, missing...)
}

// verifyOrder checks that order is a linearization.
func verifyOrder(order []*Operation) error {
	var state observedState
	var latestCalled *Operation
	for _, operation := range order {
		next, isLegal := state.applyOperation(operation)
		if !isLegal {
			return fmt.Errorf("{%v} contradicts the state %+v", operation, state.State)
		}
		if latestCalled == nil || operation.Call > latestCalled.Call {
			latestCalled = operation
		}
		if operation.Return < latestCalled.Call {
			return fmt.Errorf("{%v} follows {%v}, which was called after its return", operation, latestCalled)
		}
		state = next
	}
	return nil
}
