package historyfile

// A statement reads one block of each file that it passes, and a catalog is replicated state, so both need few files.
// But each merge costs a record another build and five copies, and the feed decodes a whole file at once. Files are
// therefore merged in wide tiers, and only up to a size: those above RecordBytes/TierFileCount are never merged.

import "bunting.example/wqkv/internal/core/archive"

// maxExaminedFiles bounds the work of planning. Older files have had their chance.
const maxExaminedFiles = 1024

// MergePolicy chooses the next merge. Only a leader consults it, so it may differ between nodes and over time.
type MergePolicy struct {
	// TierFileCount files of similar size are merged. It is at least 4.
	TierFileCount int
	// RecordBytes bounds the records of a merged file.
	RecordBytes int
	// IsUnavailable is true for the files that no merge may read. It is nil if there are none.
	IsUnavailable func(*archive.Descriptor) bool
}

// PlanMerge returns the next merge for catalog, or false if it needs none. It prefers the newest and fewest files.
func (p MergePolicy) PlanMerge(catalog *Catalog) (extent archive.Extent, ok bool) {
	files := catalog.files[max(len(catalog.files)-maxExaminedFiles, 0):]
	for last := len(files) - 1; last > 0; last-- {
		var totalBytes, largestBytes int
		for first := last; first >= 0 && totalBytes+files[first].RecordBytes <= p.RecordBytes; first-- {
			if p.IsUnavailable != nil && p.IsUnavailable(files[first]) {
				break
			}
			totalBytes += files[first].RecordBytes
			largestBytes = max(largestBytes, files[first].RecordBytes)
			// Each rewrite of a record multiplies the size of its file, however uneven the tails are.
			if last-first+1 >= p.TierFileCount && 2*totalBytes >= p.TierFileCount*largestBytes {
				return GetExtent(files[first].Tails.First, files[last].Tails.Last), true
			}
		}
	}
	return archive.Extent{}, false
}
