package shard

// A data shard is closed to clients during a restore and, in a cluster that was created for one, before it.
// The leader refuses a write before it enters the log, so that its outcome cannot become unknown.

import (
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
)

func (s *Shard) isClosed() bool {
	store := s.machine.getStore()
	return store.IsRestoring() || !store.IsRestored() && s.env.Host.IsForRestore() && s.GetShard() != quorum.SystemShard
}

func isPartOfRestore(body []byte) bool {
	var request command.Command
	return request.Decode(body) == nil && (request.BackupID != 0 || request.Kind == command.Fence)
}

// refuseClosed returns false while the restore may have finished in an entry that this leader has not applied.
func (s *Shard) refuseClosed(refused request) bool {
	if !s.HasCommittedInTerm() {
		return false
	}
	s.env.result = kv.BuildRestoringRefusal()
	s.respond(refused)
	return true
}

// readStore sets s.env.result.
func (s *Shard) readStore(body []byte, keyHash uint64) {
	if s.isClosed() {
		s.env.result = kv.BuildRestoringRefusal()
	} else {
		s.machine.getStore().Read(body, keyHash, &s.env.result)
	}
}
