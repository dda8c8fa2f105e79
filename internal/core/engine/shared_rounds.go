package engine

// The reads of a leader cause no flush of its shard: their barrier joins the node's shared round.

import (
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

type readRounds struct {
	replica.SharedRounds
	// readShards have had a read since the last startSharedRound.
	readShards []*hostedShard
}

// roundHost implements replica.RoundHost without adding its methods to the Engine's API.
type roundHost Engine

func (h *roundHost) DeliverMessage(from quorum.NodeID, message *replica.Message) {
	(*Engine)(h).deliverMessage(from, message)
}

func (h *roundHost) NoteAdoptedRound(id quorum.ShardID) { (*Engine)(h).markDirty(h.shardsByID[id]) }

// noteRead replaces markDirty after a read that only waits for a barrier.
func (e *Engine) noteRead(target *hostedShard) {
	if !target.hasNewRead {
		target.hasNewRead = true
		e.rounds.readShards = append(e.rounds.readShards, target)
		e.activateShard(target)
	}
}

func (e *Engine) startSharedRound() {
	for _, hosted := range e.rounds.readShards {
		hosted.hasNewRead = false
		if !e.rounds.AddBarrier(hosted.id) {
			e.queueFlush(hosted)
		}
	}
	e.rounds.readShards = e.rounds.readShards[:0]
	e.rounds.SendRound()
}

// finishSharedBarriers prefetches for a few shards at a time, like flushShards.
func (e *Engine) finishSharedBarriers() {
	for answered := e.rounds.TakeAnswered(); len(answered) > 0; {
		for _, barrier := range answered[:min(len(answered), PrefetchGroupSize)] {
			e.queuePrefetch(barrier.Shard, replica.ReadAccess)
		}
		e.finishPrefetches()
		count := 0
		for keyCount := 0; count < len(answered) && keyCount < keys.PrefetchBatchSize; count++ {
			keyCount += e.shardsByID[answered[count].Shard].PrefetchBarrier(answered[count].GetID(), &e.scratch.prefetcher)
		}
		e.scratch.prefetcher.Flush()
		for _, barrier := range answered[:count] {
			e.rounds.FinishBarrier(barrier)
			hosted := e.shardsByID[barrier.Shard]
			if hosted.HasPolledRequests() {
				e.markDirty(hosted)
			}
		}
		answered = answered[count:]
	}
}
