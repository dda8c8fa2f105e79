// Package outcome remembers the first outcome of each write of one shard, by the write's identity, and knows which
// outcomes it may have forgotten.
//
// A write takes effect at most once because its identity has at most one record. The record is,
// in this order over time: a transfer in transit or an open hold, if the write is one; then its
// first outcome, in the outcome table for a request ID and otherwise *retained*, in the archive.
// A Resolve that finds no record writes one, so that the write can never apply.
package outcome

import (
	"iter"

	"bunting.example/wqkv/internal/core/secret"
)

// OpenWrites finds the writes that have taken effect and are not finished. The payments implement it.
type OpenWrites interface {
	// FindTransferOutcome returns the outcome that the transfer in transit with the identity id has if it succeeds.
	FindTransferOutcome(id Identity) (first First, found bool)
	// PrefetchTransfer prepares the FindTransferOutcome of an identity with identityHash.
	PrefetchTransfer(identityHash uint64)
	// FindHoldOutcome returns the outcome of the write that opened the hold with the identity id, while that is open.
	// It does the same for a payment with a decision, which may outlast the record of its outcome.
	FindHoldOutcome(id Identity) (first First, found bool)
	// IterateTransferIdentities yields the identity of each transfer in transit, in the same order on every replica.
	IterateTransferIdentities() iter.Seq[Identity]
	// HasOpenWrites reports whether any hold or transfer is open.
	HasOpenWrites() bool
}

// State is not safe for concurrent use; its views are.
type State struct {
	// requests has the outcomes of request IDs, and the archive all others.
	requests outcomeTable
	archiveState
	retentionState
	requestHorizon
	// version7HorizonMs is above the timestamp of every UUIDv7 that an old backup, from which the shard descends, has applied.
	// It is 0 until the shard has received Horizons.
	version7HorizonMs int64
	// lostHorizonMs is above the timestamp of every request ID that a restore may have lost.
	lostHorizonMs int64
	// backupTimeMs is before the proposal of every write that a restore has lost. It is 0 unless that ran at protocol version 6.
	backupTimeMs int64
	// mayHaveUnkeyedRecords is false only if no key that has a secret has a record under an unkeyed identity.
	mayHaveUnkeyedRecords bool
	unkeyed               UnkeyedIdentities
	// table is nil in a new state, and from protocol version 5 on unless it has records.
	table EarlierTable
	// legacy is nil from protocol version 5 on.
	legacy LegacyRules
	// secrets belongs to the store, and is only read here.
	secrets    *secret.Ranges
	openWrites OpenWrites
	scratch    []byte
}

// NewState returns a state without outcomes. SetOpenWrites must follow.
func NewState(secrets *secret.Ranges) *State { return &State{secrets: secrets} }

// SetOpenWrites completes a new state. It is no parameter of NewState, because the payments need the state too.
func (s *State) SetOpenWrites(openWrites OpenWrites) { s.openWrites = openWrites }

// CountRequestOutcomes returns the number of outcomes of request IDs.
func (s *State) CountRequestOutcomes() int64 { return s.requests.outcomeCount }

// Size describes a set of outcomes in memory.
type Size struct {
	// DataBytes is equal on equal replicas. MemoryBytes includes unused capacity.
	RecordCount, DataBytes, MemoryBytes int64
}

func (s Size) add(other Size) Size {
	return Size{s.RecordCount + other.RecordCount, s.DataBytes + other.DataBytes, s.MemoryBytes + other.MemoryBytes}
}

// measureUnarchived returns the size of the retained outcomes that are in no file.
func (s *State) measureUnarchived() Size {
	size := s.tail.getSize()
	if s.table != nil {
		size = size.add(s.table.GetSize())
	}
	if s.frozen != nil {
		size = size.add(s.frozen.records.getSize())
	}
	return size
}

// CountRetainedOutcomes returns about the number of the retained outcomes, those in files included.
func (s *State) CountRetainedOutcomes() int64 {
	return s.measureUnarchived().RecordCount + s.archivedCount
}

// CountDataBytes returns the size of the outcomes that are in no file. It is equal on equal replicas.
func (s *State) CountDataBytes() int64 { return s.requests.dataBytes + s.measureUnarchived().DataBytes }

// CountMemoryBytes returns the allocated memory, unused capacity included.
func (s *State) CountMemoryBytes() int64 {
	return s.requests.getMemoryBytes() + s.measureUnarchived().MemoryBytes
}

// HasAnswered reports whether any write or Resolve has had an outcome. An expiry raises a horizon, so this stays true.
func (s *State) HasAnswered() bool {
	return s.requests.outcomeCount > 0 || s.CountRetainedOutcomes() > 0 || s.horizonMs > 0 || s.mayHaveForgottenKey(0)
}

// GetLostHorizonMs returns a time after every request ID that a restore may have lost, or 0.
func (s *State) GetLostHorizonMs() int64 { return s.lostHorizonMs }

// GetBackupTimeMs returns a time before the proposal of every write that a restore has lost, or 0 if none has recorded it.
func (s *State) GetBackupTimeMs() int64 { return s.backupTimeMs }

// SetBackupTime executes command.RestoreBackupTime.
func (s *State) SetBackupTime(backupTimeMs int64) { s.backupTimeMs = max(backupTimeMs, 1) }

// RaiseLostHorizon records that a restore may have lost the request IDs before horizonMs.
func (s *State) RaiseLostHorizon(horizonMs int64) { s.lostHorizonMs = max(s.lostHorizonMs, horizonMs) }
