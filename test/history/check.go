package history

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/keymodel"
)

// The violations. Test for them with errors.Is.
var (
	ErrNotLinearizable   = keymodel.ErrNotLinearizable
	ErrCheckerTimeout    = keymodel.ErrUndecided
	ErrMoneyChanged      = errors.New("money is not conserved")
	ErrAppliedTwice      = errors.New("a resend changed the outcome")
	ErrRefusedVisible    = errors.New("a refused write is visible")
	ErrSnapshotSum       = errors.New("a snapshot does not conserve money")
	ErrImpossibleOutcome = errors.New("a payment has an impossible outcome")
	ErrIncomplete        = errors.New("the history is incomplete")
)

// Check returns the first violation of each kind. timeout bounds the search for one key.
// If outputDirectory is set, a key that is not linearizable is visualized there.
func (h History) Check(timeout time.Duration, outputDirectory string) error {
	return errors.Join(h.checkCompleteness(), h.checkBalances(), h.checkFinalWallets(), h.CheckAnswers(timeout, outputDirectory))
}

// CheckAnswers is the part of Check that also applies to a history with unresolved writes or without final reads.
func (h History) CheckAnswers(timeout time.Duration, outputDirectory string) error {
	return errors.Join(h.checkResends(), h.checkRefusedWrites(), h.checkLinearizability(timeout, outputDirectory), h.checkWallets(timeout))
}

func (h History) checkCompleteness() error {
	appliedCount := 0
	for _, operation := range h {
		if operation.isUnresolvedWrite() {
			return fmt.Errorf("%w: a write was never resolved: %v", ErrIncomplete, operation)
		}
		if operation.Request.IsWrite() && operation.Response.OK {
			appliedCount++
		}
	}
	if appliedCount == 0 {
		return fmt.Errorf("%w: no write was applied", ErrIncomplete)
	}
	return nil
}

func (h History) checkResends() error {
	// A Capture and a Void share the identity of their hold.
	type writeID struct {
		requestID client.RequestID
		kind      Kind
	}
	answers := map[writeID]Operation{}
	for _, operation := range h {
		if operation.IsCanceled {
			answers[writeID{operation.Request.RequestID, operation.Request.Kind}] = operation
		}
	}
	for _, operation := range h {
		id := writeID{operation.Request.RequestID, operation.Request.Kind}
		if operation.Outcome != Answered || id.requestID == (client.RequestID{}) {
			continue
		}
		first, found := answers[id]
		// These rejections report the key's current state.
		isReplayedRejection := !operation.Response.OK && (first.IsCanceled || first.isRejectedPut())
		if !found {
			answers[id] = operation
		} else if (first.Response != operation.Response || first.Reason != operation.Reason) && !isReplayedRejection {
			return fmt.Errorf("%w:\n%v\n%v", ErrAppliedTwice, first, operation)
		}
	}
	return nil
}

// checkRefusedWrites covers Puts. A refused Add, Delete or Update that takes effect fails the other checks.
func (h History) checkRefusedWrites() error {
	refusedPuts := map[int64]Operation{}
	for _, operation := range h {
		isRefused := operation.Outcome == Refused || operation.Outcome == Answered && !operation.Response.OK
		if operation.Request.Kind == Put && isRefused && !operation.IsResend {
			refusedPuts[operation.Request.Value/PutStride] = operation
		}
	}
	for _, operation := range h {
		if put, found := refusedPuts[operation.Response.Value/PutStride]; found && put.Request.Key == operation.Request.Key {
			return fmt.Errorf("%w:\n%v\n%v", ErrRefusedVisible, put, operation)
		}
	}
	return nil
}

func (h History) findLastReads() map[string]Operation {
	lastReads := map[string]Operation{}
	for _, operation := range h {
		if key := operation.Request.Key; operation.Request.Kind == Get && operation.Outcome == Answered && operation.Call >= lastReads[key].Call {
			lastReads[key] = operation
		}
	}
	return lastReads
}

// checkBalances compares each account's last read with its applied Adds. Accounts start at zero.
func (h History) checkBalances() error {
	expectedBalances, lastReads := map[string]int64{}, h.findLastReads()
	for _, operation := range h {
		if operation.IsAccount && !operation.IsResend && operation.Outcome == Answered && operation.Request.Kind == Add && operation.Response.OK {
			expectedBalances[operation.Request.Key] += operation.Request.Delta
		}
	}
	var total int64
	for key, expected := range expectedBalances {
		actual := lastReads[key].Response.Value
		if actual != expected {
			return fmt.Errorf("%w: %s holds %d, and its acknowledged writes sum to %d", ErrMoneyChanged, key, actual, expected)
		}
		total += actual
	}
	if total != 0 {
		return fmt.Errorf("%w: the accounts sum to %d, expected 0", ErrMoneyChanged, total)
	}
	return nil
}

// mayBeReplayedRejection selects the rejected Puts that are checked as reads, because a replay returns the key's current
// state: a resend, and a create-only Put that reports a missing key, if a Delete can lie between two of its attempts.
func (h History) mayBeReplayedRejection(put Operation) bool {
	if !put.isRejectedPut() || put.IsResend {
		return put.isRejectedPut()
	}
	return put.Request.ExpectedVersion == 0 && put.Response.Version == 0 && !put.Request.Overwrite && slices.ContainsFunc(h, func(other Operation) bool {
		return other.Request.Kind == Delete && other.Request.Key == put.Request.Key && other.Call <= put.Return &&
			(other.isUnresolvedWrite() || other.Response.OK && other.Return >= put.Call)
	})
}

func (h History) checkLinearizability(timeout time.Duration, outputDirectory string) error {
	operationsByKey := map[string][]keymodel.Operation{}
	for _, operation := range h {
		if operation.IsWallet {
			continue
		}
		if h.mayBeReplayedRejection(operation) {
			operation.Request, operation.IsResend = Request{Kind: Get, Key: operation.Request.Key}, false
			operation.Response.OK = operation.Response.Version != 0
		}
		if operation.isUnresolvedWrite() || operation.Outcome == Answered && !operation.IsResend {
			operationsByKey[operation.Request.Key] = append(operationsByKey[operation.Request.Key], operation.convertToModel())
		}
	}
	for key, operations := range operationsByKey {
		err := keymodel.Check(operations, timeout)
		if errors.Is(err, ErrNotLinearizable) && outputDirectory != "" && timeout > 0 {
			path := filepath.Join(outputDirectory, "violation.html")
			return errors.Join(fmt.Errorf("key %s: %w; see %s", key, err, path), keymodel.Visualize(operations, timeout, path))
		} else if err != nil {
			return fmt.Errorf("key %s: %w", key, err)
		}
	}
	return nil
}
