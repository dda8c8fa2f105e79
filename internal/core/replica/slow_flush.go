package replica

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// slowFlushLatency is the latency from which the flushes of an election take longer than quorum rule C.
const slowFlushLatency = RoundTimeout / 2

// getSilentFlushLatency predicts the flush latency from which quorum rule C proceeds without a member, or returns 0 if it may need every voter.
func (r *Replica) getSilentFlushLatency() time.Duration {
	if r.env.RecoveryTimeout == 0 {
		return 0
	}
	var latest quorum.Replies
	for index := range r.members.peers {
		latest.Add(index, r.getLatestFlags(index))
	}
	r.completeReplies(&latest, getLastBootID)
	// A member that is Waiting may not have replied since its restart, and is presumed to be verified.
	latest.Verified, latest.Waiting = latest.Verified|latest.Waiting, 0
	for _, latency := range [...]time.Duration{slowFlushLatency, RoundTimeout} {
		if latest.Recovering != 0 && r.hasQuorumWithoutSlowFlushes(latest, latency) {
			return latency
		}
	}
	if latest.Recovering&^latest.Verified|latest.Lost != 0 {
		return 0
	}
	return r.env.RecoveryTimeout + 4*RoundTimeout
}

// hasQuorumWithoutSlowFlushes presumes that the peers whose flushes take latency or longer send only unflushed replies.
func (r *Replica) hasQuorumWithoutSlowFlushes(replies quorum.Replies, latency time.Duration) bool {
	for index := range r.members.peers {
		member := &r.members.peers[index]
		if health := r.env.Node.GetHealth(member.node); health.Down {
			replies.Silent = replies.Silent.With(index)
		} else if health.Flush >= latency {
			if member.silence.unflushedReplyAt == 0 {
				return false // it is this replica, or may run a version that sends none
			}
			if replies.Silent = replies.Silent.With(index); latency >= RoundTimeout {
				replies.Observed = replies.Observed.With(index)
			}
		}
	}
	replies.Accepted &^= replies.Silent
	replies.Volatile = r.selectKnownCurrent(replies.Observed)
	return r.members.voters.HasQuorum(quorum.Write, replies)
}
