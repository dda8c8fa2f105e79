package engine

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
)

// hostedShard is a shard and its membership of the engine's work lists.
type hostedShard struct {
	scheduleState
	observed observedShard
	planningState
	// sampledDiskBytes is the size at the last SampleDiskUsage, or 0 if the replica was not current then.
	sampledDiskBytes int64
	// sampledHistoryBytes is the part of it in history files.
	sampledHistoryBytes int64
}

// scheduleState has the fields that every input reads.
type scheduleState struct {
	*shard.Shard
	id                                   quorum.ShardID
	isDirty, isFastTicked, isFlushWaiter bool
	// hasNewRead is true while the shard is in readShards.
	hasNewRead bool
	// needsFastTick and fastTickAt are the shard's answers after its last flush.
	needsFastTick bool
	fastTickAt    time.Duration
	tickState
}

type shardSet struct {
	// shardsByID is sparse; shardList contains its non-nil elements in order.
	shardsByID, shardList []*hostedShard
	// dirtyShards had input in this iteration, and flushWaiters contain replies for a flush.
	dirtyShards, fastTickShards, flushWaiters []*hostedShard
	// planQueue lists the shards that had input since the last planning round, or are not settled.
	planQueue []*hostedShard
	// fastTickedEpoch is the Env.HealthEpoch of the last fast tick.
	fastTickedEpoch uint64
	// creationBatch contains the records of createShards; 0 if this process created none.
	creationBatch uint64
}

func (e *Engine) findShard(id quorum.ShardID) *hostedShard {
	if int(id) < len(e.shardsByID) {
		return e.shardsByID[id]
	}
	return nil
}

// findOrCreateShard gives a node without a replica an empty one, because some quorums
// need an answer from every member. It returns nil for a shard that cannot exist.
func (e *Engine) findOrCreateShard(id quorum.ShardID) *hostedShard {
	if found := e.findShard(id); found != nil {
		return found
	}
	// Before the first map, an empty replica could vote and then be overwritten by createShards.
	if e.clusterMap == nil || int(id) >= len(e.clusterMap.Shards) || id > placement.MaxShardCount {
		return nil
	}
	return e.addShard(shard.New(&e.env, id))
}

func (e *Engine) addShard(added *shard.Shard) *hostedShard {
	id := added.GetShard()
	if e.findShard(id) != nil {
		// The new replica would forget the other's vote and acknowledged entries.
		invariant.Failf("adding a second replica of shard %d", id)
	}
	if missing := int(id) + 1 - len(e.shardsByID); missing > 0 {
		e.shardsByID = append(e.shardsByID, make([]*hostedShard, missing)...)
		e.prefetcher.last = append(e.prefetcher.last, make([]lastPrefetch, missing)...)
	}
	wrapper := &hostedShard{scheduleState: scheduleState{Shard: added, id: id}}
	e.shardsByID[id] = wrapper
	index, _ := slices.BinarySearchFunc(e.shardList, id, func(s *hostedShard, id quorum.ShardID) int { return cmp.Compare(s.GetShard(), id) })
	e.shardList = slices.Insert(e.shardList, index, wrapper)
	e.setIntendedMembers(wrapper)
	e.activateShard(wrapper)
	return wrapper
}

func (e *Engine) setIntendedMembers(target *hostedShard) {
	if id := int(target.GetShard()); e.clusterMap != nil && id < len(e.clusterMap.Shards) {
		target.SetIntendedMembers(e.clusterMap.Shards[id].Members)
		target.GetFiles().SetPlacement(e.clusterMap.Shards[id])
	}
}

func (e *Engine) createShards() {
	for index, intended := range e.clusterMap.Shards {
		if id := quorum.ShardID(index); slices.Contains(intended.Members, e.self) {
			e.addShard(shard.Create(&e.env, id, planner.BuildInitialTable(e.clusterMap, id)))
		}
	}
	e.env.BatchUrgent, e.creationBatch = true, e.env.OpenBatch
}

// IsCreationFlushed reports whether the shards that init created in this process, if any, are durable.
func (e *Engine) IsCreationFlushed() (bool, error) {
	if e.env.FlushedBatch < e.creationBatch && e.env.DiskFailed {
		return false, errors.New("flush the new shards: " + e.diskError)
	}
	return e.env.FlushedBatch >= e.creationBatch, nil
}

