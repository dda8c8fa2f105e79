package router

import "time"

const (
	// Each read earns one credit, so over time at most one read in hedgeCost is
	// hedged. That covers one node in seven going silent.
	hedgeCost      = 5
	maxHedgeCredit = 256 * hedgeCost
	// maxReadAttempts bounds the attempts in flight on healthy nodes.
	maxReadAttempts = 2
	// stalledReadDelay is the interval at which a read exceeds both limits, so that
	// replicas that cannot reach a quorum do not hold it until its deadline.
	stalledReadDelay = 250 * time.Millisecond
)

// advanceRead starts the first attempt, a retry or a hedge, and returns the next wake time.
func (p *partition) advanceRead(op *operation, now time.Duration) time.Duration {
	if now < op.retryAt {
		return op.retryAt
	}
	isHedgingDisabled := p.router.config.DisableHedging
	var target *connection
	cost := 0
	if op.attemptMask == 0 {
		target = op.selectFirstReplica(now, isHedgingDisabled)
	} else {
		if isHedgingDisabled {
			return op.deadline
		}
		healthyCount := 0
		for pending := range op.iterateAttempts {
			if pending.conn.getHealth() != healthy {
				continue
			}
			healthyCount++
			if hedgeAt := pending.sentAt + pending.conn.getHedgeDelay(); now < hedgeAt {
				return hedgeAt
			}
		}
		// Leaving an unresponsive node is free. Leaving a degraded one is not: under
		// overload nodes degrade in turn, and each would duplicate its whole queue.
		if op.isAnswerExpected() && now-op.lastSentAt < stalledReadDelay {
			cost = hedgeCost
			if p.hedgeCredit < cost || healthyCount >= maxReadAttempts {
				return op.getPollTime(now)
			}
		}
		target = op.selectReplica(now, true)
	}
	if target == nil || !p.send(op, target, rolePrimary, now) {
		return op.getPollTime(now)
	}
	p.hedgeCredit -= cost
	// The baseline caps the delay, in case target is the slow one.
	return now + min(target.getHedgeDelay(), computeHedgeDelay(slowLatencyFactor*p.router.baseline.Load()))
}

// selectFirstReplica chooses the target of a read that has no attempt in flight.
func (op *operation) selectFirstReplica(now time.Duration, acceptDegraded bool) *connection {
	preferred := op.route.leader
	if op.redirectTarget != nil {
		preferred = op.redirectTarget
	}
	conn := preferred.getConnection(now)
	if conn == nil && preferred.isDialingSince(now-dialGracePeriod) {
		return nil
	}
	op.redirectTarget = nil
	if conn != nil && preferred != op.refusedBy && (acceptDegraded || conn.getHealth() == healthy) {
		return conn
	}
	return op.selectReplica(now, false)
}

// getPollTime returns when to look again at an operation that cannot send now.
func (op *operation) getPollTime(now time.Duration) time.Duration {
	return now + min((now-op.startedAt)/32, 20*time.Millisecond)
}
