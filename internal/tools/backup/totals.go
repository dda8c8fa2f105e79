package backup

import (
	"bytes"
	"cmp"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/feedcursor"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/tools/bulk"
)

// Totals are the money in a snapshot, as decimal integers.
type Totals struct {
	// Balances is the sum of the values that are integers.
	Balances string `json:"balances"`
	Held     string `json:"held"`
	// InTransit is debited and not yet credited.
	InTransit string `json:"in_transit"`
	Sum       string `json:"sum"`
}

// shardContent is what remains in memory of one shard after its parts have been passed on.
type shardContent struct {
	balances, held bulk.Sum
	transit        payment.ShardTransit
	writtenOff     []*wqkvv1.InDoubtTransfer
	encodedCatalog []byte
	// history is nil if the shard's is off.
	history *wqkvv1.ShardHistory
}

func (c *shardContent) addPart(part *wqkvv1.ShardPart) error {
	for _, entry := range part.Entries {
		c.balances.AddValue(entry.Value)
	}
	c.encodedCatalog = append(c.encodedCatalog, part.ArchiveCatalog...)
	c.history = cmp.Or(c.history, part.History)
	c.writtenOff = append(c.writtenOff, part.WrittenOff...)
	if err := c.transit.AppendPart(payment.ShardTransit{Links: part.Links, Transfers: part.Transfers, Proofs: part.LinkProofs, Suspensions: part.Suspensions}); err != nil {
		return err
	}
	return visitRecords(part.Records, func(record kv.Record) error {
		c.held.AddAmount(record.Amount)
		return nil
	})
}

// formatCursor returns the cursor from which the feed continues shards, or "" unless all have history.
func formatCursor(clusterMap *placement.Map, shards []shardContent) string {
	points := make([]feedcursor.Point, len(shards))
	for index := range shards {
		if shards[index].history == nil {
			return ""
		}
		points[index] = feedcursor.Point{Position: shards[index].history.Position, Sum: shards[index].history.Sum}
	}
	return feedcursor.FormatSnapshot(clusterMap.ClusterID, points)
}

func visitRecords(encoded []byte, visit func(kv.Record) error) error {
	for len(encoded) > 0 {
		record, rest, err := kv.CutRecord(encoded)
		if err == nil {
			err = visit(record)
		}
		if err != nil {
			return err
		}
		encoded = rest
	}
	return nil
}

// joinShards returns the totals of all data shards and the records of their unsettled transfers.
// An amount in transit counts if the key that it was debited from starts with prefix.
func joinShards(shards []shardContent, prefix string) (*Totals, []kv.Record, error) {
	var balances, held, inTransit, sum bulk.Sum
	transits := make([]payment.ShardTransit, len(shards))
	for index := range shards {
		balances.AddSum(&shards[index].balances)
		held.AddSum(&shards[index].held)
		transits[index] = shards[index].transit
	}
	records, err := kv.JoinTransfers(transits)
	for _, record := range records {
		if bytes.HasPrefix(record.From, []byte(prefix)) {
			inTransit.AddAmount(record.Amount)
		}
	}
	for _, part := range []*bulk.Sum{&balances, &held, &inTransit} {
		sum.AddSum(part)
	}
	return &Totals{balances.String(), held.String(), inTransit.String(), sum.String()}, records, err
}
