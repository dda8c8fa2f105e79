package health

// Invariants:
//   - A fault is one unbroken time in states other than Healthy. Sustained never reverts during it.
//   - Probation only delays promotions. It never makes a node lose anything.

import (
	"strings"
	"time"
)

const (
	// A fault that is not sustained starts a probation shorter by this factor.
	transientProbationDivisor = 8
	// maxProbationFactor bounds the doubling.
	maxProbationFactor = 8
	// relapseFactor times the initial probation is the fault-free time that resets the doubling.
	relapseFactor = 16
)

// backoff is a probation that doubles if the fault returns soon after it has ended.
// A fault during the probation only restarts it: that probation was long enough.
type backoff struct {
	duration, until time.Duration
}

func (b *backoff) isRelapse(initial, faultStart time.Duration) bool {
	return b.duration > 0 && faultStart <= b.until+relapseFactor*initial
}

func (b *backoff) startProbation(initial, faultStart, now time.Duration) {
	switch {
	case !b.isRelapse(initial, faultStart):
		b.duration = initial
	case faultStart >= b.until:
		b.duration = min(2*b.duration, maxProbationFactor*initial)
	}
	b.until = now + b.duration
}

// faultHistory records a node's current or last fault, and the probation that follows.
type faultHistory struct {
	faultStart time.Duration
	// diskFault is true if the disk caused the fault.
	diskFault bool
	// faultIgnored is true if the fault is no evidence against the peer: this node was
	// isolated, or the peer had not connected yet. No probation follows.
	faultIgnored, followsShutdown bool
	// hasTailFault is true if the fault included one. lastShortTailEnd is the end of the last such fault that was not sustained.
	hasTailFault         bool
	lastShortTailEnd     time.Duration
	sustained, transient backoff
}

// startTransientProbation follows a fault that was not sustained. A tail fault is so if it ends when the node's leaders
// leave. If it also returns with them, they cause it, and each further return would only repeat it.
func (h *faultHistory) startTransientProbation(initial, now time.Duration) {
	previousUntil := h.transient.until
	h.transient.startProbation(initial, h.faultStart, now)
	h.transient.until = max(h.transient.until, previousUntil)
	if !h.hasTailFault {
		return
	}
	if h.lastShortTailEnd > 0 && h.faultStart >= previousUntil && h.faultStart-h.lastShortTailEnd < loadRelapseWindow {
		h.transient.until = now + loadRelapseProbation
	}
	h.lastShortTailEnd = now
}

// applyState updates node's verdict and reports whether its State changed.
func (m *Monitor) applyState(node *nodeState, state State, cause string, now time.Duration) bool {
	previous, history := node.verdict, &node.history
	verdict := Verdict{State: state, Cause: cause, Since: previous.Since, RoundTrip: node.link.average, Flush: node.disk.latest}
	if state != previous.State {
		verdict.Since = now
	}
	switch {
	case state != Healthy:
		if previous.State == Healthy {
			history.faultStart, history.diskFault, history.faultIgnored, history.followsShutdown = now, false, false, node.isShuttingDown
			m.faultCounts[faultKind{isOwn: node == m.self, cause: cause}]++
		}
		history.hasTailFault = history.hasTailFault && previous.State != Healthy || node.tailFault.source != noTailSource
		history.diskFault = history.diskFault || cause == causeSlowDisk
		history.faultIgnored = state == Down && (history.faultIgnored || m.isolated || node.link.connectDeadline > 0)
		verdict.Sustained = now-history.faultStart >= m.config.SustainedAfter
		if node.tailFault.source != noTailSource && !previous.Sustained {
			// The verdict outlasts the lateness by seconds, so its duration shows nothing.
			verdict.Sustained = node.tailFault.isSustained || cause != tailCauses[node.tailFault.source] && now-verdict.Since >= m.config.SustainedAfter
		}
	case previous.State == Healthy || history.faultIgnored:
	case previous.Sustained:
		history.sustained.startProbation(m.config.Probation, history.faultStart, now)
	default:
		history.startTransientProbation(m.config.Probation/transientProbationDivisor, now)
		// Short faults must not let a sustained probation expire unnoticed.
		if now < history.sustained.until {
			history.sustained.until = now + history.sustained.duration
		}
	}
	verdict.FaultStart, verdict.FollowsShutdown = history.faultStart, history.followsShutdown
	verdict.Probation = state == Healthy &&
		(now < max(history.sustained.until, history.transient.until) || node.declinesPromotion)
	if state != previous.State || verdict.Sustained != previous.Sustained || verdict.Probation != previous.Probation {
		m.generation++
	}
	node.verdict = verdict
	return state != previous.State
}

type faultKind struct {
	isOwn bool
	cause string
}

// ExportCounters stores the number of faults by their first cause, such as "own_faults_slow_disk" and "peer_faults_slow_disk".
func (m *Monitor) ExportCounters(counters map[string]uint64) {
	for kind, count := range m.faultCounts {
		prefix := "peer_faults_"
		if kind.isOwn {
			prefix = "own_faults_"
		}
		counters[prefix+strings.ReplaceAll(kind.cause, " ", "_")] = count
	}
}
