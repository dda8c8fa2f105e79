package health

// A virtual machine whose host withholds half of its CPU time answers several times later than its peers, in pauses
// that are too short and too even for a tail fault. Latency cannot show that, since it follows the node's work. Steal time can.
// Such a node is *starved*. It stays Healthy and keeps its votes, because it is far better than a Slow one.
// journal/starved-nodes.md has the measurements.

import (
	"slices"
	"time"
)

const (
	// A node is starved from this excess of its steal share over the median node's, in percent, and recovers below the second.
	starvedExcessPercent, recoveredExcessPercent = 30, 15
	// stealAverageTime makes a share of 60% count after 3 s, and one pause of 1 s not at all.
	stealAverageTime = 4 * time.Second
	// starvedBit accompanies the share in a header.
	starvedBit = 1 << 7
)

// stealReport is what a node reports of its steal time.
type stealReport struct {
	percent uint8
	// isStarved includes the probation that follows.
	isStarved bool
}

func (r stealReport) encode() byte { return r.percent | selectFlag(starvedBit, r.isStarved) }

func decodeStealReport(encoded byte) stealReport {
	return stealReport{percent: min(encoded&^starvedBit, 100), isStarved: encoded&starvedBit != 0}
}

// starvationState is this node's own.
type starvationState struct {
	averageShare float64
	// excessPercent is this node's steal share less the median peer's, or zero if that is unknown.
	excessPercent int
	probation     probation
}

// RecordSteal takes the share, from 0 to 1, of the CPU time that this machine needed during elapsed and did not get.
// The headers then report it, so every peer must support protocol.Version6.
func (m *Monitor) RecordSteal(share float64, elapsed, now time.Duration) {
	state, own := &m.starvation, &m.self.steal
	state.averageShare += (share - state.averageShare) * float64(elapsed) / float64(elapsed+stealAverageTime)
	own.percent = uint8(100 * state.averageShare)
	limitPercent := starvedExcessPercent
	if own.isStarved {
		limitPercent = recoveredExcessPercent
	}
	state.excessPercent = 0
	if medianPercent, ok := m.findMedianStealPercent(); ok {
		state.excessPercent = int(own.percent) - medianPercent
	}
	if state.excessPercent >= limitPercent {
		state.probation.start(m.config.Probation, true, now)
	}
	own.isStarved = !state.probation.checkEnd(now)
}

// isLateByHost reports that this node's host explains why it is later than its peers. Whether it is starved then decides
// what it loses. A tail fault would also move its votes and replicas, and three of them would pass for a lost fast quorum.
func (m *Monitor) isLateByHost() bool { return m.starvation.excessPercent >= recoveredExcessPercent }

// findMedianStealPercent returns the upper median of the reachable peers, so that fewer than half of the nodes become starved.
func (m *Monitor) findMedianStealPercent() (percent int, ok bool) {
	percents := m.tail.shareScratch[:0]
	for _, node := range m.nodes {
		if node != m.self && node.link.reachable && node.hasReport {
			percents = append(percents, node.steal.percent)
		}
	}
	m.tail.shareScratch = percents
	if len(percents) < minReferenceNodes {
		return 0, false
	}
	slices.Sort(percents)
	return int(percents[len(percents)/2]), true
}
