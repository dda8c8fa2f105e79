package kv

import (
	"strconv"

	"bunting.example/wqkv/internal/command"
)

// maxBalanceBytes is the length of the decimal form of math.MinInt64.
const maxBalanceBytes = 20

// applyWriteOnce executes a write, unless its request ID is expired or already has an outcome.
func (s *Store) applyWriteOnce(request *command.Command, keyHash, version uint64, result *command.Result) {
	if request.RequestID.UnixMilli() < s.horizonMs {
		setError(result, command.StatusExpired,
			"request_id is older than request_retention; an earlier attempt may have been applied")
		return
	}
	var digest requestDigest
	digest, s.scratch = digestRequest(request, s.scratch)
	if first := s.outcomes.findOutcome(digest); first != nil {
		if first.fingerprint() == digest.fingerprint {
			first.decodeResult(result)
		} else {
			setError(result, command.StatusReused, "request_id was already used on this key with other arguments")
		}
		return
	}
	s.applyWrite(request, keyHash, version, result)
	if result.Status == command.StatusOK || result.Status == command.StatusRejected {
		s.scratch = appendOutcomePrefix(s.scratch[:0], digest, result)
		s.outcomes.addOutcome(digest.bucketNumber, s.scratch, result.Value)
	}
}

func (s *Store) applyWrite(request *command.Command, keyHash, version uint64, result *command.Result) {
	location := s.keys.findKey(keyHash, request.Key)
	if request.Kind == command.Import {
		version |= importedFlag
		result.Reason = s.evaluateImport(request, &location)
	} else if request.Kind == command.Add {
		result.Balance, result.Reason = evaluateAdd(request, location.record)
	} else if !request.Overwrite && request.ExpectedVersion != location.getVersion() {
		result.Reason = command.ReasonVersionMismatch
	}
	if result.Reason != command.ReasonNone {
		result.Status, result.Version = command.StatusRejected, location.getVersion()
		if request.Kind == command.Put && location.record != nil && len(location.record.value()) > 0 {
			result.Value = location.record.value()
		}
		return
	}
	result.Version = version &^ importedFlag
	switch {
	case request.Kind == command.Delete:
		if location.record != nil {
			s.deleteKey(&location)
		}
	case location.record == nil && location.collisionCount >= maxEqualHashKeys:
		setError(result, command.StatusInvalid, "too many keys have the same 64-bit hash as this key")
	case request.Kind == command.Add:
		s.scratch = strconv.AppendInt(s.scratch[:0], result.Balance, 10)
		s.keys.putKey(&location, request.Key, s.scratch, version)
	default:
		s.keys.putKey(&location, request.Key, request.Value, version)
	}
}

// evaluateAdd returns the new balance, or the unchanged balance and the reason for the rejection.
func evaluateAdd(request *command.Command, current record) (int64, command.Reason) {
	var balance int64
	if current != nil {
		var valid bool
		if balance, valid = parseBalance(current.value()); !valid {
			return 0, command.ReasonNotANumber
		}
	} else if !request.Create {
		return 0, command.ReasonNotFound
	}
	switch sum := balance + request.Delta; {
	case (sum < balance) != (request.Delta < 0):
		return balance, command.ReasonOverflow
	case sum < request.MinBalance:
		return balance, command.ReasonBelowMinBalance
	case sum > request.MaxBalance:
		return balance, command.ReasonAboveMaxBalance
	default:
		return sum, command.ReasonNone
	}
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
