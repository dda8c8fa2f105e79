package shard

import (
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/payment"
)

// Retention is what the cluster map says about forgetting idempotency keys.
type Retention struct {
	// Duration is idempotency_retention, or 0 until the node has a map.
	Duration          time.Duration
	RequiresFirstSend bool
}

// ClusterTime is one reading of the nodes' wall clocks.
type ClusterTime struct {
	// WallTime is by the clocks that answer, whether or not they agree.
	payment.WallTime
	// AgreedMs is the time of the fastest clock that last agreed, or 0 if the clocks do not agree.
	// It ignores a jump of all clocks for as long as request expiry does.
	AgreedMs int64
	// IsSettled means that the clocks agree, and that AgreedMs ignores no jump forward.
	IsSettled bool
	// ChangeEarliestMs and ChangeLatestMs bound the time of a change. While only a minority answers, all of whose
	// clocks may be wrong, they also include the bounds from when most nodes answered.
	ChangeEarliestMs, ChangeLatestMs int64
}

// getRetentionMs returns the retention that an Advance applies now, or 0 until the node has a map. An expiry records
// for good up to which wall time keys are forgotten, so nothing expires while that time is in doubt.
func (s *Shard) getRetentionMs() int64 {
	retention := s.getRetention()
	if retention.Duration != 0 && (!s.env.Host.ReadWallTime().IsSettled || s.acceptsUndatedWrites(retention)) {
		return outcome.UnlimitedRetentionMs
	}
	return retention.Duration.Milliseconds()
}

// acceptsUndatedWrites stops the expiry, after which the resend of a write without first_sent_at would look new.
// Below protocol version 5 no write has that field, and the outcomes are in memory.
func (s *Shard) acceptsUndatedWrites(retention Retention) bool {
	return !retention.RequiresFirstSend && s.getVersion() >= protocol.Version5 && !s.machine.getOutcomes().RefusesUndatedWrites()
}
