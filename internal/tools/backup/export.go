package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/tools/bulk"
)

// ExportSummary describes the rows that VisitRows passed on.
type ExportSummary struct {
	RowCount    int64       `json:"rows"`
	Consistency Consistency `json:"consistency"`
	// Cursor is that of the feed after the rows. It is empty while history is off.
	Cursor string `json:"cursor,omitempty"`
	*Totals
	// heldByKey has the amounts of Totals.Held and Totals.InTransit under the keys that they were debited from.
	heldByKey amountsByKey
}

// amountsByKey has no zero amounts.
type amountsByKey map[string]*bulk.Sum

func (a amountsByKey) addRecord(record kv.Record) {
	if record.Amount == 0 {
		return
	}
	if a[string(record.From)] == nil {
		a[string(record.From)] = &bulk.Sum{}
	}
	a[string(record.From)].AddAmount(record.Amount)
}

// VisitRows calls visit with each key that starts with prefix, in hash order.
func (s *Source) VisitRows(ctx context.Context, prefix string, progress bulk.Progress, visit func(key, value []byte) error) (ExportSummary, error) {
	summary := ExportSummary{heldByKey: amountsByKey{}}
	shards := make([]shardContent, s.Router.GetMap().CountDataShards())
	visitRow := func(key, value []byte) error {
		summary.RowCount++
		return visit(key, value)
	}
	err := s.withSnapshot(ctx, func(taken *snapshot) error {
		summary.Consistency = taken.getConsistency()
		for index := range shards {
			progress("exporting", float64(index)/float64(len(shards)))
			shards[index] = shardContent{}
			reader := shardReader{Source: s, snapshot: taken, index: index, rowPrefix: &prefix}
			holds, err := reader.visitShardRows(ctx, &shards[index], visitRow)
			if err != nil {
				return err
			}
			for _, hold := range holds {
				summary.heldByKey.addRecord(hold)
			}
		}
		return nil
	})
	if err != nil {
		return summary, err
	}
	progress("exporting", 1)
	summary.Cursor = formatCursor(s.getMap(), shards)
	totals, transfers, err := joinShards(shards, prefix)
	summary.Totals = totals
	for _, transfer := range transfers {
		if bytes.HasPrefix(transfer.From, []byte(prefix)) {
			summary.heldByKey.addRecord(transfer)
		}
	}
	if _, ok := errors.AsType[*payment.UnmatchedLinksError](err); ok && s.NoSnapshot {
		return summary, nil // shards that are read at different times need not agree
	}
	return summary, err
}

// visitShardRows visits each row once, and returns the shard's holds.
func (r *shardReader) visitShardRows(ctx context.Context, content *shardContent, visit func(key, value []byte) error) (holds []kv.Record, err error) {
	var cursor rowCursor
	err = r.readShard(ctx, func(stream func(partVisitor) error) error {
		// Without a snapshot a retry reads a later state, and the feed must also cover the rows of the first.
		*content = shardContent{history: content.history}
		holds = nil
		return stream(func(part *wqkvv1.ShardPart) error {
			for _, entry := range part.Entries {
				if !cursor.advanceTo(entry.Key) {
					continue
				}
				if err := visit([]byte(entry.Key), entry.Value); err != nil {
					return err
				}
			}
			return errors.Join(content.addPart(part), visitRecords(part.Records, func(hold kv.Record) error {
				holds = append(holds, hold)
				return nil
			}))
		})
	})
	return holds, err
}

// rowCursor lets a retry skip the rows that were visited. A count would not do: without a snapshot, the retry can have other rows.
type rowCursor struct {
	keyHash uint64
	// keys are the visited ones with keyHash.
	keys []string
}

// advanceTo reports whether key is new. An attempt must pass its keys in hash order.
func (c *rowCursor) advanceTo(key string) bool {
	keyHash := command.HashKey([]byte(key))
	if keyHash < c.keyHash || keyHash == c.keyHash && slices.Contains(c.keys, key) {
		return false
	}
	if keyHash > c.keyHash {
		c.keyHash = keyHash
		c.keys = c.keys[:0]
	}
	c.keys = append(c.keys, key)
	return true
}
