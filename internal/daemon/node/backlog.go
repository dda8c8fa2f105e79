package node

import (
	"bytes"
	"fmt"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage"
)

// backlogDiskMarginBytes covers the concurrent writes, so that a backlog is not why the node refuses new data.
const backlogDiskMarginBytes = 128 << 20

// WriteBacklog implements engine.Host.
func (l *eventLoop) WriteBacklog(shard quorum.ShardID, id uint64, entries []byte) {
	n := l.node
	n.startTask(func() {
		freeBytes, err := n.store.FreeBytes()
		if err == nil && freeBytes-backlogDiskMarginBytes < n.GetDiskLimitBytes() {
			err = fmt.Errorf("%w: %d MiB are free", storage.ErrDiskFull, freeBytes>>20)
		} else {
			_, err = n.store.WriteCheckpoint(id, bytes.NewReader(entries))
		}
		if err != nil && n.diskErrors.allowEntry() {
			n.logger.Warn("cannot keep entries for a lagging replica, which needs another state copy", "shard", shard, "error", err)
		}
		n.inbox.pushCall(func(e *engine.Engine) { e.CompleteBacklogWrite(shard, id, err) })
	})
}

// ReadBacklog implements engine.Host.
func (l *eventLoop) ReadBacklog(shard quorum.ShardID, id uint64) {
	n := l.node
	n.startTask(func() {
		entries, _ := storage.ReadCheckpointBytes(n.store, id) // The engine may have deleted the file, and scrubFiles reports damage.
		n.inbox.pushCall(func(e *engine.Engine) { e.CompleteBacklogRead(shard, id, entries) })
	})
}
