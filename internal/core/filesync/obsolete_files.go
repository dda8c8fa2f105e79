package filesync

// A former member has no catalog, and after a restart no descriptors either. So it sends the leader the names of its
// files, page by page, and deletes those that the shard no longer needs, even while it keeps the rest.
//
// The leader answers only once a write quorum has echoed an offer that followed the ReleaseRequest. It then has every
// AddFile that an earlier leader logged with the former member's report, and that member has reported nothing since.

import (
	"slices"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

const (
	maxQueriedFiles = 256
	nameBytes       = len(archive.Name{})
)

func isNameList(payload []byte) bool {
	return len(payload)%nameBytes == 0 && len(payload) <= maxQueriedFiles*nameBytes
}

// inviteFileQuery follows each ReleaseRequest, which therefore paces the queries that find nothing.
func (c *coordinator) inviteFileQuery(former *formerMember) {
	if former.isConfirmed && c.shard.exchangesCatalogIDs() {
		c.shard.send(former.node, replica.Message{Kind: ObsoleteFiles, RPCID: former.releaseID})
	}
}

func (c *coordinator) answerFileQuery(from quorum.NodeID, query *replica.Message) {
	isSender := func(former formerMember) bool {
		return former.node == from && former.releaseID == query.RPCID && former.isConfirmed
	}
	if !isNameList(query.Payload) || !slices.ContainsFunc(c.formerMembers, isSender) {
		return
	}
	var obsoleteNames []byte
	for name := range slices.Chunk(query.Payload, nameBytes) {
		if !c.needsFile(archive.Name(name)) {
			obsoleteNames = append(obsoleteNames, name...)
		}
	}
	if len(obsoleteNames) > 0 {
		c.shard.send(from, replica.Message{Kind: ObsoleteFiles, RPCID: query.RPCID, Payload: obsoleteNames})
	}
}

// needsFile reports that the catalog, a task or a backup names the file.
func (c *coordinator) needsFile(name archive.Name) bool {
	known := c.shard.inventory.files[name]
	isOffered := slices.ContainsFunc(c.offer.tasks[:], func(offered task) bool { return offered.file.Name == name })
	return known != nil && known.isListed || isOffered || c.shard.isPinned(name)
}

// receiveObsoleteFiles answers with the next query.
func (s *Shard) receiveObsoleteFiles(leader quorum.NodeID, message *replica.Message) {
	if message.RPCID == 0 || message.RPCID != s.releaseID || s.replica.HasData() || !isNameList(message.Payload) {
		return
	}
	for name := range slices.Chunk(message.Payload, nameBytes) {
		found := s.inventory.files[archive.Name(name)]
		if found != nil && found.queue == unlistedQueue {
			found.isObsolete = true
			s.inventory.requeue(found)
		}
	}
	var names []byte
	queue := &s.inventory.queues[unlistedQueue]
	for range min(queue.Len(), maxQueriedFiles) {
		unlisted := queue.Front().Value.(*file)
		queue.MoveToBack(unlisted.element)
		names = append(names, unlisted.name[:]...)
	}
	if len(names) > 0 {
		s.send(leader, replica.Message{Kind: FileQuery, RPCID: s.releaseID, Payload: names})
	}
}

func (s *Shard) deleteObsoleteFiles() {
	if s.inventory.count(obsoleteQueue) == 0 {
		return
	}
	s.hasWork = true
	if s.isDeletionBlocked() {
		return
	}
	var obsolete []*file
	for candidate := range s.inventory.iterate(obsoleteQueue) {
		if len(obsolete) == maxDeletedFiles {
			break
		}
		if !candidate.isBusy {
			obsolete = append(obsolete, candidate)
		}
	}
	if len(obsolete) > 0 {
		s.startDeletion(obsolete)
	}
}
