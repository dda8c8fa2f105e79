package engine

// A node with many shards has few inputs for each, and every input reads 10 to 60 cache lines that no recent input has
// used, in chains of up to four. So inputs are taken in groups, and each step of the chains is prefetched for a whole
// group before the next step needs it. Prefetching changes no state. journal/per-peer-rounds.md has the gain.

import (
	"time"

	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// PrefetchGroupSize is the number of inputs whose cache misses should overlap.
const PrefetchGroupSize = 32

type shardPrefetcher struct {
	queued []queuedPrefetch
	// last is indexed by shard. It saves repeating a prefetch within an iteration.
	last []lastPrefetch
}

type queuedPrefetch struct {
	hosted *hostedShard
	access replica.Access
}

type lastPrefetch struct {
	at       time.Duration
	accesses replica.Access
}

// PrefetchRequest announces a request that one of the next calls of Submit will have.
func (e *Engine) PrefetchRequest(id quorum.ShardID, isRead bool) {
	if isRead {
		e.queuePrefetch(id, replica.ReadAccess)
	} else {
		e.queuePrefetch(id, replica.LeaderAccess)
	}
}

func (e *Engine) prefetchMessage(message *replica.Message) {
	switch message.Kind {
	case replica.Append:
		e.queuePrefetch(message.Shard, replica.FollowerAccess)
	case replica.AppendReply:
		e.queuePrefetch(message.Shard, replica.LeaderAccess)
	}
}

// queuePrefetch starts the first step.
func (e *Engine) queuePrefetch(id quorum.ShardID, access replica.Access) {
	hosted := e.findShard(id)
	if hosted == nil {
		return
	}
	last := &e.prefetcher.last[id]
	if last.at != e.now.Monotonic {
		*last = lastPrefetch{at: e.now.Monotonic}
	}
	if last.accesses&access == access {
		return
	}
	last.accesses |= access
	e.prefetcher.queued = append(e.prefetcher.queued, queuedPrefetch{hosted, access})
	prefetch.Value(hosted)
	e.env.PrefetchReplica(id)
}

// finishPrefetches runs the remaining steps.
func (e *Engine) finishPrefetches() {
	queued := e.prefetcher.queued
	if len(queued) == 0 {
		return
	}
	for _, next := range queued {
		next.hosted.PrefetchFields(next.access)
	}
	for _, next := range queued {
		next.hosted.PrefetchArrays(next.access)
	}
	for _, next := range queued {
		next.hosted.PrefetchStore(next.access)
	}
	e.prefetcher.queued = queued[:0]
}
