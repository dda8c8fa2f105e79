package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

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

func getArchiveStream(shardIndex int) uint16 { return uint16(2*shardIndex + 2) }
func getShardStream(shardIndex int) uint16   { return uint16(2*shardIndex + 3) }

// recordStream sends records to the shards that own their keys in the new cluster, in order. From protocol version 5
// each arrives once, however often the restore runs: see command/restore_batch.go.
type recordStream struct {
	backup  *Backup
	cluster bulk.Cluster
	number  uint16
	// isChained is false below protocol version 5, where a shard finds the first copy of a repeated record in memory.
	isChained bool
	targets   map[quorum.ShardID]*streamTarget
}

// streamTarget is the part of a stream that goes to one shard.
type streamTarget struct {
	// batch has the records that are not yet sent.
	batch command.RestoreBatch
	// shardCursor is the shard's last answer. It differs from batch.Previous while the shard is ahead.
	shardCursor command.RestoreCursor
}

func (b *Backup) newRecordStream(cluster bulk.Cluster, number uint16) *recordStream {
	isChained := cluster.Router.GetMap().Supports(protocol.Version5)
	return &recordStream{b, cluster, number, isChained, map[quorum.ShardID]*streamTarget{}}
}

// addRecord copies record.
func (s *recordStream) addRecord(ctx context.Context, record kv.Record) error {
	if record.IsHistory() && s.backup.omitsHistory {
		return nil
	}
	if s.isChained {
		record = record.DateHold(s.backup.Manifest.StartedAt.UnixMilli())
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

// endBatch sends the batch of shard, unless an earlier or concurrent run has.
func (s *recordStream) endBatch(ctx context.Context, shard quorum.ShardID) (err error) {
	target := s.targets[shard]
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case !s.isChained:
		step := s.backup.buildStep(s.cluster, command.RestoreRecords)
		step.Records = target.batch.Records
		_, err = sendStep(ctx, s.cluster, shard, step)
		target.shardCursor = target.batch.ComputeCursor()
	case target.batch.Previous == target.shardCursor:
		step := s.backup.buildStep(s.cluster, command.RestoreChainedRecords)
		step.Records = target.batch.AppendTo(nil)
		var answer []byte
		if answer, err = sendStep(ctx, s.cluster, shard, step); err == nil {
			target.shardCursor, err = command.DecodeRestoreCursor(answer)
		}
	}
	target.batch.Previous = target.batch.ComputeCursor()
	target.batch.Records = target.batch.Records[:0]
	return err
}

// finishStream returns once every shard has all its records of the stream.
func (s *recordStream) finishStream(ctx context.Context) error {
	for _, shard := range slices.Sorted(maps.Keys(s.targets)) {
		if err := s.endBatch(ctx, shard); err != nil {
			return err
		}
		if target := s.targets[shard]; target.batch.Previous != target.shardCursor {
			return fmt.Errorf("shard %d has other records of the backup than this run expects, as after a run of another release of wqkv; "+
				"if a repeat fails too, restore into a new cluster", shard)
		}
	}
	return nil
}
