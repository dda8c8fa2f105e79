package backup

import (
	"context"
	"slices"
	"sync"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/tools/bulk"
)

// importHistory joins what the shards of a backup know of earlier imports. Any of them can have keys of a new
// shard, and a run concerns all shards anyway, so every new shard gets the whole of it.
type importHistory struct {
	mutex sync.Mutex
	// runIDs has at most command.MaxImportRuns elements. A shard with that many presumes that it has lost others.
	runIDs  []command.ImportRunID
	isKnown map[command.ImportRunID]bool
}

// addPart may be called concurrently.
func (h *importHistory) addPart(part *wqkvv1.ShardPart) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isKnown == nil {
		h.isKnown = map[command.ImportRunID]bool{}
	}
	for _, encoded := range part.ImportRuns {
		id := command.ImportRunID(encoded)
		if !h.isKnown[id] && len(h.runIDs) < command.MaxImportRuns {
			h.isKnown[id] = true
			h.runIDs = append(h.runIDs, id)
		}
	}
}

// restoreImportHistory does nothing below protocol version 5, whose backups have no history either.
func (b *Backup) restoreImportHistory(ctx context.Context, cluster bulk.Cluster) error {
	if !cluster.Router.GetMap().Supports(protocol.Version5) {
		return nil
	}
	history := command.ImportHistory{
		RunIDs:           b.imports.runIDs,
		HasAllTombstones: !slices.ContainsFunc(b.shards, func(shard verifiedShard) bool { return !shard.hasAllTombstones }),
	}
	step := b.buildStep(cluster, command.RestoreImports)
	step.Records = history.AppendTo(nil)
	_, err := cluster.RunOnDataShards(ctx, func(quorum.ShardID) *command.Command { return new(step.BuildCommand()) })
	return err
}
