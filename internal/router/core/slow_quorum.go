package core

// A slow network or disk makes answers late, like an overload, but fewer requests would not be faster. A window that follows
// lateness would close for good, and the wait for it would make more requests late. The share of slow answers tells the two apart:
// an open window lets an overload exceed the timeouts, and a closed one keeps most answers within half of them.

import "time"

// slowQuorumPeriod covers several decreases of a window that follows short timeouts.
const slowQuorumPeriod = time.Second

// slowShare counts the results of one period.
type slowShare struct {
	// slowCount of them have come in the second half of their timeout, and without a mark.
	resultCount, slowCount int
}

func (s *slowShare) addResult(isSlow bool) {
	s.resultCount++
	if isSlow {
		s.slowCount++
	}
}

func (s *slowShare) isMostlySlow() bool { return 2*s.slowCount > s.resultCount }

// slowQuorumDetector belongs to one node.
type slowQuorumDetector struct {
	periodStart time.Duration
	// A read needs no flush and fewer round trips, so a majority of fast reads would hide the slow writes.
	all, writes slowShare
	// isSlow means that most results of the previous period were slow, or most of its writes.
	isSlow bool
}

func (d *slowQuorumDetector) addResult(isRead, isSlow bool, now time.Duration) {
	if now-d.periodStart >= slowQuorumPeriod {
		wasSlow := d.all.isMostlySlow() || d.writes.isMostlySlow()
		*d = slowQuorumDetector{periodStart: now, isSlow: now-d.periodStart < 2*slowQuorumPeriod && wasSlow}
	}
	d.all.addResult(isSlow)
	if !isRead {
		d.writes.addResult(isSlow)
	}
}

// addLateResult counts as a write, because the kind of its operation is lost. The late reads of an overload thus outweigh a few slow writes.
func (d *slowQuorumDetector) addLateResult(now time.Duration) { d.addResult(false, false, now) }
