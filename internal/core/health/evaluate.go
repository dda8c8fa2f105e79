package health

import "time"

const (
	causeNoFrames     = "no frames received"
	causeNoEcho       = "does not receive our frames"
	causeLateBothWays = "late frames in both directions"
	causeDiskFailure  = "disk failure"
	causeSlowNetwork  = "slow network"
	causeSlowDisk     = "slow disk"
	causeStalls       = "repeated stalls"
	causeLateFlushes  = "late flushes"
	causeLateFrames   = "late or lost packets"
	causeStarvation   = "starved of CPU by its host"
	causeLimit        = "memory or disk limit"
)

// Evaluate updates all verdicts and reports whether any State changed.
// The caller invokes it at least every HeartbeatInterval; a longer gap is a local pause.
func (m *Monitor) Evaluate(now time.Duration) (changed bool) {
	elapsed := now - m.evaluatedAt
	m.updateNoise(elapsed)
	m.discountPause(now)
	m.updatePauses(elapsed, now)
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
	m.alignSettling(now)
	downCount := 0
	m.hasReachablePeer = false
	for _, node := range m.nodes {
		state, cause := m.classifyNode(node, now)
		m.updateDowntime(node, state, elapsed, now)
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

func (m *Monitor) classifyNode(node *nodeState, now time.Duration) (State, string) {
	link := &node.link
	switch {
	case node.disk.failed:
		return Down, causeDiskFailure
	case now < link.connectDeadline:
		return Healthy, ""
	case !link.reachable && now-link.heardAt > m.config.DownTimeout:
		return Down, causeNoFrames
	case !link.reachable && m.isLinkLate(node): // the peer is delayed too, so this is no evidence against this node alone
		return Down, causeLateBothWays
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
