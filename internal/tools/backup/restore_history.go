package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// historyBatchBytes bounds the records of a history file that each of readParallelism streams has in memory.
const historyBatchBytes = 4 << 20

// checkHistoryRetention returns an error if a cluster with clusterMap would drop changes that the copied one kept.
func (b *Backup) checkHistoryRetention(clusterMap *placement.Map) error {
	var retention time.Duration
	for index := range b.shards {
		retention = max(retention, time.Duration(b.shards[index].history.GetRetentionMs())*time.Millisecond)
	}
	if clusterMap.HistoryRetention >= retention {
		return nil
	}
	return fmt.Errorf("the backup's cluster had a history_retention of %v, and this one has %s, so it would lose history. "+
		"Run `wqkv settings set history_retention=%v`, or pass --accept-shorter-retention",
		retention, placement.FormatHistoryRetention(clusterMap.HistoryRetention), retention)
}

// listHistoryStarts returns the retained_since of each of newCount shards: the latest of the old shards with its keys.
// If one of those had no history, the new shard keeps its own, which is the time of the restore.
func (b *Backup) listHistoryStarts(newCount int) (records []kv.Record) {
	for newIndex := range newCount {
		firstHash, lastHash := command.GetHashRange(quorum.ShardID(newIndex+1), newCount)
		sources := b.shards[command.FindDataShard(firstHash, len(b.shards))-1 : command.FindDataShard(lastHash, len(b.shards))]
		if slices.ContainsFunc(sources, func(source verifiedShard) bool { return source.history == nil }) {
			continue
		}
		var retainedSinceMs int64
		for index := range sources {
			// The horizon has risen since the backup if a salvage has lost a file.
			retainedSinceMs = max(retainedSinceMs, sources[index].history.RetainedSinceMs, sources[index].catalogs.History.GetRetainedSinceMs())
		}
		records = append(records, kv.Record(history.BuildStartRecord(firstHash, retainedSinceMs)))
	}
	return records
}

// scanHistory calls visit for the records of the history files of b.shards[index], oldest first.
func (b *Backup) scanHistory(ctx context.Context, index int, visit func(historyfile.Record) error) error {
	for _, descriptor := range b.shards[index].catalogs.History.GetFiles() {
		file := historyfile.File{Descriptor: descriptor, Data: b.archiveFiles.getData(descriptor.Name)}
		for position := file.FirstPosition; position <= historyfile.GetEnd(descriptor).Position; {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			batch, err := file.ReadFrom(position, historyBatchBytes)
			if err != nil {
				return err
			}
			for _, stored := range batch.Records {
				if err := visit(stored); err != nil {
					return err
				}
			}
			position += uint64(len(batch.Records))
		}
	}
	return nil
}
