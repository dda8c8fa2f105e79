package replica

// Timeouts add multiples of the predicted write latency, which includes the age of a flush in flight. Unlimited,
// they would grow faster than a stall lasts, and never expire. The limit starts at RoundTimeout. It quadruples
// when it has proved too low, so that a quorum of very slow members still elects and commits.

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

const maxLatencyLimitRaises = 3

type latencyLimit struct {
	raiseCount int
	// isReached is true once a prediction has reached RoundTimeout, until updateLatencyLimit sees a lower one.
	isReached bool
	// attemptedTerm is the last term in which this replica campaigned or led while isReached, or 0.
	attemptedTerm uint64
}

func (l *latencyLimit) getDuration() time.Duration { return RoundTimeout << (2 * l.raiseCount) }

// raiseLatencyLimit has no effect unless the limit is what bounds the prediction.
func (r *Replica) raiseLatencyLimit() {
	if limit := &r.policy.latencyLimit; r.GetLatency(quorum.Write) >= limit.getDuration() && limit.raiseCount < maxLatencyLimitRaises {
		limit.raiseCount++
		r.policy.invalidate()
	}
}

// updateLatencyLimit raises the limit when a replica that lost a term wins another pre-vote: the slow members answer,
// which stalled ones would not. At the end of a stall it resets the limit,
// and shortens a campaign timer that was computed during the stall.
func (r *Replica) updateLatencyLimit() {
	limit, timer := &r.policy.latencyLimit, &r.election.campaignTimer
	if !limit.isReached {
		return
	}
	if latency := r.GetLatency(quorum.Write); latency < RoundTimeout {
		*limit = latencyLimit{}
		r.policy.invalidate()
		timer.reset(min(timer.expiresAt, r.env.Now+campaignStagger+4*latency+r.getCampaignDelay()))
	} else if r.role == candidate && !r.hasEarlyBallot() || r.IsLeader() {
		if r.role == candidate && limit.attemptedTerm != 0 && limit.attemptedTerm != r.state.Term {
			r.raiseLatencyLimit()
			timer.postponeTo(r.env.Now + 4*r.GetLatency(quorum.Write))
		}
		limit.attemptedTerm = r.state.Term
	}
}

// isBlockedByOverdueMembers reports that the leader's commits need an overdue member, while another leader's might not.
func (r *Replica) isBlockedByOverdueMembers() bool {
	policy, voters := r.getPolicy(), &r.members.voters
	if !policy.HasAlternativeLeader {
		return false // an election would need the same members
	}
	usable := policy.Receivers &^ policy.Overdue
	if r.members.selfIndex >= 0 && (policy.Overdue & voters.WithVotes()).Has(r.members.selfIndex) {
		// A leader is never silent to itself, so only quorum rule A commits without its flush.
		return !voters.HasQuorum(quorum.Write, r.predictReplies(usable))
	}
	return !r.canEverCommit(usable)
}
