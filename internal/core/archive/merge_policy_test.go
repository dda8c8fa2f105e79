package archive

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

const (
	// modelRecordBytes is the measured size on disk of an outcome, with its share of slack and filter.
	modelRecordBytes = 48
	modelTailRecords = 24_000
	// modelFilterBytes are those of a million records.
	modelFilterBytes = 2_300_000
)

// sizeModel runs the real catalog and policy on descriptors without files, so that it can cover years.
type sizeModel struct {
	t       testing.TB
	policy  MergePolicy
	catalog Catalog
	// creditBytes is what merges may write before the next tail.
	creditBytes                 int64
	recordCount                 int
	tailBytes, mergedBytes      int64
	maxFileBytes                int64
	maxReadCount, maxProbeCount int
	totalProbeCount, tailCount  int
}

func describeFile(extent Extent, recordCount int) Descriptor {
	filterPageCount := recordCount*modelFilterBytes/1_000_000/pageBytes + 1
	pageCount := max(recordCount*modelRecordBytes/pageBytes+1-filterPageCount, 1)
	return Descriptor{Extent: extent, Summary: Summary{RecordCount: recordCount}, HomePageCount: pageCount, PageCount: pageCount, FilterPageCount: filterPageCount}
}

// addTail adds a tail, and then merges for as long as speedFactor times its size allows.
func (m *sizeModel) addTail(recordCount int, speedFactor int64) {
	number := m.catalog.GetLastTail() + 1
	tail := describeFile(Extent{Tails: Range{First: number, Last: number}, Hashes: AllHashes}, recordCount)
	m.catalog.AddTail(tail)
	m.recordCount += recordCount
	m.tailBytes += tail.GetFileBytes()
	m.creditBytes = min(m.creditBytes, 0) + speedFactor*tail.GetFileBytes()
	m.measureLookup()
	for m.creditBytes > 0 {
		extent, ok := m.policy.PlanMerge(&m.catalog)
		if !ok {
			return
		}
		merge, _ := m.catalog.PrepareMerge(extent)
		mergedCount := 0.0
		for _, input := range merge.Inputs {
			overlap := Range{First: max(input.Hashes.First, extent.Hashes.First), Last: min(input.Hashes.Last, extent.Hashes.Last)}
			mergedCount += float64(input.RecordCount) * overlap.getShare() / input.Hashes.getShare()
		}
		output := describeFile(extent, int(mergedCount+0.5))
		if !m.catalog.AddMerged(output) {
			m.t.Fatalf("the catalog refused the planned step %+v", extent)
		}
		m.mergedBytes += output.GetFileBytes()
		m.creditBytes -= output.GetFileBytes()
		m.maxFileBytes = max(m.maxFileBytes, output.GetFileBytes())
	}
}

// measureLookup follows the last hash, which every merge reaches last. Filters fit for twice MaxYoungFilterBytes, newest first.
func (m *sizeModel) measureLookup() {
	filterBytes := 0.0
	readCount := 0
	probeCount := 0
	for file := range m.catalog.ListFiles(Range{First: AllHashes.Last, Last: AllHashes.Last}) {
		filterBytes += float64(file.BoundFilterBytes()) / file.Hashes.getShare()
		if filterBytes > 2*float64(m.policy.MaxYoungFilterBytes) {
			readCount++
		} else {
			probeCount++
		}
	}
	m.maxReadCount = max(m.maxReadCount, readCount)
	m.maxProbeCount = max(m.maxProbeCount, probeCount)
	m.totalProbeCount += probeCount
	m.tailCount++
}

func (m *sizeModel) getWriteAmplification() float64 {
	return 1 + float64(m.mergedBytes)/float64(m.tailBytes)
}

// measureFiles returns the size of the files that previous lacks, and all files.
func (m *sizeModel) measureFiles(previous map[*Descriptor]bool) (newBytes, totalBytes int64, files map[*Descriptor]bool) {
	files = map[*Descriptor]bool{}
	for file := range m.catalog.ListFiles(AllHashes) {
		files[file] = true
		totalBytes += file.GetFileBytes()
		if !previous[file] {
			newBytes += file.GetFileBytes()
		}
	}
	return newBytes, totalBytes, files
}

func TestMergesBoundReadsWritesAndFiles(t *testing.T) {
	policy := MergePolicy{MaxYoungFilterBytes: modelFilterBytes, TierRunCount: 16, FileBytes: 16 << 20}
	random := rand.New(rand.NewPCG(1, 0))
	for name, drawTailSize := range map[string]func() int{
		"even tails":   func() int { return modelTailRecords },
		"uneven tails": func() int { return 1 + int(random.ExpFloat64()*random.ExpFloat64()*modelTailRecords) },
	} {
		t.Run(name, func(t *testing.T) {
			random = rand.New(rand.NewPCG(1, 0))
			m := sizeModel{t: t, policy: policy}
			for range 20_000 {
				m.addTail(drawTailSize(), 100)
			}
			_, totalBytes, files := m.measureFiles(nil)
			if m.maxReadCount > MaxOldRuns || m.maxProbeCount > 80 {
				t.Errorf("a lookup took up to %d reads and %d probes, expected %d and 80", m.maxReadCount, m.maxProbeCount, MaxOldRuns)
			}
			if m.getWriteAmplification() > 18 || m.maxFileBytes > int64(policy.FileBytes)*11/10 {
				t.Errorf("the write amplification is %.1f, with files of up to %d bytes", m.getWriteAmplification(), m.maxFileBytes)
			}
			if int64(len(files)) > totalBytes/int64(policy.FileBytes)*11/10+64 {
				t.Errorf("%d bytes are in %d files", totalBytes, len(files))
			}
		})
	}
}

