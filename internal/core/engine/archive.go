package engine

import (
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
)

// CompleteArchiveJob reports the end of a StartArchiveJob.
func (e *Engine) CompleteArchiveJob(job *filesync.Job) {
	job.Finish()
	e.markShardDirty(job.Shard)
}

// CompleteArchiveFetch reports the end of a FetchArchiveFile.
func (e *Engine) CompleteArchiveFetch(fetch *filesync.Fetch, err error) {
	fetch.Finish(err)
	e.markShardDirty(fetch.Shard)
}

func (e *Engine) markShardDirty(id quorum.ShardID) {
	target := e.findShard(id)
	if target != nil {
		e.markDirty(target)
	}
}
