package replica

// Health reaches a replica only through this file, and decides only timing and whom to ask. What concerns
// the members is one value from the planner, the policy, which is cached until a verdict or a member changes.

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

type cachedPolicy struct {
	isValid     bool
	healthEpoch uint64
	// successorIndex is the member that this replica names while it leads, or -1.
	successorIndex int
	// sharedReadTargets is the result of selectSharedReadTargets.
	sharedReadTargets quorum.Set
	// latencyLimit outlives each refresh.
	latencyLimit latencyLimit
	shardpolicy.Policy
}

func (c *cachedPolicy) invalidate() { c.isValid = false }

// GetPolicy returns the shard's policy. It is valid until the next input.
func (r *Replica) GetPolicy() *shardpolicy.Policy { return &r.getPolicy().Policy }

func (r *Replica) getPolicy() *cachedPolicy {
	if !r.policy.isValid || r.policy.healthEpoch != r.env.HealthEpoch {
		r.refreshPolicy()
	}
	return &r.policy
}

func (r *Replica) refreshPolicy() {
	inputs := &r.env.policyInputs
	inputs.Shard, inputs.Voters, inputs.Table, inputs.SelfIndex = r.shard, &r.members.voters, r.members.getConfig().Table, r.members.selfIndex
	inputs.MaxDownLatency, inputs.PreferredLeader, inputs.Recovering = RoundTimeout, 0, 0
	inputs.MaxWriteLatency, inputs.SilentFlushLatency = r.policy.latencyLimit.getDuration(), r.getSilentFlushLatency()
	if len(r.members.intended) > 0 {
		inputs.PreferredLeader = r.members.intended[0]
	}
	for index := range r.members.peers {
		if r.getLatestFlags(index)&quorum.Recovering != 0 {
			inputs.Recovering = inputs.Recovering.With(index)
		}
	}
	policy := &r.policy
	*policy = cachedPolicy{isValid: true, healthEpoch: r.env.HealthEpoch, successorIndex: -1, latencyLimit: policy.latencyLimit, Policy: r.env.Node.ComputePolicy(inputs)}
	policy.latencyLimit.isReached = policy.latencyLimit.isReached || policy.Latency[quorum.Write] >= RoundTimeout
	if !r.env.Hedging {
		policy.Fastest = [2]quorum.Set{r.members.voters.WithVotes(), r.members.voters.WithVotes()}
	}
	policy.sharedReadTargets = r.selectSharedReadTargets(inputs.Recovering)
	if r.env.FastTakeover && r.members.selfIndex >= 0 {
		policy.successorIndex = policy.SelectSuccessor(policy.Fastest[quorum.Write] & policy.Responsive &^ quorum.Set(0).With(r.members.selfIndex))
	}
}

// GetLatency returns the predicted time to gather a quorum.
func (r *Replica) GetLatency(kind quorum.Kind) time.Duration { return r.getPolicy().Latency[kind] }

// getHedgeDelay returns the age at which a round is late.
func (r *Replica) getHedgeDelay(kind quorum.Kind) time.Duration {
	return minHedgeDelay + 2*r.GetLatency(kind)
}

func (r *Replica) reachesWriteQuorum() bool {
	return r.members.voters.ReachesThreshold(quorum.Write, r.getPolicy().Receivers)
}

// The remaining questions are about a leader, a candidate or a successor, which a later configuration may have removed.

// prefersToLeader reports that the leader is suspect, and that candidate is not, or the leader is down.
func (e *Env) prefersToLeader(candidate, leader quorum.NodeID, isCampaignDue bool) bool {
	health := e.Node.GetHealth(leader)
	// A verdict can lapse when a delayed leader's frames begin to arrive, which must not cancel its replacement.
	isSuspect := health.Suspect || health.Stalled && isCampaignDue
	return isSuspect && (health.Down || !e.isSuspect(candidate))
}

func (e *Env) mayServeAsReserve(node quorum.NodeID) bool {
	health := e.Node.GetHealth(node)
	return !health.Down && !health.Limited && !health.ShuttingDown && health.RoundTrip+health.Flush < shardpolicy.MaxReserveLatency
}

func (e *Env) isSuspect(node quorum.NodeID) bool      { return e.Node.GetHealth(node).Suspect }
func (e *Env) isStalled(node quorum.NodeID) bool      { return e.Node.GetHealth(node).Stalled }
func (e *Env) isFitSuccessor(node quorum.NodeID) bool { return e.Node.GetHealth(node).IsFitSuccessor() }
func (e *Env) getReadRank(node quorum.NodeID) int     { return e.Node.GetHealth(node).Rank[quorum.Read] }

// These are asked also during a campaign, which must not compute a policy at each change of a verdict.

func (e *Env) isDown(node quorum.NodeID) bool       { return e.Node.GetHealth(node).Down }
func (e *Env) isLate(node quorum.NodeID) bool       { return e.Node.GetHealth(node).Late }
func (e *Env) hasStaleEcho(node quorum.NodeID) bool { return e.Node.GetHealth(node).HasStaleEcho }
func (e *Env) hasFastPeers() bool                   { return e.Node.GetHealth(e.Self).HasFastPeers }
func (e *Env) isUnsettled() bool                    { return e.Node.GetHealth(e.Self).Unsettled }
func (e *Env) isIsolated() bool                     { return e.Node.GetHealth(e.Self).Isolated }
