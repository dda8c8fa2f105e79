package outcome

// A retained outcome moves from the tail to the frozen tail, and from there to a file of the catalog. All three are
// replicated state. The files are not, so Apply gets their records from the command.Check of each entry.
//
// Invariant: every retained outcome is in the tail, in the frozen tail, in the EarlierTable or in a file of the
// catalog, unless the horizons cover its write. In that order, the records of one identity are newest first.

import (
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
)

// archiveState is empty below protocol version 5.
type archiveState struct {
	tail tail
	// carriedBytes is the part of tail that the last Freeze has copied into it.
	carriedBytes int64
	// frozen is nil unless a tail waits for its file.
	frozen  *FrozenTail
	catalog archive.Catalog
	// archivedCount is the number of records in the files of catalog. It counts some twice during a merge.
	archivedCount int64
	// hasUnkeyedRecords is false only if no tail has had a record with an unkeyed identity. It saves every check a second hash.
	hasUnkeyedRecords bool
	// check is that of the command in progress, and otherwise zero.
	check command.Check
}

// ArchiveStatus is what the replication of files needs of a State. It does not change with the state, and any goroutine may use it.
type ArchiveStatus struct {
	Catalog archive.Catalog
	// Frozen is nil unless a tail waits for its file.
	Frozen *FrozenTail
	// TailBytes is the size of the records that were written since the last Freeze.
	TailBytes int64
	// IsFreezeDue asks for a Freeze whatever TailBytes is. It is false while there is a frozen tail.
	IsFreezeDue bool
}

// GetArchiveStatus takes constant time.
func (s *State) GetArchiveStatus() ArchiveStatus {
	return ArchiveStatus{Catalog: s.catalog, Frozen: s.frozen, TailBytes: s.GetTailBytes(), IsFreezeDue: s.isFreezeDue()}
}

// GetCatalog returns the shard's files, for queries. It changes with the state, and a copy of the value does not.
func (s *State) GetCatalog() *archive.Catalog { return &s.catalog }

// GetFrozenTail returns the tail that waits for its file, or nil.
func (s *State) GetFrozenTail() *FrozenTail { return s.frozen }

// GetTailBytes returns the size of the records that were written since the last Freeze.
func (s *State) GetTailBytes() int64 { return s.tail.dataBytes - s.carriedBytes }

func (s *State) isFreezeDue() bool {
	return s.frozen == nil && s.legacy == nil && (s.isFreezeRequested || s.table != nil)
}

func (s *State) hasEarlierRecords() bool { return s.table != nil && s.table.GetSize().RecordCount > 0 }

// releaseEmptyTable lets a shard of protocol version 5 do without an EarlierTable that has no records.
func (s *State) releaseEmptyTable() {
	if s.legacy == nil && s.table != nil && !s.hasEarlierRecords() {
		s.table.Clear()
		s.table = nil
	}
}

// addToTail keeps the records of one hash in their order: any in the EarlierTable would reach the files after this one.
func (s *State) addToTail(id Identity, first First, time archive.Time) {
	if s.table != nil {
		s.addEarlierRecords(s.table.TakeHash(id.Hash))
	}
	s.noteIdentityTime(time)
	s.appendOutcome(id, first, time)
}

func (a *archiveState) appendOutcome(id Identity, first First, time archive.Time) {
	a.hasUnkeyedRecords = a.hasUnkeyedRecords || mayBeUnkeyed(id, first)
	a.tail.addOutcome(id, first, time)
}

// addEarlierRecords follows the removal of records from the EarlierTable.
func (s *State) addEarlierRecords(records []Record) {
	for _, record := range records {
		s.appendOutcome(record.Identity, record.First, 0)
	}
	s.releaseEmptyTable()
}

