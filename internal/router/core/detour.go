package core

// A credit has no caller who could try another node. So while its destination gives no answer, as when this node
// is cut off from a cell, a node near its source relays it too. The direct attempts go on: the destination may be only slow.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// maxDetourAttempts leaves most of an operation's attempts for the destination.
const maxDetourAttempts = 3

// detourRoundTripCount exceeds the two round trips of a credit: one to the leader, and one for its commit.
const detourRoundTripCount = 3

// routeDetour is a route's relay for credits.
type routeDetour struct {
	relay    *Session
	rotation int
	// answeredAt is the time of the latest definite answer through a relay.
	changedAt, answeredAt time.Duration
	// reachedAt is the latest time at which the destination was reachable directly, and only busy.
	reachedAt time.Duration
	// nextSendAt paces the relayed attempts during an outage.
	nextSendAt time.Duration
}

// isCutOff reports that every member has been unreachable for longer than a failover. It keeps dialing them.
func (r *route) isCutOff(now time.Duration) bool {
	return !slices.ContainsFunc(r.candidates[:r.memberCount], func(member *Session) bool {
		member.getConnection(now)
		since := member.unreachableSince.Load()
		return since == 0 || now-since < relayDelay
	})
}

// getDetourDelay allows for the round trips of a write if the leader is as fast as the other nodes, and so as any relay.
func (r *route) getDetourDelay() time.Duration {
	if !r.leader.isHealthy() {
		return relayDelay
	}
	return relayDelay + detourRoundTripCount*r.leader.getRoundTrip()
}

func (op *operation) needsDetour(now time.Duration) bool {
	r := op.route
	if !op.canRelay || op.creditSource == 0 || op.isDelayedByOverload(now) {
		return false
	}
	waited := now - max(op.getProgress().waitingSince, r.detour.reachedAt)
	if now-r.detour.answeredAt > detourLifetime && op.mayAwaitQuorum(waited, now) {
		return false
	}
	return waited > r.getDetourDelay() || now-r.detour.answeredAt < relayDelay || r.leader.unreachableSince.Load() != 0 && r.isCutOff(now)
}

// addDetour starts a detour if one is due, and returns the next wake time, given that of the direct attempts.
func (p *partition) addDetour(op *operation, now, wakeAt time.Duration) time.Duration {
	if !op.needsDetour(now) {
		return wakeAt
	}
	p.advanceDetour(op, now)
	return min(wakeAt, op.getPollTime(now))
}

// advanceDetour sends op through the route's relay. It tries the next relay after a failed dial, or relayDelay without an answer.
func (p *partition) advanceDetour(op *operation, now time.Duration) {
	detour := &op.route.detour
	if detour.relay == nil || detour.relay.dialError.Load() != nil && now > detour.changedAt || now-max(op.startedAt, detour.changedAt, detour.answeredAt) > relayDelay {
		if int(op.creditSource) >= len(op.route.clusterMap.Shards) {
			return
		}
		relays := listRelays(op.route.clusterMap, op.creditSource)
		detour.rotation++
		detour.relay, detour.changedAt = p.core.GetSession(relays[detour.rotation%len(relays)]), now
	}
	conn, relayedCount := detour.relay.getConnection(now), 0
	for pending := range op.iterateAttempts {
		if pending.role == roleDetour {
			relayedCount++
		}
	}
	isDue := now >= detour.nextSendAt || now >= op.retryAt && !op.getProgress().isInOutage(now)
	// A connection has one attempt per operation, and the leader's is for the direct one.
	if conn != nil && detour.relay != op.route.leader && op.findAttempt(conn) < 0 && relayedCount < maxDetourAttempts && isDue && p.send(op, conn, roleDetour, now) {
		detour.nextSendAt = now + maxUnavailableBackoff
	}
}

// listRelays returns the intended members of source, and then the rest of its cell, since rebuilds may have replaced them all.
func listRelays(clusterMap *placement.Map, source quorum.ShardID) []quorum.NodeID {
	relays, cell := slices.Clone(clusterMap.Shards[source].Members), findShardCell(clusterMap, source)
	for index := range clusterMap.Nodes {
		if node := &clusterMap.Nodes[index]; node.Cell == cell && node.State != placement.Removed && !slices.Contains(relays, node.ID) {
			relays = append(relays, node.ID)
		}
	}
	return relays
}

func findShardCell(clusterMap *placement.Map, shard quorum.ShardID) int {
	return clusterMap.FindNode(clusterMap.Shards[shard].Members[0]).Cell
}
