package core

// A credit has no caller who could try another node. So while no replica of its destination can be
// reached from here, as when this node is cut off from a cell, a replica of its source relays it.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// isCutOff reports that every member has been unreachable for longer than a failover. It keeps dialing them.
func (r *route) isCutOff(now time.Duration) bool {
	return !slices.ContainsFunc(r.candidates[:r.memberCount], func(member *Session) bool {
		member.getConnection(now)
		since := member.unreachableSince.Load()
		return since == 0 || now-since < relayDelay
	})
}

func (op *operation) needsDetour(now time.Duration) bool {
	return op.canRelay && op.route.leader.unreachableSince.Load() != 0 && command.PeekKind(op.body) == command.Credit && op.route.isCutOff(now)
}

// advanceDetour sends op through the route's relay, and tries the next one after each relayDelay. It returns the next wake time.
func (p *partition) advanceDetour(op *operation, now time.Duration) time.Duration {
	shardRoute := op.route
	if shardRoute.detour == nil || now-max(op.startedAt, shardRoute.detourChangedAt) > relayDelay {
		var credit command.Command
		_ = credit.Decode(op.body) // Submit has encoded it
		shards := p.core.host.GetMap().Shards
		if int(credit.Delivery.Peer) >= len(shards) {
			return op.deadline
		}
		members := shards[credit.Delivery.Peer].Members
		shardRoute.rotation++
		shardRoute.detour, shardRoute.detourChangedAt = p.core.GetSession(members[shardRoute.rotation%len(members)]), now
	}
	if conn := shardRoute.detour.getConnection(now); conn != nil && op.findAttempt(conn) < 0 && now >= op.retryAt {
		p.send(op, conn, roleRelay, now)
	}
	return op.getPollTime(now)
}
