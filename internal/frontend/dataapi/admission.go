package dataapi

import (
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/core/quorum"
)

// multiKeyShard is the shard for which BatchGet and Scan are counted. It has no user's key.
const multiKeyShard = quorum.SystemShard

func (s *Service) getShardCounter(shard quorum.ShardID) *atomic.Int64 {
	return &s.pendingByShard[int(shard)%len(s.pendingByShard)]
}

// computeShardReserve divides a quarter of MaxPendingRequests among the shards, rounded up.
func (s *Service) computeShardReserve() int64 {
	clusterMap := s.config.Router.GetMap()
	if clusterMap == nil {
		return 0
	}
	divisor := 4 * min(len(clusterMap.Shards), len(s.pendingByShard))
	return int64((s.config.MaxPendingRequests + divisor - 1) / divisor)
}

// beginRequest admits a request, which endRequest must end. Every shard has a reserve beyond MaxPendingRequests,
// because the requests that wait for one shard without a quorum would otherwise block all others.
func (s *Service) beginRequest(methodName string, shard quorum.ShardID) *connect.Error {
	totalCount, shardCount := s.pendingCount.Add(1), s.getShardCounter(shard).Add(1)
	if limit := s.config.MaxPendingRequests; totalCount > int64(limit) && shardCount > s.computeShardReserve() {
		err := newOverloadError("%d requests are in flight", limit)
		s.endRequest(methodName, shard, time.Now(), err)
		return err
	}
	return nil
}

func (s *Service) endRequest(methodName string, shard quorum.ShardID, startTime time.Time, err *connect.Error) {
	s.pendingCount.Add(-1)
	s.getShardCounter(shard).Add(-1)
	s.observeCall(methodName, startTime, err)
}
