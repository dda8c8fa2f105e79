package health

// Invariants:
//   - A fault is one unbroken time in states other than Healthy. Sustained never reverts during it.
//   - Probation only delays promotions. It never makes a node lose anything.

import (
	"strings"
	"time"

	"bunting.example/wqkv/internal/core/damping"
)

// shortProbation follows a fault that was neither sustained nor a verdict of Slow, and any fault of a node's readiness.
const shortProbation = 2 * time.Second

// probation is the fault-free time before a node returns. It doubles with each recent return,
// so a fault during it only restarts it: that probation was long enough.
type probation struct {
	damper damping.Damper
	until  time.Duration
	// isPenalized is true if the end of this probation is a change that adds a penalty.
	isPenalized bool
}

func (p *probation) start(initial time.Duration, isPenalized bool, now time.Duration) {
	p.until, p.isPenalized = max(p.until, now+p.damper.ComputeBackoff(initial, now)), p.isPenalized || isPenalized
}

// checkEnd reports whether a node that has no fault returns.
func (p *probation) checkEnd(now time.Duration) bool {
	if p.isPenalized && now >= p.until {
		p.damper.AddPenalty(now)
		p.isPenalized = false
	}
	return now >= p.until
}

// faultHistory records a node's current or last fault, and the probation that follows.
type faultHistory struct {
	faultStart time.Duration
	// diskFault is true if the disk caused the fault.
	diskFault bool
	// faultIgnored is true if the fault is no evidence against the peer: this node was
	// isolated, or the peer had not connected yet. No probation follows.
	faultIgnored, followsShutdown bool
	probation                     probation
	downtime                      downtime
}

// applyState updates node's verdict and reports whether its State changed.
func (m *Monitor) applyState(node *nodeState, state State, cause string, now time.Duration) bool {
	previous, history := node.verdict, &node.history
	verdict := Verdict{State: state, Cause: cause, Since: previous.Since, RoundTrip: node.link.average, Flush: node.disk.latest}
	verdict.MostlyDownSince = history.downtime.limitReachedAt
	if state != previous.State {
		verdict.Since = now
	}
	switch {
	case state != Healthy:
		if previous.State == Healthy {
			history.faultStart, history.diskFault, history.faultIgnored, history.followsShutdown = now, false, false, node.isShuttingDown
			m.faultCounts[faultKind{isOwn: node == m.self, cause: cause}]++
		}
		history.diskFault = history.diskFault || cause == causeSlowDisk
		history.faultIgnored = state == Down && (history.faultIgnored || m.isolated || node.link.connectDeadline > 0)
		verdict.Sustained = now-history.faultStart >= m.config.SustainedAfter
		verdict.HasSustainedFlush = verdict.HasSlowDisk() && verdict.Flush >= m.config.SustainedAfter
		if node.tailFault.source != noTailSource && !previous.Sustained {
			// The verdict outlasts the lateness by seconds, so its duration shows nothing.
			verdict.Sustained = node.tailFault.isSustained || cause != tailCauses[node.tailFault.source] && now-verdict.Since >= m.config.SustainedAfter
		}
		verdict.Sustained = verdict.Sustained || verdict.MostlyDownSince > 0
	case previous.State == Healthy || history.faultIgnored:
	case previous.Sustained || previous.State == Slow:
		history.probation.start(m.config.Probation, !history.followsShutdown, now)
	default:
		history.probation.start(shortProbation, false, now)
	}
	verdict.FaultStart, verdict.FollowsShutdown, verdict.ProbationEnd = history.faultStart, history.followsShutdown, history.probation.until
	verdict.IsStarved = node.steal.isStarved
	if verdict.IsStarved && state == Healthy {
		verdict.Cause = causeStarvation
	}
	verdict.Probation = state == Healthy && (!history.probation.checkEnd(now) || node.declinesPromotion || verdict.IsStarved)
	hasNewDuration := verdict.Sustained != previous.Sustained || verdict.HasSustainedFlush && !previous.HasSustainedFlush && !verdict.Sustained
	if state != previous.State || hasNewDuration || verdict.Probation != previous.Probation || verdict.IsStarved != previous.IsStarved {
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
