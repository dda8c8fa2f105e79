package engine

import (
	"cmp"
	"time"

	"bunting.example/wqkv/internal/core/shardpolicy"
)

const (
	// minStallTimeout exceeds the wake-up latency of an idle machine.
	minStallTimeout = 2 * time.Millisecond
	// stallTimeoutWindow outlasts the monitor's verdict on a node that has become slow. The stall timeout
	// follows a longer round trip only after that, so that a longer route does not stall a peer for good.
	stallTimeoutWindow = time.Second
	// A short stall lengthens the peer's timeout by a quarter and, since noise is seldom one peer's, the others' by
	// a sixteenth, up to maxStallBackoff times. Each window removes 1/stallBackoffDecay of the excess.
	maxStallBackoff      = 8
	ownBackoffDivisor    = 4
	sharedBackoffDivisor = 16
	stallBackoffDecay    = 32
)

// stallTimeout is the time in which one peer must answer a probe. journal/takeover.md has the measurements.
type stallTimeout struct {
	// bases are the lowest of the current window, which ends at windowEndAt, and of the one before.
	// The monitor's estimates rise with a delay within milliseconds, and must not excuse it.
	bases       [2]time.Duration
	windowEndAt time.Duration
	// excess is added for a peer whose stalls are too short to repay a takeover.
	excess time.Duration
}

// update follows the link's tail. The base is at least a poll and an election, so that waiting costs no more than acting too early.
func (t *stallTimeout) update(peer *shardpolicy.Health, ownFlush, now time.Duration) {
	if peer.RoundTrip == 0 {
		return
	}
	base := max(3*peer.RoundTrip+2*ownFlush, peer.RoundTripTail)
	if isDue(&t.windowEndAt, now, stallTimeoutWindow) {
		t.bases = [2]time.Duration{base, cmp.Or(t.bases[0], base)}
		t.excess -= t.excess / stallBackoffDecay
	}
	t.bases[0] = min(t.bases[0], base)
}

func (t *stallTimeout) getBase() time.Duration {
	return max(minStallTimeout, min(t.bases[0], t.bases[1]))
}

func (t *stallTimeout) get() time.Duration { return t.getBase() + t.excess }

// noteStallEnd lengthens the timeouts after a stall of under two timeouts, which a takeover would not have outrun.
func noteStallEnd(peers []*peer, stalled *peer, duration time.Duration) {
	if duration >= 2*stalled.probe.timeout.get() {
		return
	}
	for _, known := range peers {
		t, divisor := &known.probe.timeout, time.Duration(sharedBackoffDivisor)
		if known == stalled {
			divisor = ownBackoffDivisor
		}
		t.excess = min(t.excess+t.get()/divisor, (maxStallBackoff-1)*t.getBase())
	}
}
