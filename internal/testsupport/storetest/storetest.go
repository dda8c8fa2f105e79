// Package storetest drives the stores of a cluster's data shards without replication, for tests of what reads their views.
package storetest

import (
	"fmt"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/quorum"
)

// Cluster does what the shards' leaders would. Stores[i] is shard i+1.
type Cluster struct {
	Stores []*kv.Store
	index  uint64
}

// NewCluster returns shardCount empty shards whose transfers carry proofs.
func NewCluster(shardCount int) *Cluster {
	c := &Cluster{}
	for index := range shardCount {
		c.Stores = append(c.Stores, kv.NewStore())
		c.ApplyToShard(quorum.ShardID(index+1), command.StampArguments{UnixMs: 1}.BuildCommand())
	}
	return c
}

// FindShard returns the shard of key.
func (c *Cluster) FindShard(key []byte) quorum.ShardID {
	return command.FindDataShard(command.HashKey(key), len(c.Stores))
}

// FindKey returns a key of shard that starts with prefix.
func (c *Cluster) FindKey(shard quorum.ShardID, prefix string) string {
	for suffix := 0; ; suffix++ {
		if key := fmt.Sprint(prefix, suffix); c.FindShard([]byte(key)) == shard {
			return key
		}
	}
}

// ApplyToShard applies request as the next entry of shard.
func (c *Cluster) ApplyToShard(shard quorum.ShardID, request command.Command) (result command.Result) {
	c.index++
	request.ShardCount = uint32(len(c.Stores))
	c.Stores[shard-1].Apply(c.index, request.AppendTo(nil), command.HashKey(request.Key), &result)
	return result
}

// ApplyWrite applies request to the shard of its key, with idempotencyKey or, if that is empty, a new one.
func (c *Cluster) ApplyWrite(idempotencyKey string, request command.Command) command.Result {
	if idempotencyKey == "" {
		idempotencyKey = fmt.Sprint("write ", c.index)
	}
	if err := request.SetIdempotencyKey(idempotencyKey); err != nil {
		panic(err)
	}
	return c.ApplyToShard(c.FindShard(request.Key), request)
}

// PutValue overwrites key.
func (c *Cluster) PutValue(key, value string) {
	c.ApplyWrite("", command.Command{
		Kind: command.Put, Key: []byte(key), Value: []byte(value),
		Condition: command.Condition{Overwrite: true},
	})
}

// DebitTransfer begins a transfer, and returns it, or nil if the source has rejected it.
func (c *Cluster) DebitTransfer(idempotencyKey, from, to string, amount int64) *payment.Transfer {
	result := c.ApplyWrite(idempotencyKey, command.Command{
		Kind: command.Transfer, Key: []byte(from),
		Transfer: command.TransferArguments{Destination: []byte(to), Amount: amount},
	})
	if result.Refusal != command.RefusalTransferPending {
		return nil
	}
	pending, _ := c.Stores[c.FindShard([]byte(from))-1].GetPayments().GetPendingTransfer()
	return pending
}

// CreditTransfer makes the destination answer sent, which stays unsettled.
func (c *Cluster) CreditTransfer(sent *payment.Transfer) command.Result {
	source := c.FindShard(sent.From)
	floor, _ := c.Stores[source-1].GetPayments().GetOutbox(sent.Destination)
	return c.ApplyToShard(sent.Destination, sent.BuildCredit(source, floor))
}

// FinishTransfer credits sent, and then settles or refunds it.
func (c *Cluster) FinishTransfer(sent *payment.Transfer) {
	delivery := command.Delivery{Peer: sent.Destination, Sequence: sent.Sequence, Reason: c.CreditTransfer(sent).Reason}
	entry := command.Command{Kind: command.Settle, Value: command.AppendSettlement(nil, delivery)}
	if delivery.Reason != command.ReasonNone {
		entry = command.RefundArguments{Delivery: delivery}.BuildCommand(sent.From)
	}
	c.ApplyToShard(c.FindShard(sent.From), entry)
}
