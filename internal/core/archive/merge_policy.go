package archive

// The newest runs are young: they are small, and a node keeps their filters in memory. Each costs a lookup one probe
// of a filter, so they are merged rarely, in tiers. A run whose filters have reached MaxYoungFilterBytes is old, and
// so are all before it. Each of those can cost a lookup one read, so there are at most MaxOldRuns.
// A run with an unavailable file is blocked: it is merged with no other, and that bound holds on each side of it.

import (
	"math"
	"slices"
)

// MaxOldRuns bounds the reads of a lookup, apart from false positives, if the filters of the young runs are in memory.
const MaxOldRuns = 4

// settledOldRuns is the count at which old runs are merged with each other. Such a merge can take hours,
// and the one further run takes the records that arrive meanwhile.
const settledOldRuns = MaxOldRuns - 1

// MergePolicy chooses the next merge. Only a leader consults it, so it may differ between nodes and over time.
type MergePolicy struct {
	// MaxYoungFilterBytes should be half of the shard's share of the memory for filters.
	// The other half is for the tails that arrive while the young runs become an old one.
	MaxYoungFilterBytes int64
	// TierRunCount young runs of similar size are merged. It is at least 4.
	TierRunCount int
	// FileBytes is the intended size of a merged file, which also bounds the memory and the time of a step.
	FileBytes int
	// IsUnavailable is true for the files that no step may read. It is nil if there are none.
	IsUnavailable func(*Descriptor) bool
}

// PlanMerge returns the next step for catalog, or false if it needs none.
// A merge takes consecutive runs, so each blocked run divides the catalog into sequences, which are planned newest first.
func (p MergePolicy) PlanMerge(catalog *Catalog) (extent Extent, ok bool) {
	runs := catalog.runs
	newerSize := 0.0
	for end := len(runs); end > 0; {
		start := end
		for start > 0 && !p.isBlocked(&runs[start-1]) {
			start--
		}
		sequence := runs[start:end]
		extent, ok = p.planSequence(sequence)
		// No tail joins an earlier sequence, so its young runs never become an old one. Newer filters still evict theirs.
		if !ok && newerSize >= 1 {
			extent, ok = p.planYoungRuns(sequence)
		}
		if ok {
			return extent, true
		}
		for index := range sequence {
			newerSize += p.getSize(&sequence[index])
		}
		end = start - 1
	}
	return Extent{}, false
}

// isBlocked reports that a merge of candidate would read an unavailable file. One in progress continues up to that file.
func (p MergePolicy) isBlocked(candidate *run) bool {
	if p.IsUnavailable == nil {
		return false
	}
	hashes := AllHashes
	if candidate.isMerging() {
		hashes = p.planStep(candidate.sources, candidate.nextHash).Hashes
	}
	return !candidate.yieldFiles(hashes, func(file *Descriptor) bool { return !p.IsUnavailable(file) })
}

// getSize returns the size of the filters of measured, in units of MaxYoungFilterBytes.
func (p MergePolicy) getSize(measured *run) float64 {
	return measured.estimateSize().filterBytes / float64(p.MaxYoungFilterBytes)
}

// planYoungRuns merges all young runs of idle, which has no merge in progress.
func (p MergePolicy) planYoungRuns(idle []run) (extent Extent, ok bool) {
	youngStart := len(idle)
	for youngStart > 0 && p.getSize(&idle[youngStart-1]) < 1 {
		youngStart--
	}
	if len(idle)-youngStart < 2 {
		return Extent{}, false
	}
	return p.planStep(idle[youngStart:], 0), true
}

// planSequence returns the next step within runs, none of which is blocked.
func (p MergePolicy) planSequence(runs []run) (extent Extent, ok bool) {
	idleStart := len(runs)
	for idleStart > 0 && !runs[idleStart-1].isMerging() {
		idleStart--
	}
	inputs := p.chooseInputs(runs[:idleStart], runs[idleStart:])
	if inputs != nil {
		return p.planStep(inputs, 0), true
	}
	if idleStart > 0 {
		merging := &runs[idleStart-1]
		return p.planStep(merging.sources, merging.nextHash), true
	}
	return Extent{}, false
}

