// Package payment has the money that has left a key of one shard and is in no other key yet: holds, and transfers in
// transit. It also has both ends of the shard's links, and the shard's clock, which times the holds.
// It changes balances through package keys, and records outcomes through package outcome.
package payment

import (
	"iter"
	"math"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/ledger"
	"bunting.example/wqkv/internal/core/outcome"
)

// RestoreStatus says whether the shard's state comes from a backup.
type RestoreStatus interface {
	IsRestoring() bool
	IsRestored() bool
	// MayPrecedeRestore reports whether the write with version may be one of a cluster whose backup was restored.
	MayPrecedeRestore(version uint64) bool
}

// State is not safe for concurrent use; its views are.
type State struct {
	holds   holdTable
	transit transitState
	ledger  *ledger.State
	// writtenOff lists the transfers in doubt that a reset has ended, until an operator acknowledges them. Views share it.
	writtenOff []command.ReportedTransfer
	clock      holdClock
	// version is that of the shard, or 0 while legacy is set.
	version protocol.Version
	// minMarkedVersion is the lowest version from which the outcome of every hold has its mark; see unmarked_holds.go.
	minMarkedVersion uint64
	// legacy is nil from protocol version 5 on.
	legacy LegacyRules
	// scratch has the Value of the last result.
	scratch []byte

	// These belong to the store.
	keys     *keys.State
	outcomes *outcome.State
	restore  RestoreStatus
}

// NewState returns a state without payments, and makes it the open writes of outcomes.
func NewState(keyState *keys.State, outcomes *outcome.State, restore RestoreStatus) *State {
	s := &State{keys: keyState, outcomes: outcomes, restore: restore, ledger: ledger.NewState(keyState, outcomes)}
	outcomes.SetOpenWrites(s)
	return s
}

// IsStamped reports that the shard has applied a Stamp.
func (s *State) IsStamped() bool { return s.transit.stampMs != 0 }

// ApplyStamp makes unixMs the stamp of the transfers that follow.
func (s *State) ApplyStamp(unixMs int64) { s.transit.stampMs = max(unixMs, 1) }

// FindTransferOutcome implements outcome.OpenWrites.
func (s *State) FindTransferOutcome(id outcome.Identity) (first outcome.First, found bool) {
	pending := s.transit.findByIdentity(id)
	if pending == nil {
		return first, false
	}
	return pending.getOutcome(), true
}

// FindHoldOutcome implements outcome.OpenWrites.
func (s *State) FindHoldOutcome(id outcome.Identity) (first outcome.First, found bool) {
	open := s.holds.byIdentity[id]
	if open != nil {
		return open.getOutcome(), true
	}
	decision := s.ledger.FindDecisionOf(id)
	if decision != nil {
		return decision.First, true
	}
	return first, false
}

// IterateTransferIdentities implements outcome.OpenWrites.
func (s *State) IterateTransferIdentities() iter.Seq[outcome.Identity] {
	return func(yield func(outcome.Identity) bool) {
		s.IterateTransfers(func(unsettled *Transfer) bool { return yield(unsettled.Identity) })
	}
}

// HasOpenWrites implements outcome.OpenWrites.
func (s *State) HasOpenWrites() bool {
	return s.HasHolds() || s.CountTransfers() > 0 || s.ledger.CountItems() > 0
}

// Stats describes the holds and the transfers. Amounts stop at math.MaxInt64.
type Stats struct {
	// HoldCount and HeldAmount include the deferred refunds, which wait for their key to be a balance again.
	HoldCount, HeldAmount, DeferredRefundCount int64
	// TransitCount and TransitAmount cover the transfers that are debited and not settled.
	TransitCount, TransitAmount int64
	// DecisionCount counts the decided payments that are not settled, and PendingPostingCount the accepted changes that are not finished.
	DecisionCount, PendingPostingCount int64
	// StoppedLinkCount counts the links from the shard whose two ends disagree.
	StoppedLinkCount int64
}

// GetStats takes constant time.
func (s *State) GetStats() Stats {
	return Stats{
		HoldCount:           s.holds.totals.count,
		HeldAmount:          int64(min(uint64(s.holds.totals.getAmount())+uint64(s.ledger.GetHeldAmount()), math.MaxInt64)),
		DeferredRefundCount: s.holds.refundCount,
		TransitCount:        s.transit.totals.count,
		TransitAmount:       s.transit.totals.getAmount(),
		DecisionCount:       int64(s.ledger.CountDecisions()),
		PendingPostingCount: int64(s.ledger.CountPendingPostings()),
		StoppedLinkCount:    int64(s.transit.stoppedCount),
	}
}

// CountDataBytes returns the size of the holds and the transfers. It is equal on equal replicas.
func (s *State) CountDataBytes() int64 {
	return s.holds.totals.dataBytes + s.transit.totals.dataBytes + s.ledger.CountDataBytes()
}

// CountMemoryBytes returns about the allocated memory, that of the links included.
func (s *State) CountMemoryBytes() int64 {
	debitBytes := s.holds.totals.getMemoryBytes() + s.transit.totals.getMemoryBytes() + s.ledger.CountMemoryBytes()
	return debitBytes + s.transit.countLinkBytes()
}
