package core

// A slow network or disk makes answers late, like an overload, but fewer requests would not be faster. A window that follows
// lateness would close for good, and the wait for it would make more requests late. The share of slow answers tells the two apart:
// an open window lets an overload exceed the timeouts, and a closed one keeps most answers within half of them.

import "time"

// slowQuorumPeriod covers several decreases of a window that follows short timeouts.
const slowQuorumPeriod = time.Second

// slowQuorumDetector belongs to one node.
type slowQuorumDetector struct {
	periodStart time.Duration
	// slowCount of the period's results have come in the second half of their timeout, and without a mark.
	resultCount, slowCount int
	// isSlow means that most results of the previous period did.
	isSlow bool
}

func (d *slowQuorumDetector) addResult(isSlow bool, now time.Duration) {
	if now-d.periodStart >= slowQuorumPeriod {
		*d = slowQuorumDetector{periodStart: now, isSlow: now-d.periodStart < 2*slowQuorumPeriod && 2*d.slowCount > d.resultCount}
	}
	d.resultCount++
	if isSlow {
		d.slowCount++
	}
}
