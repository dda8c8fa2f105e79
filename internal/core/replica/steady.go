package replica

// A busy node has an input for most of its shards in every iteration, and each check of Flush loads another
// cache line of a shard. The functions here tell a driver, from a few adjacent fields, when it can omit those calls.

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// IsSteady reports that the replica takes part in no recovery, election, change of the table or read round of its own.
func (r *Replica) IsSteady() bool {
	return (r.role == follower || r.role == leader && r.leadership.handoverTarget == 0) &&
		!r.recovery.recovering && !r.IsHalted() && !r.HasUnappliedConfig() && !r.HasDeferredReplies() &&
		len(r.barriers.rounds) == 0 && !r.isCampaignDue() && r.takeover.poll.rpcID == 0 && r.takeover.request.from == 0
}

// NeedsFlush follows an Append, an AppendReply, a ReadRequest or the leader's own acknowledgement.
// It is false if neither Flush nor a leader's application has work.
func (r *Replica) NeedsFlush() bool {
	if !r.IsSteady() || r.barriers.openBarrier != 0 {
		return true
	}
	if !r.IsLeader() {
		return false
	}
	r.AdvanceCommit()
	return r.log.appliedIndex < r.log.commitIndex || r.disk.savedIndex < r.log.last.Index || r.leadership.hasFullWindow
}

// GetFastTickTime returns a time before which FastTick has no work, unless the replica has an input or Env.HealthEpoch changes.
func (r *Replica) GetFastTickTime() time.Duration {
	if !r.IsLeader() || !r.IsSteady() {
		return 0
	}
	return r.leadership.timedAt + r.getHedgeDelay(quorum.Write)
}

// CanSkipTick reports that Tick has only work without a deadline: saving the commit index and compacting the log.
func (r *Replica) CanSkipTick() bool {
	return r.role == follower && r.IsSteady() && r.leader != 0 && r.election.leaderCheckAt == 0 && !r.ownCatchUp.isActive() && !r.isLoading
}
