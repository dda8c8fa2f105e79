package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/tools/bulk"
)

// The streams of a restore. Each old shard has one for its archive files and one for its shard file.
const (
	secretsStream = iota
	transfersStream
)

func getArchiveStream(shardIndex int) command.RestoreStream {
	return command.RestoreStream(2*shardIndex + 2)
}

func getShardStream(shardIndex int) command.RestoreStream { return getArchiveStream(shardIndex) + 1 }

// recordStream sends records to the shards that own their keys in the new cluster, in order. From protocol version 5
// each arrives once, however often the restore runs: see command/restore_batch.go.
type recordStream struct {
	backup  *Backup
	cluster bulk.Cluster
	number  command.RestoreStream
	// isChained is false below protocol version 5, where a shard finds the first copy of a repeated record in memory.
	isChained bool
	targets   map[quorum.ShardID]*streamTarget
	// pending is in the order of the stream.
	pending []pendingBatch
}

// streamTarget is the part of a stream that goes to one shard.
type streamTarget struct {
	// batch has the records that are not yet sent.
	batch command.RestoreBatch
	// shardCursor is the shard's last answer. isInStep means that it is the end of the last confirmed batch,
	// which it is not before the first answer, or while the shard is ahead.
	shardCursor command.RestoreCursor
	isInStep    bool
}

// maxPendingBatches bounds those of a stream. With one, its rate would be 64 KiB per commit.
const maxPendingBatches = 8

// pendingBatch takes its shard from the cursor previous to next.
type pendingBatch struct {
	shard          quorum.ShardID
	step           command.RestoreArguments
	previous, next command.RestoreCursor
	// isTaken gets one value. False says nothing about the shard.
	isTaken chan bool
}

func (b *Backup) newRecordStream(cluster bulk.Cluster, number command.RestoreStream) *recordStream {
	isChained := cluster.Router.GetMap().Supports(protocol.Version5)
	return &recordStream{backup: b, cluster: cluster, number: number, isChained: isChained, targets: map[quorum.ShardID]*streamTarget{}}
}

// addRecord copies record.
func (s *recordStream) addRecord(ctx context.Context, record kv.Record) error {
	if record.IsHistory() && s.backup.omitsHistory {
		return nil
	}
	if s.isChained {
		record = s.backup.limitCapture(record.DateHold(s.backup.Manifest.StartedAt.UnixMilli()))
	}
	clusterMap := s.cluster.Router.GetMap()
	for shard := clusterMap.FindShard(record.KeyHash); shard <= clusterMap.FindShard(record.GetLastKeyHash()); shard++ {
		target := s.targets[shard]
		if target == nil {
			target = &streamTarget{batch: command.RestoreBatch{Stream: s.number}}
			s.targets[shard] = target
		}
		if len(target.batch.Records)+len(record.Encoded) > command.MaxRestoreBatchBytes {
			if err := s.endBatch(ctx, shard); err != nil {
				return err
			}
		}
		target.batch.Records = append(target.batch.Records, record.Encoded...)
	}
	return nil
}

// endBatch queues the batch of shard, and waits while the stream has maxPendingBatches.
func (s *recordStream) endBatch(ctx context.Context, shard quorum.ShardID) (err error) {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	target := s.targets[shard]
	nextCursor := target.batch.ComputeCursor()
	if s.isChained {
		s.submitBatch(shard, nextCursor)
	} else {
		step := s.backup.buildStep(s.cluster, command.RestoreRecords)
		step.Records = target.batch.Records
		_, err = sendStep(ctx, s.cluster, shard, step)
	}
	target.batch.Previous = nextCursor
	target.batch.Records = target.batch.Records[:0]
	return cmp.Or(err, s.confirmBatches(ctx, maxPendingBatches-1))
}

// submitBatch does not wait for the earlier batches. If this one overtakes them, the shard ignores it.
func (s *recordStream) submitBatch(shard quorum.ShardID, nextCursor command.RestoreCursor) {
	target := s.targets[shard]
	batch := pendingBatch{shard: shard, previous: target.batch.Previous, next: nextCursor, isTaken: make(chan bool, 1)}
	batch.step = s.backup.buildStep(s.cluster, command.RestoreChainedRecords)
	batch.step.Records = target.batch.AppendTo(nil)
	s.pending = append(s.pending, batch)
	if !target.isInStep {
		batch.isTaken <- false
		return
	}
	s.cluster.Router.Submit(shard, new(batch.step.BuildCommand()), time.Time{}, func(result *command.Result) {
		cursor, err := command.DecodeRestoreCursor(result.Value)
		batch.isTaken <- result.Status == command.StatusOK && result.RestorePhase == command.PhaseRestoring && err == nil && cursor == nextCursor
	})
}

// confirmBatches returns once the shards have all but the last keptCount batches. It repeats each that a shard has
// not taken, unless an earlier or concurrent run has sent it.
func (s *recordStream) confirmBatches(ctx context.Context, keptCount int) error {
	for len(s.pending) > keptCount {
		batch := s.pending[0]
		s.pending = slices.Delete(s.pending, 0, 1)
		target := s.targets[batch.shard]
		var isTaken bool
		select {
		case isTaken = <-batch.isTaken:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if isTaken {
			target.shardCursor = batch.next
		} else if batch.previous == target.shardCursor {
			// The shard lacks the batches behind this one too, and would ignore a new one.
			keptCount = 0
			answer, err := sendStep(ctx, s.cluster, batch.shard, batch.step)
			if err == nil {
				target.shardCursor, err = command.DecodeRestoreCursor(answer)
			}
			if err != nil {
				return err
			}
		}
		target.isInStep = target.shardCursor == batch.next
	}
	return nil
}

// finishStream returns once every shard has all its records of the stream.
func (s *recordStream) finishStream(ctx context.Context) error {
	shards := slices.Sorted(maps.Keys(s.targets))
	for _, shard := range shards {
		if err := s.endBatch(ctx, shard); err != nil {
			return err
		}
	}
	if err := s.confirmBatches(ctx, 0); err != nil {
		return err
	}
	for _, shard := range shards {
		if s.isChained && !s.targets[shard].isInStep {
			return fmt.Errorf("shard %d has other records of the backup than this run expects, as after a run of another release of wqkv; "+
				"if a repeat fails too, restore into a new cluster", shard)
		}
	}
	return nil
}
