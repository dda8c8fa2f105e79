package filesync

import (
	"cmp"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

const (
	// maxDeletedFiles bounds one job, and maxExaminedFiles the search for them in one Advance.
	maxDeletedFiles  = 64
	maxExaminedFiles = 256
	deleteRetryDelay = 5 * time.Second
	// releaseInterval paces the requests of a node that has files and no replica.
	releaseInterval = time.Second
	// A node that the map still assigns to the shard is never released, and asks only to stay known.
	// After eagerRequestCount requests it does so at intendedInterval, which is below formerMemberTimeout.
	eagerRequestCount = 15
	intendedInterval  = 4 * time.Second
)

// flushedCommit follows the commit index on the local disk. A file stays until a restart can no longer find a catalog
// that lists it, because this disk may be the only one from which the shard is salvaged.
type flushedCommit struct {
	index uint64
	// nextIndex replaces index once nextBatch is flushed.
	nextIndex, nextBatch uint64
}

func (s *Shard) updateFlushedCommit() {
	// The second pass serves an idle replica, whose latest record is flushed too.
	for range 2 {
		if s.flushedCommit.nextBatch <= s.node.env.FlushedBatch {
			s.flushedCommit.index = s.flushedCommit.nextIndex
			s.flushedCommit.nextIndex, s.flushedCommit.nextBatch = s.replica.GetSavedCommit()
		}
	}
}

// isPinned compares names, because a file that was superseded before the process started has no descriptor.
func (s *Shard) isPinned(name archive.Name) bool {
	if s.pinnedNames == nil && len(s.state.PinnedCatalogs) > 0 {
		s.pinnedNames = map[archive.Name]bool{}
		for index := range s.state.PinnedCatalogs {
			for pinned := range s.state.PinnedCatalogs[index].IterateFiles {
				s.pinnedNames[pinned.Name] = true
			}
		}
	}
	return s.pinnedNames[name]
}

func (s *Shard) observePins(catalogs []historyfile.Catalogs) {
	if slices.EqualFunc(catalogs, s.state.PinnedCatalogs, func(left, right historyfile.Catalogs) bool { return left.IsSame(&right) }) {
		return
	}
	s.pinnedNames = nil
	for pinned := range s.inventory.iterate(pinnedQueue) {
		pinned.isPinned = false
		s.inventory.requeue(pinned)
	}
}

// deleteFiles deletes superseded files and orphans: those of abandoned tasks, and those that were superseded while
// the node was away. The disk does not tell an orphan from a file whose AddFile this replica has yet to apply.
// An offer does: once its index is applied, no entry can rely on a copy that neither it nor the catalog names.
func (s *Shard) deleteFiles() {
	if s.inventory.count(unlistedQueue) == 0 || !s.hasState() && !s.isReleased {
		return
	}
	// A recovering replica may have forgotten a later term, so its offer may be that of a deposed leader.
	hasCurrentOffer := s.offer.sequence > 0 && !s.replica.IsRecovering()
	isBlocked := s.isDeletionBlocked()
	s.updateFlushedCommit()
	settledIndex := min(s.state.AppliedIndex, s.flushedCommit.index)
	var obsolete []*file
	queue := &s.inventory.queues[unlistedQueue]
	for range min(queue.Len(), maxExaminedFiles) {
		// The queue rotates, so that the files that must wait hide no others.
		unlisted := queue.Front().Value.(*file)
		queue.MoveToBack(unlisted.element)
		if unlisted.deletableIndex == 0 && hasCurrentOffer {
			unlisted.deletableIndex = s.offer.index
		}
		isObsolete := s.isReleased || s.hasExpired(unlisted) || unlisted.deletableIndex != 0 && unlisted.deletableIndex <= settledIndex
		switch {
		case !isObsolete || isBlocked || unlisted.isBusy || len(obsolete) == maxDeletedFiles:
		case s.awaitsRebuild(unlisted):
		case s.isPinned(unlisted.name):
			unlisted.isPinned = true
			s.inventory.requeue(unlisted)
		default:
			obsolete = append(obsolete, unlisted)
		}
	}
	s.hasWork = s.hasWork || s.node.isDeleting
	if len(obsolete) > 0 {
		s.startDeletion(obsolete)
	}
}

func (s *Shard) isDeletionBlocked() bool { return s.node.isDeleting || s.getNow() < s.node.deleteAt }

func (s *Shard) startDeletion(obsolete []*file) {
	s.node.isDeleting = true
	keys := make([]archive.Key, len(obsolete))
	for index, deleted := range obsolete {
		keys[index] = s.getKey(deleted.name)
		deleted.isBusy = true
		s.inventory.setAbsent(deleted)
	}
	errs := make([]error, len(keys))
	run := func(disk archive.Disk) {
		for index, key := range keys {
			errs[index] = disk.DeleteFile(key)
		}
	}
	s.startJob(JobDelete, run, func() {
		s.node.isDeleting = false
		for index, deleted := range obsolete {
			deleted.isBusy = false
			if errs[index] != nil {
				deleted.presence = damaged
				s.node.deleteAt = s.getNow() + deleteRetryDelay
			}
			s.inventory.requeue(deleted)
		}
	})
}

// requestRelease runs on a node that has files and no replica. It may have the last copies, so it keeps them, and
// serves them, until the leader releases it. A node that the map still assigns to the shard keeps them for its return.
// Its requests spare its substitute the old files, so it names no catalog unless it has the archive.
// Below protocol version 6 it then sends no request.
func (s *Shard) requestRelease() {
	if s.replica.HasData() {
		s.releaseID = 0
		s.requestCount = 0
		s.isReleased = false
		return
	}
	if s.isReleased || s.inventory.count(unlistedQueue) == 0 || s.getNow() < s.requestAt {
		return
	}
	lacksArchive := s.isIntended(s.getSelf()) && !s.keepsArchive
	if lacksArchive && !s.exchangesCatalogIDs() {
		return
	}
	s.requestAt = s.getNow() + releaseInterval
	s.requestCount++
	if s.requestCount > eagerRequestCount && s.isIntended(s.getSelf()) {
		s.requestAt = s.getNow() + intendedInterval
	}
	if s.releaseID == 0 {
		s.releaseID = s.node.env.Rand.Uint64() | 1
	}
	request := replica.Message{Kind: ReleaseRequest, RPCID: s.releaseID}
	if s.exchangesCatalogIDs() && !lacksArchive {
		request.Payload = s.completeCatalog.appendTo(nil)
	}
	receivers := slices.Concat(s.replica.ListIntendedMembers(), s.replica.ListMembers())
	for index, node := range receivers {
		if node != s.getSelf() && slices.Index(receivers, node) == index {
			s.send(node, request)
		}
	}
}

// routeReleaseRequest passes request on to a leader that is a substitute, which may have joined after the former member left.
func (s *Shard) routeReleaseRequest(from quorum.NodeID, request *replica.Message) {
	former := cmp.Or(quorum.NodeID(request.BootID), from)
	switch leader := s.replica.GetLeader(); {
	case s.engageCoordinator():
		s.coordinator.receiveReleaseRequest(former, request.RPCID, decodeCatalogID(request.Payload))
	case former == from && leader != 0 && leader != s.getSelf() && !s.isIntended(leader):
		s.send(leader, replica.Message{Kind: ReleaseRequest, RPCID: request.RPCID, BootID: uint64(from), Payload: request.Payload})
	}
}

func (s *Shard) receiveReleaseReply(releaseID uint64) {
	if releaseID != 0 && releaseID == s.releaseID && !s.replica.HasData() && !s.isIntended(s.getSelf()) {
		s.isReleased = true
	}
}
