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
	maxStateCopySends        = 6
	maxStateCopySendsPerPeer = 2
)

type stateCopySendSet struct {
	lastID uint64
	active []stateCopySend
}

type stateCopySend struct {
	id    uint64
	shard quorum.ShardID
	to    quorum.NodeID
}

func (e *Engine) startStateCopy(source *shard.Shard, to quorum.NodeID, message *replica.Message) bool {
	peerCount := 0
	for _, active := range e.stateCopySends.active {
		if active.to == to {
			peerCount++
		}
	}
	if len(e.stateCopySends.active) >= maxStateCopySends || peerCount >= maxStateCopySendsPerPeer || e.findOrAddPeer(to).health.Down {
		return false
	}
	e.stateCopySends.lastID++
	e.stateCopySends.active = append(e.stateCopySends.active, stateCopySend{e.stateCopySends.lastID, source.GetShard(), to})
	view := source.OpenView()
	e.host.SendStateCopy(e.stateCopySends.lastID, to, message.AppendTo(nil), view)
	return true
}

// CompleteStateCopySend reports the end of a SendStateCopy.
func (e *Engine) CompleteStateCopySend(sendID uint64, err error) {
	index := slices.IndexFunc(e.stateCopySends.active, func(active stateCopySend) bool { return active.id == sendID })
	if index < 0 {
		return
	}
	ended := e.stateCopySends.active[index]
	e.stateCopySends.active = slices.Delete(e.stateCopySends.active, index, index+1)
	source := e.findShard(ended.shard)
	source.NoteStateCopyEnd(ended.to, err == nil)
	e.markDirty(source)
}

// ReceiveStateCopy offers a peer's state copy, which the host has decoded into store and
// saved as a checkpoint. The engine owns the checkpoint from here on, even on an error.
func (e *Engine) ReceiveStateCopy(from quorum.NodeID, header []byte, store *kv.Store, checkpointID uint64, sizeBytes int64) error {
	reader := codec.NewReader(header)
	var message replica.Message
	message.Decode(&reader)
	err := reader.Finish()
	var target *hostedShard
	if err == nil && message.Kind == replica.StateCopy && from != e.self {
		target = e.findOrCreateShard(message.Shard)
	}
	if target == nil {
		e.host.DeleteCheckpoint(checkpointID)
		return errors.Join(fmt.Errorf("state copy header of %d bytes names no shard of this cluster", len(header)), err)
	}
	e.markDirty(target)
	return target.ReceiveStateCopy(from, &message, shard.Checkpoint{ID: checkpointID, SizeBytes: sizeBytes, Store: store})
}
