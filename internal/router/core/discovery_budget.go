package core

// At the onset of an overload every write is overdue before the first mark arrives, and a copy of each would double the load.
// So the copies of writes whose leader still sends frames share a small budget for that node. A change of leader refills it.
// Below the load at which nodes mark, the copies can keep the writes overdue. So a needless copy also delays the next ones.

import (
	"math/bits"
	"time"
)

const (
	maxSpeculativeDiscoveries    = 4
	speculativeDiscoveryInterval = 50 * time.Millisecond
	// After a change of leader, the node's other shards may look for theirs without a budget for discoveryRefillDuration.
	discoveryRefillDuration = 100 * time.Millisecond
	// A leader that has answered a copied write itself gets twice that write's time, up to maxLearnedDelay, for learnedDelayLifetime.
	maxLearnedDelay      = 300 * time.Millisecond
	learnedDelayLifetime = 2 * time.Second
)

// discoveryBudget belongs to a leader. Updates race benignly: a lost one is one more copy.
type discoveryBudget struct {
	fullAt, refilledAt      atomicDuration
	learnedDelay, learnedAt atomicDuration
}

// allowsCopy takes the time since the write was last sent.
func (b *discoveryBudget) allowsCopy(age, now time.Duration) bool {
	if age < b.getLearnedDelay(now) {
		return false
	}
	return b.fullAt.Load()-now <= (maxSpeculativeDiscoveries-1)*speculativeDiscoveryInterval || now-b.refilledAt.Load() < discoveryRefillDuration
}

func (b *discoveryBudget) takeToken(now time.Duration) {
	b.fullAt.Store(min(max(b.fullAt.Load(), now)+speculativeDiscoveryInterval, now+maxSpeculativeDiscoveries*speculativeDiscoveryInterval))
}

func (b *discoveryBudget) refill(now time.Duration) {
	b.refilledAt.Store(now)
	b.learnedDelay.Store(0)
}

func (b *discoveryBudget) getLearnedDelay(now time.Duration) time.Duration {
	if now-b.learnedAt.Load() > learnedDelayLifetime {
		return 0
	}
	return b.learnedDelay.Load()
}

// noteNeedlessCopy records that the leader has answered a write after latency, although it was overdue.
func (b *discoveryBudget) noteNeedlessCopy(latency, now time.Duration) {
	b.learnedDelay.Store(max(b.getLearnedDelay(now), min(2*latency, maxLearnedDelay)))
	b.learnedAt.Store(now)
}

// isCopySpeculative reports that leader has an attempt of op and is not silent, or that an earlier copy is unanswered too
// while most nodes are silent. A fault silences a few nodes, and an overload all of them.
func (op *operation) isCopySpeculative(leader *Connection, now time.Duration) bool {
	isRepeated := bits.OnesCount8(op.attemptMask) > 1
	return op.findAttempt(leader) >= 0 && (!leader.isSilent(now) || isRepeated && leader.session.core.areMostNodesSilent.Load())
}

func (c *Connection) isSilent(now time.Duration) bool { return c.getSilence(now) > c.getPingDelay() }
