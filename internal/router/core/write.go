package core

// A write goes to the presumed leader. Once it is overdue, the same request goes to the leader's successor, which
// either replaces the leader and executes it, or confirms the leader. A leader that is confirmed and still silent
// is unreachable only from here, so the write is then relayed. The request ID makes every copy harmless.

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
)

const (
	// maxEagerDiscoveries bounds the attempts of a write that follow successor hints without a pause.
	maxEagerDiscoveries = 4
	// A busy leader is briefly silent too, and relays of all its writes would add to its load. So until it is
	// unresponsive, relays beyond maxRelayBurst need minDiscoveryInterval each, or a definite answer to a relay.
	maxRelayBurst = 16
)

// advanceReplicaAttempts sends op to the leader if it can, and otherwise, or when the
// leader is overdue, asks another replica. It returns the next wake time.
func (p *partition) advanceReplicaAttempts(op *operation, now time.Duration) time.Duration {
	shardRoute := op.route
	leader := shardRoute.leader
	reserve := min(2*op.slowestRefusal+finalAttemptMargin, (op.deadline-op.startedAt)/2)
	// The reserve keeps a refusal from becoming unknown, which an uncertain write is already.
	isEnding := op.slowestRefusal > 0 && !op.isUncertain && now > op.deadline-reserve

	conn := leader.getConnection(now)
	isReachable := conn != nil && conn.getHealth() != unresponsive
	if isReachable && op.canRelay && conn.getHealth() == degraded {
		if relayedUntil := p.advanceOnSlowPath(op, conn, now); relayedUntil != 0 {
			return relayedUntil
		}
	}
	if isReachable {
		p.replaceRelay(op, conn, now)
		index := op.findAttempt(conn)
		// A refusal by another node says nothing about this leader.
		isWorthSending := !isEnding || op.refusalCount <= immediateRetryCount || op.refusedBy != leader
		if index < 0 && now >= op.retryAt && isWorthSending && p.send(op, conn, rolePrimary, now) {
			index = op.findAttempt(conn)
		}
		if index < 0 && op.isBackingOff && op.refusedBy == leader {
			return max(op.retryAt, op.getPollTime(now))
		}
		if index >= 0 {
			wakeAt := op.waitForBusyNode(&op.attempts[index], now)
			if wakeAt != 0 {
				return wakeAt
			}
			overdueAt := shardRoute.getOverdueTime(conn, op.attempts[index].sentAt)
			if op.hasTwoCommits && overdueAt > op.attempts[index].sentAt {
				overdueAt += conn.writeLatency.Load()
			}
			if now < overdueAt && !op.isOverdue {
				return overdueAt
			}
		}
	} else if conn == nil && leader.isDialingSince(now-dialGracePeriod) && op.selectSuccessor(now) == nil {
		return now
	}
	if isEnding {
		return op.getPollTime(now)
	}

	// Any other relay may be cut off from the leader too, and would keep the write for its whole timeout.
	if op.shouldRelay(conn, now) && (!isReachable || now >= shardRoute.nextRelayAt) {
		if relay := op.selectFollower(shardRoute.leaderConfirmedBy, now); relay != nil && p.sendCopy(op, relay, roleRelay, now) {
			if isReachable {
				shardRoute.nextRelayAt = max(shardRoute.nextRelayAt, now-maxRelayBurst*minDiscoveryInterval) + minDiscoveryInterval
			}
			return op.getPollTime(now)
		}
	}
	if now < shardRoute.nextDiscoveryAt {
		return max(op.getPollTime(now), min(shardRoute.nextDiscoveryAt, now+minDiscoveryInterval))
	}
	isSpeculative := isReachable && op.findAttempt(conn) >= 0 && !conn.isSilent(now)
	if !p.canDiscover(op, now) || isSpeculative && !leader.discoveries.allowsCopy(now-op.lastSentAt, now) {
		return op.getPollTime(now)
	}
	mayBeBusy := op.mayLeaderBeBusy(conn, now)
	if mayBeBusy && !p.core.discoveries.allowsCopy(now) {
		return op.getPollTime(now)
	}
	target := op.selectSuccessor(now)
	if target == nil {
		target = op.selectReplica(now, false)
	}
	if target != nil && p.sendCopy(op, target, roleDiscovery, now) {
		if mayBeBusy {
			p.core.discoveries.addCopies(-1, now)
		}
		if isSpeculative {
			op.hasSpeculativeCopy = true
			leader.discoveries.takeToken(now)
		}
		shardRoute.nextDiscoveryAt = now + min(max((now-shardRoute.writeProgress.waitingSince)/8, minDiscoveryInterval), maxUnavailableBackoff)
	}
	return op.getPollTime(now)
}

