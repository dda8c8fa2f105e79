package engine

import (
	"errors"
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/planner"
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
	if slices.ContainsFunc(e.stateCopySends.active[index:], func(later stateCopySend) bool { return later.shard == ended.shard && later.to == ended.to }) {
		return // the replica would take this for the end of the later send
	}
	source := e.findShard(ended.shard)
	source.NoteStateCopyEnd(ended.to, err == nil)
	e.markDirty(source)
}

// findStateCopyTarget decodes header into message.
func (e *Engine) findStateCopyTarget(from quorum.NodeID, header []byte, message *replica.Message) (*hostedShard, error) {
	reader := codec.NewReader(header)
	message.Decode(&reader)
	err := reader.Finish()
	if err == nil && message.Kind == replica.StateCopy && from != e.self {
		if target := e.findOrCreateShard(message.Shard); target != nil {
			return target, nil
		}
	}
	return nil, errors.Join(fmt.Errorf("state copy header of %d bytes names no shard of this cluster", len(header)), err)
}

// NoteStateCopyTransfer is called when the header of a state copy arrives, and again, without isInFlight, after ReceiveStateCopy or a failure.
func (e *Engine) NoteStateCopyTransfer(from quorum.NodeID, header []byte, isInFlight bool) {
	var message replica.Message
	if target, err := e.findStateCopyTarget(from, header, &message); err == nil { // ReceiveStateCopy reports the error
		target.NoteStateCopyTransfer(from, &message, isInFlight)
		e.markDirty(target)
	}
}

var errStateCopyRedundant = errors.New("an earlier state copy of the shard is arriving about as fast")

// NoteStateCopyProgress is called periodically while a state copy arrives. The host aborts the copy on an error.
func (e *Engine) NoteStateCopyProgress(from quorum.NodeID, header []byte, receivedBytes int64) error {
	var message replica.Message
	if target, err := e.findStateCopyTarget(from, header, &message); err == nil && target.NoteStateCopyProgress(from, &message, receivedBytes) {
		return errStateCopyRedundant
	}
	return nil
}

// MeasureReplacedState returns the data bytes that the state copy with header would replace.
func (e *Engine) MeasureReplacedState(from quorum.NodeID, header []byte) (int64, error) {
	target, err := e.findStateCopyTarget(from, header, new(replica.Message))
	if err != nil {
		return 0, err
	}
	return target.EstimateDataBytes(), nil
}

// ReceiveStateCopy offers a peer's state copy, which the host has decoded into store and
// saved as a checkpoint. The engine owns the checkpoint from here on, even on an error.
// With a nil store, the engine frees the old state; the host then loads the checkpoint and calls CompleteStateLoad.
func (e *Engine) ReceiveStateCopy(from quorum.NodeID, header []byte, store *kv.Store, checkpointID uint64, sizeBytes int64) error {
	var message replica.Message
	target, err := e.findStateCopyTarget(from, header, &message)
	if err != nil {
		e.host.DeleteCheckpoint(checkpointID)
		return err
	}
	// Each leader has compared only its own joins with this node's last report of its room.
	archiveBytes := planner.AddArchiveOverhead(target.MeasureJoinArchiveBytes(&message, store))
	roomBytes := e.shardLimits.getArchiveRoom()
	if e.env.ProtocolVersion >= protocol.Version6 && uint64(archiveBytes) > roomBytes {
		e.host.DeleteCheckpoint(checkpointID)
		return fmt.Errorf("shard %d needs %d bytes for its archive files, and the disk has room for %d: free or enlarge it", message.Shard, archiveBytes, roomBytes)
	}
	e.markDirty(target)
	err = target.ReceiveStateCopy(from, &message, shard.Checkpoint{ID: checkpointID, SizeBytes: sizeBytes, Store: store})
	if target.GetCheckpointID() == checkpointID {
		e.shardLimits.reserveArchiveRoom(archiveBytes)
	}
	return err
}

func (e *Engine) findLoadingShard(checkpointID uint64) *hostedShard {
	for _, hosted := range e.shardList {
		if hosted.IsLoading() && hosted.GetCheckpointID() == checkpointID {
			return hosted
		}
	}
	return nil
}

// GetStateLoadStatus reports whether a replica waits for CompleteStateLoad, and whether a WriteCheckpoint still retains its old state.
func (e *Engine) GetStateLoadStatus(checkpointID uint64) (isAwaited, isOldStateRetained bool) {
	target := e.findLoadingShard(checkpointID)
	return target != nil, e.log.hasPendingCheckpoint(target)
}

// CompleteStateLoad passes the store that ReceiveStateCopy lacked. With nil, the replica has lost its state.
func (e *Engine) CompleteStateLoad(checkpointID uint64, store *kv.Store) {
	if target := e.findLoadingShard(checkpointID); target != nil {
		target.FinishStateLoad(store)
		e.markDirty(target)
	}
}
