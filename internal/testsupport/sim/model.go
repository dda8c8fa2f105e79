package sim

import (
	"cmp"
	"slices"
	"strconv"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/keymodel"
)

// outcome is what a client learns from a definite answer.
type outcome struct {
	status  command.Status
	version uint64
	// balance is the value of a Get or a rejected Put, or the balance of an Add. Every value is a decimal number.
	balance int64
}

var kindsWithoutBalanceValue = []command.Kind{
	command.Transfer, command.Capture, command.Void, command.Resolve, command.Lookup, command.Prepare, command.Finish,
	command.Add, command.Snapshot, command.ListChanges, command.ReadFeed, command.Scan,
}

func extractOutcome(kind command.Kind, result *command.Result) outcome {
	extracted := outcome{status: result.Status, version: cmp.Or(result.Version, result.SnapshotNumber), balance: result.Balance}
	isFoundByGet := kind == command.Get && result.Status == command.StatusOK // an empty value must not pass for 0
	if isFoundByGet || !slices.Contains(kindsWithoutBalanceValue, kind) && len(result.Value) > 0 {
		extracted.balance = parseValue(result.Value)
	}
	return extracted
}

func parseValue(value []byte) int64 {
	if string(value) == textValue {
		return 0
	}
	balance, err := strconv.ParseInt(string(value), 10, 64)
	requireNoError("parse a stored value", err)
	return balance
}

var modelKinds = map[command.Kind]keymodel.Kind{
	command.Get: keymodel.Get, command.Turn: keymodel.Get, command.Put: keymodel.Put, command.Delete: keymodel.Delete, command.Add: keymodel.Add,
}

func convertRequest(request *command.Command) keymodel.Request {
	converted := keymodel.Request{
		Kind: modelKinds[request.Kind], ExpectedVersion: request.Condition.ExpectedVersion, Overwrite: request.Condition.Overwrite,
		Delta: request.Add.Delta, MinBalance: request.Add.MinBalance, Create: request.Add.Create,
	}
	if request.Kind == command.Put {
		converted.Value = parseValue(request.Value)
	}
	return converted
}

// predictOutcome returns the next state and the outcome. A successful write creates version.
func predictOutcome(state keymodel.State, request *command.Command, version uint64) (keymodel.State, outcome) {
	next, response := state.Apply(convertRequest(request), version)
	predicted := outcome{command.StatusOK, response.Version, response.Value}
	if !response.OK && request.Kind.IsRead() {
		predicted.status = command.StatusNotFound
	} else if !response.OK {
		predicted.status = command.StatusRejected
	}
	return next, predicted
}

func (o outcome) convertToResponse() keymodel.Response {
	return keymodel.Response{OK: o.status == command.StatusOK, Value: o.balance, Version: o.version}
}
