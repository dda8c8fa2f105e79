package health

// A node judges its own tail and tells its peers, so all planners act on the same verdict.
//
// Each tailInterval is late or not at each of several levels of lateness. A node has a tail fault if,
// at some level, it has far more late intervals than chance explains, given how often its peers
// reach half that level. A latency quantile against the peers' cannot do this: it either takes a run
// of equal, rare noise for a fault, or lets one old outlier at each peer hide a real one.
//
// Invariants:
//   - Fewer than minLateIntervals late intervals are no fault, however late.
//   - Noise that is equal at all nodes raises the expected count with the observed one.
//   - Some nodes always remain without a tail fault, because only those serve as the reference.

import (
	"math"
	"math/bits"
	"slices"

	"bunting.example/wqkv/internal/core/quorum"
)

// tailSource is a source of lateness. A stall also makes frames and flushes late, so the order is the order of blame.
type tailSource uint8

const (
	noTailSource tailSource = iota
	sourceStalls
	sourceFlushes
	sourceFrames
	tailSourceCount
)

var tailCauses = [tailSourceCount]string{"", causeStalls, causeLateFlushes, causeLateFrames}

const (
	// Level k is a lateness of at least firstLevelLateness << k. Level 0 serves only as the reference for level 1.
	levelCount = 6

	// Windows, in intervals. A node's share of late intervals is an average over about noiseWindow.
	shortWindow, longWindow, noiseWindow = 16, 32, 128
	minLateIntervals                     = 3
	// A fault is sustained once an interval at least sustainedIntervals after its start is late too. Its leaders
	// have left by then, so a node that was late only because of their load, or by chance, keeps its votes.
	sustainedIntervals = 2
	// faultEvidence is a log-likelihood ratio: chance reaches it in at most one window of 20,000.
	// A fault lasts until the evidence falls below recoveryEvidence.
	faultEvidence, recoveryEvidence = 10, 3
	// referenceOdds multiplies the odds of a late interval at the peers, whose mean omits the worst of them.
	referenceOdds = 2
	// firstLevelNoise is added to the peers' share of late intervals at level 0, and half as much
	// at each further level, because few peers and a short history underestimate rare noise.
	firstLevelNoise = 1.0 / 32
)

// lateShares contains the share of late intervals at each level, in units of 1/math.MaxUint8.
type lateShares [levelCount]uint8

func countLate(intervals uint64, window int) int {
	return bits.OnesCount64(intervals & (1<<window - 1))
}

// noiseAverage is the long-term share of late intervals at each level.
type noiseAverage [levelCount]float64

// updateShares adds the newest interval of history. It returns the higher of the average and
// the share in shortWindow, which follows a rise of the noise at once.
func (a *noiseAverage) updateShares(history *lateHistory) (shares lateShares) {
	for level, intervals := range history {
		a[level] += (float64(intervals&1) - a[level]) / noiseWindow
		shares[level] = uint8(math.Round(math.MaxUint8 * max(a[level], float64(countLate(intervals, shortWindow))/shortWindow)))
	}
	return shares
}

// tailFault is a node's judgement of its own tail.
type tailFault struct {
	source      tailSource
	isSustained bool
}

type tailState struct {
	noise [tailSourceCount]noiseAverage
	// faultIntervals is the age of the tail fault.
	faultIntervals int
	linkScratch    []uint64
	shareScratch   []uint8
}

// judgeOwnTail updates this node's shares and tail fault.
func (m *Monitor) judgeOwnTail() {
	previous := m.self.tailFault
	histories := [tailSourceCount]lateHistory{sourceStalls: m.loop.history, sourceFlushes: m.disk.lateness.history, sourceFrames: m.mergeLinkHistories()}
	// In a noisy cell, the late nodes change as the hosts' load does. Without their leaders and last
	// in every ranking they delay no request, so moving their votes there and back gains nothing.
	maySustain := m.evaluatedAt >= m.pauses.noisyUntil
	var next tailFault
	for source := tailSourceCount - 1; source > noTailSource; source-- {
		m.self.lateShares[source] = m.tail.noise[source].updateShares(&histories[source])
		if late := m.findExcessLateness(source, &histories[source], previous.source == source); late != 0 && !m.isLateByHost() {
			next.source = source
			next.isSustained = next.isSustained || previous.isSustained || late&1 != 0 && m.tail.faultIntervals >= sustainedIntervals && maySustain
		}
	}
	if m.self.tailFault, m.tail.faultIntervals = next, m.tail.faultIntervals+1; next.source == noTailSource {
		m.tail.faultIntervals = 0
	}
}

