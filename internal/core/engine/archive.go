package engine

import (
	"math"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
)

// CompleteArchiveJob reports the end of a StartArchiveJob.
func (e *Engine) CompleteArchiveJob(job *filesync.Job) {
	job.Finish()
	e.markShardDirty(job.Shard)
}

// CompleteArchiveFetch reports the end of a FetchArchiveFile.
func (e *Engine) CompleteArchiveFetch(fetch *filesync.Fetch, err error) {
	fetch.Finish(err)
	e.markShardDirty(fetch.Shard)
}

func (e *Engine) markShardDirty(id quorum.ShardID) {
	target := e.findShard(id)
	if target != nil {
		e.markDirty(target)
	}
}

// NoteDamagedArchiveFile makes the node verify a file, and fetch it again if it is damaged or missing.
// It ignores a file that the node has deleted.
func (e *Engine) NoteDamagedArchiveFile(key archive.Key) {
	hosted := e.findShard(key.Shard)
	if hosted != nil {
		hosted.GetFiles().NoteDamage(key.Name)
		e.markDirty(hosted)
	}
}

// archiveHost implements filesync.Host without adding its methods to the Engine's API.
type archiveHost Engine

func (h *archiveHost) StartArchiveJob(job *filesync.Job) { h.host.StartArchiveJob(job) }

func (h *archiveHost) FetchArchiveFile(fetch *filesync.Fetch) { h.host.FetchArchiveFile(fetch) }

func (h *archiveHost) OfferFilter(name archive.Name, filter archive.Filter) {
	h.env.Lookups.OfferFilter(name, filter)
}

func (h *archiveHost) GetBootID(node quorum.NodeID) uint64 {
	if node == h.self {
		return h.bootID
	}
	known := (*Engine)(h).findPeer(node)
	if known == nil {
		return 0
	}
	return known.bootID
}

func (h *archiveHost) WakeShard(id quorum.ShardID) *filesync.Shard {
	hosted := (*Engine)(h).findOrCreateShard(id)
	if hosted == nil {
		return nil
	}
	(*Engine)(h).activateShard(hosted)
	return hosted.GetFiles()
}

// GetArchiveRoom implements planner.ArchiveRooms.
func (h *archiveHost) GetArchiveRoom(node quorum.NodeID) (roomBytes uint64, isKnown bool) {
	if h.env.ProtocolVersion < protocol.Version6 {
		return math.MaxInt64, true
	}
	known := (*Engine)(h).findPeer(node)
	if known == nil {
		return 0, false
	}
	return known.archiveRoomBytes, known.hasArchiveRoom
}
