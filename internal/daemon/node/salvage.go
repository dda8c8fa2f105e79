package node

import (
	"context"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
)

// OpenSalvageView is OpenView with the effect of the log's entries through lastIndex, committed or not.
func (n *Node) OpenSalvageView(ctx context.Context, id quorum.ShardID, lastIndex uint64) (index uint64, view *kv.View, err error) {
	// An abandoned call would leave a view that nobody releases.
	salvage, err := queryLoop(context.WithoutCancel(ctx), n, func(e *engine.Engine) (shard.Salvage, error) { return e.BeginSalvage(id, lastIndex) })
	if err != nil {
		return 0, nil, err
	}
	return salvage.BuildView()
}
