package core

// A node that is only busy is late like a faulty one, but a copy, a hedge, a detour or a probe would
// add to the load of its cell. So none starts while the node is congested and answers its pings.

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// isBusy reports that the delay of the node is no sign of a fault.
func (c *Connection) isBusy(now time.Duration) bool {
	if c.session.core.starvation.isStarved() {
		return c.getHealth() != unresponsive
	}
	a := &c.session.admission
	if !a.isCongested(now) {
		return false
	}
	if now-c.lastReceivedAt.Load() > a.markedLatency.Load()+maxBusySilence {
		c.sendPing(now) // a closed window sends nothing that would cause one
	}
	return c.getSilence(now) < maxBusySilence || a.isOverloaded(now) && c.getHealth() != unresponsive
}

// waitForBusyNode returns when to look again at pending, an attempt of op, or 0 unless a busy node explains its age.
func (op *operation) waitForBusyNode(pending *attempt, now time.Duration) (wakeAt time.Duration) {
	a := &pending.conn.session.admission
	if !pending.conn.isBusy(now) || now-pending.sentAt >= a.getLifetime() && (!a.isOverloaded(now) || now-pending.sentAt >= maxPermitLifetime) {
		return 0
	}
	return max(now+max(maxBusySilence-pending.conn.getSilence(now), maxBusySilence/2), op.getPollTime(now))
}

// isDelayedByOverload reports that op needs no search or detour: its leader is busy, and no replica has refused it for another cause.
func (op *operation) isDelayedByOverload(now time.Duration) bool {
	if op.isBackingOff && now < op.retryAt {
		return true
	}
	leader := op.route.leader.conn.Load()
	return leader != nil && (op.refusedBy == nil || op.isBackingOff || op.findAttempt(leader) >= 0) && leader.isBusy(now)
}

// noteSignOfLife postpones the search and the detour of a shard that is only busy: it refuses for overload, or a follower names the leader that has op.
func (op *operation) noteSignOfLife(answered *attempt, result *command.Result, now time.Duration) {
	if result.Status.IsDefinite() || answered.role.isRelayed() {
		return
	}
	shardRoute := op.route
	leader := shardRoute.leader.conn.Load()
	isConfirmed := result.Status == command.StatusRedirect && result.Leader == shardRoute.leader.id && leader != nil && op.findAttempt(leader) >= 0
	if isOverloadRefusal(result) || isConfirmed {
		shardRoute.search.answeredAt = now
	}
	if isOverloadRefusal(result) || isConfirmed && leader.getHealth() != unresponsive {
		shardRoute.detour.reachedAt = now
	}
}
