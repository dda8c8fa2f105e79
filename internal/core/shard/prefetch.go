package shard

// These are the steps of the engine's prefetcher, in their order. Each reads only what an earlier one has prefetched.

import (
	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/core/replica"
)

// PrefetchFields prefetches the shard's own fields.
func (s *Shard) PrefetchFields(access replica.Access) {
	prefetch.Value(&s.servingState)
	if access == replica.LeaderAccess {
		prefetch.Value(&s.clock)
		s.files.PrefetchIsDue()
	}
}

// PrefetchArrays prefetches what the fields of the shard and of its replica point to.
func (s *Shard) PrefetchArrays(access replica.Access) {
	s.replica.PrefetchArrays(access)
	if access&replica.ReadAccess == 0 {
		return
	}
	prefetch.Slice(s.readBatches[:cap(s.readBatches)])
	prefetch.Slice(s.unapplied.hashes[s.unapplied.start:min(s.unapplied.start+1, cap(s.unapplied.hashes))])
	if access == replica.LeaderAccess {
		prefetch.Slice(s.proposals[:min(2, cap(s.proposals))])
		prefetch.Value(s.machine.store)
	}
}

// PrefetchStore prefetches the parts of the store that a write reads whatever its key is.
func (s *Shard) PrefetchStore(access replica.Access) {
	if access == replica.LeaderAccess && !s.machine.hasJob {
		s.machine.store.PrefetchStates()
	}
}
