package keys

// From protocol version 5, a shard knows enough of its past that an import undoes nothing:
//   - A key that no Import has named leaves no tombstone. After one such deletion, any missing key may be a deleted one.
//   - A run that overwrites or recreates keys has the shard's version at its start. A key above that has changed since.

import (
	"encoding/binary"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/stateformat"
)

const (
	importRunBytes = 16
	// restoredStartVersion is below the version of every restored key: a backup does not say which ones have changed since a run.
	restoredStartVersion = 1
)

type importRun struct {
	id command.ImportRunID
	// startVersion is never 0, and only rises.
	startVersion uint64
}

func (r importRun) appendTo(dst []byte) []byte {
	return binary.AppendUvarint(codec.AppendUint64(dst, uint64(r.id)), r.startVersion)
}

type importHistory struct {
	// isEnabled is false below protocol version 5, and the other fields are then zero.
	isEnabled bool
	// lacksTombstones means that some key may have been deleted without a tombstone. Only a restore clears it.
	lacksTombstones bool
	// runs has at most command.MaxImportRuns elements, oldest first. It is replaced and never modified, so a view shares it.
	runs      []importRun
	deletions deletionTracker
}

// EnableImportHistory selects the rules of protocol version 5.
func (s *State) EnableImportHistory() { s.imports.isEnabled = true }

// SuspectDeletions records that a key may have been deleted without a tombstone. It does nothing below protocol version 5.
func (s *State) SuspectDeletions() { s.imports.lacksTombstones = s.imports.isEnabled }

// evaluateAbsentKey returns the reason not to create a missing key that has no tombstone.
func (h *importHistory) evaluateAbsentKey(arguments *command.ImportArguments) command.Reason {
	switch {
	case arguments.BackupID != 0 || arguments.Absent == command.AbsentAlwaysCreated:
	case arguments.Absent == command.AbsentCreated && h.deletions.containsRun(arguments.TrackedStartVersion):
	case arguments.Absent != command.AbsentUnspecified && (h.lacksTombstones || !h.isEnabled):
		return command.ReasonPossiblyDeleted
	case h.lacksTombstones:
		return command.ReasonDeleted
	}
	return command.ReasonNone
}

// BeginImport executes a command.BeginImport, whose entry has version. The history must be enabled.
func (s *State) BeginImport(arguments command.BeginImportArguments, version uint64) command.ImportRunState {
	h := &s.imports
	hasRunID := func(run importRun) bool { return run.id == arguments.RunID }
	var startVersion uint64
	index := slices.IndexFunc(h.runs, hasRunID)
	if index >= 0 {
		startVersion = h.runs[index].startVersion
	}
	isCurrent := !arguments.IsInspection && startVersion == arguments.ExpectedStartVersion
	if isCurrent {
		h.deletions.removeRun(startVersion)
	}
	if isCurrent && arguments.Tracking != command.TrackingEnds {
		startVersion = version
		if arguments.Tracking == command.TrackingBegins {
			h.deletions.addRun(startVersion)
		}
		runs := append(slices.DeleteFunc(slices.Clone(h.runs), hasRunID), importRun{arguments.RunID, startVersion})
		h.runs = runs[max(len(runs)-command.MaxImportRuns, 0):]
	}
	return command.ImportRunState{StartVersion: startVersion, IsFull: len(h.runs) == command.MaxImportRuns}
}

// RestoreImportHistory executes a command.RestoreImports step, and reports whether records is well formed. The history must be enabled.
func (s *State) RestoreImportHistory(records []byte) bool {
	restored, err := command.DecodeImportHistory(records)
	if err != nil {
		return false
	}
	s.imports.lacksTombstones = !restored.HasAllTombstones
	s.imports.runs = nil
	s.imports.deletions = deletionTracker{}
	for _, id := range restored.RunIDs {
		s.imports.runs = append(s.imports.runs, importRun{id, restoredStartVersion})
	}
	return true
}

// GetImportHistory returns what a backup keeps of the view's imports.
func (s *View) GetImportHistory() command.ImportHistory {
	history := command.ImportHistory{HasAllTombstones: s.imports.isEnabled && !s.imports.lacksTombstones}
	for _, run := range s.imports.runs {
		history.RunIDs = append(history.RunIDs, run.id)
	}
	return history
}

// YieldImportHistory yields the sections of the history, which follow that of the version.
func (s *View) YieldImportHistory(yield stateformat.YieldSection) bool {
	if s.imports.lacksTombstones && !yield(stateformat.MissingTombstonesSection, []byte{1}) {
		return false
	}
	if len(s.imports.deletions.startVersions) > 0 && !yield(stateformat.TrackedRunSection, s.imports.deletions.appendTo(nil)) {
		return false
	}
	if !stateformat.YieldRuns(stateformat.TrackedDeletionSection, s.imports.deletions.recent, trackedDeletion.appendTo, yield) {
		return false
	}
	return stateformat.YieldRuns(stateformat.ImportRunSection, s.imports.runs, importRun.appendTo, yield)
}

func (h *importHistory) loadRuns(fields *codec.Reader) {
	for fields.Len() > 0 {
		run := importRun{id: command.ImportRunID(fields.Uint64()), startVersion: fields.Uvarint()}
		if !h.isEnabled || run.startVersion == 0 || len(h.runs) == command.MaxImportRuns {
			fields.Fail()
			return
		}
		h.runs = append(h.runs, run)
	}
}
