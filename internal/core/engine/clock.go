package engine

// The request horizon never falls, which makes at-most-once independent of clocks. A horizon or a request ID
// from the future would cause refusals when that time comes, so the time is doubted three times over:
//   - It is the median of the clocks of this node and its peers, and unused unless most of them agree.
//   - A jump forward, even of all clocks, counts only once it has lasted.
//   - The horizon rises no further than the outcomes that it drops.

import (
	"maps"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// clockToleranceMs is the difference up to which two clocks agree.
	clockToleranceMs   = 60_000
	maxClockReadingAge = 2 * time.Second
	// maxClockStepMs exceeds the changes that drift and network delays cause in the median.
	maxClockStepMs = 5_000
	// admissionSettleDelay is short, because a true correction refuses writes for that long.
	admissionSettleDelay = 10 * time.Second
	// maxInitialSettleDelay lets NTP correct the clocks after a boot before the first expiry.
	maxInitialSettleDelay = time.Minute
)

// clusterClock contains offsets that convert the monotonic time to Unix milliseconds.
type clusterClock struct {
	// offsetMs is the present median.
	offsetMs int64
	// lowerBoundMs and upperBoundMs contain a right clock if one answers, and most of all nodes' clocks are right.
	lowerBoundMs, upperBoundMs int64
	// narrowedLowerMs and narrowedUpperMs are the intersection of those bounds over the times at which most nodes answered.
	// So it stays known which clocks are right when those nodes stop.
	narrowedLowerMs, narrowedUpperMs int64
	isNarrowed                       bool
	// hasMajority is true while the narrowed bounds follow the present ones.
	hasMajority bool
	// earliestMs and latestMs span the clocks that last agreed. Those were a majority, so the span includes
	// a right clock, whereas the median can be that of a wrong minority while other nodes are dead.
	earliestMs, latestMs int64
	// fastestMs is the latest of the present clocks, and secondLatestMs the latest time that two of them have reached.
	fastestMs, secondLatestMs int64
	// isAgreed needs most peers. isAgreedForExpiry needs most of those that answer, so that dead nodes do not stop the expiry of shards that serve.
	isAgreed, isAgreedForExpiry bool
	admission, expiry           settledOffset
	// isUnanimous is true if at least three clocks answer, and all of them agree.
	isUnanimous      bool
	expiryCandidates map[quorum.ShardID]expiryCandidate
	// peers has an element for each peer that has exchanged a frame.
	peers map[quorum.NodeID]*peerClocks
	// inherited are the clocks that this node's earlier processes knew, the most recent first.
	inherited []processClock
	// isAgreedTimeInherited means that admission and expiry are an earlier process's.
	isAgreedTimeInherited bool
	readingCutoff         readingCutoff
	capture               captureClock
}

// readingCutoff is the time before which a peer must not have fallen silent for its clock to count. A pause of this process
// says nothing about its peers, and a leader can propose before it hears them again, so its own clock must not decide alone.
type readingCutoff struct {
	// cutoff only rises, and stays unchanged until frozenUntil.
	cutoff, frozenUntil time.Duration
	updatedAt           time.Duration
}

func (r *readingCutoff) updateCutoff(now time.Duration) time.Duration {
	if now-r.updatedAt > maxClockReadingAge/2 {
		r.frozenUntil = now + maxClockReadingAge
	}
	r.updatedAt = now
	if now >= r.frozenUntil {
		r.cutoff = now - maxClockReadingAge
	}
	return r.cutoff
}

// settledOffset follows an offset through small steps at once, and through a jump after a delay.
type settledOffset struct {
	offsetMs int64
	isSet    bool
	// candidateMs has been the offset since candidateSince, which is 0 unless a jump is pending.
	candidateMs    int64
	candidateSince time.Duration
}

func isWithin(a, b, limit int64) bool { return max(a-b, b-a) <= limit }

func (s *settledOffset) update(offsetMs int64, now, initialDelay, jumpDelay time.Duration) {
	delay := initialDelay
	if s.isSet && isWithin(offsetMs, s.offsetMs, maxClockStepMs) {
		delay = 0
	} else if s.isSet {
		delay = jumpDelay
	}
	if s.candidateSince == 0 || !isWithin(offsetMs, s.candidateMs, clockToleranceMs) {
		s.candidateMs, s.candidateSince = offsetMs, now
	}
	if now-s.candidateSince >= delay {
		*s = settledOffset{offsetMs: offsetMs, isSet: true}
	}
}

// computeNarrowedBounds intersects the present bounds with the narrowed ones. If they exclude each other, it returns the nearer present bound twice.
func (c *clusterClock) computeNarrowedBounds() (lowerMs, upperMs int64) {
	if !c.isNarrowed {
		return c.lowerBoundMs, c.upperBoundMs
	}
	return min(max(c.narrowedLowerMs, c.lowerBoundMs), c.upperBoundMs), min(max(c.narrowedUpperMs, c.lowerBoundMs), c.upperBoundMs)
}

