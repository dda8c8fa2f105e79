package outcome

import (
	"math"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/stateformat"
)

// EarlierTable has the retained outcomes from before a shard's SetVersion. Each Freeze then takes some of them into the
// archive. Package kv/legacy implements it.
type EarlierTable interface {
	// FindOutcome returns the newest record of id.
	FindOutcome(id Identity) (first First, found bool)
	// TakeSegment removes a few records from a table that has any, and returns them. Those of one hash are together, oldest first.
	TakeSegment() []Record
	// TakeHash removes the records with hash, and returns them oldest first.
	TakeHash(hash uint64) []Record
	// Clear frees a table that has no records left.
	Clear()
	GetSize() Size
	// FinishLoad fails unless the sections that were loaded are complete.
	FinishLoad() error
	// OpenView returns the table's frozen state. clockMs is the shard's clock.
	OpenView(clockMs int64) EarlierTableView
}

// EarlierTableView is a frozen EarlierTable.
type EarlierTableView interface {
	YieldSections(yield stateformat.YieldSection) bool
	// YieldRecords yields the unexpired records, and returns false once yield has. isInTransit finds the closings that have no record yet.
	YieldRecords(isInTransit func(Identity) bool, yield func(Record) bool) bool
}

// LegacyRules add to an EarlierTable and expire its records, for the entries before a shard's SetVersion.
// The last four methods replace those of State.
type LegacyRules interface {
	EarlierTable
	AddOutcome(id Identity, first First)
	RestoreOutcome(restored Record, retentionMs int64)
	AdvanceRetention(advance command.AdvanceArguments, clockMs, uncertaintyMs int64)
	GetRetentionDeadlineMs(retentionMs int64) int64
	GetRetentionEndMs(retentionMs int64) int64
}

// UnkeyedIdentities computes the digests of protocol versions 1 to 3, which have no secret. Only their hashes are
// stored, so their records cannot be converted. Package kv/legacy implements it.
//
// It takes request by value: a pointer that passes through an interface would move every command to the heap.
type UnkeyedIdentities interface {
	// DigestRequest returns the digest of request for a key without a secret. partial lacks Hash and Fingerprint.
	DigestRequest(request command.Command, partial Digest) Digest
	// HashIdentity returns the Hash of an identity, from what AppendIdentityInput appends.
	HashIdentity(input []byte) uint64
	// FindDigest returns the unkeyed digest of request if that has a record and keyed has none.
	FindDigest(request command.Command, keyed Digest) (digest Digest, found bool)
}

// SetLegacyRules completes a new state, whose shard has not applied a SetVersion.
func (s *State) SetLegacyRules(rules LegacyRules, unkeyed UnkeyedIdentities) {
	s.legacy = rules
	s.unkeyed = unkeyed
	s.mayHaveUnkeyedRecords = true
}

// UseEarlierTable precedes the first change of table, by an entry or by a load.
func (s *State) UseEarlierTable(table EarlierTable) { s.table = table }

// FinishLoad follows the last section of a view stream.
func (s *State) FinishLoad() error {
	if s.table == nil {
		return nil
	}
	err := s.table.FinishLoad()
	s.releaseEmptyTable()
	return err
}

// DropLegacyRules makes the rules of protocol version 5 apply. It follows SetLegacyRules in a state that is converted or loaded.
func (s *State) DropLegacyRules() {
	s.legacy = nil
	s.mayHaveUnkeyedRecords = false
}

// ConvertToVersion5 follows DropLegacyRules when the shard applies its SetVersion. forgottenHoldHorizonMs is after
// the request ID of every forgotten hold that the idempotency horizon does not cover.
func (s *State) ConvertToVersion5(arguments command.SetVersionArguments, forgottenHoldHorizonMs int64) {
	s.SuspectUnkeyedRecords()
	// The records of the holds that are closed by now have no timestamp, and before version 4 no bound either.
	s.earlierHoldHorizonMs = forgottenHoldHorizonMs
	if s.horizonMs != 0 || s.requests.outcomeCount > 0 {
		s.earlierHoldHorizonMs = max(s.earlierHoldHorizonMs, s.GetAppliedRequestHorizonMs())
	}
	s.hasUndatedRecords = s.hasEarlierRecords()
	s.releaseEmptyTable()
	// The keys that are already forgotten can be resent with a first_sent_at from now on. All were sent before
	// this entry, so a horizon that wrong clocks or a restore have put in the future need refuse no new write.
	s.sentHorizonMs = min(s.idempotencyHorizonMs, arguments.UnixMs)
}

// SuspectUnkeyedRecords makes every later write look up its unkeyed identity too, unless the shard has no record.
// A record does not say whether its key had a secret, so this follows each change of the secrets.
func (s *State) SuspectUnkeyedRecords() {
	if s.requests.outcomeCount > 0 || s.CountRetainedOutcomes() > 0 || s.openWrites.HasOpenWrites() {
		s.mayHaveUnkeyedRecords = true
	}
}

// mayBeUnkeyed reports whether a retained outcome may have an unkeyed identity. The closing of a hold that was returned
// has a constant as its fingerprint, and so counts as keyed: the record of its hold is always beside it, and decides.
func mayBeUnkeyed(id Identity, first First) bool {
	isReturn := id.IsClosing() && (first.Fingerprint == VoidFingerprint || first.Fingerprint == ExpiryFingerprint)
	return first.Fingerprint <= math.MaxUint32 && !isReturn
}

// BuildCancellation returns the outcome that keeps the write of digest from applying. It applies to any arguments,
// and from protocol version 5 has a fingerprint all the same, which shows that its identity is keyed.
func (s *State) BuildCancellation(digest *Digest) First {
	if s.legacy != nil {
		return First{Reason: command.ReasonCanceled}
	}
	return First{Fingerprint: digest.Fingerprint, Reason: command.ReasonCanceled}
}

// CheckRestoredFingerprint follows the restore of a record. An unkeyed record's fingerprint has at most 32 bits.
func (s *State) CheckRestoredFingerprint(fingerprint uint64) {
	if fingerprint <= math.MaxUint32 {
		s.mayHaveUnkeyedRecords = true
	}
}
