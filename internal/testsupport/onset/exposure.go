package onset

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
)

// The floor allows a shard without a fast quorum two slow hops, for an election and a commit, and three if a replica must move.
// A slow leader that still answers saves one of the two, so a result can be below it.
const (
	detectionTime   = 50 * time.Millisecond
	blockedDuration = detectionTime + 2*Delay
	moveDuration    = detectionTime + 3*Delay
)

// Exposure describes the data shards' initial tables beside a set of slow nodes.
type Exposure struct {
	// BlockedShare of the shards have no fast write quorum. It includes MoveShare, which have too few fast members for any table.
	BlockedShare, MoveShare float64
}

// MeasureExposure classifies the data shards of clusterMap.
func MeasureExposure(clusterMap *placement.Map, slowNodes []quorum.NodeID) (exposure Exposure) {
	shardShare := 1 / float64(len(clusterMap.Shards)-1)
	for id := 1; id < len(clusterMap.Shards); id++ {
		table := planner.BuildInitialTable(clusterMap, quorum.ShardID(id))
		var fastVotes, fastCount int
		for _, member := range table.Members {
			if !slices.Contains(slowNodes, member.Node) {
				fastVotes += member.Votes
				fastCount++
			}
		}
		if fastVotes < table.WriteThreshold {
			exposure.BlockedShare += shardShare
		}
		if fastCount < planner.CountWriteCopies(table) {
			exposure.MoveShare += shardShare
		}
	}
	return exposure
}

// ComputeFloor returns the lowest p99.9 of writes that arrive evenly on all shards during WindowSeconds, or 0 if fewer than 0.1% must wait.
func (e Exposure) ComputeFloor() time.Duration {
	for floor := moveDuration; floor > 0; floor -= time.Millisecond {
		lateSeconds := (e.BlockedShare-e.MoveShare)*max(blockedDuration-floor, 0).Seconds() + e.MoveShare*(moveDuration-floor).Seconds()
		if lateSeconds >= 0.001*WindowSeconds {
			return floor
		}
	}
	return 0
}
