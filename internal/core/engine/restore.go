package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/kv"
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
func Restore(store storage.Store, parallelism int) (*Restored, error) {
	restored := &Restored{}
	images := map[quorum.ShardID]*replica.Image{}
	report, err := store.Replay(func(sequence uint64, batch []byte) error { return restored.replayBatch(images, sequence, batch) })
	if err != nil {
		return nil, fmt.Errorf("replay the log: %w", err)
	}
	restored.Report, restored.lineageID = report, store.GetLineageID()

	shards := slices.Sorted(maps.Keys(images))
	if count := len(shards); count > 0 && shards[count-1] > placement.MaxShardCount {
		return nil, fmt.Errorf("the log names shard %d, and the limit is %d: %w", shards[count-1], placement.MaxShardCount, codec.ErrMalformed)
	}
	restored.replicas = make([]*shard.Shard, len(shards))
	checkpoints := make([]*shard.Checkpoint, len(shards))
	var group errgroup.Group
	group.SetLimit(max(parallelism, 1))
	for index, id := range shards {
		group.Go(func() (err error) {
			checkpoints[index], err = readCheckpoint(store, images[id].CheckpointID)
			restored.replicas[index] = shard.Restore(images[id], id, checkpoints[index])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	referenced := map[uint64]bool{}
	for index, checkpoint := range checkpoints {
		if checkpoint == nil {
			restored.CorruptShards = append(restored.CorruptShards, shards[index])
		} else {
			referenced[checkpoint.ID] = true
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

// readCheckpoint returns nil, and no error, for a checkpoint that is corrupt or missing.
func readCheckpoint(store storage.Store, id uint64) (*shard.Checkpoint, error) {
	checkpoint := &shard.Checkpoint{ID: id}
	if id == 0 {
		return checkpoint, nil
	}
	var err error
	checkpoint.SizeBytes, err = store.ReadCheckpoint(id, func(input io.Reader) (err error) {
		checkpoint.Store, err = kv.ReadStore(input)
		return err
	})
	switch {
	case errors.Is(err, storage.ErrCorrupt) || errors.Is(err, kv.ErrCorrupt):
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("read checkpoint %016x: %w", id, err)
	}
	return checkpoint, nil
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