// chooseInputs returns the runs of a new merge, or nil. They are among idle, which follows the last merge in progress.
func (p MergePolicy) chooseInputs(earlier, idle []run) []run {
	// sizes has one element for each run that a lookup can visit, in units of MaxYoungFilterBytes. It ends with idle.
	var sizes []float64
	for _, current := range slices.Concat(earlier, idle) {
		parts := current.sources
		if !current.isMerging() {
			parts = []run{current}
		}
		for _, part := range parts {
			sizes = append(sizes, p.getSize(&part))
		}
	}
	oldCount := len(sizes)
	youngSize := 0.0
	for oldCount > 0 && sizes[oldCount-1] < 1 {
		oldCount--
		youngSize += sizes[oldCount]
	}
	youngStart := len(idle) - (len(sizes) - oldCount)
	switch {
	case youngStart < 0:
		// The young runs are being merged, which for a large share takes a minute. Each tail meanwhile adds a probe.
		return p.chooseTier(idle)
	case youngSize >= 1 && oldCount >= settledOldRuns && youngStart > 0:
		return idle[youngStart-1:]
	case youngSize >= 1 && oldCount < MaxOldRuns:
		return idle[youngStart:]
	}
	inputs := p.chooseTier(idle[youngStart:])
	oldInputCount := countOldInputs(sizes[:oldCount])
	if inputs == nil && len(earlier) == 0 && oldInputCount > 0 {
		return idle[oldCount-oldInputCount : oldCount]
	}
	return inputs
}

// countOldInputs returns how many of the newest old runs to merge with each other.
//
// The newest is rewritten whenever one unit of young records joins it. Reaching the size a thus writes a²/2, and
// merging it into its predecessor writes that one's size, b. The cost per record is lowest if the merge comes when
// the two are equal. Summing those costs up to b gives the same rule for a merge into the oldest run, of size c.
func countOldInputs(sizes []float64) int {
	if len(sizes) < settledOldRuns {
		return 0
	}
	if len(sizes) > settledOldRuns {
		return len(sizes) - 1 // MaxYoungFilterBytes has fallen
	}
	oldest := sizes[0]
	middle := sizes[1]
	newest := sizes[2]
	combined := middle + newest
	switch {
	case newest*newest < 2*middle:
		return 0
	case combined*combined*combined < 4.5*oldest*oldest:
		return 2
	}
	return 3
}

// chooseTier returns the fewest newest runs that together have TierRunCount/2 times the records of their largest,
// if they are at least TierRunCount. So each rewrite of a record multiplies the size of its run, however uneven the
// tails are.
func (p MergePolicy) chooseTier(young []run) []run {
	var totalCount, largestCount float64
	for start := range slices.Backward(young) {
		recordCount := young[start].estimateSize().recordCount
		totalCount += recordCount
		largestCount = max(largestCount, recordCount)
		if len(young)-start >= p.TierRunCount && 2*totalCount >= float64(p.TierRunCount)*largestCount {
			return young[start:]
		}
	}
	return nil
}

// planStep divides the hashes from firstHash on evenly into files of at most FileBytes, and returns the first.
func (p MergePolicy) planStep(inputs []run, firstHash uint64) Extent {
	hashes := Range{First: firstHash, Last: AllHashes.Last}
	remainingBytes := 0.0
	for _, input := range inputs {
		remainingBytes += input.estimateSize().fileBytes * hashes.getShare()
	}
	stepCount := uint64(math.Ceil(remainingBytes / float64(p.FileBytes)))
	if stepCount > 1 {
		hashes.Last = firstHash + (hashes.Last-firstHash)/stepCount
	}
	return Extent{Tails: getTails(inputs), Hashes: hashes}
}
