package core

// At the onset of an overload every write is overdue before the first mark arrives, and a copy of each would double the load.
// So the copies of writes whose leader still sends frames share a small budget for that node. A change of leader refills it.
// Below the load at which nodes mark, the copies can keep the writes overdue. So a needless copy also delays the next ones.
//
// Busy nodes are also silent in turn, and the budgets per node of hundreds of routers add up to more than their writes.
// So until a leader is unresponsive, its copies need the router's own budget too, which follows the usual rate of calls.
// A copy is refunded if it was useful, or if its quick answer shows that the cluster is not busy.

import "time"

const (
	maxSpeculativeDiscoveries    = 4
	speculativeDiscoveryInterval = 50 * time.Millisecond
	// After a change of leader, the node's other shards may look for theirs without a budget for discoveryRefillDuration.
	discoveryRefillDuration = 100 * time.Millisecond
	// A leader that has answered a copied write itself gets twice that write's time, up to maxLearnedDelay, for learnedDelayLifetime.
	maxLearnedDelay      = 300 * time.Millisecond
	learnedDelayLifetime = 2 * time.Second
	// A router may send minDiscoveriesPerSecond, and one per operationsPerDiscovery. It saves those of maxDiscoveryCredit.
	minDiscoveriesPerSecond = 3
	operationsPerDiscovery  = 10
	maxDiscoveryCredit      = 400 * time.Millisecond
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
	return b.fullAt.Load()-now <= (maxSpeculativeDiscoveries-1)*speculativeDiscoveryInterval || b.isRefilled(now)
}

func (b *discoveryBudget) isRefilled(now time.Duration) bool {
	return now-b.refilledAt.Load() < discoveryRefillDuration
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

// sharedDiscoveryBudget belongs to a router.
type sharedDiscoveryBudget struct {
	tokenBucket
	interval atomicDuration
}

func (b *sharedDiscoveryBudget) setOperationRate(operationsPerSecond float64) {
	b.interval.Store(time.Duration(float64(time.Second) / (minDiscoveriesPerSecond + operationsPerSecond/operationsPerDiscovery)))
}

func (b *sharedDiscoveryBudget) allowsCopy(now time.Duration) bool {
	return b.getDeficit(now) <= maxDiscoveryCredit
}

func (b *sharedDiscoveryBudget) addCopies(deltaCount int, now time.Duration) {
	b.addTokens(time.Duration(deltaCount)*b.interval.Load(), now)
}

// mayLeaderBeBusy reports that load can explain why op is overdue. leader is its connection, or nil.
func (op *operation) mayLeaderBeBusy(leader *Connection, now time.Duration) bool {
	switch {
	case leader == nil || leader.session.discoveries.isRefilled(now):
		return false
	case leader.getHealth() == unresponsive:
		return leader.mayBeDelayedBySurge()
	}
	return op.findAttempt(leader) >= 0
}

// isLeaderSilentAlone reports a sign of a fault that concerns only the leader of op.
func (op *operation) isLeaderSilentAlone(now time.Duration) bool {
	leader := op.route.leader.conn.Load()
	return leader != nil && leader.isSilent(now) && !leader.session.core.areMostNodesSilent.Load()
}

func (c *Connection) isSilent(now time.Duration) bool { return c.getSilence(now) > c.getPingDelay() }
