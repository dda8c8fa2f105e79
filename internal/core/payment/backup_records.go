package payment

import (
	"math"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/stateformat"
)

// OmitFingerprint returns a copy of t for an export, which every release reads.
func (t *Transfer) OmitFingerprint() *Transfer {
	exported := t.OmitOrigin()
	exported.Fingerprint = 0
	return exported
}

// BuildRecord returns the record of t: its outcome if the backup of its destination has the credit, and
// otherwise a transfer that the restored cluster delivers. No caller has been told of a refusal that is not refunded.
func (t *Transfer) BuildRecord(isCredited bool) stateformat.Record {
	if isCredited {
		return outcome.BuildRecord(t.Identity, t.getOutcome())
	}
	undelivered := t.debit
	undelivered.RequestMs = outcome.Retained
	return stateformat.Record{Encoded: undelivered.appendTo([]byte{byte(stateformat.TransferRecord)}), KeyHash: t.KeyHash, Amount: t.Amount, From: t.From}
}

// ComputeProof returns what Link.AppendProofs writes for an answer to t.
func (t *Transfer) ComputeProof() uint64 {
	return uint64(computeProof(t.Hash, command.HashKey(t.To), t.Amount))
}

// CanCredit reports whether a destination with value, which is nil for an absent key, accepts t.
func (t *Transfer) CanCredit(value []byte) bool {
	balance, isBalance := command.ParseBalance(value)
	return isBalance && balance <= math.MaxInt64-t.Amount
}

// BuildExpiredRecord returns a record that moves no money, and makes a resend or a Resolve of the write with digest answer "expired".
func BuildExpiredRecord(id outcome.Identity, fingerprint uint64) stateformat.Record {
	return outcome.BuildRecord(id, outcome.First{Fingerprint: fingerprint, Reason: command.ReasonExpired})
}

// IndexTransfers returns a function that reports whether an identity is that of a transfer in transit.
func (s *View) IndexTransfers() func(outcome.Identity) bool {
	isInTransit := make(map[outcome.Identity]bool, len(s.transfers))
	for _, unsettled := range s.transfers {
		isInTransit[unsettled.Identity] = true
	}
	return func(id outcome.Identity) bool { return isInTransit[id] }
}

// Record is the decoded backup record of a hold or of a transfer in transit.
type Record struct {
	// hold has only its debit if isTransfer is set.
	hold
	isTransfer bool
}

// ReadRecord reads the fields that follow kind, and fails reader if kind belongs to another package.
func ReadRecord(kind stateformat.RecordKind, reader *codec.Reader) (decoded Record) {
	switch kind {
	case stateformat.HoldRecord:
		decoded.hold = *readHold(reader)
	case stateformat.MarginHoldRecord:
		decoded.hold = *readHoldWithMargin(reader)
	case stateformat.DatedHoldRecord:
		decoded.hold = *readHoldWithExpiresAt(reader)
		decoded.epoch = earlierEpoch // no clock of this cluster has measured the time since the backup
	case stateformat.LegHoldRecord:
		decoded.hold = *readHoldWithLegs(reader)
		decoded.epoch = earlierEpoch
	case stateformat.TransferRecord:
		decoded.debit = readDebit(reader)
		decoded.isTransfer = true
	default:
		reader.Fail()
	}
	return decoded
}

// GetTransfer returns the transfer that a restore of r delivers, without its link, or nil for a hold.
func (r *Record) GetTransfer() *Transfer {
	if !r.isTransfer {
		return nil
	}
	return &Transfer{debit: r.debit}
}

// RestoreDebit adds restored to a cluster of shardCount data shards, unless the state has it.
func (s *State) RestoreDebit(restored *Record, shardCount uint32) {
	s.outcomes.CheckRestoredFingerprint(restored.Fingerprint)
	switch {
	case restored.isTransfer && s.transit.findByIdentity(restored.Identity) == nil:
		s.transit.addTransfer(restored.debit, findDestination(restored.To, shardCount))
	case !restored.isTransfer && s.holds.byIdentity[restored.Identity] == nil:
		s.holds.addHold(new(restored.hold))
	}
}
