package kv

import (
	"math"
	"strconv"

	"bunting.example/wqkv/internal/core/command"
)

// maxBalanceBytes is the length of the decimal form of math.MinInt64.
const maxBalanceBytes = 20

func (s *Store) applyWrite(request *command.Command, keyHash, version uint64, result *command.Result) {
	location := s.keys.findKey(keyHash, request.Key)
	if request.Kind == command.Import {
		version |= importedFlag
		result.Reason = s.evaluateImport(request, &location)
	} else if request.Kind == command.Add {
		result.Balance, result.Reason = evaluateAdd(request, location.record)
	} else if !location.meetsCondition(request) {
		result.Reason = command.ReasonVersionMismatch
	}
	if result.Reason != command.ReasonNone {
		rejectWrite(request.Kind, &location, result)
		return
	}
	result.Version = version &^ importedFlag
	switch {
	case request.Kind == command.Delete:
		if location.record != nil {
			s.deleteKey(&location)
		}
	case !location.isWritable():
		setError(result, command.StatusInvalid, "too many keys have the same 64-bit hash as this key")
	case request.Kind == command.Add:
		s.putBalance(&location, request.Key, result.Balance, version)
	default:
		s.keys.putKey(&location, request.Key, request.Value, version)
	}
}

// meetsCondition evaluates the condition of a Put or a Delete.
func (l *keyLocation) meetsCondition(request *command.Command) bool {
	if request.HasExpectedDigest() {
		return l.record != nil && command.DigestValue(l.record.value()) == request.Condition.ExpectedDigest
	}
	return request.Condition.Overwrite || request.Condition.ExpectedVersion == l.getVersion()
}

// rejectWrite adds the key's current version to result and, for a Put, its value. Callers use the two as their next base.
func rejectWrite(kind command.Kind, location *keyLocation, result *command.Result) {
	result.Status, result.Version = command.StatusRejected, location.getVersion()
	if kind == command.Put && location.record != nil && len(location.record.value()) > 0 {
		result.Value = location.record.value()
	}
}

func (l *keyLocation) isWritable() bool {
	return l.record != nil || l.collisionCount < maxEqualHashKeys
}

func (s *Store) putBalance(location *keyLocation, key []byte, balance int64, version uint64) {
	s.scratch = strconv.AppendInt(s.scratch[:0], balance, 10)
	s.keys.putKey(location, key, s.scratch, version)
}

// evaluateAdd returns the new balance, or the unchanged balance and the reason for the rejection.
func evaluateAdd(request *command.Command, current record) (int64, command.Reason) {
	change := balanceChange{request.Add.Delta, request.Add.MinBalance, request.Add.MaxBalance, request.Add.Create}
	if request.Flags&command.FlagDefaultMinimum != 0 && request.Add.Delta >= 0 {
		change.minBalance = math.MinInt64
	}
	return change.evaluate(current)
}

// balanceChange is the condition that Add and every step of a transfer share.
type balanceChange struct {
	delta, minBalance, maxBalance int64
	// createsKey treats a missing key as a zero balance.
	createsKey bool
}

func buildCredit(amount int64, createsKey bool) balanceChange {
	return balanceChange{amount, math.MinInt64, command.NoMaxBalance, createsKey}
}

func (c balanceChange) evaluate(current record) (int64, command.Reason) {
	var balance int64
	if current != nil {
		var valid bool
		if balance, valid = parseBalance(current.value()); !valid {
			return 0, command.ReasonNotANumber
		}
	} else if !c.createsKey {
		return 0, command.ReasonNotFound
	}
	switch sum := balance + c.delta; {
	case (sum < balance) != (c.delta < 0):
		return balance, command.ReasonOverflow
	case sum < c.minBalance:
		return balance, command.ReasonBelowMinBalance
	case sum > c.maxBalance:
		return balance, command.ReasonAboveMaxBalance
	default:
		return sum, command.ReasonNone
	}
}

// getBalance returns the key's balance, or 0 if it has none.
func (l *keyLocation) getBalance() int64 {
	balance, _ := buildCredit(0, true).evaluate(l.record)
	return balance
}

// parseBalance accepts only the form that Add writes: no plus sign, leading zero or "-0".
func parseBalance(value []byte) (balance int64, valid bool) {
	if len(value) > maxBalanceBytes {
		return 0, false
	}
	balance, err := strconv.ParseInt(string(value), 10, 64)
	if err != nil {
		return 0, false
	}
	firstDigit := value[0]
	if firstDigit == '-' {
		firstDigit = value[1]
	}
	return balance, firstDigit > '0' || len(value) == 1
}
