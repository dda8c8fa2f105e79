package shard

import (
	"math"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
)

// unsettledRetentionFactor lengthens the retention while the cluster's time is not settled. An expiry is safe then, but
// that of an undated key stops all cancellations until the clocks agree, so a brief disagreement must expire nothing.
const unsettledRetentionFactor = 2

// getRetentionMs returns the retention that an Advance applies now, or 0 until the node has a map.
func (s *Shard) getRetentionMs() int64 {
	retention := s.env.Host.GetIdempotencyRetention()
	switch {
	case retention == 0 || s.env.Host.IsTimeSettled():
		return retention.Milliseconds()
	case s.getVersion() < protocol.Version5:
		// An expiry would record for good up to which wall time keys are forgotten: with a slow
		// clock Resolve would cancel applied writes, and with a fast one none at all.
		return time.Duration(math.MaxInt64).Milliseconds()
	}
	return unsettledRetentionFactor * retention.Milliseconds()
}

// getAdvanceUnixMs returns the wall time by which an Advance dates the keys that it expires, or 0 if none can be trusted.
func (s *Shard) getAdvanceUnixMs() int64 {
	if s.getVersion() >= protocol.Version5 && !s.env.Host.IsTimeSettled() {
		return 0
	}
	return s.env.Host.GetUnixMs()
}
