package client

// A key whose Update calls arrive faster than their functions run has a backlog. A burst waits for as long as its
// deadlines allow. A backlog that keeps growing is an overload, whose oldest calls are refused.
//
// A pool of callers that starts gradually also grows. A probe identifies it afterwards by halving the wait: the
// backlog of an open loop then halves too, while the refused callers of a closed loop return and keep its size.

import (
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
)

const (
	// A call that waits behind others is refused when 1/commitMarginDivisor of its timeout remains, at most
	// maxCommitMargin. Half of that margin is for the functions of its batch, and half for the write.
	commitMarginDivisor = 3
	maxCommitMargin     = 500 * time.Millisecond
	// During an overload it waits for 1/overloadedWaitDivisor of its timeout, which leaves time for a slow write.
	// The drain time bounds that: minDrainTime, or 1/drainTimeDivisor of a long timeout.
	overloadedWaitDivisor = 2
	minDrainTime          = time.Second
	drainTimeDivisor      = 10
	// Probes are summed until they cover minProbedCallCount calls, since a small backlog varies by chance.
	minProbedCallCount = 128
	// One growth is not enough, since the first measurement can precede the end of a burst.
	minGrowthCount = 2
	// A growth of under 1/growthDivisor is the variation of a closed loop.
	growthDivisor = 16
)

var errUpdateOverload = &Error{
	Class: ErrResourceExhausted, Reason: command.RefusalQueueFull.String(), Message: "the key is overloaded: the update has waited too long behind others",
}

// updateBacklog describes the calls that the latest turns had no time for. Its zero value means that there are none.
type updateBacklog struct {
	callCount  int
	measuredAt time.Time
	// growthCount counts the consecutive measurements that rose or were at the limit. It stays at minGrowthCount until the overload has ended.
	growthCount int
	isProbing   bool
	// These are the sums of callCount at the start and at the end of the probes that have not been evaluated.
	callCountBeforeProbes, callCountAfterProbes int
}

// recordTurn takes the number of calls that a turn has left waiting, and the oldest call that it has served.
func (b *updateBacklog) recordTurn(callCount int, oldest *updateCall, now time.Time) {
	// Refusals keep such a backlog from growing.
	isAtLimit := oldest.getRefusalTime().Sub(now) < oldest.getCommitMargin()/2
	switch {
	case callCount == 0:
		*b = updateBacklog{}
	case b.callCount == 0:
		*b = updateBacklog{callCount: callCount, measuredAt: now}
	case now.Sub(b.measuredAt) < admission.BurstDelay:
	case b.isProbing:
		b.finishProbe(callCount, now)
	case b.isOverloaded():
		// A backlog that the drain time does not limit would not halve with it.
		if now.Sub(oldest.startedAt) >= oldest.getDrainTime()*15/16 && callCount < maxQueuedUpdates/2 {
			b.isProbing, b.measuredAt = true, now
			b.callCountBeforeProbes += callCount
		}
	case isAtLimit || callCount > b.callCount+b.callCount/growthDivisor:
		*b = updateBacklog{callCount: callCount, measuredAt: now, growthCount: b.growthCount + 1}
	default:
		*b = updateBacklog{callCount: callCount, measuredAt: now}
	}
}

// finishProbe ends the overload if the probes have left over 3/4 of the calls.
func (b *updateBacklog) finishProbe(callCount int, now time.Time) {
	b.isProbing, b.measuredAt = false, now
	b.callCountAfterProbes += callCount
	switch {
	case b.callCountBeforeProbes < minProbedCallCount:
	case b.callCountAfterProbes > b.callCountBeforeProbes*3/4:
		*b = updateBacklog{callCount: callCount, measuredAt: now}
	default:
		b.callCountBeforeProbes, b.callCountAfterProbes = 0, 0
	}
}

func (b *updateBacklog) isOverloaded() bool { return b.growthCount >= minGrowthCount }

// mustRefuse takes a call that has waited behind others.
func (b *updateBacklog) mustRefuse(call *updateCall, now time.Time) bool {
	if !b.isOverloaded() {
		return !now.Before(call.getRefusalTime())
	}
	drainTime := call.getDrainTime()
	if b.isProbing {
		drainTime /= 2
	}
	return now.Sub(call.startedAt) > min(call.getTimeout()/overloadedWaitDivisor, drainTime)
}

func (u *updateCall) getDrainTime() time.Duration {
	return max(minDrainTime, u.getTimeout()/drainTimeDivisor)
}

func (u *updateCall) getTimeout() time.Duration { return u.deadline.Sub(u.startedAt) }

func (u *updateCall) getCommitMargin() time.Duration {
	return min(u.getTimeout()/commitMarginDivisor, maxCommitMargin)
}

func (u *updateCall) getRefusalTime() time.Time { return u.deadline.Add(-u.getCommitMargin()) }

// refuse ends the call, unless its change is in an unresolved write.
func (u *updateCall) refuse() {
	u.modify(func() {
		if u.pendingID == (RequestID{}) {
			u.err = new(*errUpdateOverload)
			u.finishLocked()
		}
	})
}
