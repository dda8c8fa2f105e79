package h2server

// A server without spare CPU time leaves calls in the socket and in the caller's library, where their timeouts run unseen.
// A PING measures that backlog: a call that precedes the acknowledgement was sent before the caller saw the PING.

import "time"

const (
	// callsPerProbe keeps the probes, and so the refusals, away from light connections.
	callsPerProbe = 256
	// A call is overdue once it may have waited for half of its timeout, as in the other queues. Each probe's calls are still served
	// for 1/overdueDivisor of their timeout, so that a standing backlog has goodput.
	overdueDivisor  = 10
	minOverdueDelay = 100 * time.Millisecond
	// From maxBacklogCalls the delay is no measure of the wait, because calls beyond maxStreams stay with the caller, where a PING passes them.
	maxBacklogCalls = maxStreams * 2 / 3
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
	// previousDelay is the delay of the previous probe, less the waits for input since. The calls that are read now were sent
	// after its PING, so the sum of both delays estimates their longest wait.
	previousDelay time.Duration
	// previousCallCount is the callCount of the previous probe, and zero once previousDelay is.
	previousCallCount    int
	busySince, idleSince time.Time
}

// addCall reports whether to send a PING.
func (p *backlogProbe) addCall() bool {
	if p.callCount++; p.isInFlight || p.callCount < callsPerProbe {
		return false
	}
	p.isInFlight, p.callCount = true, 0
	return true
}

func (p *backlogProbe) noteAcknowledgement() {
	p.isInFlight, p.previousDelay, p.delay, p.longestStep = false, p.delay, 0, 0
	p.previousCallCount = p.callCount
}

func (p *backlogProbe) beginRead(now time.Time) {
	if p.idleSince = now; p.isInFlight {
		step := now.Sub(p.busySince)
		p.delay, p.longestStep = p.delay+min(step, p.longestStep), max(step, p.longestStep)
	}
}

func (p *backlogProbe) endRead(now time.Time) {
	p.busySince, p.previousDelay = now, max(p.previousDelay-now.Sub(p.idleSince), 0)
	if p.previousDelay == 0 {
		p.previousCallCount = 0
	}
}

// isOverdue is false without a deadline.
func (p *backlogProbe) isOverdue(deadline time.Time) bool {
	if p.delay < minOverdueDelay || p.callCount < callsPerProbe || deadline.IsZero() {
		return false
	}
	timeout := deadline.Sub(p.busySince)
	return p.delay >= timeout/overdueDivisor && (p.previousDelay+p.delay >= timeout/2 || p.previousCallCount+p.callCount >= maxBacklogCalls)
}

// IsOverdue reports that the call has waited behind its connection's backlog for so long that it should be refused.
// Only the UnaryHandler may call it, before it returns.
func (call *Call) IsOverdue() bool { return call.connection.backlog.isOverdue(call.deadline) }
