package archive

import (
	"slices"
	"sort"
)

// run has the records of consecutive tails, in files of disjoint hash ranges. A lookup reads one file per run.
//
// A merge of several runs sweeps the hashes upward, one output file at a time. The result is one run from the first
// step on, and keeps the rest of its inputs as sources. Runs and their slices are immutable, so copies share them.
type run struct {
	tails Range
	// files are in hash order. A hash that none covers has no record: its file was dropped.
	files []*Descriptor
	// sources are nil unless a merge is in progress. They are oldest first, have no sources themselves, and together
	// cover tails. They have the hashes from nextHash on, and files has the lower ones.
	sources  []run
	nextHash uint64
}

func (r *run) isMerging() bool { return r.sources != nil }

// listFilesFrom returns the files that end at or after hash.
func (r *run) listFilesFrom(hash uint64) []*Descriptor {
	return r.files[sort.Search(len(r.files), func(index int) bool { return r.files[index].Hashes.Last >= hash }):]
}

// yieldFiles yields the files that are current for some of hashes. For any one hash, they are newest first.
func (r *run) yieldFiles(hashes Range, yield func(*Descriptor) bool) bool {
	if r.isMerging() && hashes.Last >= r.nextHash {
		unmerged := Range{First: max(hashes.First, r.nextHash), Last: hashes.Last}
		for index := range slices.Backward(r.sources) {
			if !r.sources[index].yieldFiles(unmerged, yield) {
				return false
			}
		}
	}
	for _, file := range r.listFilesFrom(hashes.First) {
		if file.Hashes.First > hashes.Last {
			break
		}
		if !yield(file) {
			return false
		}
	}
	return true
}

// advanceMerge returns r with output, which must start at nextHash, and without the source files that it completes.
func (r *run) advanceMerge(output *Descriptor) run {
	advanced := run{tails: r.tails, files: append(slices.Clip(r.files), output)}
	if output.Hashes.Last == AllHashes.Last {
		return advanced
	}
	advanced.nextHash = output.Hashes.Last + 1
	for _, source := range r.sources {
		source.files = source.listFilesFrom(advanced.nextHash)
		advanced.sources = append(advanced.sources, source)
	}
	return advanced
}

// omitFile returns a copy of runs without the file of that name.
func omitFile(runs []run, name Name) (reduced []run) {
	for _, current := range runs {
		current.files = slices.DeleteFunc(slices.Clone(current.files), func(file *Descriptor) bool { return file.Name == name })
		current.sources = omitFile(current.sources, name)
		reduced = append(reduced, current)
	}
	return reduced
}

// isBefore reports that every record of r is before horizon. It usually stops at the first file of a run that has a later one.
func (r *run) isBefore(horizon Time) bool {
	return horizon > 0 && r.yieldFiles(AllHashes, func(file *Descriptor) bool { return file.MaxTime < horizon })
}

// runSize describes all files of a run.
type runSize struct{ recordCount, fileBytes, filterBytes float64 }

// estimateSize extrapolates from the first file to all hashes. So it takes constant time, and a source keeps its
// size while a merge consumes it.
func (r *run) estimateSize() runSize {
	if len(r.files) == 0 {
		return runSize{}
	}
	first := r.files[0]
	share := first.Hashes.getShare()
	return runSize{
		recordCount: float64(first.RecordCount) / share,
		fileBytes:   float64(first.GetFileBytes()) / share,
		filterBytes: float64(first.BoundFilterBytes()) / share,
	}
}
