package engine

import (
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
)

// BeginSalvage is that of the local replica, or returns ErrNoReplica.
func (e *Engine) BeginSalvage(id quorum.ShardID, index uint64) (shard.Salvage, error) {
	hosted := e.findShard(id)
	if hosted == nil || !hosted.IsAvailable() {
		return shard.Salvage{}, ErrNoReplica
	}
	return hosted.BeginSalvage(index), nil
}
