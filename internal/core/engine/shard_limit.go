package engine

// A node at its memory or disk limit refuses new data for all its shards, and one shard can take it there: that of a
// merchant. So a node that is nearly full names its oversized shards in its frames, and their leaders refuse new data
// first. The other shards keep the remaining room. journal/disk-limit-and-forecast.md has the alternatives.

import (
	"encoding/binary"
	"math"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// A shard's excess is its size beyond oversizeFactor times the median of the node's data shards.
	oversizeFactor = 2
	// A shard is oversized once the free space is less than its excess divided by these. The margin is larger for
	// memory, because only a garbage collection measures it, and the heap can grow by a fifth between two.
	memoryMarginDivisor = 2
	diskMarginDivisor   = 8
	// mergeSpaceFactor is how often a merge's output lowers the free space while it is listed beside its inputs:
	// once on the disk, and once by raising the disk limit.
	mergeSpaceFactor = 2
	// marginHysteresisDivisor enlarges the margin of a shard that is oversized already.
	marginHysteresisDivisor = 4
	// maxOversizedShards bounds the list in a frame. With more, the node is simply full.
	maxOversizedShards = 16
)

// FreeSpace is the data that a node can add before it refuses new data.
type FreeSpace struct {
	MemoryBytes, DiskBytes int64
	// ReserveGrowthBytes is how far further archive files can raise the disk limit, which they do byte for byte.
	ReserveGrowthBytes int64
	// ListedBytes is the DiskUsage.ArchiveBytes from which the host has computed DiskBytes and ReserveGrowthBytes.
	ListedBytes int64
	// TransientBytes bounds the disk space that a merge, a checkpoint and the log take for a while, beyond a shard's size.
	TransientBytes int64
}

type shardLimits struct {
	// freeSpace is valid once isMeasured.
	freeSpace  FreeSpace
	isMeasured bool
	// archiveRoomBytes is the size of the archives that the node can still take, as of that measurement.
	archiveRoomBytes int64
	// oversized lists the shards that this node has no more room for.
	oversized []quorum.ShardID
	// named lists the shards that this node or a peer found oversized at the last update.
	named []quorum.ShardID
}

// SetFreeSpace reports a measurement. It takes effect within maintenanceInterval.
func (e *Engine) SetFreeSpace(space FreeSpace) {
	e.shardLimits.freeSpace = space
	e.shardLimits.isMeasured = true
	e.env.Files.SetFreeDiskBytes(space.DiskBytes)
	// The replicas that have joined since the host's sample will raise the disk limit too.
	pendingGrowthBytes := min(max(e.env.Files.GetListedBytes()-space.ListedBytes, 0), space.ReserveGrowthBytes)
	roomBytes := max(e.env.Files.MeasureRoomBytes()-pendingGrowthBytes, 0)
	e.shardLimits.archiveRoomBytes = max(roomBytes/2, roomBytes-(space.ReserveGrowthBytes-pendingGrowthBytes))
}

func (l *shardLimits) getArchiveRoom() (roomBytes uint64) {
	if !l.isMeasured {
		return math.MaxInt64
	}
	return uint64(l.archiveRoomBytes)
}

// reserveArchiveRoom counts the files of a new replica until the next measurement does.
func (l *shardLimits) reserveArchiveRoom(archiveBytes int64) {
	l.archiveRoomBytes = max(l.archiveRoomBytes-archiveBytes, 0)
}

func (e *Engine) updateShardLimits() {
	limits := &e.shardLimits
	if limits.isMeasured {
		byMemory := e.findOversizedShards(limits.freeSpace.MemoryBytes, memoryMarginDivisor, 0, (*hostedShard).EstimateDataBytes)
		byDisk := e.findOversizedShards(limits.freeSpace.DiskBytes, diskMarginDivisor, limits.freeSpace.TransientBytes, (*hostedShard).estimateDiskBytes)
		oversized := mergeShardLists(byMemory, byDisk)
		limits.oversized = oversized[:min(len(oversized), maxOversizedShards)]
	}
	previous := limits.named
	limits.named = limits.oversized
	for _, known := range e.peerList {
		limits.named = mergeShardLists(limits.named, known.oversizedShards)
	}
	for _, id := range mergeShardLists(previous, limits.named) {
		hosted := e.findShard(id)
		if hosted != nil {
			hosted.SetOversizedMembers(func(node quorum.NodeID) bool { return e.isOversizedOn(node, id) })
		}
	}
}

// findOversizedShards adds mergeSpaceFactor times a shard's excess to its margin, up to transientBytes. On a small disk, the next
// merge or checkpoint of a stopped shard would otherwise take the room that was kept for the others.
func (e *Engine) findOversizedShards(freeBytes, marginDivisor, transientBytes int64, measureBytes func(*hostedShard) int64) (oversized []quorum.ShardID) {
	// This spares a node with room the sorting.
	isLarge := func(hosted *hostedShard) bool { return measureBytes(hosted) > freeBytes/(mergeSpaceFactor+1) }
	if !slices.ContainsFunc(e.shardList, isLarge) {
		return nil
	}
	dataShards := slices.DeleteFunc(slices.Clone(e.shardList), func(hosted *hostedShard) bool {
		return !hosted.HasData() || hosted.GetShard() == quorum.SystemShard
	})
	var sizes []int64
	for _, hosted := range dataShards {
		sizes = append(sizes, measureBytes(hosted))
	}
	slices.Sort(sizes)
	for _, hosted := range dataShards {
		excessBytes := measureBytes(hosted) - oversizeFactor*sizes[(len(sizes)-1)/2]
		marginBytes := excessBytes/marginDivisor + min(mergeSpaceFactor*excessBytes, transientBytes)
		if slices.Contains(e.shardLimits.oversized, hosted.GetShard()) {
			marginBytes += marginBytes / marginHysteresisDivisor
		}
		if max(freeBytes, 0) < marginBytes {
			oversized = append(oversized, hosted.GetShard())
		}
	}
	return oversized
}

func (e *Engine) isOversizedOn(node quorum.NodeID, id quorum.ShardID) bool {
	if node == e.self {
		return slices.Contains(e.shardLimits.oversized, id)
	}
	known := e.findPeer(node)
	return known != nil && slices.Contains(known.oversizedShards, id)
}

// mergeShardLists returns the ascending union in new memory, or nil if it is empty.
func mergeShardLists(first, second []quorum.ShardID) []quorum.ShardID {
	merged := slices.Concat(first, second)
	slices.Sort(merged)
	return slices.Compact(merged)
}

func appendShardList(dst []byte, shards []quorum.ShardID) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(shards)))
	for _, id := range shards {
		dst = binary.AppendUvarint(dst, uint64(id))
	}
	return dst
}

func readShardList(reader *codec.Reader) (shards []quorum.ShardID) {
	for range reader.Count(maxOversizedShards) {
		shards = append(shards, quorum.ShardID(reader.Count(placement.MaxShardCount)))
	}
	return shards
}
