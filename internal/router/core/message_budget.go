package core

// In a large cluster, most connections and routes have one operation at a time, so an interval per route limits
// nothing, and each extra message is a packet of its own. Saturated nodes make writes overdue, and the messages about
// them would saturate more nodes. So the router's pings, probes and copies of writes share one budget. Without
// budget they are only sent less often, so that every fault is still found. journal/sparse-connections.md has the measurements.

import "time"

const (
	// The budget grows by one message per extraMessageInterval, and per operationsPerExtraMessage operations.
	extraMessageInterval      = 10 * time.Millisecond
	operationsPerExtraMessage = 4
	// maxExtraMessages covers the failover of a third of the default shards of 300 nodes.
	maxExtraMessages = 4096
	// minUnbudgetedDelay is the shortest wait between two attempts of a write without budget.
	minUnbudgetedDelay = 250 * time.Millisecond
)

type messageBudget struct{ tokenBucket }

func (b *messageBudget) addMessages(deltaCount int, now time.Duration) {
	b.addTokens(time.Duration(deltaCount)*extraMessageInterval, now)
}

func (b *messageBudget) addOperations(operationCount int, now time.Duration) {
	b.addTokens(time.Duration(operationCount)*extraMessageInterval/operationsPerExtraMessage, now)
}

// hasMessages keeps half of the budget from repeated messages, so that a lasting overload does not delay the first ones of a fault.
func (b *messageBudget) hasMessages(isRepeated bool, now time.Duration) bool {
	limit := maxExtraMessages * extraMessageInterval
	if isRepeated {
		limit /= 2
	}
	return b.getDeficit(now) < limit
}

// spendMessage runs up no debt, which would outlast the overload.
func (b *messageBudget) spendMessage(isRepeated bool, now time.Duration) {
	if b.hasMessages(isRepeated, now) {
		b.addMessages(-1, now)
	}
}

// canDiscover reports whether op may ask another replica for the leader. Without budget, each attempt doubles its age.
// Relays and detours only spend the budget: they follow evidence of a fault, and few are in flight per operation.
func (p *partition) canDiscover(op *operation, now time.Duration) bool {
	if op.isCopyDeferred(now) {
		return false
	}
	return now-op.lastSentAt >= max(op.lastSentAt-op.startedAt, minUnbudgetedDelay) || p.core.extraMessages.hasMessages(op.sendCount > 1, now)
}
