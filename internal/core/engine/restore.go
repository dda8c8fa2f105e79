package engine

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/daemon/storage"
)

// Restored is a node's state as read from its disk, to pass to New.
type Restored struct {
	// Report tells whether the log was damaged or copied. Either marks every replica as having lost state.
	Report storage.ReplayReport
	// CorruptShards lists the replicas whose checkpoint was unreadable. Peers restore them.
	CorruptShards []quorum.ShardID

	replicas  []*shard.Shard
	log       logState
	witnesses witnessState
	lineageID uint64
}

// Restore replays the log, loads up to parallelism checkpoints at a time and deletes those that the log does not name.
// However long the log is, it keeps only the committed entries of its last retainedBytes to 2 * retainedBytes.
func Restore(store storage.Store, parallelism, retainedBytes int) (*Restored, error) {
	restored := &Restored{log: logState{measureBatch: store.MeasureBatch}}
	images := map[quorum.ShardID]*replica.Image{}
	loader, bufferedBytes := &checkpointLoader{store: store, parallelism: max(parallelism, 1), loaded: map[quorum.ShardID]*loadedCheckpoint{}}, 0
	report, err := store.Replay(func(sequence uint64, batch []byte) error {
		err := restored.replayBatch(images, sequence, batch)
		if bufferedBytes += len(batch); err == nil && bufferedBytes >= retainedBytes {
			bufferedBytes = 0
			loader.visitImages(images, func(_ quorum.ShardID, loaded *loadedCheckpoint) {
				shard.ApplyOldEntries(loaded.image, loaded.checkpoint)
			})
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("replay the log: %w", err)
	}
	restored.Report, restored.lineageID = report, store.GetLineageID()

	shards := slices.Sorted(maps.Keys(images))
	if count := len(shards); count > 0 && shards[count-1] > placement.MaxShardCount {
		return nil, fmt.Errorf("the log names shard %d, and the limit is %d: %w", shards[count-1], placement.MaxShardCount, codec.ErrMalformed)
	}
	restored.replicas = make([]*shard.Shard, len(shards))
	loader.visitImages(images, func(id quorum.ShardID, loaded *loadedCheckpoint) {
		index, _ := slices.BinarySearch(shards, id)
		restored.replicas[index] = shard.Restore(loaded.image, id, loaded.checkpoint)
	})
	referenced := map[uint64]bool{}
	for _, id := range shards {
		switch loaded := loader.loaded[id]; {
		case loaded.err != nil:
			return nil, loaded.err
		case loaded.checkpoint == nil:
			restored.CorruptShards = append(restored.CorruptShards, id)
		default:
			referenced[loaded.checkpoint.ID] = true
		}
	}
	return restored, deleteOtherCheckpoints(store, referenced)
}

func (r *Restored) replayBatch(images map[quorum.ShardID]*replica.Image, sequence uint64, batch []byte) error {
	if len(batch) > 0 && batch[0] > batchFormat {
		return fmt.Errorf("%w: log batch %d has format %d, and this release reads up to %d", storage.ErrNewerFormat, sequence, batch[0], batchFormat)
	}
	reader := codec.NewReader(batch)
	var records codec.Reader
	if prefix := reader.Take(batchPrefixBytes); prefix != nil {
		records = codec.NewReader(reader.Take(int(binary.LittleEndian.Uint32(prefix[1:]))))
	}
	r.witnesses.decode(&reader)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("log batch %d: %w", sequence, err)
	}
	r.log.addBatch(sequence, len(batch))
	return replica.ReplayRecords(images, sequence, &records)
}

func deleteOtherCheckpoints(store storage.Store, referenced map[uint64]bool) error {
	ids, err := store.ListCheckpoints()
	for _, id := range ids {
		if err == nil && !referenced[id] {
			err = store.DeleteCheckpoint(id)
		}
	}
	return err
}

// AcceptMissingReplicas lets the replicas without data vote, on an operator's word that their loss is acceptable.
func (e *Engine) AcceptMissingReplicas() {
	for _, id := range e.listAwaitedReplicas() {
		e.findOrCreateShard(id)
	}
	for _, hosted := range e.shardList {
		hosted.AcceptMissingData()
	}
}

// HasLostData reports whether a replica is marked as lost, or may be missing.
func (e *Engine) HasLostData() bool {
	return e.clusterMap == nil || len(e.listAwaitedReplicas()) > 0 ||
		slices.ContainsFunc(e.shardList, func(hosted *hostedShard) bool { return hosted.HasData() && hosted.Inspect().Lost })
}

func (e *Engine) adoptRestored(restored *Restored) {
	e.log, e.witnesses = restored.log, restored.witnesses
	e.env.IsDiskVerified, e.env.LineageID = restored.Report.Verified, restored.lineageID
	e.env.FlushedBatch = restored.Report.NextSequence - 1
	e.openBatch(restored.Report.NextSequence)
	e.isFirstStart = len(restored.replicas) == 0
	for _, detached := range restored.replicas {
		detached.Attach(&e.env)
		e.addShard(detached)
	}
	if restored.Report.Copied {
		e.recordDiskRollback("is a copy, or older than its last flush")
	}
	if restored.Report.Damaged || restored.Report.Copied {
		e.setLostState(true)
	}
}