// replaceRelay sends op directly to a leader that was elected while it relayed op, and whose own router may still try its predecessor.
func (p *partition) replaceRelay(op *operation, leader *Connection, now time.Duration) {
	index := op.findAttempt(leader)
	if index >= 0 && op.attempts[index].role == roleRelay && p.send(op, leader, rolePrimary, now) {
		op.removeAttempt(index)
		op.isUncertain = true // the relay may still apply it
	}
}

// getOverdueTime returns when a write that was sent to the leader at sentAt is overdue, if no further frame arrives.
func (r *route) getOverdueTime(leader *Connection, sentAt time.Duration) time.Duration {
	if leader.getHealth() != healthy && r.leaderVerifiedAt < leader.degradedAt.Load() {
		return sentAt
	}
	return min(leader.getSilenceDeadline(sentAt), sentAt+leader.getWriteDelay())
}

// selectSuccessor returns the connection to the successor, unless it is unfit. Later attempts take turns with the other replicas.
func (op *operation) selectSuccessor(now time.Duration) *Connection {
	if op.sendCount >= maxEagerDiscoveries && op.sendCount%2 == 0 {
		return nil
	}
	return op.selectFollower(op.route.successor, now)
}

// selectFollower returns the connection to follower, which may be nil, if it can take an attempt of op.
func (op *operation) selectFollower(follower *Session, now time.Duration) *Connection {
	if follower == nil || follower == op.route.leader {
		return nil
	}
	conn := follower.getConnection(now)
	if conn == nil || conn.getHealth() == unresponsive || op.findAttempt(conn) >= 0 || !conn.confirmAlive(now) {
		return nil
	}
	return conn
}

// noteSuccessor records the successor that result names. A redirect from the successor itself verifies the leader, which it has probed.
func (r *Core) noteSuccessor(op *operation, answered *attempt, result *command.Result) {
	shardRoute, source := op.route, answered.conn.session
	if result.Successor == 0 || answered.role.isRelayed() {
		return
	}
	isNewSuccessor := shardRoute.successor == nil || shardRoute.successor.id != result.Successor
	if isNewSuccessor {
		shardRoute.successor = r.GetSession(result.Successor)
	}
	switch {
	case op.isRead || result.Status != command.StatusRedirect:
	case result.Leader != shardRoute.leader.id:
		if isNewSuccessor && isRedirectToSuccessor(result) {
			shardRoute.nextDiscoveryAt = 0
		}
	case source == shardRoute.successor:
		shardRoute.leaderVerifiedAt = max(shardRoute.leaderVerifiedAt, answered.sentAt)
	case op.sendCount < maxEagerDiscoveries:
		shardRoute.nextDiscoveryAt = 0
	}
}

// shouldRelay reports whether other replicas still name a leader that is silent
// here, and op has no recent relay in flight on a responsive node. conn is the leader's, or nil.
func (op *operation) shouldRelay(conn *Connection, now time.Duration) bool {
	if !op.canRelay || now < op.retryAt || !op.route.isLeaderCutOff(conn, now) {
		return false
	}
	for pending := range op.iterateAttempts {
		if pending.role == roleRelay && pending.conn.getHealth() != unresponsive && now-pending.sentAt < relayRetryDelay {
			return false
		}
	}
	return true
}

func (r *route) isLeaderCutOff(conn *Connection, now time.Duration) bool {
	if conn != nil {
		silence := conn.getSilence(now)
		if silence > conn.getHedgeDelay() && r.leaderVerifiedAt >= now-min(silence, relayDelay) {
			return true
		}
		if conn.getHealth() != unresponsive {
			return false
		}
	}
	failedAt := r.leader.unreachableSince.Load()
	return failedAt != 0 && r.leaderConfirmedAt >= failedAt+relayDelay && now-r.leaderConfirmedAt <= relayDelay
}

// redirectWaitingWrites moves the writes of a shard to its new leader.
func (p *partition) redirectWaitingWrites(shardRoute *route, now time.Duration) {
	for index := len(p.active) - 1; index >= 0; index-- {
		if op := p.active[index].op; op.route == shardRoute && !op.isRead {
			// A nonzero backoff keeps nodes that name each other from causing a busy loop.
			op.retryAt = min(op.retryAt, now+TickInterval)
			p.advance(op, now)
		}
	}
}
