package health

// A crash loop, or a path that drops large packets, interrupts a fault with moments of health, so no single fault
// lasts for the rebuild delay. This file adds such faults up.

import "time"

// downtimeDecayDivisor makes a node that is Down for half of the time reach the limit after 2.7 times the limit.
// One that is Down for less than a fifth never does.
const downtimeDecayDivisor = 4

// downtime is a leaky bucket of the time for which a node was Down.
type downtime struct {
	// level is at most the limit, so that the first short fault after a long outage does not reach it.
	level time.Duration
	// limitReachedAt is Verdict.MostlyDownSince.
	limitReachedAt time.Duration
}

// SetDowntimeLimit sets the downtime from which a verdict has MostlyDownSince. Zero means never.
func (m *Monitor) SetDowntimeLimit(limit time.Duration) {
	// No level is above the old limit, so no node has reached a higher one.
	if limit > m.downtimeLimit {
		for _, node := range m.nodes {
			node.history.downtime.limitReachedAt = 0
			node.verdict.MostlyDownSince = 0
		}
		m.generation++
	}
	m.downtimeLimit = limit
}

// updateDowntime charges elapsed to node's verdict of that time, and precedes applyState.
func (m *Monitor) updateDowntime(node *nodeState, nextState State, elapsed, now time.Duration) {
	bucket, verdict := &node.history.downtime, &node.verdict
	switch {
	case verdict.State == Healthy:
		bucket.level = max(bucket.level-elapsed/downtimeDecayDivisor, 0)
		if !verdict.Probation {
			bucket.limitReachedAt = 0
		}
	case nextState == Healthy && now-verdict.FaultStart >= m.downtimeLimit:
		bucket.limitReachedAt = 0 // the end of one long outage is no sign of another
	case verdict.State == Down && !node.history.faultIgnored && m.isDownAtMostPeers(node):
		// A pause of this node says nothing about the peer.
		bucket.level = min(bucket.level+min(elapsed, m.config.DownTimeout), m.downtimeLimit)
		if bucket.level == m.downtimeLimit && bucket.level > 0 && bucket.limitReachedAt == 0 {
			bucket.limitReachedAt = now
			m.generation++
		}
	}
}

// isDownAtMostPeers is weaker than IsLost, since the links of a flapping node return at different times.
func (m *Monitor) isDownAtMostPeers(node *nodeState) bool {
	observerCount, linkCount := 0, 0
	for _, other := range m.nodes {
		if other != node && other.link.reachable {
			observerCount++
			if other.links[node.index] > 0 {
				linkCount++
			}
		}
	}
	return node.disk.failed || 2*linkCount < observerCount
}
