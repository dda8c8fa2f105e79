package health

// A busy host pauses its virtual machines now and then for hundreds of milliseconds, and overloaded nodes on shared CPUs pause as long.
// This file estimates that *ordinary pause*. In a noisy cell it keeps the votes where they are, and delays the return of leaders.
// A pause cannot be told from the onset of a silent fault, so it delays a takeover or a verdict of Down only in an
// overloaded cell, where elections would add to the load. journal/k334-elections-on-noisy-hosts.md has the measurements.
//
// Invariants:
//   - A cell excuses no pause unless most of its nodes have a backlog, whatever its noise is.
//   - A quiet cell has no ordinary pause, whatever a minority of its nodes does.
//   - Noise without long pauses excuses no long pause.
//   - No pause is excused that load does not explain: one with a closed connection, or one of minOutageCount peers at once.

import (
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
	// overloadedUntil is overloadHoldTime after most reachable nodes last had a backlog.
	overloadedUntil time.Duration
	// isOutage is true while minOutageCount peers have fallen silent together.
	isOutage bool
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
	if m.hasCellBacklog() {
		pauses.overloadedUntil = now + overloadHoldTime
	}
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

// hasCellBacklog reports that most reachable nodes leave requests queued. The backlog that follows one node's pause is a minority's.
func (m *Monitor) hasCellBacklog() bool {
	reachableCount, backlogCount := 0, 0
	for _, node := range m.nodes {
		if !node.link.reachable {
			continue
		}
		reachableCount++
		if node.backlogShare >= fullBacklogShare {
			backlogCount++
		}
	}
	return 2*backlogCount > reachableCount
}

// NoteDisconnection records that a connection to node has closed. A pause closes none.
func (m *Monitor) NoteDisconnection(node quorum.NodeID, now time.Duration) {
	peer := m.findPeer(node)
	if peer != nil {
		peer.link.disconnectedAt = now
	}
}

// GetExcusedPause returns the time for which node can be silent without any fault. It is zero unless the cell is overloaded.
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
	if m.evaluatedAt >= m.pauses.overloadedUntil || m.pauses.isOutage || isDisconnected {
		return 0
	}
	return m.pauses.ordinary
}

// GetOrdinaryPause returns the longest pause that the cell's noise explains.
func (m *Monitor) GetOrdinaryPause() time.Duration { return m.pauses.ordinary }
