package payment

import (
	"encoding/binary"
	"math"
	"math/bits"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/outcome"
)

// debit is money that has left a key and that the shard still answers for: a hold, or a transfer in transit.
type debit struct {
	outcome.Digest
	// From and To must not be modified.
	From, To []byte
	Amount   int64
	// creditOrigin is From and the write's origin, as the Value of a Credit. It is nil for a debit from before protocol version 5.
	creditOrigin []byte
	// version and balance are those of From after the debit.
	version uint64
	balance int64
	// ambiguousFromMs is command.TransferArguments.AmbiguousFromMs of an open hold.
	ambiguousFromMs int64
	// canceledClosings has an effect only in an open hold. It is 0 below protocol version 5.
	canceledClosings closingSet
}

const (
	// debitDataBytes is about the encoded size of a debit without its keys.
	debitDataBytes = 48
	// debitOverheadBytes is about the further memory of its struct and its index entries.
	debitOverheadBytes = 184
	// hasOriginFlag shares the byte of the encoding that has canceledClosings. The origin then follows the keys.
	hasOriginFlag = 4
	// isAmbiguousFlag is in that byte too, from protocol version 6. ambiguousFromMs then precedes the amount.
	isAmbiguousFlag = 8
)

// deferredCreditFingerprint marks a deferred refund that is a payee's credit, and so no money of a write of that key. Any other has 0.
const deferredCreditFingerprint = 1

func (d *debit) isDeferredCredit() bool {
	return d.IsRefund() && d.Fingerprint == deferredCreditFingerprint
}

// getOutcome returns the outcome of the write if it succeeds.
func (d *debit) getOutcome() outcome.First {
	return outcome.First{Fingerprint: d.Fingerprint, Version: d.version, Balance: d.balance}
}

func (d *debit) appendTo(dst []byte) []byte {
	id := d.Identity
	// A debit's outcome has no reason, so every encoding of a hold has that byte free, also in a backup.
	first := d.getOutcome()
	first.Reason = command.Reason(d.canceledClosings)
	if d.creditOrigin != nil {
		first.Reason |= hasOriginFlag
	}
	if d.ambiguousFromMs != 0 {
		first.Reason |= isAmbiguousFlag
	}
	dst = d.AppendTimestamp(first.AppendTo(id.AppendTo(dst)))
	if d.ambiguousFromMs != 0 {
		dst = binary.AppendUvarint(dst, uint64(d.ambiguousFromMs))
	}
	dst = binary.AppendUvarint(dst, uint64(d.Amount))
	dst = codec.AppendBytes(codec.AppendBytes(dst, d.From), d.To)
	if d.creditOrigin == nil {
		return dst
	}
	return new(d.getOrigin()).AppendTo(dst)
}

func readDebit(reader *codec.Reader) debit {
	id, first := outcome.ReadIdentity(reader), outcome.ReadFirst(reader)
	decoded := debit{Digest: outcome.Digest{Identity: id, Fingerprint: first.Fingerprint}, version: first.Version, balance: first.Balance}
	decoded.ReadTimestamp(reader)
	decoded.canceledClosings = closingSet(first.Reason &^ (hasOriginFlag | isAmbiguousFlag))
	if first.Reason&isAmbiguousFlag != 0 {
		decoded.ambiguousFromMs = int64(reader.Count(maxHoldTimeMs))
	}
	decoded.Amount = int64(reader.Count(math.MaxInt64))
	from := reader.Bytes()
	to := reader.Bytes()
	var origin *command.Origin
	if first.Reason&hasOriginFlag != 0 {
		origin = new(command.ReadOrigin(reader))
	}
	decoded.setKeys(from, to, origin)
	if !keys.IsWithinLimits(decoded.From, nil) || !keys.IsWithinLimits(decoded.To, nil) || id.KeyHash != command.HashKey(decoded.From) {
		reader.Fail()
	}
	return decoded
}

// debitTotals sums debits. The amount has 128 bits, because each one may be math.MaxInt64.
type debitTotals struct {
	count, dataBytes      int64
	amountHigh, amountLow uint64
}

// addDebit adds counted to the totals if sign is 1, and subtracts it if sign is -1.
func (t *debitTotals) addDebit(counted *debit, sign int64) {
	t.count, t.dataBytes = t.count+sign, t.dataBytes+sign*int64(debitDataBytes+len(counted.From)+len(counted.To)+len(counted.creditOrigin))
	amount := sign * counted.Amount
	low, carry := bits.Add64(t.amountLow, uint64(amount), 0)
	t.amountHigh, t.amountLow = t.amountHigh+uint64(amount>>63)+carry, low
	if t.count < 0 || int64(t.amountHigh) < 0 || t.count == 0 && *t != (debitTotals{}) {
		invariant.Failf("after a change by %d, the totals of the debits are %+v", amount, *t)
	}
}

func (t *debitTotals) getAmount() int64 {
	if t.amountHigh != 0 {
		return math.MaxInt64
	}
	return int64(min(t.amountLow, math.MaxInt64))
}

func (t *debitTotals) getMemoryBytes() int64 { return t.dataBytes + t.count*debitOverheadBytes }
