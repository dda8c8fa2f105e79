package h2server

// A server without spare CPU time leaves calls in the socket and in the caller's library, where their timeouts run unseen.
// A PING measures that backlog: a call that precedes the acknowledgement was sent before the caller saw the PING.

import "time"

const (
	// callsPerProbe keeps the probes, and so the refusals, away from light connections.
	callsPerProbe = 256
	// A call is overdue once it has waited for 1/overdueDivisor of its timeout. The measured wait is a lower bound, and restarts with each probe.
	overdueDivisor  = 10
	minOverdueDelay = 100 * time.Millisecond
)

var backlogPingData = [8]byte{'b', 'a', 'c', 'k', 'l', 'o', 'g'}

// backlogProbe belongs to a connection's reading goroutine.
type backlogProbe struct {
	isInFlight bool
	// callCount counts the calls since the latest PING.
	callCount int
	// delay is the time since the PING in flight, without the waits for input, which distance alone causes.
	// It also omits longestStep, the longest time between two reads, which may be a pause of the process.
	delay, longestStep time.Duration
	busySince          time.Time
}

// addCall reports whether to send a PING.
func (p *backlogProbe) addCall() bool {
	if p.callCount++; p.isInFlight || p.callCount < callsPerProbe {
		return false
	}
	p.isInFlight, p.callCount = true, 0
	return true
}

func (p *backlogProbe) noteAcknowledgement() { p.isInFlight, p.delay, p.longestStep = false, 0, 0 }

func (p *backlogProbe) beginRead(now time.Time) {
	if p.isInFlight {
		step := now.Sub(p.busySince)
		p.delay, p.longestStep = p.delay+min(step, p.longestStep), max(step, p.longestStep)
	}
}

func (p *backlogProbe) endRead(now time.Time) { p.busySince = now }

// isOverdue is false without a deadline.
func (p *backlogProbe) isOverdue(deadline time.Time) bool {
	return p.delay >= minOverdueDelay && p.callCount >= callsPerProbe && !deadline.IsZero() && p.delay >= deadline.Sub(p.busySince)/overdueDivisor
}

// IsOverdue reports that the call has waited behind its connection's backlog for so long that it should be refused.
// Only the UnaryHandler may call it, before it returns.
func (call *Call) IsOverdue() bool { return call.connection.backlog.isOverdue(call.deadline) }