func (e *Engine) updateClock() {
	ownOffsetMs := e.now.UnixMs - e.now.Monotonic.Milliseconds()
	offsets := append(e.scratch.clocks[:0], ownOffsetMs)
	e.clock.capture.offsets = append(e.clock.capture.offsets[:0], ownOffsetMs)
	cutoff := e.clock.readingCutoff.updateCutoff(e.now.Monotonic)
	for _, known := range e.peerList {
		// An unreachable peer's last reading would outvote clocks that were corrected since.
		if known.receivedAt != 0 && known.receivedAt >= cutoff {
			// A reading is behind by its delay, which is at most the round trip. Within that, this node's clock decides.
			offsetMs := e.getPeerClocks(known).unixOffsetMs
			offsets = append(offsets, min(max(ownOffsetMs, offsetMs), offsetMs+known.health.RoundTrip.Milliseconds()))
			e.clock.capture.offsets = append(e.clock.capture.offsets, e.computeLatestOffsetMs(known, ownOffsetMs))
		}
	}
	if len(e.clock.peers) > len(e.peerList) {
		maps.DeleteFunc(e.clock.peers, func(id quorum.NodeID, _ *peerClocks) bool { return e.findPeer(id) == nil })
	}
	slices.Sort(offsets)
	median, agreeingCount := offsets[(len(offsets)-1)/2], 0
	earliest, latest := median, median
	for _, offset := range offsets {
		if isWithin(offset, median, clockToleranceMs) {
			agreeingCount++
			earliest, latest = min(earliest, offset), max(latest, offset)
		}
	}
	// The silent nodes may have the right clocks, so the wrong minority is counted among all nodes.
	upperIndex := min(max(len(e.peerList), len(offsets))/2, len(offsets)-1)
	e.clock.lowerBoundMs, e.clock.upperBoundMs = offsets[len(offsets)-1-upperIndex], offsets[upperIndex]
	slices.Sort(e.clock.capture.offsets)
	e.clock.capture.upperIndex = upperIndex
	e.clock.hasMajority = e.clusterMap != nil && len(offsets) >= 3 && 2*len(offsets) > len(e.peerList)+1
	if e.clock.hasMajority {
		e.clock.narrowedLowerMs, e.clock.narrowedUpperMs = e.clock.computeNarrowedBounds()
		e.clock.isNarrowed = true
	}
	e.scratch.clocks, e.clock.fastestMs, e.clock.secondLatestMs = offsets, offsets[len(offsets)-1], offsets[max(len(offsets)-2, 0)]
	e.clock.offsetMs, e.clock.isAgreed = median, e.clusterMap != nil && agreeingCount >= 3 && 2*agreeingCount > len(e.peerList)+1
	// The clocks that answer may be a wrong minority, so they can confirm the settled time, and never move it.
	e.clock.isAgreedForExpiry = e.clock.isAgreed ||
		agreeingCount >= 3 && 2*agreeingCount > len(offsets) && e.clock.expiry.isSet && isWithin(median, e.clock.expiry.offsetMs, clockToleranceMs)
	e.clock.isUnanimous = e.clusterMap != nil && agreeingCount >= 3 && agreeingCount == len(offsets)
	if e.clock.isAgreed {
		if e.clock.isAgreedTimeInherited { // a correction of the clocks before a restart is no jump
			e.clock.admission, e.clock.expiry, e.clock.isAgreedTimeInherited = settledOffset{}, settledOffset{}, false
		}
		e.clock.earliestMs, e.clock.latestMs = earliest, latest
		e.clock.admission.update(median, e.now.Monotonic, 0, admissionSettleDelay)
		retention := e.clusterMap.RequestRetention
		e.clock.expiry.update(median, e.now.Monotonic, min(retention, maxInitialSettleDelay), retention)
	}
	e.env.IsJumpBackPending = e.clock.isAgreed && median < e.clock.admission.offsetMs
}

// getClusterTimeMs returns the time against which request IDs are admitted. Without agreement it is the later of
// the median and the last agreed time, so that a bare quorum can write whichever of the two is right.
// Before the first agreement it is secondLatestMs, which no single clock can set; see also getAdmissionTimeMs.
func (e *Engine) getClusterTimeMs() int64 {
	switch nowMs := e.now.Monotonic.Milliseconds(); {
	case e.clock.isAgreed:
		return nowMs + min(e.clock.offsetMs, e.clock.admission.offsetMs)
	case e.clock.admission.isSet:
		return nowMs + max(e.clock.offsetMs, e.clock.admission.offsetMs)
	default:
		return nowMs + e.clock.secondLatestMs
	}
}

// getEarliestTimeMs returns the time of the slowest clock that last agreed.
func (e *Engine) getEarliestTimeMs() int64 {
	return e.now.Monotonic.Milliseconds() + e.clock.earliestMs
}

// getLatestTimeMs returns the later of the present median and this node's own clock, however recently they have jumped.
func (e *Engine) getLatestTimeMs() int64 {
	return max(e.now.Monotonic.Milliseconds()+e.clock.offsetMs, e.now.UnixMs)
}

// expireOutcomes drops a led shard's outcomes that are older than the retention by both the present and the settled time.
func (e *Engine) expireOutcomes(target *hostedShard) {
	if e.clock.isAgreedForExpiry && e.clock.expiry.isSet && target.IsLeader() {
		nowMs := e.now.Monotonic.Milliseconds() + min(e.clock.offsetMs, e.clock.earliestMs, e.clock.expiry.offsetMs)
		target.ExpireOutcomes(nowMs - target.GetRequestRetention().Milliseconds())
	}
	if e.clock.isUnanimous && !e.clock.isAgreedForExpiry && target.IsLeader() {
		e.expireWithoutAgreedTime(target)
	} else {
		delete(e.clock.expiryCandidates, target.GetShard())
	}
}
