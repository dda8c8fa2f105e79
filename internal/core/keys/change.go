package keys

import (
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
)

// change is one change of one key, whose conditions are met.
type change struct {
	key []byte
	// value is unused if isDelete is set.
	value []byte
	// isBalance, if it is set, means that value is the decimal form of balance. It saves the record a parse.
	isBalance bool
	balance   int64
	// version is that of the entry that makes the change.
	version  uint64
	isDelete bool
	// isImport gives the key importedFlag, which no later change removes.
	isImport bool
	// cause is nil for the key of a restore, whose history comes from the backup.
	cause *history.Cause
}

// applyChange is the only function that creates, replaces or deletes a key. location has the key's previous
// value and version, and is invalid afterwards. A deleted key must exist, and any other must be writable.
func (s *State) applyChange(location *Location, applied *change) {
	if s.history.IsEnabled() && applied.cause != nil {
		s.recordChange(location, applied)
	}
	switch {
	case applied.isDelete:
		if location.record.getImportedFlag() != 0 || s.imports.deletions.trackDeletion() {
			s.addTombstone(applied.key, location.hash)
		} else {
			s.SuspectDeletions()
		}
		s.imports.deletions.noteDeletion(trackedDeletion{location.hash, applied.version})
		s.table.deleteKey(location)
	case location.IsAccount():
		s.putAccount(location, applied.key, applied.value, applied.version, location.GetAccountData())
	case applied.isImport:
		s.table.putKey(location, applied.key, applied.value, applied.version|importedFlag, 0)
	default:
		s.table.putKey(location, applied.key, applied.value, applied.version, 0)
	}
}

// recordChange derives the delta from the two values, not from the write, so that every statement adds up.
func (s *State) recordChange(location *Location, applied *change) {
	record := history.Record{Version: applied.version, PreviousVersion: location.GetVersion(), Key: applied.key, Cause: *applied.cause}
	if applied.isBalance {
		record.Content = history.ContentBalance
		record.Balance = applied.balance
	} else if !applied.isDelete {
		record.Content, record.Balance, record.Value = ClassifyValue(applied.value)
	}
	record.Delta = record.Balance - location.GetBalance()
	s.history.AddRecord(&record, location.hash)
}

// RecordStep adds the record of a payment's step that leaves the key at location as it is, which may be missing.
func (s *State) RecordStep(location *Location, key []byte, version uint64, cause *history.Cause) {
	if !s.history.IsEnabled() {
		return
	}
	record := history.Record{Version: version, PreviousVersion: location.GetVersion(), Key: key, KeepsKey: true, Cause: *cause}
	if location.record != nil {
		record.Content, record.Balance, record.Value = ClassifyValue(location.record.value())
	}
	s.history.AddRecord(&record, location.hash)
}

// ClassifyValue returns the fields of a record that describe value.
func ClassifyValue(value []byte) (content history.Content, balance int64, other []byte) {
	if balance, ok := command.ParseBalance(value); ok {
		return history.ContentBalance, balance, nil
	}
	return history.ContentValue, 0, value
}
