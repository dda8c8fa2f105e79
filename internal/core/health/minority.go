package health

// Nodes on one machine or behind one switch can be slow to all others and fast to each other,
// which their fastest links hide. A distant zone looks the same, so the zones tell the two apart.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// SetZone records the zone of a monitored node.
func (m *Monitor) SetZone(node quorum.NodeID, zone string) {
	if state := m.byID[node]; state != nil {
		state.zone = zone
	}
}

// findMajorityRoundTrip returns the round trip in which node reaches half its peers, or zero if too few links are known.
func (m *Monitor) findMajorityRoundTrip(node *nodeState) time.Duration {
	links := m.latencyScratch[:0]
	for _, other := range m.nodes {
		if roundTrip := getLink(node, other); roundTrip > 0 {
			links = append(links, roundTrip)
		}
	}
	// A node of another cell shares too few peers with us, and so does one whose links are still returning.
	if m.latencyScratch = links; len(links) < minReferenceNodes || 2*len(links) < len(m.nodes) {
		return 0
	}
	if slices.Max(links) <= m.config.SlowMargin/2 {
		return slices.Min(links) // no verdict depends on the exact value, so a healthy cell sorts nothing
	}
	return findQuantile(links, 1, 2)
}

// findReferenceMajorityRoundTrip returns the median of majorityScratch, or maxLatency if too few are known.
func (m *Monitor) findReferenceMajorityRoundTrip() time.Duration {
	m.latencyScratch = slices.DeleteFunc(append(m.latencyScratch[:0], m.majorityScratch...), func(roundTrip time.Duration) bool { return roundTrip == 0 })
	return findQuantile(m.latencyScratch, 1, 2)
}

// isInDistantZone reports that distance can explain node's majorityRoundTrip: its whole zone is near it.
func (m *Monitor) isInDistantZone(node *nodeState, majorityRoundTrip time.Duration) bool {
	return majorityRoundTrip <= maxZoneRoundTrip && !slices.ContainsFunc(m.nodes, func(other *nodeState) bool {
		return other.zone == node.zone && 2*getLink(node, other) > majorityRoundTrip && !other.network.confirmed
	})
}
