package core

import (
	"sync/atomic"
	"time"
)

// A refusal costs a node CPU time, so callers that retry at once could leave it none for
// work. After an overload refusal, requests to that node spend tokens that only its answers
// earn, and the excess is refused here. journal/overload.md has the measurements.
const (
	// An answer earns more than a request costs, so the rate recovers when the overload ends.
	requestTokens = 8
	answerTokens  = 9
	// initialTokens let a client with few requests in flight continue.
	initialTokens = 16 * requestTokens
)

// throttle limits the requests to an overloaded node. Updates race benignly: the limit is approximate.
type throttle struct {
	endAt  atomicDuration
	tokens atomic.Int64
}

func (t *throttle) isThrottled(now time.Duration) bool { return now < t.endAt.Load() }

func (t *throttle) noteOverload(now time.Duration) {
	if !t.isThrottled(now) {
		t.tokens.Store(initialTokens)
	}
	t.endAt.Store(now + throttleDuration)
}

func (t *throttle) noteAnswers(count int, now time.Duration) {
	if t.isThrottled(now) {
		t.tokens.Add(int64(count) * answerTokens)
	}
}

// grantTrialRequest admits one request, once per tick, so that a throttle with none in flight can recover.
func (t *throttle) grantTrialRequest(now time.Duration) {
	if t.isThrottled(now) && t.tokens.Load() < requestTokens {
		t.tokens.Store(requestTokens)
	}
}

// admitRequest reports whether an operation's first attempt may be sent.
func (t *throttle) admitRequest(now time.Duration) bool {
	if !t.isThrottled(now) {
		return true
	}
	if t.tokens.Load() < requestTokens {
		// Ending the throttle under excess demand would release all of it at once.
		if t.endAt.Load() < now+throttleDuration-TickInterval {
			t.endAt.Store(now + throttleDuration)
		}
		return false
	}
	t.tokens.Add(-requestTokens)
	return true
}
