package filesync

import (
	"bytes"
	"cmp"
	"slices"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
)

// maxReportedFiles bounds Status.UnavailableFiles.
const maxReportedFiles = 100

// Status describes the files of a replica, for operators.
type Status struct {
	// FileCount and FileBytes are those of the catalog. MissingCount and MissingBytes are the part without an intact local copy.
	FileCount, MissingCount int
	FileBytes, MissingBytes int64
	// HistoryBytes is the part of FileBytes that has history.
	HistoryBytes int64
	// TailBytes is for both kinds, and includes the frozen tails.
	TailBytes int64
	// UnavailableFiles are the first of the missing files that no reachable node has provided.
	UnavailableFiles []*archive.Descriptor
	// LacksCopies is true on a leader unless a write quorum has all files, and so has each working member that should.
	LacksCopies bool
	// HasWorkingCopies is true with LacksCopies if only members that are down or limited lack files, and a write quorum has them.
	// The shard then needs no node outside its table but NeededNodes.
	HasWorkingCopies bool
	NeededNodes      []quorum.NodeID
	// HasFailingTask is true on a leader while a tail or a merge repeatedly fails to become a file.
	HasFailingTask bool
	// IncompleteMembers are, on a leader, the members that are not known to have the archive.
	IncompleteMembers []IncompleteMember
	// IsListing means that the node has yet to find its files, so that MissingCount may be too high.
	IsListing bool
	// IsFetching means that the replica lacks files that it should have, and that another node may provide.
	IsFetching bool
	// TailCount counts the tails of both kinds that have become files. It orders the catalogs of a shard.
	TailCount uint64
}

// IncompleteMember is a member that lacks a listed file.
type IncompleteMember struct {
	Node quorum.NodeID
	// Keeper is 0, or the former member that has the old files in place of this substitute.
	Keeper quorum.NodeID
	// IsFetching is that of the member's Status.
	IsFetching bool
}

// GetStatus describes the state of the last Observe.
func (s *Shard) GetStatus() Status {
	status := Status{
		FileCount: s.inventory.listedCount, MissingCount: s.inventory.countMissing(),
		FileBytes: s.inventory.listedBytes, MissingBytes: s.inventory.missingBytes,
		HistoryBytes: s.GetHistoryBytes(),
		IsListing:    s.node.isListing(),
		IsFetching:   s.hasOverdueFile() && s.needsOldFiles(),
		TailCount:    s.state.Catalog.GetLastTail() + s.state.History.Catalog.GetLastTail(),
	}
	for kind := range archive.KindCount {
		current := s.state.getTails(kind)
		status.TailBytes += current.tailBytes + current.frozenBytes
	}
	for unavailable := range s.inventory.iterate(unavailableQueue) {
		if len(status.UnavailableFiles) == maxReportedFiles {
			break
		}
		status.UnavailableFiles = append(status.UnavailableFiles, unavailable.descriptor)
	}
	if s.replica.IsLeader() && status.FileCount > 0 {
		status.LacksCopies = s.coordinator == nil || !s.coordinator.areCopiesRestored(s.coordinator.hasAllFiles, s.coordinator.isExempt)
		if status.LacksCopies && s.coordinator != nil {
			status.HasWorkingCopies = s.coordinator.areCopiesRestored(s.coordinator.hasAllFiles, s.coordinator.isDownOrLimited)
			status.NeededNodes = s.coordinator.listNeededNodes()
		}
		// A leader without a coordinator has heard from no member.
		status.IncompleteMembers = cmp.Or(s.coordinator, &coordinator{shard: s}).listIncompleteMembers()
	}
	status.HasFailingTask = s.replica.IsLeader() && s.coordinator != nil && s.coordinator.isFailing()
	return status
}

// GetListedBytes returns Status.FileBytes in constant time.
func (s *Shard) GetListedBytes() int64 { return s.inventory.listedBytes }

// GetHistoryBytes returns Status.HistoryBytes in constant time.
func (s *Shard) GetHistoryBytes() int64 { return s.inventory.kindBytes[archive.HistoryKind] }

// Inspection is the part of a replica's files that tests check.
type Inspection struct {
	// IntactFiles are in ascending order. They include the files that are not listed.
	IntactFiles   []archive.Name
	UnlistedCount int
	// HasTask is true while the replica's latest offer has a task.
	HasTask bool
}

// Inspect changes nothing.
func (s *Shard) Inspect() Inspection {
	inspection := Inspection{UnlistedCount: s.inventory.count(unlistedQueue) + s.inventory.count(pinnedQueue) + s.inventory.count(obsoleteQueue)}
	inspection.HasTask = s.offer.tasks != [laneCount]task{}
	for name, known := range s.inventory.files {
		if known.presence == intact {
			inspection.IntactFiles = append(inspection.IntactFiles, name)
		}
	}
	slices.SortFunc(inspection.IntactFiles, func(left, right archive.Name) int { return bytes.Compare(left[:], right[:]) })
	return inspection
}
