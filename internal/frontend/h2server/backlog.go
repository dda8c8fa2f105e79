package h2server

// A server without spare CPU time would leave requests in the socket and in the caller's library, where their timeouts run
// unseen. So it reads ahead, and knows the age of each request. A burst waits for as long as its deadlines allow. A backlog
// that does not shrink is an overload: its older requests are refused, which is cheap, and the CPU time that is left serves the others.

import (
	"math/bits"
	"time"

	"bunting.example/wqkv/internal/core/admission"
)

const (
	// maxReadAheadBytes bounds the unread input of a connection, and of a stream. It takes about 50,000 small requests.
	maxReadAheadBytes = 4 << 20
	// A request is expired when 1/expiryMarginDivisor of its timeout remains.
	expiryMarginDivisor = 3
	// A backlog is measured after each 1/measurementDivisor of the timeout, at most maxMeasurementInterval.
	measurementDivisor     = 8
	maxMeasurementInterval = 250 * time.Millisecond
	// A backlog that loses less than 1/shrinkDivisor in each of minStandingCount intervals is an overload.
	// One is not enough, since the first measurement can precede the end of a burst.
	shrinkDivisor    = 64
	minStandingCount = 2
	// During an overload, a request waits for 1/overloadedWaitDivisor of its timeout, at most maxOverloadedWait.
	// A shorter wait would turn a closed loop with many requests in flight into a flood of refusals.
	overloadedWaitDivisor = 6
	maxOverloadedWait     = 400 * time.Millisecond
	// The first class of timeouts ends at firstClassTimeout, and each further one at twice the previous. The last has no end.
	firstClassTimeout = 16 * time.Millisecond
	timeoutClassCount = 10
)

// Lateness classifies a request by its wait before it was read.
type Lateness uint8

const (
	// Timely requests should be started.
	Timely Lateness = iota
	// Late requests should be refused so that the server catches up, although their deadline is still far.
	Late
	// Expired requests have too little time left to be started.
	Expired
)

// unreadInput describes the backlog at the moment when a request leaves it.
type unreadInput struct {
	// arrivedAt is the time by which the request had arrived, and sizeBytes the input behind it.
	arrivedAt time.Time
	sizeBytes int
	// isLimited means that the read-ahead has stopped, so older input may wait with the caller.
	isLimited bool
}

// backlogMonitors has a monitor for each class of timeouts. A burst is an overload only for the requests with a
// short timeout, such as the last call of a caller whose deadline is near, and their expiry must not get the others refused.
type backlogMonitors [timeoutClassCount]backlogMonitor

// classifyRequest takes any timeout: that of a call is negative if its message has arrived after its deadline.
func (m *backlogMonitors) classifyRequest(input unreadInput, timeout time.Duration, now time.Time) Lateness {
	if timeout <= 0 {
		return Expired
	}
	return m[min(bits.Len64(uint64(timeout/firstClassTimeout)), len(m)-1)].classifyRequest(input, timeout, now)
}

// backlogMonitor belongs to the goroutine that takes the requests of one backlog. It reads no clock.
type backlogMonitor struct {
	// measuredAt is zero while requests wait for less than a measurement interval.
	measuredAt    time.Time
	measuredBytes int
	// standingCount counts the consecutive intervals in which the backlog has not shrunk.
	standingCount int
	// overloadedAt is the latest sign of an overload.
	overloadedAt time.Time
}

// classifyRequest takes a positive timeout.
func (m *backlogMonitor) classifyRequest(input unreadInput, timeout time.Duration, now time.Time) Lateness {
	wait := now.Sub(input.arrivedAt)
	if wait >= timeout-timeout/expiryMarginDivisor {
		*m = backlogMonitor{overloadedAt: now}
		return Expired
	}
	isNearLimit := input.isLimited || input.sizeBytes >= maxReadAheadBytes/2
	if now.Sub(m.overloadedAt) >= admission.BurstDelay {
		interval := min(timeout/measurementDivisor, maxMeasurementInterval)
		if !m.detectOverload(input.sizeBytes, wait >= interval || isNearLimit, interval, now) {
			return Timely
		}
		*m = backlogMonitor{overloadedAt: now}
	}
	maxWait := min(timeout/overloadedWaitDivisor, maxOverloadedWait)
	if isNearLimit {
		// The limit bounds the wait that the server can see, however long the caller's own backlog is.
		maxWait = min(maxWait, admission.OverloadDelay)
	}
	if wait < maxWait {
		return Timely
	}
	m.overloadedAt = now
	return Late
}

// detectOverload reports whether a backlog has stayed long, and has not shrunk.
func (m *backlogMonitor) detectOverload(sizeBytes int, isLong bool, interval time.Duration, now time.Time) bool {
	switch {
	case !isLong:
		m.measuredAt, m.standingCount = time.Time{}, 0
	case !m.measuredAt.IsZero() && now.Sub(m.measuredAt) < interval:
	case !m.measuredAt.IsZero() && sizeBytes >= m.measuredBytes-m.measuredBytes/shrinkDivisor:
		m.measuredAt, m.measuredBytes, m.standingCount = now, sizeBytes, m.standingCount+1
	default:
		m.measuredAt, m.measuredBytes, m.standingCount = now, sizeBytes, 0
	}
	return m.standingCount >= minStandingCount
}

// MustRefuse exempts a request that settles earlier work for as long as it has time.
func (l Lateness) MustRefuse(isSettling bool) bool { return l == Expired || l == Late && !isSettling }

// ClassifyLateness returns Timely for a call without a deadline. Only the UnaryHandler may call it, before it returns.
func (call *Call) ClassifyLateness() Lateness {
	if call.deadline.IsZero() {
		return Timely
	}
	c := call.connection
	return c.backlog.classifyRequest(c.input.latest, call.deadline.Sub(c.input.latest.arrivedAt), time.Now())
}