func (e *Engine) queueFlush(target *hostedShard) {
	if !target.isDirty {
		target.isDirty = true
		e.dirtyShards = append(e.dirtyShards, target)
	}
}

// flushShards prefetches for a few shards at a time: the keys of a whole iteration can exceed the TLB.
func (e *Engine) flushShards() {
	start, keyCount, dirtyCount := 0, 0, len(e.dirtyShards)
	for index, dirty := range e.dirtyShards {
		if keyCount += dirty.Prefetch(&e.scratch.prefetcher); keyCount >= keys.PrefetchBatchSize || index == len(e.dirtyShards)-1 {
			e.scratch.prefetcher.Flush()
			e.flushShardGroup(e.dirtyShards[start : index+1])
			start, keyCount = index+1, 0
		}
	}
	if len(e.dirtyShards) != dirtyCount {
		// The shard would stay marked, and so never be flushed again.
		invariant.Failf("shard %d had an input during the flush of the shards", e.dirtyShards[dirtyCount].GetShard())
	}
	e.dirtyShards = e.dirtyShards[:0]
}

func (e *Engine) flushShardGroup(group []*hostedShard) {
	for _, dirty := range group {
		dirty.isDirty = false
		// A reply deferred in this iteration is not in flushWaiters yet, and its batch may have completed since.
		dirty.NoteFlush()
		dirty.Flush()
		e.observeShard(dirty)
		e.queueForPlanning(dirty)
		e.scheduleFastTick(dirty)
		dirty.canSkipTick, dirty.isTicked = dirty.isTicked && dirty.CanSkipTick(), false
		if !dirty.isFlushWaiter && dirty.HasDeferredReplies() {
			dirty.isFlushWaiter = true
			e.flushWaiters = append(e.flushWaiters, dirty)
		}
	}
}

func (e *Engine) scheduleFastTick(flushed *hostedShard) {
	flushed.needsFastTick = flushed.NeedsFastTick()
	if !flushed.needsFastTick {
		return
	}
	flushed.fastTickAt = flushed.GetFastTickTime()
	if !flushed.isFastTicked {
		flushed.isFastTicked = true
		e.fastTickShards = append(e.fastTickShards, flushed)
	}
}

func (e *Engine) needsFastTick() bool { return len(e.fastTickShards) > 0 || e.rounds.IsActive() }

// fastTickShardSet skips a leader whose commit is not late, unless its fastest quorum may have changed.
func (e *Engine) fastTickShardSet() {
	e.rounds.DissolveLateRounds()
	hasNewHealth := e.fastTickedEpoch != e.env.HealthEpoch
	e.fastTickedEpoch = e.env.HealthEpoch
	remaining := e.fastTickShards[:0]
	for _, ticked := range e.fastTickShards {
		if ticked.needsFastTick && !ticked.isDirty && !hasNewHealth && e.now.Monotonic < ticked.fastTickAt {
			remaining = append(remaining, ticked)
			continue
		}
		ticked.isFastTicked = false
		if ticked.needsFastTick && ticked.NeedsFastTick() {
			ticked.FastTick()
			e.markDirty(ticked)
		}
	}
	e.fastTickShards = remaining
}

func (e *Engine) notifyFlushWaiters() {
	for _, waiter := range e.flushWaiters {
		waiter.isFlushWaiter = false
		waiter.NoteFlush()
		e.markDirty(waiter)
	}
	e.flushWaiters = e.flushWaiters[:0]
}

// listAwaitedReplicas omits a replica that was told of its removal and that no leader has addressed since.
func (e *Engine) listAwaitedReplicas() (awaited []quorum.ShardID) {
	for id := 0; e.clusterMap != nil && id < len(e.clusterMap.Shards); id++ {
		local := e.findShard(quorum.ShardID(id))
		if (local == nil || local.IsAwaitingData()) && slices.Contains(e.clusterMap.Shards[id].Members, e.self) {
			awaited = append(awaited, quorum.ShardID(id))
		}
	}
	return awaited
}
