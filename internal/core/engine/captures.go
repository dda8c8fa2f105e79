package engine

import (
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
)

// OpenCapture returns the local replica's part of snapshot number, which the caller releases, or nil if it has none.
func (e *Engine) OpenCapture(id quorum.ShardID, number uint64) (index uint64, snapshot *kv.Snapshot) {
	if hosted := e.findShard(id); hosted != nil {
		return hosted.OpenCapture(number)
	}
	return 0, nil
}

// ReleaseCaptures frees the memory that backups and exports retain, which must not be why writes are refused.
func (e *Engine) ReleaseCaptures() {
	for _, hosted := range e.shardList {
		hosted.ReleaseCaptures()
	}
}
