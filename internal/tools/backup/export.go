package backup

import (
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
	RowCount int64 `json:"rows"`
	// AccountCount of the rows are accounts.
	AccountCount int64       `json:"accounts,omitempty"`
	Consistency  Consistency `json:"consistency"`
	// Cursor is that of the feed after the rows. It is empty while history is off.
	Cursor string `json:"cursor,omitempty"`
	*Totals
	// heldByKey has the amounts of Totals.Held and Totals.InTransit by key.
	heldByKey bulk.Sums
}

// RowVisitor must not retain its arguments. Its calls never overlap.
type RowVisitor = func(key, value []byte) error

// VisitRows calls visit with each key that starts with prefix, in hash order.
func (s *Source) VisitRows(ctx context.Context, prefix string, progress bulk.Progress, visit RowVisitor) (ExportSummary, error) {
	return s.VisitRowsAndAccounts(ctx, prefix, progress, visit, func(_, _ []byte) error { return nil })
}

// VisitRowsAndAccounts also calls visitAccount with each account, in hash order and some time after its row. The value is an encoded command.Account.
func (s *Source) VisitRowsAndAccounts(ctx context.Context, prefix string, progress bulk.Progress, visit, visitAccount RowVisitor) (ExportSummary, error) {
	summary := ExportSummary{heldByKey: bulk.Sums{}}
	shards := make([]shardContent, s.Router.GetMap().CountDataShards())
	visitRow := func(key, value []byte) error {
		summary.RowCount++
		return visit(key, value)
	}
	visitRecord := func(record kv.Record) error {
		if record.Amount != 0 {
			summary.heldByKey.AddAmount(string(record.From), record.Amount)
		}
		key, account, isAccount := record.GetAccount()
		if !isAccount {
			return nil
		}
		summary.AccountCount++
		return visitAccount(key, account.AppendTo(nil))
	}
	err := s.withSnapshot(ctx, func(taken *snapshot) error {
		summary.Consistency = taken.getConsistency()
		progress("exporting", 0)
		order := newShardOrder(len(shards))
		// A shard that waits for its predecessors stalls its stream, so large ones are read one at a time.
		return s.newShardWindow(1).runReads(ctx, len(shards), func(ctx context.Context, index int) (int, error) {
			reader := shardReader{Source: s, snapshot: taken, index: index, rowPrefix: &prefix}
			records, err := reader.visitShardRows(ctx, order, &shards[index], visitRow)
			if err != nil {
				return 0, err
			}
			for _, record := range records {
				if err := visitRecord(record); err != nil {
					return 0, err
				}
			}
			progress("exporting", float64(index+1)/float64(len(shards)))
			order.finishShard(index)
			return reader.sizeBytes, nil
		})
	})
	if err != nil {
		return summary, err
	}
	summary.Cursor = formatCursor(s.getMap(), shards)
	joined, err := joinShards(shards, prefix, s.getMap().DefaultAsset)
	summary.Totals = joined.totals
	summary.heldByKey.AddSums(joined.transitByKey)
	if _, ok := errors.AsType[*payment.UnmatchedLinksError](err); ok && s.NoSnapshot {
		return summary, nil // shards that are read at different times need not agree
	}
	return summary, err
}

// shardOrder serializes the output of concurrent reads. Element i is closed once all shards before index i have finished.
type shardOrder []chan struct{}

func newShardOrder(shardCount int) shardOrder {
	order := make(shardOrder, shardCount+1)
	for index := range order {
		order[index] = make(chan struct{})
	}
	close(order[0])
	return order
}

func (o shardOrder) waitForPredecessors(ctx context.Context, index int) error {
	select {
	case <-o[index]:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// finishShard must follow waitForPredecessors.
func (o shardOrder) finishShard(index int) { close(o[index+1]) }

// visitShardRows visits each row once, and returns the shard's records. A stream has at least one part, so it succeeds only after the shard's predecessors.
func (r *shardReader) visitShardRows(ctx context.Context, order shardOrder, content *shardContent, visit RowVisitor) (records []kv.Record, err error) {
	var cursor rowCursor
	err = r.readShard(ctx, func(stream func(partVisitor) error) error {
		// Without a snapshot a retry reads a later state, and the feed must also cover the rows of the first.
		*content = shardContent{history: content.history}
		records = nil
		return stream(func(part *wqkvv1.ShardPart) error {
			if err := order.waitForPredecessors(ctx, r.index); err != nil {
				return err
			}
			for _, entry := range part.Entries {
				if !cursor.advanceTo(entry.Key) {
					continue
				}
				if err := visit([]byte(entry.Key), entry.Value); err != nil {
					return err
				}
			}
			return errors.Join(content.addPart(part), visitRecords(part.Records, func(record kv.Record) error {
				records = append(records, record)
				return nil
			}))
		})
	})
	return records, err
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
