package history

import (
	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/historyfile"
)

// State is not safe for concurrent use. Its zero value records nothing.
type State struct {
	// Snapshot changes with the state, unlike the copy that OpenSnapshot returns.
	Snapshot
}

// OpenSnapshot copies about 250 bytes.
func (s *State) OpenSnapshot() Snapshot { return s.Snapshot }

// SetTime gives the records of the next entry their time. An entry without one, whose unixMs is 0, keeps the last.
func (s *State) SetTime(unixMs int64) {
	if unixMs != 0 && s.IsEnabled() {
		s.advanceTime(unixMs)
	}
}

// AddRecord copies record, with the next position and the time of its entry. keyHash must be command.HashKey(record.Key).
func (s *State) AddRecord(record *Record, keyHash uint64) {
	if !s.IsEnabled() {
		invariant.Failf("a record of version %d is added while history is off", record.Version)
	}
	record.TimeMs = s.timeMs
	s.tail.addRecord(record, keyHash)
}

// NeedsSetting reports whether ApplySetting would change the retention.
func (s *Snapshot) NeedsSetting(setting command.SetHistoryArguments) bool {
	// A leader's map can be older than its log, and must not bring back a shorter retention.
	return setting.RetentionMs != s.retentionMs && setting.MapVersion > s.mapVersion
}

// ApplySetting executes a SetHistory. It reports false, and changes nothing, for a repeated or stale one.
func (s *State) ApplySetting(setting command.SetHistoryArguments) bool {
	if !s.NeedsSetting(setting) {
		return false
	}
	s.SetRetention(setting.RetentionMs, setting.UnixMs)
	s.mapVersion = setting.MapVersion
	return true
}

// SetRetention takes 0 for off, which deletes all records. unixMs is the time of the entry.
func (s *State) SetRetention(retentionMs, unixMs int64) {
	if retentionMs == s.retentionMs {
		return
	}
	if !s.IsEnabled() || retentionMs == 0 {
		s.advanceTime(unixMs)
		s.restart()
	}
	s.retentionMs = retentionMs
	s.mapVersion = max(s.mapVersion, 1)
}

// restart discards all records and files, and ends every point: changes without a record precede or follow it.
func (s *State) restart() {
	s.expireThrough(s.GetEnd().Position)
	s.seals = nil
	s.retainedSinceMs = max(s.retainedSinceMs, s.timeMs)
	// The time tells this start from one that a rollback has lost.
	start := advancePoint(s.GetEnd(), historyfile.Record{Position: s.GetEnd().Position + 1, TimeMs: s.timeMs})
	s.catalog.Clear(s.catalog.GetLastTail(), start, 0)
	s.tail = newTail(start)
}

// ApplyFreeze reports false, and changes nothing, unless number is that of the next tail and there is something to freeze.
func (s *State) ApplyFreeze(number uint64) bool {
	if s.frozen != nil || number != s.catalog.GetLastTail()+1 || s.tail.countBytes() == 0 {
		return false
	}
	s.frozen = &FrozenTail{Number: number, records: s.tail}
	s.tail = newTail(s.GetEnd())
	return true
}

// ApplyAddFile reports false, and changes nothing, unless file has the frozen tail or merges files of the catalog.
func (s *State) ApplyAddFile(file archive.Descriptor) bool {
	if s.frozen == nil || file.Extent != s.frozen.GetExtent() {
		return s.catalog.AddMerged(file)
	}
	if file.Summary != s.frozen.GetSummary() || !s.catalog.AddTail(file) {
		return false
	}
	s.frozen = nil
	return true
}

// ApplyDropFile gives up a file that has no good copy, and all older ones. It reports false if the catalog has no such file.
func (s *State) ApplyDropFile(name archive.Name) bool { return s.catalog.DropFile(name) }

// BeginRestore follows the first step of a restore, whose keys arrive without records.
func (s *State) BeginRestore() {
	if s.IsEnabled() {
		s.restart()
	}
}

// AppendRestored adds a record of a backup with its own time and version, and gives it the next position.
// Those of one key must arrive oldest first, once each. It reports false if history is off or stored is malformed.
func (s *State) AppendRestored(stored historyfile.Record) bool {
	var record Record
	if !s.IsEnabled() || record.Decode(stored) != nil || record.TimeMs < 0 || record.TimeMs > maxTimeMs {
		return false
	}
	s.tail.addRecord(&record, command.HashKey(record.Key))
	return true
}

// RestoreRetainedSince precedes the first AppendRestored. It reports false if history is off.
func (s *State) RestoreRetainedSince(unixMs int64) bool {
	if s.IsEnabled() {
		s.retainedSinceMs = unixMs
	}
	return s.IsEnabled()
}
