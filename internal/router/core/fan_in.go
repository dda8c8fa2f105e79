package core

// A larger cluster has more routers, and its cells are no larger. So the copies that each router may send for a stalled
// shard add up to several times the cell's writes, and saturate the members that its quorum needs. These limits therefore
// tighten with the number of nodes, and none applies to a small cluster. journal/k437-copies-in-large-clusters.md has the measurements.

import (
	"math/bits"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
)

const (
	// The other limits on copies suit the routers of up to twice nodesPerFanIn nodes.
	nodesPerFanIn = 15
	maxFanIn      = 20
	// A copy is repeated after the age of its operation times (fanIn-1)/repeatDelayDivisor, at most maxRepeatDelay.
	repeatDelayDivisor = 10
	maxRepeatDelay     = time.Second
	// A leader that sends frames may be confirmed maxNeedlessCopies times at once, and then once per fanIn-1 times needlessCopyInterval.
	maxNeedlessCopies    = 2
	needlessCopyInterval = 50 * time.Millisecond
	// weakMemberDelay replaces fallbackDelay for writes while a strong follower responds. It exceeds an election on a slow quorum.
	weakMemberDelay = 1500 * time.Millisecond
	// A transfer whose destination does not answer is retried after up to destinationRetryDelay, until it is maxDestinationWait old.
	destinationRetryDelay = 600 * time.Millisecond
	maxDestinationWait    = 2 * time.Second
	// A shard with live members gets no search or detour until it has given no answer for maxQuorumWait, which exceeds an election on a slow quorum.
	maxQuorumWait = 3 * time.Second
	// detourLifetime is the time for which an answer through a relay lifts that limit, since a partial partition may last.
	detourLifetime = 30 * time.Second
	// A degraded node that has had no operation since its latest ping gets one per fanIn-1 times unusedPingInterval at most.
	unusedPingInterval = 50 * time.Millisecond
)

// getFanIn estimates the routers that use the shard, as a multiple of those of a small cluster.
func (r *route) getFanIn() int { return computeFanIn(r.clusterMap) }

func computeFanIn(clusterMap *placement.Map) int {
	return min(max(clusterMap.CountCurrentNodes()/nodesPerFanIn, 1), maxFanIn)
}

// mayAwaitQuorum reports that the shard of op, which has given no answer for waited, is probably electing a leader among members that this router reaches.
func (op *operation) mayAwaitQuorum(waited, now time.Duration) bool {
	return op.route.getFanIn() > 1 && waited < maxQuorumWait && !op.mayHaveStaleRoute && op.route.hasLiveMembers(now)
}

// getMinPingInterval takes a degraded connection. A leader is used, so its recovery is still noticed at once.
func (c *Connection) getMinPingInterval() time.Duration {
	clusterMap := c.session.core.host.GetMap()
	if clusterMap == nil || c.lastUsedAt > c.pingAnsweredAt.Load() {
		return minPingInterval
	}
	return max(time.Duration(computeFanIn(clusterMap)-1)*unusedPingInterval, minPingInterval)
}

func (r *route) getNeedlessCopyInterval() time.Duration {
	return time.Duration(r.getFanIn()-1) * needlessCopyInterval
}

// getRepeatDelay returns the shortest wait between the latest attempt of op and its next copy.
func (op *operation) getRepeatDelay() time.Duration {
	return min((op.lastSentAt-op.startedAt)*time.Duration(op.route.getFanIn()-1)/repeatDelayDivisor, maxRepeatDelay)
}

// isHedgeDeferred counts the attempts on degraded nodes too. All members of a shard that waits for its quorum are degraded.
func (op *operation) isHedgeDeferred() bool {
	return op.route.getFanIn() > 1 && bits.OnesCount8(op.attemptMask) >= maxReadAttempts
}

// awaitsDestination reports that result is not yet final. Credits back off like other writes,
// so a link can look stalled for a second after its destination has a new leader.
func (op *operation) awaitsDestination(result *command.Result, now time.Duration) bool {
	return result.Refusal == command.RefusalDestinationUnavailable && op.route.getFanIn() > 1 &&
		now-op.startedAt+destinationRetryDelay < min(maxDestinationWait, (op.deadline-op.startedAt)/2)
}

// isCopyDeferred reports that op must not yet ask another replica for the leader.
func (op *operation) isCopyDeferred(now time.Duration) bool {
	shardRoute := op.route
	if shardRoute.getFanIn() == 1 {
		return false
	}
	if now < op.retryAt && op.refusal == command.RefusalDestinationUnavailable {
		return true // the leader has answered
	}
	followsHint := shardRoute.nextDiscoveryAt == 0 && op.sendCount < maxEagerDiscoveries
	if op.sendCount > 1 && !followsHint && now-op.lastSentAt < op.getRepeatDelay() {
		return true
	}
	leader := shardRoute.leader.conn.Load()
	if leader == nil || op.findAttempt(leader) < 0 || leader.isSilent(now) {
		return false
	}
	return shardRoute.leader.needlessCopiesUntil.Load()-now > (maxNeedlessCopies-1)*shardRoute.getNeedlessCopyInterval()
}

// noteConfirmedLeader charges the leader of op for a copy that has only named it again. Updates race benignly.
func (op *operation) noteConfirmedLeader(answered *attempt, result *command.Result, now time.Duration) {
	leader := op.route.leader
	if answered.role != roleDiscovery || !op.hasSpeculativeCopy || result.Status != command.StatusRedirect || result.Leader != leader.id {
		return
	}
	interval := op.route.getNeedlessCopyInterval()
	leader.needlessCopiesUntil.Store(min(max(leader.needlessCopiesUntil.Load(), now)+interval, now+maxNeedlessCopies*interval))
}

// hasResponsiveStrongFollower reports that a strong member other than the leader can answer a copy before fallbackDelay.
func (r *route) hasResponsiveStrongFollower(now time.Duration) bool {
	for index, member := range r.candidates[:r.memberCount] {
		if member == r.leader || r.isWeakMember(index) || now < r.skippedUntil[member] {
			continue
		}
		conn := member.conn.Load()
		if conn != nil && conn.getHealth() != unresponsive && conn.estimateDelay(now) < fallbackDelay {
			return true
		}
	}
	return false
}
