package health

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// linkState describes the link between this node and one peer.
type linkState struct {
	// stamp is the peer's newest timestamp, which arrived at stampAt.
	stamp    uint64
	stampAt  time.Duration
	hasStamp bool
	// heardAt is the arrival of the last frame, advanced by local pauses.
	heardAt time.Duration
	// echoedAt is the arrival of the last frame that echoed a timestamp of this boot.
	echoedAt time.Duration
	// echoDelay is how long the peer had not heard from us when it sent that frame.
	echoDelay time.Duration
	// connectDeadline is the time before which a new peer is not Down. It is zero after the first echo.
	connectDeadline time.Duration
	// disconnectedAt is when a connection to the peer last closed, or zero.
	disconnectedAt time.Duration

	window          minimumWindow
	latest, average time.Duration
	// lowest is the lowest round trip since the peer was added.
	lowest   time.Duration
	lateness linkLateness

	// unansweredCount counts frames sent since the last one received.
	unansweredCount int
	// awaitedSince is when unansweredCount reached overdueFrameCount.
	awaitedSince time.Duration
	reportDueAt  time.Duration

	// reachable is true while frames flow in both directions, since reachableAt.
	reachable   bool
	reachableAt time.Duration
	// roundTripBeforeDown is the window's minimum when the peer was last unreachable.
	roundTripBeforeDown time.Duration
	// lateSince is the arrival of the first late echo after the last silence of the peer, or zero.
	lateSince time.Duration
}

func (l *linkState) recordEcho(elapsed, echoDelay, now time.Duration) {
	l.echoedAt, l.echoDelay, l.connectDeadline = now, echoDelay, 0
	// The tolerance covers rounding and clock drift. A larger excess is not a valid sample.
	if echoDelay > elapsed+time.Millisecond {
		return
	}
	l.latest = max(elapsed-echoDelay, time.Microsecond)
	l.average = updateAverage(l.average, l.latest)
	l.lowest = pickLowerKnown(l.lowest, l.latest)
	l.window.addSample(l.latest, now)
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

// measureSilence returns the time for which frames have not flowed in one of the directions.
func (m *Monitor) measureSilence(node *nodeState, now time.Duration) time.Duration {
	link := &node.link
	echoDelay := link.echoDelay
	// For one round trip after a local pause, echoes report our own silence.
	if link.reachable && now-m.resumedAt < m.config.DownTimeout+link.window.getMinimum() {
		echoDelay -= m.pauseDuration
	}
	return max(now-link.echoedAt, echoDelay)
}

func (m *Monitor) updateReachability(node *nodeState, now time.Duration) {
	link := &node.link
	roundTrip := link.window.getMinimum()
	timeout := m.config.DownTimeout + m.computeMargin(node)
	if link.reachable {
		timeout = max(timeout, m.computeExcusedPause(node))
	}
	reachable := link.connectDeadline == 0 && m.measureSilence(node, now) <= timeout
	// The margin depends on which peers are reachable, so only a new echo restores a link.
	reachable = reachable && (link.reachable || link.echoedAt > link.reachableAt)
	if reachable != link.reachable {
		link.reachable, link.reachableAt = reachable, now
		if !reachable && node.verdict.State == Healthy {
			link.roundTripBeforeDown = roundTrip
		}
	}
	if !m.isLinkLate(node) || now-link.heardAt > m.config.DownTimeout {
		link.lateSince = 0
	} else if link.lateSince == 0 {
		link.lateSince = now
	}
	if !reachable {
		roundTrip = 0
	}
	m.self.links[node.index] = roundTrip
}

// isSettling reports that a peer's frames flow again, but so late that it may turn out to be Slow,
// unless the delay is known to be our own.
func (m *Monitor) isSettling(node *nodeState, now time.Duration) bool {
	link := &node.link
	return m.isLinkLate(node) && !m.self.network.confirmed &&
		(now-link.lateSince < settleTimeout || now-link.reachableAt < confirmDuration || node.network.active)
}

// alignSettling makes the peers of an isolated node settle together. The first to become Healthy would otherwise
// end the isolation, and let this node campaign against leaders that are no slower.
func (m *Monitor) alignSettling(now time.Duration) {
	if m.hasReachablePeer {
		return
	}
	earliest := now
	for _, node := range m.nodes {
		if node.verdict.IsSettling() && node.link.lateSince != 0 {
			earliest = min(earliest, node.link.lateSince)
		}
	}
	for _, node := range m.nodes {
		if node.verdict.IsSettling() {
			node.link.lateSince = min(node.link.lateSince, earliest)
		}
	}
}

func (m *Monitor) isLinkLate(node *nodeState) bool {
	return node.link.latest > node.link.roundTripBeforeDown+m.config.DownTimeout/2+m.computeMargin(node)
}

// MayBeLinked reports whether frames may flow between two nodes: each end that this node hears reports the link.
func (m *Monitor) MayBeLinked(from, to quorum.NodeID) bool {
	first, second := m.byID[from], m.byID[to]
	return first != nil && second != nil &&
		(!first.link.reachable || first.links[second.index] > 0) && (!second.link.reachable || second.links[first.index] > 0)
}
