package archive

import (
	"iter"
	"slices"
)

// Catalog lists a shard's files. It is replicated state: its methods depend on nothing but their arguments.
// They never modify shared memory, so a copy of the value is a frozen view. The zero value is empty.
//
// Invariant: a record of a tail up to lastTail is in exactly one of the files that ListFiles returns for its hash,
// unless its time is before GetHorizon.
type Catalog struct {
	// runs are oldest first. They cover consecutive tails, and the last one ends at lastTail.
	runs     []run
	lastTail uint64
	// Records before expiryHorizon may be dropped. Those before lossHorizon may be missing, and are kept if they are
	// not. Neither falls.
	expiryHorizon, lossHorizon Time
}

// GetLastTail returns the number of the newest tail that has become a file, or 0.
func (c *Catalog) GetLastTail() uint64 { return c.lastTail }

// GetHorizon returns the time before which records may be missing. It is 0 while none has expired or been dropped.
func (c *Catalog) GetHorizon() Time { return max(c.expiryHorizon, c.lossHorizon) }

// GetLossHorizon returns a time after the records of every dropped file, or 0.
func (c *Catalog) GetLossHorizon() Time { return c.lossHorizon }

// ListFiles yields the files that a lookup of hashes must read. For any one hash, they are newest first.
// With AllHashes it yields every file that a replica must keep, once.
func (c *Catalog) ListFiles(hashes Range) iter.Seq[*Descriptor] {
	return func(yield func(*Descriptor) bool) { yieldRunFiles(c.runs, hashes, yield) }
}

func yieldRunFiles(runs []run, hashes Range, yield func(*Descriptor) bool) {
	for index := range slices.Backward(runs) {
		if !runs[index].yieldFiles(hashes, yield) {
			return
		}
	}
}

// AddTail adds the file of the next frozen tail. It reports false, and changes nothing, for any other file.
func (c *Catalog) AddTail(file Descriptor) bool {
	nextTail := Range{First: c.lastTail + 1, Last: c.lastTail + 1}
	if file.Extent != (Extent{Tails: nextTail, Hashes: AllHashes}) {
		return false
	}
	c.runs = append(slices.Clip(c.runs), run{tails: nextTail, files: []*Descriptor{&file}})
	c.lastTail++
	return true
}

// Merge is one step of a merge: the job of building one file.
type Merge struct {
	Extent
	// Inputs are newest first. The new file has their records in Hashes, without those that are before Horizon.
	Inputs  []*Descriptor
	Horizon Time
}

// SumInputs returns the summary of the new file, or false if that has only a part of the inputs' records.
func (m *Merge) SumInputs() (sum Summary, ok bool) {
	for _, input := range m.Inputs {
		if !m.Hashes.Contains(input.Hashes.First) || !m.Hashes.Contains(input.Hashes.Last) {
			return Summary{}, false
		}
		sum.RecordCount += input.RecordCount
		sum.Sum += input.Sum
		sum.MaxTime = max(sum.MaxTime, input.MaxTime)
	}
	return sum, m.Horizon == 0
}

// PrepareMerge reports false if extent is not a step that AddMerged would accept now.
func (c *Catalog) PrepareMerge(extent Extent) (merge Merge, ok bool) {
	start, end, ok := c.findMergeRuns(extent)
	if !ok {
		return Merge{}, false
	}
	inputs := slices.Collect(func(yield func(*Descriptor) bool) { yieldRunFiles(c.runs[start:end], extent.Hashes, yield) })
	merge = Merge{Extent: extent, Inputs: inputs}
	// An older run may have a hold, which would count as open if this merge dropped its capture.
	if start == 0 {
		merge.Horizon = c.expiryHorizon
	}
	return merge, true
}

// AddMerged replaces what the catalog has in the extent of file. It reports false, and changes nothing, if that is
// not the next step of a merge, as for a repeat, or a file from a former leader whose inputs were merged otherwise.
func (c *Catalog) AddMerged(file Descriptor) bool {
	start, end, ok := c.findMergeRuns(file.Extent)
	if !ok {
		return false
	}
	merging := c.runs[start]
	if !merging.isMerging() {
		merging = run{tails: file.Tails, sources: c.runs[start:end]}
	}
	c.runs = slices.Concat(c.runs[:start], []run{merging.advanceMerge(&file)}, c.runs[end:])
	return true
}

// findMergeRuns returns the indexes of the runs that a merge step with extent reads. A step continues the merge of
// one run, or starts one of whole runs. Runs are named by all their tails: one that has absorbed another since the
// step was planned no longer matches, and the step's file, which lacks those records, cannot replace it.
func (c *Catalog) findMergeRuns(extent Extent) (start, end int, ok bool) {
	start = slices.IndexFunc(c.runs, func(candidate run) bool { return candidate.tails.First == extent.Tails.First })
	end = slices.IndexFunc(c.runs, func(candidate run) bool { return candidate.tails.Last == extent.Tails.Last }) + 1
	if start < 0 || end <= start {
		return 0, 0, false
	}
	if end == start+1 {
		ok = c.runs[start].isMerging() && extent.Hashes.First == c.runs[start].nextHash
	} else {
		ok = extent.Hashes.First == 0 && !slices.ContainsFunc(c.runs[start:end], func(input run) bool { return input.isMerging() })
	}
	if !ok {
		return 0, 0, false
	}
	return start, end, true
}

// Expire allows the merges of the oldest run to omit the records before horizon, and removes the oldest runs that have
// no others. So a record never expires before an older one of its hash, but may before a newer one in a later tail.
func (c *Catalog) Expire(horizon Time) {
	c.expiryHorizon = max(c.expiryHorizon, horizon)
	for len(c.runs) > 0 && c.runs[0].isBefore(c.expiryHorizon) {
		c.runs = c.runs[1:]
	}
}

// GetFirstTail returns the oldest tail that has not expired as a whole.
func (c *Catalog) GetFirstTail() uint64 {
	if len(c.runs) == 0 {
		return c.lastTail + 1
	}
	return c.runs[0].tails.First
}

// GetRemovalHorizon returns an argument for Expire with which an earlier version of c loses no file that c lists.
func (c *Catalog) GetRemovalHorizon() Time {
	// A merge keeps its sources, even those whose records have all expired.
	if len(c.runs) > 0 && c.runs[0].isMerging() {
		return 0
	}
	return c.expiryHorizon
}

// ExpireTails removes the runs that end before firstTail, which is the GetFirstTail of a later version of c.
func (c *Catalog) ExpireTails(firstTail uint64) {
	for len(c.runs) > 0 && c.runs[0].tails.Last < firstTail {
		c.runs = c.runs[1:]
	}
}

// DropFile gives up a file that has no good copy, and raises the horizon above its records.
// It reports false if the catalog has no such file.
func (c *Catalog) DropFile(name Name) bool {
	for file := range c.ListFiles(AllHashes) {
		if file.Name != name {
			continue
		}
		c.lossHorizon = max(c.lossHorizon, file.MaxTime+1)
		c.runs = omitFile(c.runs, name)
		return true
	}
	return false
}
