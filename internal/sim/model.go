package sim

import (
	"strconv"

	"bunting.example/wqkv/internal/command"
)

// keyState is the specification of one key, written without internal/kv. Every value is a decimal number.
type keyState struct {
	balance int64
	// version is zero while the key is missing.
	version uint64
}

// outcome is what a client learns from a definite answer.
type outcome struct {
	status  command.Status
	version uint64
	// balance is the value of a Get or the balance of an Add.
	balance int64
}

func extractOutcome(kind command.Kind, result *command.Result) outcome {
	extracted := outcome{status: result.Status, version: result.Version, balance: result.Balance}
	if kind == command.Get && result.Status == command.StatusOK {
		extracted.balance = parseValue(result.Value)
	}
	return extracted
}

func parseValue(value []byte) int64 {
	balance, err := strconv.ParseInt(string(value), 10, 64)
	requireNoError("parse a stored value", err)
	return balance
}

// applyCommand returns the next state and the outcome. A successful write creates version.
func (s keyState) applyCommand(request *command.Command, version uint64) (keyState, outcome) {
	switch {
	case request.Kind == command.Get && s.version == 0:
		return s, outcome{status: command.StatusNotFound}
	case request.Kind == command.Get:
		return s, outcome{command.StatusOK, s.version, s.balance}
	case request.Kind == command.Add && s.balance+request.Delta < request.MinBalance:
		return s, outcome{command.StatusRejected, s.version, s.balance}
	case request.Kind == command.Add:
		return keyState{s.balance + request.Delta, version}, outcome{command.StatusOK, version, s.balance + request.Delta}
	case !request.Overwrite && request.ExpectedVersion != s.version:
		return s, outcome{status: command.StatusRejected, version: s.version}
	case request.Kind == command.Delete:
		return keyState{}, outcome{version: version}
	default:
		return keyState{parseValue(request.Value), version}, outcome{version: version}
	}
}
