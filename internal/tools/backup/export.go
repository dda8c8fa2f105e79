package backup

import (
	"context"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/bulk"
)

// ExportSummary describes the rows that VisitRows passed on.
type ExportSummary struct {
	RowCount    int64       `json:"rows"`
	Consistency Consistency `json:"consistency"`
	*Totals
}

// VisitRows calls visit with each key that starts with prefix, in hash order. With NoSnapshot, the totals lack what is held or in transit.
func (s *Source) VisitRows(ctx context.Context, prefix string, progress bulk.Progress, visit func(key, value []byte) error) (summary ExportSummary, err error) {
	shards := make([]shardContent, s.Router.GetMap().CountDataShards())
	visitRow := func(key, value []byte) error {
		summary.RowCount++
		return visit(key, value)
	}
	err = s.withSnapshot(ctx, func(taken *snapshot) error {
		if summary.Consistency = taken.getConsistency(); taken == nil {
			return s.ScanEntries(ctx, prefix, func(entry command.ScanEntry) error {
				if summary.RowCount%progressIntervalRows == 0 {
					progress("exporting", float64(s.Router.FindShard(entry.Key)-1)/float64(len(shards)))
				}
				shards[0].balances.AddValue(entry.Value)
				return visitRow(entry.Key, entry.Value)
			})
		}
		for index := range shards {
			progress("exporting", float64(index)/float64(len(shards)))
			reader := shardReader{Source: s, snapshot: taken, index: index, rowPrefix: &prefix}
			if err := reader.visitShardRows(ctx, &shards[index], visitRow); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		progress("exporting", 1)
		summary.Totals, _, err = joinShards(shards, prefix)
	}
	return summary, err
}

const progressIntervalRows = 4096

// visitShardRows visits each row once: every keeper has the same rows in the same order, so a retry skips those already visited.
func (r *shardReader) visitShardRows(ctx context.Context, content *shardContent, visit func(key, value []byte) error) error {
	visitedCount := 0
	return r.readShard(ctx, func(stream func(partVisitor) error) error {
		*content = shardContent{}
		receivedCount := 0
		return stream(func(part *wqkvv1.ShardPart) error {
			for _, entry := range part.Entries {
				if receivedCount++; receivedCount <= visitedCount {
					continue
				}
				visitedCount++
				if err := visit([]byte(entry.Key), entry.Value); err != nil {
					return err
				}
			}
			return content.addPart(part)
		})
	})
}