// The filter of a tail of 1 KiB takes 20 bytes per record.
func TestTinyTailsStayWithinTheFiltersShare(t *testing.T) {
	m := sizeModel{t: t, policy: MergePolicy{MaxYoungFilterBytes: 2 << 10, TierRunCount: 16, FileBytes: 16 << 20}}
	for range 2000 {
		m.addTail(22, 1000)
	}
	if m.maxReadCount > MaxOldRuns {
		t.Errorf("a lookup took up to %d reads, expected %d", m.maxReadCount, MaxOldRuns)
	}
}

// A hot key's tails arrive at a fifth of the speed of the merges, so a hundred do while the young runs become an old one.
func TestTailsAreMergedDuringTheMergeOfTheYoungRuns(t *testing.T) {
	m := sizeModel{t: t, policy: MergePolicy{MaxYoungFilterBytes: 25 * modelFilterBytes, TierRunCount: 16, FileBytes: 16 << 20}}
	for range 3000 {
		m.addTail(modelTailRecords, 5)
	}
	if m.maxProbeCount > 80 {
		t.Errorf("a lookup took up to %d probes, expected 80", m.maxProbeCount)
	}
}

func TestLowerFilterShareReducesTheOldRuns(t *testing.T) {
	m := sizeModel{t: t, policy: MergePolicy{MaxYoungFilterBytes: 100 * modelFilterBytes, TierRunCount: 16, FileBytes: 16 << 20}}
	for range 1000 {
		m.addTail(modelTailRecords, 100)
	}
	m.policy.MaxYoungFilterBytes = modelTailRecords
	m.addTail(modelTailRecords, 100_000)
	if len(m.catalog.runs) > settledOldRuns {
		t.Errorf("the catalog has %d runs, expected at most %d", len(m.catalog.runs), settledOldRuns)
	}
}

// K349. The catalogs have young runs, old runs and merges in progress when the file becomes unavailable.
func TestUnavailableFileBlocksOnlyItsRun(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 60 {
		m := sizeModel{t: t, policy: MergePolicy{MaxYoungFilterBytes: modelFilterBytes, TierRunCount: 16, FileBytes: 16 << 20}}
		for range 1 + random.IntN(300) {
			m.addTail(modelTailRecords, 8)
		}
		files := slices.Collect(m.catalog.ListFiles(AllHashes))
		lost := files[random.IntN(len(files))]
		m.policy.IsUnavailable = func(file *Descriptor) bool { return file == lost }
		for range 500 {
			m.addTail(modelTailRecords, 1000)
		}
		if !slices.Contains(slices.Collect(m.catalog.ListFiles(AllHashes)), lost) {
			t.Fatalf("a merge has read the unavailable file %+v", lost.Extent)
		}
		earlierCount := slices.IndexFunc(m.catalog.runs, func(candidate run) bool { return candidate.tails.Contains(lost.Tails.First) })
		if earlierCount > MaxOldRuns || len(m.catalog.runs) > 2*MaxOldRuns+2*m.policy.TierRunCount {
			t.Fatalf("the catalog has %d runs, and %d before the unavailable file %+v", len(m.catalog.runs), earlierCount, lost.Extent)
		}
		m.policy.IsUnavailable = nil
		m.addTail(modelTailRecords, 100_000)
		m.maxReadCount = 0
		m.measureLookup()
		if m.maxReadCount > MaxOldRuns {
			t.Fatalf("a lookup takes %d reads after the repair, expected at most %d", m.maxReadCount, MaxOldRuns)
		}
	}
}

// BenchmarkMergePolicy reports the figures of journal/archive-files.md. Its time means nothing.
func BenchmarkMergePolicy(b *testing.B) {
	for _, load := range []struct {
		name                          string
		writesPerSecond               float64
		dayCount, youngMillionsOfKeys int
	}{
		{"shard-day-at-peak", 62.5, 1, 4},
		{"shard-month", 62.5 / 3, 30, 4},
		{"shard-year", 62.5 / 3, 365, 4},
		{"shard-year", 62.5 / 3, 365, 1},
		{"merchant-day", 5000, 1, 25},
		{"merchant-month", 5000.0 / 3, 30, 25},
		{"merchant-month", 5000.0 / 3, 30, 4},
	} {
		for _, tierRunCount := range []int{8, 16, 32} {
			b.Run(fmt.Sprintf("%s/young-%dM/tier-%d", load.name, load.youngMillionsOfKeys, tierRunCount), func(b *testing.B) {
				m := sizeModel{t: b, policy: MergePolicy{int64(load.youngMillionsOfKeys) * modelFilterBytes, tierRunCount, 16 << 20, nil}}
				var backupBytes, excessBytes int64
				var files map[*Descriptor]bool
				for day := 1; day <= load.dayCount; day++ {
					for float64(m.recordCount) < load.writesPerSecond*86400*float64(day) {
						m.addTail(modelTailRecords, 100)
						if m.tailCount%16 == 0 {
							_, totalBytes, _ := m.measureFiles(nil)
							excessBytes = max(excessBytes, totalBytes-int64(m.recordCount)*modelRecordBytes)
						}
					}
					var newBytes int64
					newBytes, _, files = m.measureFiles(files)
					backupBytes += newBytes
				}
				b.ReportMetric(m.getWriteAmplification(), "write-amplification")
				b.ReportMetric(float64(backupBytes)/float64(m.tailBytes), "backup-amplification")
				b.ReportMetric(float64(excessBytes)/1e6, "excess-MB")
				b.ReportMetric(float64(m.tailBytes)/1e9, "stored-GB")
				b.ReportMetric(float64(len(files)), "files")
				b.ReportMetric(float64(m.maxReadCount), "max-reads")
				b.ReportMetric(float64(m.totalProbeCount)/float64(m.tailCount), "mean-probes")
			})
		}
	}
}
