package engine

// A tick visits only the active shards, so its cost does not depend on the number of idle ones.
//   - Every input activates its shard, and an event that concerns all shards activates all.
//   - An active shard gets at least one tick after its last input, and more until it reports that it is idle.
//   - A follower whose only inputs are a few appends skips ticks if the node has many active shards. It
//     then applies more entries at a time, and its tick loads about a hundred cache lines for all of them.
//   - A sweep gives a few other shards an input on each tick. It serves the work that has no deadline:
//     request expiry, unused buffers, a lower share of the log budget, a successor that has become faster.

import (
	"slices"

	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

const (
	// A sweep takes minSweepTicks, or longer if a tick would otherwise visit more than maxSweptShards.
	minSweepTicks  = int(maintenanceInterval / tickInterval)
	maxSweptShards = 16
	// A follower skips ticks for less than maxTickPeriod, and until it has received maxUntickedBytes of entries.
	// That is about 30 writes of a balance, which a successor applies in less time than its election takes.
	maxTickPeriod    = 8
	maxUntickedBytes = 2 << 10
)

// tickState is a shard's membership of activeShards.
type tickState struct {
	isActive, hasNewInput bool
	// canSkipTick is true if the shard was a steady follower after its last tick, and has had no input since but appends and read requests.
	canSkipTick bool
	// isTicked is true from a tick until the flush that follows it.
	isTicked bool
	// untickedBytes counts the entries that have arrived since the last tick.
	untickedBytes int
}

type tickSet struct {
	activeShards []*hostedShard
	tickCount    int
	// sweepIndex is the next position in shardList. sweepCredit counts in units of 1/minSweepTicks of a shard.
	sweepIndex, sweepCredit int
}

// markDirty follows an input to a shard.
func (e *Engine) markDirty(target *hostedShard) {
	e.activateShard(target)
	e.queueFlush(target)
}

// noteReplicationInput replaces markDirty after the inputs that Shard.NeedsFlush covers.
func (e *Engine) noteReplicationInput(target *hostedShard) {
	if target.isDirty || target.lackedFastQuorum || target.hasUnobservedLeader() || target.NeedsFlush() {
		e.markDirty(target)
	} else {
		e.noteRoutineInput(target)
	}
}

// activateShard asks for the next tick.
func (e *Engine) activateShard(target *hostedShard) {
	target.canSkipTick, target.isTicked = false, false
	e.noteRoutineInput(target)
}

func (e *Engine) noteRoutineInput(target *hostedShard) {
	target.hasNewInput = true
	if !target.isActive {
		target.isActive = true
		e.activeShards = append(e.activeShards, target)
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
	current.HasStaleEcho = next.HasStaleEcho
	current.Unsettled = next.Unsettled
	return current != next
}

func (e *Engine) tickShards() {
	e.sweepShards()
	e.tickCount++
	period := min(max(len(e.activeShards)/e.options.ShardsPerTick, 1), maxTickPeriod)
	due := e.scratch.dueShards[:0]
	for _, hosted := range e.activeShards {
		if !hosted.canSkipTick || hosted.untickedBytes >= maxUntickedBytes || (e.tickCount+int(hosted.id))%period == 0 {
			due = append(due, hosted)
		}
	}
	for group := range slices.Chunk(due, PrefetchGroupSize) {
		for _, hosted := range group {
			e.queuePrefetch(hosted.id, replica.LeaderAccess)
		}
		e.finishPrefetches()
		for _, hosted := range group {
			e.tickShard(hosted)
		}
	}
	e.scratch.dueShards = due
	e.activeShards = slices.DeleteFunc(e.activeShards, func(hosted *hostedShard) bool { return !hosted.isActive })
}

func (e *Engine) tickShard(hosted *hostedShard) {
	if !hosted.hasNewInput && hosted.IsIdle() {
		hosted.isActive = false
		return
	}
	if job := hosted.BeginApplyJob(); job != nil {
		e.host.StartApplyJob(job)
	}
	hosted.tickState = tickState{isActive: true, isTicked: true}
	hosted.Tick()
	e.counters.ShardTicks++
	e.queueFlush(hosted)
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
