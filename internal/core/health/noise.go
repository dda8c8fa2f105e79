package health

// Some lateness is no fault: the noise that every node of the cell has, and the queueing of a node under load.
// This file computes that excused lateness. The stall timeout and the margin of every verdict grow with it.
//
// Invariants:
//   - An update at most doubles a peak, so one stall excuses little, however long it is.
//   - A node's own stalls raise what its peers excuse only in proportion to its load or to the cell's noise, and by maxExcess at most.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// latenessPeak tracks the lateness that is exceeded about once per peakDecayTime.
type latenessPeak struct {
	value time.Duration
	// highest is the highest sample since the last update.
	highest time.Duration
	// quietTime is the time since the last sample above timerTolerance.
	quietTime time.Duration
}

func (p *latenessPeak) addSample(lateness time.Duration) { p.highest = max(p.highest, lateness) }

// update decays the peak slowly, to span the gaps between rare stalls, and drops it once all noise has ended.
func (p *latenessPeak) update(elapsed time.Duration) time.Duration {
	if p.quietTime += elapsed; p.highest > timerTolerance {
		p.quietTime = 0
	} else if p.quietTime >= noiseEndTime {
		p.value = min(p.value, timerTolerance)
	}
	decayFactor := float64(peakDecayTime) / float64(peakDecayTime+elapsed)
	p.value = max(time.Duration(decayFactor*float64(p.value)), min(p.highest, 2*p.value+timerTolerance, maxExcess))
	p.highest = 0
	return p.value
}

// NoteOverload records that the iteration that started at now has left requests queued.
func (m *Monitor) NoteOverload(now time.Duration) { m.loop.backlogAt = now }

// updateNoise computes this node's peak and the cell's. A frame is also late if it waited for
// this node, so the median link shows this node's lateness and no single peer's.
func (m *Monitor) updateNoise(elapsed time.Duration) {
	peaks := m.latencyScratch[:0]
	for _, node := range m.nodes {
		if peak := node.link.lateness.peak.update(elapsed); node != m.self && node.link.reachable {
			peaks = append(peaks, peak)
		}
	}
	m.self.peak, peaks = max(m.loop.peak.update(elapsed), findMedian(peaks)), peaks[:0]
	for _, node := range m.nodes {
		if node.link.reachable {
			peaks = append(peaks, node.peak)
		}
	}
	m.cellPeak, m.latencyScratch = findMedian(peaks), peaks
}

// findMedian sorts latencies. It returns zero if they are too few to be a reference.
func findMedian(latencies []time.Duration) time.Duration {
	return findQuantile(latencies, 1, 2) % maxLatency
}

// getBusyShare rises from 0 at half of the node's CPU to 1 at all of it. A stalled node uses no CPU.
func (n *nodeState) getBusyShare() float64 {
	return min(max(float64(n.load.BusyPercent)/50-1, 0), 1)
}

// hasStandingQueue reports that even the fastest frames of most links queue, and only at this node: CoDel's
// sign of load, which CPU use misses behind a capped network interface. Late or lost packets leave the minimum as it is.
func (m *Monitor) hasStandingQueue() bool {
	delays, nearest := []time.Duration{}, slices.Clone(m.nearestScratch)
	for _, node := range m.nodes {
		if node != m.self && node.link.reachable {
			delays = append(delays, m.GetQueueingDelay(node.id))
		}
	}
	return min(findMedian(delays), m.findNearest(m.self)-findMedian(nearest)) >= firstLevelLateness
}

// GetExcusedLateness returns the time by which an answer of node can be late without any fault.
func (m *Monitor) GetExcusedLateness(node quorum.NodeID) time.Duration {
	state := m.byID[node]
	if state == nil {
		return 0
	}
	// At the start of an overload the iterations grow faster than the peaks, which only double. The first backlog announces that.
	const growthFactor, maxIterationTime = 8, 2 * maxExcess
	expectedLateness := min(growthFactor*(state.peak-timerTolerance), maxIterationTime)
	return max(m.computeExcusedLateness(state), scaleDuration(expectedLateness, min(state.backlogShare/fullBacklogShare, 1)))
}

// computeExcusedLateness includes this node's peak: a latency that it suffers too is no evidence against a peer.
func (m *Monitor) computeExcusedLateness(node *nodeState) time.Duration {
	excess := min(peakFactor*max(node.peak-m.cellPeak, 0), m.computeExcessLimit(max(node.backlogShare, node.getBusyShare())))
	return max(max(peakFactor*m.cellPeak+excess, peakFactor*m.self.peak)-peakFactor*timerTolerance, 0)
}

// computeExcessLimit returns the lateness beyond the cell's that is no fault of a node with loadShare, from 0 to 1.
func (m *Monitor) computeExcessLimit(loadShare float64) time.Duration {
	return min(max(scaleDuration(maxExcess, loadShare), noiseSpread*(m.cellPeak-timerTolerance)), maxExcess)
}

// computeMargin widens the thresholds of the verdicts on node. Beside a backlog, the threads
// that flush and send can wait for a CPU although the event loop is on time.
func (m *Monitor) computeMargin(node *nodeState) time.Duration {
	return max(m.computeExcusedLateness(node), scaleDuration(peakFactor*maxExcess, max(m.self.backlogShare, node.backlogShare)))
}

func scaleDuration(duration time.Duration, share float64) time.Duration {
	return time.Duration(share * float64(duration))
}
