package kv

import (
	"fmt"

	"bunting.example/wqkv/internal/codec"
	"bunting.example/wqkv/internal/quorum"
)

// ShardTransit is what one shard knows of the transfers in a snapshot. It stays encoded, because a
// cluster has a link for each pair of shards.
type ShardTransit struct {
	// Links is a run of Link.AppendTo, and Transfers one of Transfer.AppendTo.
	Links, Transfers []byte
}

// JoinTransfers returns the record of each unsettled transfer in the snapshots of all data shards,
// where shards[i] is shard i+1. Whether its money is still in transit is known only to its destination.
// It fails if it finds that the snapshots do not conserve money.
func JoinTransfers(shards []ShardTransit) (records []Record, err error) {
	type linkID struct{ source, destination quorum.ShardID }
	unsettled := map[linkID][]*Transfer{}
	// The totals of a source's outboxes and of their inboxes show a credit without its debit, and a settlement without its credit.
	type sequenceTotals struct{ settled, arrived, debited uint64 }
	totals := make([]sequenceTotals, len(shards)+1)
	for index := range shards {
		reader := codec.NewReader(shards[index].Transfers)
		for reader.Len() > 0 {
			transfer := ReadTransfer(&reader)
			id := linkID{quorum.ShardID(index + 1), transfer.Destination}
			unsettled[id] = append(unsettled[id], transfer)
		}
		if err := reader.Err(); err != nil {
			return nil, fmt.Errorf("the transfers of shard %d: %w", index+1, err)
		}
	}
	for index := range shards {
		shard := quorum.ShardID(index + 1)
		for reader := codec.NewReader(shards[index].Links); reader.Len() > 0; {
			link := ReadLink(&reader)
			if reader.Err() != nil || int(link.Peer) > len(shards) {
				return nil, fmt.Errorf("the links of shard %d: %w", shard, codec.ErrMalformed)
			}
			totals[shard].settled, totals[shard].debited = totals[shard].settled+link.OutboxFloor, totals[shard].debited+link.OutboxNext
			totals[link.Peer].arrived += link.InboxNext
			for _, transfer := range unsettled[linkID{link.Peer, shard}] {
				if transfer.Sequence < link.InboxFloor {
					return nil, fmt.Errorf("shard %d was copied before it settled a transfer whose result shard %d has forgotten", link.Peer, shard)
				}
				records = append(records, transfer.BuildRecord(link.IsCredited(transfer.Sequence)))
			}
			delete(unsettled, linkID{link.Peer, shard})
		}
	}
	for shard, total := range totals {
		if total.arrived < total.settled || total.arrived > total.debited {
			return nil, fmt.Errorf("shard %d has debited %d transfers and settled %d, but its destinations were copied with %d", shard, total.debited, total.settled, total.arrived)
		}
	}
	// No credit has ever arrived on the remaining links. The loop is ordered so that the result is.
	for index := range shards {
		for reader := codec.NewReader(shards[index].Transfers); reader.Len() > 0; {
			if transfer := ReadTransfer(&reader); unsettled[linkID{quorum.ShardID(index + 1), transfer.Destination}] != nil {
				records = append(records, transfer.BuildRecord(false))
			}
		}
	}
	return records, nil
}
