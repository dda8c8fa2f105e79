package health

import (
	"slices"
	"time"
)

// maxTailFactor bounds one node's tail by that of the typical node. A timeout that followed the
// stalls of the peer that it watches would grow until it never fired.
const maxTailFactor = 2

// intervalSamples contains the highest value of each of the last intervals that had one.
type intervalSamples struct {
	values [shortWindow]time.Duration
	count  int
}

// addSample ignores zero, which stands for an interval without a measurement.
func (s *intervalSamples) addSample(value time.Duration) {
	if value > 0 {
		copy(s.values[1:], s.values[:])
		s.values[0], s.count = value, min(s.count+1, len(s.values))
	}
}

// computeTail returns the upper quartile, or zero if there are no samples. At 1,000 events
// a second, one in 1,000 exceeds it. Up to four intervals with a stall do not affect it.
func (s *intervalSamples) computeTail() time.Duration {
	if s.count == 0 {
		return 0
	}
	sorted := s.values
	slices.Sort(sorted[:s.count])
	return sorted[(s.count-1)*3/4]
}

// updateTailLatencies computes the tails that verdicts report.
func (m *Monitor) updateTailLatencies() {
	m.boundTails(func(node *nodeState) (*intervalSamples, *time.Duration) { return &node.jitterSamples, &node.jitterTail })
	m.boundTails(func(node *nodeState) (*intervalSamples, *time.Duration) { return &node.flushSamples, &node.flushTail })
}

// boundTails sets each node's tail from its samples, to at most maxTailFactor times the median tail.
func (m *Monitor) boundTails(getFields func(*nodeState) (samples *intervalSamples, tail *time.Duration)) {
	tails := m.latencyScratch[:0]
	for _, node := range m.nodes {
		samples, tail := getFields(node)
		if *tail = samples.computeTail(); *tail > 0 {
			tails = append(tails, *tail)
		}
	}
	m.latencyScratch = tails
	limit := maxTailFactor * findQuantile(tails, 1, 2)
	for _, node := range m.nodes {
		_, tail := getFields(node)
		*tail = min(*tail, limit)
	}
}
