package engine

import "bunting.example/wqkv/internal/core/quorum"

// maxBacklogWrites bounds the memory that waits for a slow disk. Each write has about half of RetainedLogBytes.
const maxBacklogWrites = 64

func (h *replicaHost) WriteBacklog(shard quorum.ShardID, entries []byte) (id uint64) {
	if h.backlogWriteCount >= maxBacklogWrites {
		return 0
	}
	h.backlogWriteCount++
	id = h.env.Rand.Uint64() | 1
	h.host.WriteBacklog(shard, id, entries)
	return id
}

func (h *replicaHost) ReadBacklog(shard quorum.ShardID, id uint64) { h.host.ReadBacklog(shard, id) }

func (h *replicaHost) DeleteBacklog(id uint64) { h.host.DeleteCheckpoint(id) }

// CompleteBacklogWrite reports the end of a WriteBacklog.
func (e *Engine) CompleteBacklogWrite(shard quorum.ShardID, id uint64, err error) {
	e.backlogWriteCount--
	source := e.findShard(shard)
	source.NoteBacklogWrite(id, err == nil)
	e.markDirty(source)
}

// CompleteBacklogRead reports the end of a ReadBacklog. The engine owns entries, which is nil after a failure.
func (e *Engine) CompleteBacklogRead(shard quorum.ShardID, id uint64, entries []byte) {
	source := e.findShard(shard)
	source.NoteBacklogRead(id, entries)
	e.markDirty(source)
}