// HasRepeatedStalls reports that node has just stalled at least twice for maxExcess, and far more often than its peers.
// That is too little evidence for a verdict, and enough not to give it more work.
func (m *Monitor) HasRepeatedStalls(node quorum.NodeID) bool {
	const level, minShare = 4, 1.5 / shortWindow
	state := m.byID[node]
	if state == nil {
		return false
	}
	share := float64(state.lateShares[sourceStalls][level]) / math.MaxUint8
	return share >= minShare && share > referenceOdds*m.findReferenceShare(sourceStalls, level)
}

// countTrimmed returns how many of count links or peers are disregarded as the worst: they may be the faulty ones.
func countTrimmed(count int) int { return (count + 1) / 3 }

// mergeLinkHistories returns the intervals in which any link but the worst few was late.
// A faulty peer or a bad link therefore does not count against this node.
func (m *Monitor) mergeLinkHistories() (merged lateHistory) {
	for level := range merged {
		links := m.tail.linkScratch[:0]
		for _, node := range m.nodes {
			if node != m.self && !node.hasKnownFault() {
				links = append(links, node.link.lateness.history[level])
			}
		}
		m.tail.linkScratch = links
		slices.SortFunc(links, func(a, b uint64) int { return countLate(a, longWindow) - countLate(b, longWindow) })
		for _, intervals := range links[:len(links)-countTrimmed(len(links))] {
			merged[level] |= intervals
		}
	}
	return merged
}

// hasKnownFault ignores a short Down, which this node's own late frames cause too.
func (n *nodeState) hasKnownFault() bool { return n.verdict.State == Slow || n.verdict.Sustained }

// findExcessLateness returns the late intervals of the levels at which history is worse than the peers'.
func (m *Monitor) findExcessLateness(source tailSource, history *lateHistory, isFaulty bool) (late uint64) {
	// A backlog excuses nothing here: a node that is starved of CPU has one too.
	excused := m.computeExcessLimit(m.self.getBusyShare())
	if source == sourceFrames && m.hasStandingQueue() {
		excused = maxExcess
	}
	for level := 1; level < levelCount; level++ {
		intervals := history[level]
		if countLate(intervals, shortWindow) == 0 || firstLevelLateness<<level < excused {
			continue
		}
		reference := m.findReferenceShare(source, level-1)
		expected := referenceOdds*reference/(1+(referenceOdds-1)*reference) + firstLevelNoise/float64(int(1)<<level)
		for _, window := range [...]int{shortWindow, longWindow} {
			// Lateness that adds up to less than firstLevelLateness per interval, about 1% of the time, harms no p99.
			count := countLate(intervals, window)
			evidence := computeLogLikelihoodRatio(count, window, expected)
			if evidence >= faultEvidence && count >= minLateIntervals && count<<level >= window || isFaulty && evidence >= recoveryEvidence {
				late |= intervals
			}
		}
	}
	return late
}

// findReferenceShare returns the mean share of late intervals among the healthy peers, or 1 if they are too few.
func (m *Monitor) findReferenceShare(source tailSource, level int) float64 {
	shares := m.tail.shareScratch[:0]
	for _, node := range m.nodes {
		// A node on probation may be quiet only because it has no work.
		if node != m.self && node.hasReport && !node.declinesPromotion && !node.hasKnownFault() {
			shares = append(shares, node.lateShares[source][level])
		}
	}
	if m.tail.shareScratch = shares; len(shares) < minReferenceNodes {
		return 1
	}
	slices.Sort(shares)
	kept, sum := shares[:len(shares)-countTrimmed(len(shares))], 0
	for _, share := range kept {
		sum += int(share)
	}
	return float64(sum) / float64(len(kept)*math.MaxUint8)
}

// computeLogLikelihoodRatio compares count successes in trials under their own share and under the expected one.
// By the Chernoff bound, a result r or higher has a probability of at most exp(-r).
func computeLogLikelihoodRatio(count, trials int, expected float64) float64 {
	observed := float64(count) / float64(trials)
	if observed <= expected {
		return 0
	}
	ratio := float64(count) * math.Log(observed/expected)
	if count < trials {
		ratio += float64(trials-count) * math.Log((1-observed)/(1-expected))
	}
	return ratio
}
