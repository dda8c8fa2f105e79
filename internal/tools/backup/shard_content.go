package backup

import (
	"bytes"
	"cmp"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/feedcursor"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/tools/bulk"
)

// shardContent is what remains in memory of one shard after its parts have been passed on.
type shardContent struct {
	money moneyTally
	// busyAssets has the asset of each account with holds or payments in progress, by key. Any other key with those is plain.
	busyAssets map[string]string
	// paymentRecords are the postings and the decisions.
	paymentRecords []kv.Record
	hasLedgerState bool
	transit        payment.ShardTransit
	writtenOff     []*wqkvv1.InDoubtTransfer
	encodedCatalog []byte
	// history is nil if the shard's is off.
	history *wqkvv1.ShardHistory
}

func (c *shardContent) addPart(part *wqkvv1.ShardPart) error {
	for _, entry := range part.Entries {
		c.money.getAmounts(plainAsset).balances.AddValue(entry.Value)
	}
	c.encodedCatalog = append(c.encodedCatalog, part.ArchiveCatalog...)
	c.hasLedgerState = c.hasLedgerState || part.HasLedgerState
	c.history = cmp.Or(c.history, part.History)
	c.writtenOff = append(c.writtenOff, part.WrittenOff...)
	implied := payment.ImpliedLinks{Floor: part.ImpliedLinkFloor, ShardCount: quorum.ShardID(part.ImpliedLinkCount)}
	if err := c.transit.AppendPart(payment.ShardTransit{Links: part.Links, Implied: implied, Transfers: part.Transfers, Proofs: part.LinkProofs, Suspensions: part.Suspensions}); err != nil {
		return err
	}
	return visitRecords(part.Records, c.addRecord)
}

func (c *shardContent) addRecord(record kv.Record) error {
	c.money.getAmounts(plainAsset).held.AddAmount(record.Amount)
	key, account, isAccount := record.GetAccount()
	switch {
	case isAccount:
		c.money.moveToAccount(account)
		if account.HeldAmount != 0 || account.PendingCount != 0 {
			if c.busyAssets == nil {
				c.busyAssets = map[string]string{}
			}
			c.busyAssets[string(key)] = account.Asset
		}
	case record.IsLedger():
		record.Encoded = bytes.Clone(record.Encoded) // it would keep its part in memory
		record.From = nil
		c.paymentRecords = append(c.paymentRecords, record)
	}
	return nil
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

// joinedShards is what only all data shards together show.
type joinedShards struct {
	totals *Totals
	// transfers are the records of the links' unsettled transfers.
	transfers []kv.Record
	// transitByKey has the amounts of Totals.InTransit: that of a link under its source, and any other under the key that awaits it.
	transitByKey bulk.Sums
}

// joinShards counts only the amounts of keys that start with prefix. It also has a result with a payment.UnmatchedLinksError.
func joinShards(shards []shardContent, prefix, defaultAsset string) (joined joinedShards, err error) {
	var money moneyTally
	var payments kv.PaymentJoin
	transits := make([]payment.ShardTransit, len(shards))
	for index := range shards {
		money.addTally(&shards[index].money)
		transits[index] = shards[index].transit
		for _, record := range shards[index].paymentRecords {
			payments.AddRecord(record)
		}
	}
	joined.transitByKey = bulk.Sums{}
	addTransit := func(key []byte, asset string, amount int64) {
		if amount != 0 && bytes.HasPrefix(key, []byte(prefix)) {
			joined.transitByKey.AddAmount(string(key), amount)
			money.getAmounts(asset).inTransit.AddAmount(amount)
		}
	}
	joined.transfers, err = kv.JoinTransfers(transits)
	for _, record := range joined.transfers {
		addTransit(record.From, plainAsset, record.Amount)
	}
	for key, amount := range payments.IterateTransit {
		owner := &shards[command.FindDataShard(command.HashKey(key), len(shards))-1]
		addTransit(key, owner.busyAssets[string(key)], amount)
	}
	joined.totals = money.buildTotals(defaultAsset)
	return joined, err
}
