package engine

// A tick visits only the active shards, so its cost does not depend on the number of idle ones.
//   - Every input activates its shard, and an event that concerns all shards activates all.
//   - An active shard gets at least one tick after its last input, and more until it reports that it is idle.
//   - A sweep gives a few other shards an input on each tick. It serves the work that has no deadline:
//     request expiry, unused buffers, a lower share of the log budget, a successor that has become faster.

import (
	"slices"

	"bunting.example/wqkv/internal/core/shardpolicy"
)

const (
	// A sweep takes minSweepTicks, or longer if a tick would otherwise visit more than maxSweptShards.
	minSweepTicks  = int(maintenanceInterval / tickInterval)
	maxSweptShards = 16
)

// tickState is a shard's membership of activeShards.
type tickState struct{ isActive, hasNewInput bool }

type tickSet struct {
	activeShards []*hostedShard
	// sweepIndex is the next position in shardList. sweepCredit counts in units of 1/minSweepTicks of a shard.
	sweepIndex, sweepCredit int
}

// markDirty follows every input to a shard.
func (e *Engine) markDirty(target *hostedShard) {
	e.activateShard(target)
	e.queueFlush(target)
}

func (e *Engine) activateShard(target *hostedShard) {
	if target.hasNewInput = true; !target.isActive {
		target.isActive, e.activeShards = true, append(e.activeShards, target)
	}
}

func (e *Engine) activateAllShards() {
	for _, hosted := range e.shardList {
		e.activateShard(hosted)
	}
}

// hasNewVerdict ignores the measurements and the fields that matter only to a shard with requests or a campaign.
func hasNewVerdict(current, next shardpolicy.Health) bool {
	current.RoundTrip, current.Flush = next.RoundTrip, next.Flush
	current.Rank, current.Stalled = next.Rank, next.Stalled
	current.HasFastPeers = next.HasFastPeers
	current.Unsettled = next.Unsettled
	return current != next
}

func (e *Engine) tickShards() {
	e.sweepShards()
	e.activeShards = slices.DeleteFunc(e.activeShards, func(hosted *hostedShard) bool {
		if !hosted.hasNewInput && hosted.IsIdle() {
			hosted.isActive = false
			return true
		}
		if job := hosted.BeginApplyJob(); job != nil {
			e.host.StartApplyJob(job)
		}
		hosted.hasNewInput = false
		hosted.Tick()
		e.counters.ShardTicks++
		e.queueFlush(hosted)
		return false
	})
}

func (e *Engine) sweepShards() {
	e.sweepCredit += min(len(e.shardList), maxSweptShards*minSweepTicks)
	for ; e.sweepCredit >= minSweepTicks; e.sweepCredit -= minSweepTicks {
		e.sweepIndex = (e.sweepIndex + 1) % len(e.shardList)
		swept := e.shardList[e.sweepIndex]
		e.expireOutcomes(swept)
		swept.ReleaseBuffers()
		e.activateShard(swept)
	}
}
