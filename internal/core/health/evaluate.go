package health

import "time"

const (
	causeNoFrames    = "no frames received"
	causeNoEcho      = "does not receive our frames"
	causeDiskFailure = "disk failure"
	causeSlowNetwork = "slow network"
	causeSlowDisk    = "slow disk"
	causeStalls      = "repeated stalls"
	causeLateFlushes = "late flushes"
	causeLateFrames  = "late or lost packets"
	causeLimit       = "memory or disk limit"
)

// Evaluate updates all verdicts and reports whether any State changed.
// The caller invokes it at least every HeartbeatInterval; a longer gap is a local pause.
func (m *Monitor) Evaluate(now time.Duration) (changed bool) {
	m.updateNoise(now - m.evaluatedAt)
	m.discountPause(now)
	m.self.disk = m.disk.buildReport(now)
	for _, node := range m.nodes {
		if node != m.self {
			m.updateReachability(node, now)
		}
	}
	if now-m.comparedAt >= compareInterval {
		m.comparedAt = now
		m.compareNetworks(now)
		m.compareDisks(now)
		m.disk.sampleInterval = m.chooseSampleInterval()
	}
	if now >= m.intervalEnd {
		m.intervalEnd = now + tailInterval
		m.closeInterval()
		m.judgeOwnTail()
	}
	downCount := 0
	m.hasReachablePeer = false
	for _, node := range m.nodes {
		state, cause := m.classifyNode(node, now)
		changed = m.applyState(node, state, cause, now) || changed
		if state == Down {
			downCount++
		} else if node != m.self {
			m.hasReachablePeer = true
		}
	}
	if isolated := 2*downCount > len(m.nodes); isolated != m.isolated || isolated && changed {
		m.isolated, m.unsettledUntil = isolated, now+unsettledDuration
	}
	return changed
}

// discountPause excludes a local pause from every peer's silence: their frames may
// still be in the socket buffers. A dead peer is still detected under repeated pauses.
func (m *Monitor) discountPause(now time.Duration) {
	gap := now - m.evaluatedAt
	m.evaluatedAt = now
	if gap <= m.config.HeartbeatInterval+pauseTolerance {
		return
	}
	if now-m.resumedAt > gap+m.config.DownTimeout {
		m.pauseDuration = 0
	}
	m.pauseDuration, m.resumedAt = max(m.pauseDuration, gap), now
	for _, node := range m.nodes {
		if link := &node.link; link.reachable || link.connectDeadline > 0 {
			link.heardAt = min(link.heardAt+gap-pauseTolerance, now)
			link.echoedAt = min(link.echoedAt+gap-pauseTolerance, now)
		}
	}
}

func (m *Monitor) updateReachability(node *nodeState, now time.Duration) {
	link := &node.link
	roundTrip, echoDelay := link.window.getMinimum(), link.echoDelay
	// For one round trip after a local pause, echoes report our own silence.
	if link.reachable && now-m.resumedAt < m.config.DownTimeout+roundTrip {
		echoDelay -= m.pauseDuration
	}
	reachable := link.connectDeadline == 0 && max(now-link.echoedAt, echoDelay) <= m.config.DownTimeout+m.computeMargin(node)
	if reachable != link.reachable {
		link.reachable, link.reachableAt = reachable, now
		if !reachable && node.verdict.State == Healthy {
			link.roundTripBeforeDown = roundTrip
		}
	}
	if !reachable {
		roundTrip = 0
	}
	m.self.links[node.index] = roundTrip
}

func (m *Monitor) classifyNode(node *nodeState, now time.Duration) (State, string) {
	link := &node.link
	switch {
	case node.disk.failed:
		return Down, causeDiskFailure
	case now < link.connectDeadline:
		return Healthy, ""
	case !link.reachable && now-link.heardAt > m.config.DownTimeout:
		return Down, causeNoFrames
	case !link.reachable:
		return Down, causeNoEcho
	case node.network.confirmed:
		return Slow, causeSlowNetwork
	case node.flush.confirmed || node.stalled:
		return Slow, causeSlowDisk
	case node.tailFault.source != noTailSource:
		return Slow, tailCauses[node.tailFault.source]
	case node.verdict.State == Down && node != m.self && m.isSettling(node, now):
		return Down, causeSlowNetwork
	case node.isLimited:
		return Limited, causeLimit
	}
	return Healthy, ""
}

// isSettling reports that a peer's frames flow again, but so late that it may turn out to be Slow,
// unless the delay is known to be our own.
func (m *Monitor) isSettling(node *nodeState, now time.Duration) bool {
	link := &node.link
	isLate := link.latest > link.roundTripBeforeDown+m.config.DownTimeout/2+m.computeMargin(node)
	return isLate && !m.self.network.confirmed && (now-link.reachableAt < settleTimeout || node.network.active)
}
