package engine

import (
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
)

// OpenSavepoint returns the local replica's part of snapshot number, which the caller releases, or nil if it has none.
func (e *Engine) OpenSavepoint(id quorum.ShardID, number uint64) (index uint64, view *kv.View) {
	if hosted := e.findShard(id); hosted != nil {
		return hosted.OpenSavepoint(number)
	}
	return 0, nil
}

// ReleaseSavepoints frees the memory that backups and exports retain, which must not be why writes are refused.
func (e *Engine) ReleaseSavepoints() {
	for _, hosted := range e.shardList {
		hosted.ReleaseSavepoints()
	}
}
