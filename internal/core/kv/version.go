package kv

// A store starts with the rules of protocol versions 1 to 4, since an empty one may replay an old log. A SetVersion ends
// them. Every replica converts its state at that index, so no conversion may depend on anything but the entry and the state.

import (
	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv/legacy"
	"bunting.example/wqkv/internal/core/secret"
)

// versionState says which rules apply to the next entry.
type versionState struct {
	// version is that of the last SetVersion, and protocol.Version4 before the first.
	version protocol.Version
	// legacy is nil from protocol.Version5 on.
	legacy *legacy.Rules
	// table has the retained outcomes of the earlier versions, until the archive has taken them.
	table *legacy.Table
	// hasHistory means that the store was read from a stream, or has applied an entry other than a SetVersion.
	// Neither it nor conversionIndex is replicated.
	hasHistory bool
	// conversionIndex is that of the last SetVersion that this store applied after hasHistory was set, or 0.
	conversionIndex uint64
}

// GetVersion returns the protocol version whose rules apply to the next entry. protocol.Version4 also stands for the earlier ones.
func (s *Store) GetVersion() protocol.Version { return s.version }

// GetVersion is that of the store.
func (s *View) GetVersion() protocol.Version { return s.version }

// GetConversionIndex returns the index that a checkpoint must reach to replace all state and entries of an earlier version, or 0.
func (s *Store) GetConversionIndex() uint64 { return s.conversionIndex }

func (s *Store) setLegacyRules() {
	s.version = protocol.Version4
	s.legacy = &legacy.Rules{Keys: s.keys, Outcomes: s.outcomes, Payments: s.payments, Secrets: &s.secrets, Restore: s}
	s.table = &legacy.Table{Rules: s.legacy}
	s.legacy.Table = s.table
	s.outcomes.SetLegacyRules(s.table, &legacy.Identities{Outcomes: s.outcomes})
	s.payments.SetLegacyRules(s.legacy)
}

// noteHistory precedes an entry other than a SetVersion, and follows a load. Until then the table is empty, and a new shard never calls it.
func (s *Store) noteHistory() {
	s.hasHistory = true
	if s.legacy != nil {
		s.outcomes.UseEarlierTable(s.table)
	}
}

// raiseVersion selects the rules of version, and converts nothing.
func (s *Store) raiseVersion(version protocol.Version) {
	if s.legacy != nil { // a second DropLegacyRules would forget that records may be unkeyed
		s.legacy = nil
		s.keys.EnableImportHistory()
		s.outcomes.DropLegacyRules()
		s.payments.DropLegacyRules()
	}
	s.version = version
	s.payments.SetVersion(version)
	if version >= protocol.Version6 {
		s.history.EnableDenseSeals()
	}
}

// applySetVersion also runs during a restore. A repeat changes nothing.
func (s *Store) applySetVersion(index uint64, arguments command.SetVersionArguments) {
	if arguments.Version <= s.version {
		return
	}
	hasUnmarkedHolds := s.version < protocol.Version6 && !s.isNew()
	if s.version < protocol.Version5 {
		s.convertToVersion5(arguments)
	}
	if s.version < protocol.Version6 && arguments.Version >= protocol.Version6 {
		s.outcomes.ConvertToVersion6()
	}
	s.raiseVersion(arguments.Version)
	if hasUnmarkedHolds {
		s.payments.NoteUnmarkedHolds(s.ConvertToVersion(index))
	}
	if s.hasHistory {
		s.conversionIndex = index
	}
}

// convertToVersion5 ends the legacy rules.
func (s *Store) convertToVersion5(arguments command.SetVersionArguments) {
	isNew := s.isNew()
	if !isNew {
		s.legacy.PrepareSecret() // an idle shard can get its first secret after this entry
	}
	s.raiseVersion(protocol.Version5)
	if !isNew {
		s.keys.SuspectDeletions() // the earlier versions kept no such record
	}
	var forgottenHoldHorizonMs int64
	if s.hasHistory {
		forgottenHoldHorizonMs = s.table.GetFutureRequestHorizonMs()
	}
	s.outcomes.ConvertToVersion5(arguments, forgottenHoldHorizonMs)
}

// isNew reports that the shard has never had a key, a payment or an outcome. Unlike hasHistory, it is equal on all replicas.
func (s *Store) isNew() bool {
	return s.isEmpty() && !s.outcomes.HasAnswered() && s.restore.backupID == 0
}

func (s *Store) loadVersion(fields *codec.Reader) {
	version := protocol.Version(fields.Byte())
	if version <= s.version || version > protocol.Latest {
		fields.Fail()
		return
	}
	s.raiseVersion(version)
	if version >= protocol.Version6 {
		s.outcomes.EnableVersion6Rules()
	}
}

func (s *Store) applySetSecret(encoded []byte) {
	reader := codec.NewReader(encoded)
	added := secret.ReadRange(&reader)
	if reader.Err() != nil {
		return
	}
	if s.legacy != nil {
		s.legacy.PrepareSecret()
	}
	s.addSecret(added)
}

// addSecret gives the secret of added to each of its keys that has none. Their records so far are unkeyed.
func (s *Store) addSecret(added secret.Range) {
	if s.NeedsSecret(added) {
		s.outcomes.SuspectUnkeyedRecords()
		s.secrets.AddRange(added)
	}
}
