package health

import (
	"slices"
	"time"
)

const (
	// slowFactor is the relative part of the threshold for Slow. At 3, the only node
	// of a site 80 ms away is not Slow when the other sites are 30 ms apart.
	slowFactor = 3
	// minReferenceNodes is the fewest nodes that can serve as the reference for the others.
	minReferenceNodes = 3
)

// suspicion debounces one comparison.
type suspicion struct {
	active, confirmed bool
	since             time.Duration
}

// compareLatency compares latency with reference. A confirmed suspicion ends at half of margin.
func (s *suspicion) compareLatency(latency, reference, margin, confirmAfter, now time.Duration) {
	if s.confirmed {
		margin /= 2
	}
	if latency <= slowFactor*reference+margin {
		*s = suspicion{}
		return
	}
	if !s.active {
		s.active, s.since = true, now
	}
	s.confirmed = s.confirmed || now-s.since >= confirmAfter
}

// getLink returns the round trip between two nodes, or zero if unknown. It takes the
// higher report of the two ends, because a delayed node's own report arrives late.
func getLink(first, second *nodeState) time.Duration {
	if !first.link.reachable || !second.link.reachable {
		return 0
	}
	return max(first.links[second.index], second.links[first.index])
}

// findNearest returns the round trip of node's fastest link, or zero if unknown.
func (m *Monitor) findNearest(node *nodeState) time.Duration {
	var nearest time.Duration
	linkCount := 0
	for _, other := range m.nodes {
		if roundTrip := getLink(node, other); roundTrip > 0 {
			nearest = pickLowerKnown(nearest, roundTrip)
			linkCount++
		}
	}
	// A node of another cell shares too few peers with us to tell a slow link from a slow node.
	if linkCount > 0 && linkCount < minReferenceNodes {
		nearest = pickLowerKnown(nearest, node.nearestForeign)
	}
	return nearest
}

// compareNetworks suspects each node whose fastest link is slow against the reference, or
// that belongs to a minority which is slow to all other nodes.
func (m *Monitor) compareNetworks(now time.Duration) {
	m.nearestScratch, m.majorityScratch = m.nearestScratch[:0], m.majorityScratch[:0]
	for _, node := range m.nodes {
		m.nearestScratch, m.majorityScratch = append(m.nearestScratch, m.findNearest(node)), append(m.majorityScratch, m.findMajorityRoundTrip(node))
	}
	nearestReference, majorityReference := m.findReferenceRoundTrip(m.nearestScratch), m.findReferenceMajorityRoundTrip()
	for index, node := range m.nodes {
		latency, reference := m.nearestScratch[index], nearestReference
		if majority := m.majorityScratch[index]; majority-slowFactor*majorityReference > latency-slowFactor*reference && !m.isInDistantZone(node, majority) {
			latency, reference = majority, majorityReference
		}
		confirmAfter := confirmDuration
		if node == m.self {
			// If all nodes are delayed, the reports that show it arrive one delay after our own samples.
			confirmAfter += min(latency, time.Second)
		}
		previous, margin := node.network, m.config.SlowMargin+m.computeMargin(node)
		node.network.compareLatency(latency, reference, margin, confirmAfter, now)
		switch {
		case node.network.confirmed:
			node.slowRoundTrip, node.confirmedAt = latency, now
		case previous.confirmed && 2*m.self.links[node.index] > node.slowRoundTrip && now-node.confirmedAt < settleTimeout:
			// A peer that has stalled since before the delay reports its old round trips, and this node's own link shows no recovery.
			node.network = previous
		}
	}
}

// findReferenceRoundTrip returns the upper quartile of the links among the nodes that
// have a fast link. Across sites that is a remote link; delayed nodes do not affect it,
// even as a majority. It returns maxLatency if no node can be Slow.
func (m *Monitor) findReferenceRoundTrip(nearest []time.Duration) time.Duration {
	if slices.Max(nearest) <= m.config.SlowMargin/2 {
		return maxLatency
	}
	var fastest time.Duration
	for _, roundTrip := range nearest {
		fastest = pickLowerKnown(fastest, roundTrip)
	}
	limit, links := slowFactor*fastest+m.config.SlowMargin/2, m.latencyScratch[:0]
	for first, firstNode := range m.nodes {
		for second, secondNode := range m.nodes[:first] {
			if roundTrip := getLink(firstNode, secondNode); roundTrip > 0 && max(nearest[first], nearest[second]) <= limit {
				links = append(links, roundTrip)
			}
		}
	}
	m.latencyScratch = links
	return findQuantile(links, 3, 4)
}

// compareDisks suspects each node whose flushes are all slow, or whose latest flush is stalled.
func (m *Monitor) compareDisks(now time.Duration) {
	minimum := m.findReferenceFlush(func(disk *diskReport) time.Duration { return disk.minimum })
	latest := m.findReferenceFlush(func(disk *diskReport) time.Duration { return disk.latest })
	for _, node := range m.nodes {
		// The minimum lags by four flushes when all disks slow down, and the latest latency does not.
		node.flush.compareLatency(node.disk.minimum, max(minimum, latest/2), m.config.SlowMargin+m.computeMargin(node), confirmDuration, now)
		node.stalled = node.disk.latest > slowFactor*latest+m.config.StallTimeout+m.computeMargin(node)
	}
}

// findReferenceFlush returns the lower tercile of the reachable nodes, which a slow majority does not affect.
func (m *Monitor) findReferenceFlush(getLatency func(*diskReport) time.Duration) time.Duration {
	latencies := m.latencyScratch[:0]
	for _, node := range m.nodes {
		if latency := getLatency(&node.disk); latency > 0 && node.link.reachable && !node.disk.failed {
			latencies = append(latencies, latency)
		}
	}
	m.latencyScratch = latencies
	return findQuantile(latencies, 1, 3)
}

// findQuantile sorts latencies. It returns maxLatency if they are too few to be a reference.
func findQuantile(latencies []time.Duration, numerator, denominator int) time.Duration {
	if len(latencies) < minReferenceNodes {
		return maxLatency
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)*numerator/denominator]
}
