package engine

import (
	"time"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/internal/shard"
)

// Credits travel as requests of the node's embedded router, not in peer frames: the destination
// may be in any cell, and a peer costs heartbeats. The router batches them per destination node.

// CreditResult is the end of one Host.SendCredit.
type CreditResult = shard.CreditResult

func (h *replicaHost) SendCredit(destination quorum.ShardID, credit *command.Command) {
	h.host.SendCredit(destination, credit)
}

// CompleteCredit takes the result of one Host.SendCredit.
func (e *Engine) CompleteCredit(result CreditResult) {
	e.env.CreditsInFlight--
	if source := e.findShard(result.Source); source != nil {
		source.CompleteCredit(result)
		e.markDirty(source)
	}
}

func (h *replicaHost) GetIdempotencyRetention() time.Duration {
	if h.clusterMap == nil {
		return 0
	}
	return h.clusterMap.GetIdempotencyRetention()
}

func (h *replicaHost) GetUnixMs() int64 {
	if h.clock.isAgreed {
		return (*Engine)(h).getClusterTimeMs()
	}
	return h.now.UnixMs
}
