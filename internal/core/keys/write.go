package keys

import (
	"math"
	"strconv"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
)

var changeKinds = [...]history.Kind{
	command.Put: history.KindPut, command.Delete: history.KindDelete, command.Add: history.KindAdd, command.Import: history.KindImport,
}

// ApplyWrite executes a Put, Delete, Add or Import whose identity has no record.
func (s *State) ApplyWrite(request *command.Command, keyHash, version uint64, result *command.Result) {
	location := s.table.findKey(keyHash, request.Key)
	if request.Kind == command.Import {
		result.Reason = s.evaluateImport(request, &location)
	} else if request.Kind == command.Add {
		result.Balance, result.Reason = evaluateAdd(request, &location)
	} else if !location.meetsCondition(request) {
		result.Reason = command.ReasonVersionMismatch
	}
	if location.IsAccount() && result.Reason != command.ReasonSameValue {
		result.Reason = command.ReasonIsAccount
		result.Balance = location.GetBalance()
	}
	if result.Reason != command.ReasonNone {
		RejectWrite(request.Kind, &location, result)
		return
	}
	result.Version = version
	cause := &history.Cause{Kind: changeKinds[request.Kind], Origin: request.GetOrigin()}
	if request.Import.BackupID != 0 {
		cause = nil
	}
	switch {
	case request.Kind == command.Delete:
		if location.record != nil {
			s.applyChange(&location, &change{key: request.Key, version: version, isDelete: true, cause: cause})
		}
	case !location.IsWritable():
		result.SetError(command.StatusInvalid, "too many keys have the same 64-bit hash as this key")
	case request.Kind == command.Add:
		s.PutBalance(&location, request.Key, result.Balance, version, cause)
	default:
		s.applyChange(&location, &change{key: request.Key, value: request.Value, version: version, isImport: request.Kind == command.Import, cause: cause})
	}
}

// meetsCondition evaluates the condition of a Put or a Delete.
func (l *Location) meetsCondition(request *command.Command) bool {
	if request.HasExpectedDigest() {
		return l.record != nil && command.DigestValue(l.record.value()) == request.Condition.ExpectedDigest
	}
	return request.Condition.Overwrite || request.Condition.ExpectedVersion == l.GetVersion()
}

// RejectWrite adds the key's current version to result and, for a Put, its value. Callers use the two as their next base.
func RejectWrite(kind command.Kind, location *Location, result *command.Result) {
	result.Status, result.Version = command.StatusRejected, location.GetVersion()
	if kind == command.Put && location.record != nil && len(location.record.value()) > 0 {
		result.Value = location.record.value()
	}
}

// IsWritable is false for a missing key whose hash has too many other keys.
func (l *Location) IsWritable() bool {
	return l.record != nil || l.collisionCount < maxEqualHashKeys
}

// PutBalance sets the key at location, which must be writable, to the decimal form of balance.
func (s *State) PutBalance(location *Location, key []byte, balance int64, version uint64, cause *history.Cause) {
	s.scratch = strconv.AppendInt(s.scratch[:0], balance, 10)
	s.applyChange(location, &change{key: key, value: s.scratch, isBalance: true, balance: balance, version: version, cause: cause})
}

// evaluateAdd returns the new balance, or the unchanged balance and the reason for the rejection.
func evaluateAdd(request *command.Command, location *Location) (int64, command.Reason) {
	add := BalanceChange{request.Add.Delta, request.Add.MinBalance, request.Add.MaxBalance, request.Add.Create}
	if request.Flags&command.FlagDefaultMinimum != 0 && request.Add.Delta >= 0 {
		add.MinBalance = math.MinInt64
	}
	return add.Evaluate(location)
}

// BalanceChange is the condition that Add and every step of a transfer share.
type BalanceChange struct {
	Delta, MinBalance, MaxBalance int64
	// CreatesKey treats a missing key as a zero balance.
	CreatesKey bool
}

// BuildCredit returns a change by amount without bounds.
func BuildCredit(amount int64, createsKey bool) BalanceChange {
	return BalanceChange{amount, math.MinInt64, command.NoMaxBalance, createsKey}
}

// Evaluate returns the new balance, or the unchanged balance and the reason for the rejection.
func (c BalanceChange) Evaluate(location *Location) (int64, command.Reason) {
	balance := location.GetBalance()
	if location.record != nil && !location.isBalance {
		return 0, command.ReasonNotANumber
	}
	if location.record == nil && !c.CreatesKey {
		return 0, command.ReasonNotFound
	}
	switch sum := balance + c.Delta; {
	case (sum < balance) != (c.Delta < 0):
		return balance, command.ReasonOverflow
	case sum < c.MinBalance:
		return balance, command.ReasonBelowMinBalance
	case sum > c.MaxBalance:
		return balance, command.ReasonAboveMaxBalance
	default:
		return sum, command.ReasonNone
	}
}

// GetBalance returns the key's balance, or 0 if it has none.
func (l *Location) GetBalance() int64 {
	if l.record != nil && !l.isParsed {
		l.balance, l.isBalance = command.ParseBalance(l.record.value())
		l.isParsed = true
	}
	return l.balance
}
