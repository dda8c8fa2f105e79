package health

// A busy host pauses its virtual machines for a few milliseconds all the time, and now and then for hundreds. Each such
// pause of a leader would cost two elections for every shard that it leads. So in a cell whose median node is often late,
// a peer may be silent for an *excused pause* before it is stalled or Down. journal/k334-elections-on-noisy-hosts.md has the measurements.
//
// Invariants:
//   - A quiet cell excuses no pause, whatever a minority of its nodes does.
//   - Noise without long pauses excuses no long pause.
//   - No pause is excused that a host does not explain: one with a closed connection, or one of minOutageCount peers at once.

import (
	"fmt"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// pauseState is what a node knows of the pauses in its cell.
type pauseState struct {
	// longest is the longest recent silence of a peer that ended within maxExcusedPause. It decays in pauseDecayTime.
	longest time.Duration
	// ordinary is the longest pause that the cell's noise explains.
	ordinary time.Duration
	// noisyUntil is a probation after ordinary last reached the highest level of the tail, since the cell's peak has dips.
	noisyUntil time.Duration
	// isOutage is true while minOutageCount peers have fallen silent together.
	isOutage bool

	// These are for operators. The integrals of ordinary and of the cell's peak are in milliseconds times seconds.
	ordinaryIntegral, cellPeakIntegral float64
	ownPauseCounts                     [len(countedPauses)]uint64
}

var countedPauses = [...]time.Duration{100 * time.Millisecond, 250 * time.Millisecond, maxExcusedPause, time.Second}

func (p *pauseState) countOwnPause(pause time.Duration) {
	for index, counted := range countedPauses {
		if pause > counted {
			p.ownPauseCounts[index]++
		}
	}
}

// exportCounters stores only values that never fall. The rate of an integral is the mean in milliseconds.
func (p *pauseState) exportCounters(counters map[string]uint64) {
	counters["ordinary_pause_ms_seconds"] = uint64(p.ordinaryIntegral)
	counters["cell_peak_ms_seconds"] = uint64(p.cellPeakIntegral)
	for index, counted := range countedPauses {
		counters[fmt.Sprintf("own_pauses_over_%dms", counted.Milliseconds())] = p.ownPauseCounts[index]
	}
}

// recordSilence takes the time between two frames of a peer.
func (m *Monitor) recordSilence(silence time.Duration) {
	pause := silence - m.config.HeartbeatInterval
	if pause <= maxExcusedPause {
		m.pauses.longest = max(m.pauses.longest, pause)
	}
}

// updatePauses follows updateNoise and discountPause.
func (m *Monitor) updatePauses(elapsed, now time.Duration) {
	pauses := &m.pauses
	pauses.longest = scaleDuration(pauses.longest, float64(pauseDecayTime)/float64(pauseDecayTime+elapsed))
	pauses.ordinary = min(pausePerPeakFactor*max(m.cellPeak-quietCellPeak, 0), longestPauseFactor*pauses.longest, maxExcusedPause)
	if pauses.ordinary >= firstLevelLateness<<(levelCount-1) {
		pauses.noisyUntil = now + m.config.Probation
	}
	pauses.ordinaryIntegral += 1000 * pauses.ordinary.Seconds() * elapsed.Seconds()
	pauses.cellPeakIntegral += 1000 * m.cellPeak.Seconds() * elapsed.Seconds()
	silentCount := 0
	for _, node := range m.nodes {
		// An older fault has been dealt with.
		isRecent := node.link.reachable || now-node.link.reachableAt < unsettledDuration
		if node != m.self && isRecent && m.measureSilence(node, now) > m.config.DownTimeout+m.computeMargin(node) {
			silentCount++
		}
	}
	pauses.isOutage = silentCount >= minOutageCount
}

// NoteDisconnection records that a connection to node has closed. A host that pauses a machine closes none.
func (m *Monitor) NoteDisconnection(node quorum.NodeID, now time.Duration) {
	peer := m.findPeer(node)
	if peer != nil {
		peer.link.disconnectedAt = now
	}
}

// GetExcusedPause returns the time for which node can be silent without any fault. It is zero in a quiet cell.
func (m *Monitor) GetExcusedPause(node quorum.NodeID) time.Duration {
	state := m.byID[node]
	if state == nil {
		return 0
	}
	return m.computeExcusedPause(state)
}

func (m *Monitor) computeExcusedPause(node *nodeState) time.Duration {
	// A later frame proves no new connection, since the last frames of the old one can be read after its end.
	isDisconnected := node.link.disconnectedAt != 0 && m.evaluatedAt-node.link.disconnectedAt < maxExcusedPause
	if m.pauses.isOutage || isDisconnected {
		return 0
	}
	return m.pauses.ordinary
}

// GetOrdinaryPause returns the longest pause that the cell's noise explains.
func (m *Monitor) GetOrdinaryPause() time.Duration { return m.pauses.ordinary }