// ApplyFreeze reports false, and changes nothing, unless freeze names the next tail and there is something to freeze.
func (s *State) ApplyFreeze(freeze command.FreezeArguments) bool {
	if s.frozen != nil || freeze.Tail != s.catalog.GetLastTail()+1 || s.GetTailBytes() == 0 && s.table == nil {
		return false
	}
	for writtenBytes := s.tail.dataBytes; s.table != nil && s.tail.dataBytes-writtenBytes < max(freeze.DrainBytes, 1); {
		s.addEarlierRecords(s.table.TakeSegment())
	}
	// A seal must not cover a later record, even if the wall clock is behind now.
	time := max(archive.ConvertTime(freeze.UnixMs), s.getSealedTime())
	s.frozen = &FrozenTail{Number: freeze.Tail, time: time, records: s.tail}
	s.latestTime = max(s.latestTime, time, s.tail.maxTime)
	s.noteFreeze(time)
	s.tail = tail{}
	s.isFreezeRequested = false
	s.carryCapturedHolds()
	return true
}

// carryCapturedHolds copies to the new tail the outcome of each hold whose capture is in transit. The capture's
// record will follow it there, so that the two are in one file, and expire together.
func (s *State) carryCapturedHolds() {
	for closing := range s.openWrites.IterateTransferIdentities() {
		if !closing.IsClosing() {
			continue
		}
		hold := closing
		hold.check &^= closingMark
		s.frozen.records.visitRecords(hold.Hash, func(record archive.Record) {
			if first, ok := matchRecord(record, hold); ok {
				s.tail.addOutcome(hold, first, record.Time)
			}
		})
	}
	s.carriedBytes = s.tail.dataBytes
}

// ApplyAddFile reports false, and changes nothing, unless file has the frozen tail or is the next step of a merge.
func (s *State) ApplyAddFile(file archive.Descriptor) bool {
	switch {
	case s.frozen != nil && file.Extent == s.frozen.GetExtent():
		if file.Summary != s.frozen.GetSummary() || !s.catalog.AddTail(file) {
			return false
		}
		s.frozen = nil
	case !s.catalog.AddMerged(file):
		return false
	}
	s.expireFiles()
	return true
}

// expireFiles removes the oldest files if all their records have expired, and lets merges omit the expired records of others.
func (s *State) expireFiles() {
	s.catalog.Expire(s.expiredTime)
	s.countArchived()
}

// ApplyDropFile reports false, and changes nothing, if the catalog has no such file.
func (s *State) ApplyDropFile(drop command.DropFileArguments) bool {
	for file := range s.catalog.ListFiles(archive.AllHashes) {
		if file.Name == drop.Name {
			s.catalog.DropFile(drop.Name)
			s.forgetFile(file.MaxTime, drop.UnixMs)
			s.expireFiles()
			return true
		}
	}
	return false
}

func (s *State) countArchived() {
	s.archivedCount = 0
	for file := range s.catalog.ListFiles(archive.AllHashes) {
		s.archivedCount += int64(file.RecordCount)
	}
}

// findRetained returns the newest retained outcome of id.
func (s *State) findRetained(id Identity) (first First, found bool) {
	if first, ok := s.tail.findOutcome(id); ok {
		return first, true
	}
	if s.frozen != nil {
		if first, ok := s.frozen.records.findOutcome(id); ok {
			return first, true
		}
	}
	if s.table != nil {
		if first, ok := s.table.FindOutcome(id); ok {
			return first, true
		}
	}
	for record := range s.check.IterateRecords {
		if first, ok := matchRecord(record, id); ok {
			return first, true
		}
	}
	return First{}, false
}

// RestoreArchived adds a record of a backup's archive, and reports whether it is well formed.
// The records of one hash must arrive oldest first. A repeat changes no answer.
func (s *State) RestoreArchived(record archive.Record) bool {
	id, first, err := DecodeArchived(record)
	if err != nil || record.Time > archive.MaxTime {
		return false
	}
	s.restoreToTail(id, first, record.Time)
	return true
}

func (s *State) restoreToTail(id Identity, first First, time archive.Time) {
	s.mayHaveUnkeyedRecords = s.mayHaveUnkeyedRecords || mayBeUnkeyed(id, first)
	latestIdentityTime := s.latestIdentityTime
	newest, found := s.findRetained(id)
	if !found || newest != first {
		s.addToTail(id, first, time)
	}
	if s.isRestoringDatedRecords {
		s.latestIdentityTime = latestIdentityTime // time can be that of a Freeze in the old cluster
	} else {
		s.noteUndatedRecord(time) // the backup does not say which of its records are
	}
}
