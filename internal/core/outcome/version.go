package outcome

import (
	"math"

	"bunting.example/wqkv/internal/core/command"
)

// LegacyRules are the rules for the entries before a shard's SetVersion. Package kv/legacy implements them.
type LegacyRules interface {
	// KeepsHoldWithClosing reports whether the record of a hold stays for as long as that of its closing.
	KeepsHoldWithClosing() bool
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

// DropLegacyRules makes the rules of protocol version 5 apply. It follows SetLegacyRules in a state that is converted or loaded.
func (s *State) DropLegacyRules() {
	s.legacy = nil
	s.mayHaveUnkeyedRecords = false
}

// ConvertToVersion5 follows DropLegacyRules when the shard applies its SetVersion.
func (s *State) ConvertToVersion5(arguments command.SetVersionArguments) {
	s.SuspectUnkeyedRecords()
	s.boundUndatedHolds()
	// The keys that are already forgotten can be resent with a first_sent_at from now on. All were sent before
	// this entry, so a horizon that wrong clocks or a restore have put in the future need refuse no new write.
	s.idempotency.sentHorizonMs = min(s.idempotency.horizonMs, arguments.UnixMs)
}

// SuspectUnkeyedRecords makes every later write look up its unkeyed identity too, unless the shard has no record.
// A record does not say whether its key had a secret, so this follows each change of the secrets.
func (s *State) SuspectUnkeyedRecords() {
	if s.requests.outcomeCount > 0 || s.CountRetainedOutcomes() > 0 || s.openWrites.HasOpenWrites() {
		s.mayHaveUnkeyedRecords = true
	}
}

// CheckRestoredFingerprint follows the restore of a record. An unkeyed record's fingerprint has at most 32 bits.
func (s *State) CheckRestoredFingerprint(fingerprint uint64) {
	if fingerprint <= math.MaxUint32 {
		s.mayHaveUnkeyedRecords = true
	}
}

func (s *State) keepsHoldWithClosing() bool {
	return s.legacy == nil || s.legacy.KeepsHoldWithClosing()
}
