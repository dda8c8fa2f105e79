package core

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

const (
	// Each read earns one token, so over time at most one read in hedgeCost is
	// hedged. That covers one node in seven going silent.
	hedgeCost      = 5
	maxHedgeTokens = 256 * hedgeCost
	// maxReadAttempts bounds the attempts in flight on healthy nodes.
	maxReadAttempts = 2
)

// advanceRead starts the first attempt, a retry or a hedge, and returns the next wake time.
func (p *partition) advanceRead(op *operation, now time.Duration) time.Duration {
	if now < op.retryAt {
		return op.retryAt
	}
	if op.isTurn && op.canRelay {
		relayedUntil := p.advanceTurnOnSlowPath(op, now)
		if relayedUntil != 0 {
			return relayedUntil
		}
	}
	isHedgingDisabled := p.core.config.DisableHedging
	var target *Connection
	cost := 0
	if op.attemptMask == 0 {
		if op.sendCount == 0 && !isHedgingDisabled && !op.isTurn && !op.isCostly {
			target = p.selectAlternateReplica(op.route, now)
		}
		if target == nil {
			target = op.selectFirstReplica(now, isHedgingDisabled)
		}
	} else {
		if isHedgingDisabled {
			return op.deadline
		}
		if op.waitsForTurn && op.isAnswerExpected() {
			for pending := range op.iterateAttempts {
				pending.conn.confirmAlive(now)
			}
			return now + maxPollInterval
		}
		// A hedge that was redirected continues at the replica that is ahead.
		if conn := op.takeRedirect(now); conn != nil && p.send(op, conn, rolePrimary, now) {
			return now + conn.getHedgeDelay()
		}
		if op.isCostly && op.isAnswerExpected() && now-op.lastSentAt < costlyReadDelay {
			return now + maxPollInterval
		}
		healthyCount := 0
		for pending := range op.iterateAttempts {
			wakeAt := op.waitForBusyNode(pending, now)
			if wakeAt != 0 {
				return wakeAt
			}
			if pending.conn.getHealth() != healthy {
				continue
			}
			healthyCount++
			if hedgeAt := pending.conn.getReadHedgeTime(pending.sentAt); now < hedgeAt {
				return hedgeAt
			}
		}
		// Leaving an unresponsive node is free. Leaving a degraded one is not: under
		// overload nodes degrade in turn, and each would duplicate its whole queue.
		if op.isAnswerExpected() && now-op.lastSentAt < max(stalledReadDelay, op.getRepeatDelay()) {
			cost = hedgeCost
			if p.hedgeTokens < cost || healthyCount >= maxReadAttempts || op.isHedgeDeferred() {
				return op.getPollTime(now)
			}
		}
		target = op.selectReadReplica(now, true)
		if target == nil && cost == 0 {
			target = op.selectFasterReplica(now)
		}
	}
	if target == nil || !p.send(op, target, rolePrimary, now) {
		return op.getPollTime(now)
	}
	p.hedgeTokens -= cost
	// The baseline caps the delay, in case target is the slow one.
	return min(target.getReadHedgeTime(now), now+computeHedgeDelay(slowLatencyFactor*p.core.baseline.Load()))
}

// selectFirstReplica chooses the target of a read that has no attempt in flight.
func (op *operation) selectFirstReplica(now time.Duration, acceptDegraded bool) *Connection {
	preferred := op.route.leader
	if op.redirectTarget != nil {
		preferred = op.redirectTarget
	}
	conn := preferred.getConnection(now)
	if conn == nil && preferred.isDialingSince(now-dialGracePeriod) && op.selectSuccessor(now) == nil {
		return nil
	}
	op.redirectTarget = nil
	hasNoSubstitute := op.waitsForTurn || len(op.unreadableAt) > 0
	if conn != nil && preferred != op.refusedBy && (acceptDegraded || hasNoSubstitute && conn.getHealth() != unresponsive || conn.getHealth() == healthy) {
		return conn
	}
	return op.selectReadReplica(now, false)
}

// selectReadReplica is selectReplica, but tries the successor first: its log is current, and it can settle a key without the leader.
func (op *operation) selectReadReplica(now time.Duration, requireHealthy bool) *Connection {
	if conn := op.selectSuccessor(now); conn != nil && conn.getHealth() == healthy && conn.session != op.refusedBy && !op.avoids(conn, now) {
		return conn
	}
	return op.selectReplica(now, requireHealthy)
}

// selectFasterReplica returns a degraded replica that is far faster than those of op's attempts, or nil.
// The reads of a shard that waited for a quorum make all its fast members look slow for minSlowDuration.
func (op *operation) selectFasterReplica(now time.Duration) *Connection {
	conn := op.selectReplica(now, false)
	for pending := range op.iterateAttempts {
		if conn != nil && slowLatencyFactor*conn.estimateDelay(now) > pending.conn.estimateDelay(now) {
			return nil
		}
	}
	return conn
}

// getReadHedgeTime returns when a read that was sent at sentAt is overdue, if no further frame arrives.
func (c *Connection) getReadHedgeTime(sentAt time.Duration) time.Duration {
	return min(sentAt+c.getHedgeDelay(), c.getSilenceDeadline(sentAt))
}

// takeRedirect returns the replica that the latest redirect named, if it is healthy and has no attempt of op.
func (op *operation) takeRedirect(now time.Duration) *Connection {
	target := op.redirectTarget
	if op.redirectTarget = nil; target == nil {
		return nil
	}
	if conn := target.getConnection(now); conn != nil && conn.getHealth() == healthy && op.findAttempt(conn) < 0 {
		return conn
	}
	return nil
}

// getPollTime returns when to look again at an operation that cannot send now.
// An overload makes all operations late, so an old one that a congested node may yet answer looks less often.
func (op *operation) getPollTime(now time.Duration) time.Duration {
	delay := op.route.leader.core.starvation.getPollDelay()
	if delay != 0 && op.isAnswerExpected() {
		return now + delay
	}
	if now-op.route.leader.admission.congestedAt.Load() < maxPermitLifetime && now-op.startedAt > minUnresponsiveSilence && op.isAnswerExpected() {
		return now + min((now-op.startedAt)/8, maxPendingPollInterval)
	}
	return now + min((now-op.startedAt)/32, maxPollInterval)
}

// noteUnreadableFile directs a read to a member that may have a good copy, or ends it if none remains.
func (op *operation) noteUnreadableFile(source *Session, now time.Duration) {
	if !slices.Contains(op.unreadableAt, source) {
		op.unreadableAt = append(op.unreadableAt, source)
	}
	for _, member := range op.route.candidates[:op.route.memberCount] {
		if !slices.Contains(op.unreadableAt, member) && !member.isDown(now) {
			op.redirectTarget = member
			return
		}
	}
	op.finalStatus = command.StatusUnavailable
	op.hasFinalStatus = true
}
