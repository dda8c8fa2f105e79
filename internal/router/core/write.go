package core

import "time"

// advanceWrite sends op to the leader if it can, and otherwise, or when the
// leader is overdue, asks another replica. It returns the next wake time.
func (p *partition) advanceWrite(op *operation, now time.Duration) time.Duration {
	shardRoute := op.route
	leader := shardRoute.leader
	reserve := min(2*op.slowestRefusal+finalAttemptMargin, (op.deadline-op.startedAt)/2)
	isEnding := op.slowestRefusal > 0 && now > op.deadline-reserve

	conn := leader.getConnection(now)
	isReachable := conn != nil && conn.getHealth() != unresponsive
	if isReachable {
		if index := op.findAttempt(conn); index >= 0 {
			if overdueAt := op.attempts[index].sentAt + conn.getWriteDelay(); now < overdueAt {
				return overdueAt
			}
		} else if now >= op.retryAt && (!isEnding || op.refusalCount <= immediateRetryCount) && p.send(op, conn, rolePrimary, now) {
			return now + conn.getWriteDelay()
		}
	} else if conn == nil && leader.isDialingSince(now-dialGracePeriod) {
		return now
	}
	if isEnding {
		return op.getPollTime(now)
	}

	role := roleProbe
	if !isReachable && op.shouldRelay(now) {
		role = roleRelay
	} else if now < shardRoute.nextProbeAt {
		return max(op.getPollTime(now), min(shardRoute.nextProbeAt, now+minProbeInterval))
	}
	if target := op.selectReplica(now, false); target != nil {
		if p.send(op, target, role, now) && role == roleProbe {
			shardRoute.nextProbeAt = now + min(max((now-op.startedAt)/16, minProbeInterval), maxProbeInterval)
		}
	}
	return op.getPollTime(now)
}

// shouldRelay reports whether other replicas still name the unreachable leader
// and op has no relay in flight on a responsive node.
func (op *operation) shouldRelay(now time.Duration) bool {
	confirmedAt, failedAt := op.route.leaderConfirmedAt, op.route.leader.unreachableSince.Load()
	if !op.canRelay || now < op.retryAt || failedAt == 0 || confirmedAt < failedAt+relayDelay || now-confirmedAt > relayDelay {
		return false
	}
	for pending := range op.iterateAttempts {
		if pending.role == roleRelay && pending.conn.getHealth() != unresponsive {
			return false
		}
	}
	return true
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
