package engine

import (
	"errors"
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/codec"
	"bunting.example/wqkv/internal/kv"
	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/internal/replica"
)

// The limit per peer keeps a slow receiver from taking every slot.
const (
	maxTransfers        = 6
	maxTransfersPerPeer = 2
)

type transferSet struct {
	lastID uint64
	active []transfer
}

type transfer struct {
	id    uint64
	shard quorum.ShardID
	to    quorum.NodeID
}

func (e *Engine) startSnapshot(source *replica.Replica, to quorum.NodeID, message *replica.Message) bool {
	peerCount := 0
	for _, active := range e.transfers.active {
		if active.to == to {
			peerCount++
		}
	}
	if len(e.transfers.active) >= maxTransfers || peerCount >= maxTransfersPerPeer || e.findOrAddPeer(to).health.Down {
		return false
	}
	e.transfers.lastID++
	e.transfers.active = append(e.transfers.active, transfer{e.transfers.lastID, source.GetShard(), to})
	_, snapshot := source.Capture()
	e.host.SendSnapshot(e.transfers.lastID, to, message.AppendTo(nil), snapshot)
	return true
}

// CompleteSnapshotSend reports the end of a SendSnapshot.
func (e *Engine) CompleteSnapshotSend(transferID uint64, err error) {
	index := slices.IndexFunc(e.transfers.active, func(active transfer) bool { return active.id == transferID })
	if index < 0 {
		return
	}
	ended := e.transfers.active[index]
	e.transfers.active = slices.Delete(e.transfers.active, index, index+1)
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
	var target *shard
	if err == nil && message.Kind == replica.Snapshot && from != e.self {
		target = e.findOrCreateShard(message.Shard)
	}
	if target == nil {
		e.host.DeleteCheckpoint(checkpointID)
		return errors.Join(fmt.Errorf("snapshot header of %d bytes names no shard of this cluster", len(header)), err)
	}
	e.markDirty(target)
	return target.ReceiveSnapshot(from, &message, replica.Checkpoint{ID: checkpointID, SizeBytes: sizeBytes, Store: store})
}
