package client

// A key whose Update calls arrive faster than their functions run has a backlog. A burst waits for as long as its
// deadlines allow. A backlog that keeps growing is an overload, whose oldest calls are refused.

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
	// maxOverloadedWait bounds that, and so the time in which the backlog drains.
	overloadedWaitDivisor = 2
	maxOverloadedWait     = time.Second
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
	// growthCount counts the consecutive measurements that rose or were at the limit. It stays at minGrowthCount until the backlog has ended.
	growthCount int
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
	case b.isOverloaded() || now.Sub(b.measuredAt) < admission.BurstDelay:
	case isAtLimit || callCount > b.callCount+b.callCount/growthDivisor:
		*b = updateBacklog{callCount: callCount, measuredAt: now, growthCount: b.growthCount + 1}
	default:
		*b = updateBacklog{callCount: callCount, measuredAt: now}
	}
}

func (b *updateBacklog) isOverloaded() bool { return b.growthCount >= minGrowthCount }

// mustRefuse takes a call that has waited behind others.
func (b *updateBacklog) mustRefuse(call *updateCall, now time.Time) bool {
	if b.isOverloaded() {
		return now.Sub(call.startedAt) > min(call.getTimeout()/overloadedWaitDivisor, maxOverloadedWait)
	}
	return !now.Before(call.getRefusalTime())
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
