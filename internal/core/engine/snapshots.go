package engine

import (
	"errors"
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shard"
)

// The limit per peer keeps a slow receiver from taking every slot.
const (
	maxSnapshotSends        = 6
	maxSnapshotSendsPerPeer = 2
)

type snapshotSendSet struct {
	lastID uint64
	active []snapshotSend
}

type snapshotSend struct {
	id    uint64
	shard quorum.ShardID
	to    quorum.NodeID
}

func (e *Engine) startSnapshot(source *shard.Shard, to quorum.NodeID, message *replica.Message) bool {
	peerCount := 0
	for _, active := range e.snapshotSends.active {
		if active.to == to {
			peerCount++
		}
	}
	if len(e.snapshotSends.active) >= maxSnapshotSends || peerCount >= maxSnapshotSendsPerPeer || e.findOrAddPeer(to).health.Down {
		return false
	}
	e.snapshotSends.lastID++
	e.snapshotSends.active = append(e.snapshotSends.active, snapshotSend{e.snapshotSends.lastID, source.GetShard(), to})
	snapshot := source.Capture()
	e.host.SendSnapshot(e.snapshotSends.lastID, to, message.AppendTo(nil), snapshot)
	return true
}

// CompleteSnapshotSend reports the end of a SendSnapshot.
func (e *Engine) CompleteSnapshotSend(sendID uint64, err error) {
	index := slices.IndexFunc(e.snapshotSends.active, func(active snapshotSend) bool { return active.id == sendID })
	if index < 0 {
		return
	}
	ended := e.snapshotSends.active[index]
	e.snapshotSends.active = slices.Delete(e.snapshotSends.active, index, index+1)
	source := e.findShard(ended.shard)
	source.NoteSnapshotEnd(ended.to, err == nil)
	e.markDirty(source)
}

// ReceiveSnapshot offers a peer's snapshot, which the host has decoded into store and
// saved as a checkpoint. The engine owns the checkpoint from here on, even on an error.
func (e *Engine) ReceiveSnapshot(from quorum.NodeID, header []byte, store *kv.Store, checkpointID uint64, sizeBytes int64) error {
	reader := codec.NewReader(header)
	var message replica.Message
	message.Decode(&reader)
	err := reader.Finish()
	var target *hostedShard
	if err == nil && message.Kind == replica.Snapshot && from != e.self {
		target = e.findOrCreateShard(message.Shard)
	}
	if target == nil {
		e.host.DeleteCheckpoint(checkpointID)
		return errors.Join(fmt.Errorf("snapshot header of %d bytes names no shard of this cluster", len(header)), err)
	}
	e.markDirty(target)
	return target.ReceiveSnapshot(from, &message, shard.Checkpoint{ID: checkpointID, SizeBytes: sizeBytes, Store: store})
}
