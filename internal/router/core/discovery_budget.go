package core

// At the onset of an overload every write is overdue before the first mark arrives, and a copy of each would double the load.
// So the copies of writes whose leader still sends frames share a small budget for that node. A change of leader refills it.

import "time"

const (
	maxSpeculativeDiscoveries    = 4
	speculativeDiscoveryInterval = 50 * time.Millisecond
	// After a change of leader, the node's other shards may look for theirs without a budget for discoveryRefillDuration.
	discoveryRefillDuration = 100 * time.Millisecond
)

// discoveryBudget belongs to a leader. Updates race benignly: a lost one is one more copy.
type discoveryBudget struct{ fullAt, refilledAt atomicDuration }

func (b *discoveryBudget) hasToken(now time.Duration) bool {
	return b.fullAt.Load()-now <= (maxSpeculativeDiscoveries-1)*speculativeDiscoveryInterval || now-b.refilledAt.Load() < discoveryRefillDuration
}

func (b *discoveryBudget) takeToken(now time.Duration) {
	b.fullAt.Store(min(max(b.fullAt.Load(), now)+speculativeDiscoveryInterval, now+maxSpeculativeDiscoveries*speculativeDiscoveryInterval))
}

func (b *discoveryBudget) refill(now time.Duration) { b.refilledAt.Store(now) }
