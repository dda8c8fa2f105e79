package engine

import (
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

// lookupHost implements lookup.Host without adding its methods to the Engine's API. A peer's request can name
// any shard, and reaches only NoteDamage.
type lookupHost Engine

func (h *lookupHost) GetTime() time.Duration { return h.now.Monotonic }

func (h *lookupHost) StartArchiveJob(job *filesync.Job) { h.host.StartArchiveJob(job) }

func (h *lookupHost) FetchArchiveFile(fetch *filesync.Fetch) { h.host.FetchArchiveFile(fetch) }

func (h *lookupHost) Send(to quorum.NodeID, message *replica.Message) {
	(*Engine)(h).queueMessage(to, message)
}

func (h *lookupHost) GetHealth(node quorum.NodeID) shardpolicy.Health {
	return (*replicaHost)(h).GetHealth(node)
}

func (h *lookupHost) ListMembers(id quorum.ShardID) []quorum.NodeID {
	return h.shardsByID[id].ListMembers()
}

func (h *lookupHost) GetFilterShareBytes(id quorum.ShardID) int64 {
	return h.shardsByID[id].GetFiles().GetFilterShareBytes()
}

func (h *lookupHost) HasFile(key archive.Key) bool {
	return h.shardsByID[key.Shard].GetFiles().HasFile(key.Name)
}

func (h *lookupHost) MayBeLost(key archive.Key) bool {
	return h.shardsByID[key.Shard].GetFiles().MayBeLost(key.Name)
}

func (h *lookupHost) NoteDamage(key archive.Key) { (*Engine)(h).NoteDamagedArchiveFile(key) }

func (h *lookupHost) MarkDirty(id quorum.ShardID) { (*Engine)(h).markShardDirty(id) }
