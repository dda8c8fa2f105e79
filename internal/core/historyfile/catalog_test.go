package historyfile

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/archive"
)

// testShard has a catalog with its files in memory, and all records that it has ever had.
type testShard struct {
	t       *testing.T
	catalog Catalog
	data    map[archive.Name][]byte
	records []Record
}

func newTestShard(t *testing.T, tailCount int) *testShard {
	s := &testShard{t: t, data: map[archive.Name][]byte{}}
	for range tailCount {
		if !s.catalog.AddTail(s.buildTail()) {
			t.Fatal("the next tail was refused")
		}
	}
	return s
}

// buildTail dates the records of tail n at 100n seconds.
func (s *testShard) buildTail() archive.Descriptor {
	number := s.catalog.GetLastTail() + 1
	records := generateRecords(number, s.catalog.GetEnd().Position+1, 30)
	for index := range records {
		records[index].TimeMs = int64(number) * 100_000
	}
	s.records = append(s.records, records...)
	file, content := buildFile(s.t, number, s.catalog.GetEnd().Sum, records)
	s.data[file.Name] = content
	return *file.Descriptor
}

func (s *testShard) getData(name archive.Name) io.ReaderAt { return bytes.NewReader(s.data[name]) }

func (s *testShard) buildMerge(first, last uint64) archive.Descriptor {
	inputs, ok := s.catalog.PrepareMerge(GetExtent(first, last))
	if !ok {
		s.t.Fatalf("tails %d to %d cannot be merged", first, last)
	}
	var builder Builder
	requireNoError(s.t, builder.LoadMerge(inputs, s.getData))
	descriptor, content, err := builder.Build()
	requireNoError(s.t, err)
	s.data[descriptor.Name] = content
	return descriptor
}

func (s *testShard) requireRecordsAfter(position uint64) {
	s.t.Helper()
	var actual []Record
	for next := s.catalog.GetStart().Position + 1; next <= s.catalog.GetEnd().Position; {
		file := s.catalog.FindFile(next)
		batch, err := File{Descriptor: file, Data: s.getData(file.Name)}.ReadFrom(next, math.MaxInt)
		requireNoError(s.t, err)
		actual = append(actual, batch.Records...)
		next += uint64(len(batch.Records))
	}
	if !slices.EqualFunc(actual, s.records[position:], areEqual) || s.catalog.FindFile(position) != nil {
		s.t.Fatalf("the catalog has %d records, expected the %d after position %d", len(actual), len(s.records[position:]), position)
	}
	encoded := s.catalog.AppendTo(nil)
	reader := codec.NewReader(encoded)
	decoded := ReadCatalog(&reader)
	if reader.Finish() != nil || !bytes.Equal(decoded.AppendTo(nil), encoded) {
		s.t.Fatal("the catalog does not survive its encoding")
	}
}

func TestCatalogAcceptsOnlyFilesThatKeepEveryRecord(t *testing.T) {
	s := newTestShard(t, 6)
	view := s.catalog
	merged := s.buildMerge(2, 4)
	overlapping := s.buildMerge(4, 6)
	wrongSum := merged
	wrongSum.Sum++
	if s.catalog.AddMerged(wrongSum) || !s.catalog.AddMerged(merged) || s.catalog.AddMerged(merged) || s.catalog.AddMerged(overlapping) {
		t.Fatal("only the first correct merge must be accepted")
	}
	next := s.buildTail()
	afterGap := next
	afterGap.FirstPosition++
	if s.catalog.AddTail(afterGap) || !s.catalog.AddTail(next) || s.catalog.AddTail(next) {
		t.Fatal("only the next tail must be accepted, once")
	}
	s.requireRecordsAfter(0)

	var added, removed []uint64
	s.catalog.VisitChanges(&view,
		func(file *archive.Descriptor) { added = append(added, file.Tails.Last) },
		func(file *archive.Descriptor) { removed = append(removed, file.Tails.Last) })
	if !slices.Equal(added, []uint64{4, 7}) || !slices.Equal(removed, []uint64{2, 3, 4}) || len(view.GetFiles()) != 6 || view.HasFile(&merged) {
		t.Fatalf("added %v and removed %v, and the view has %d files", added, removed, len(view.GetFiles()))
	}
}

func TestCatalogLosesOnlyAPrefixAndRaisesItsHorizon(t *testing.T) {
	s := newTestShard(t, 6)
	s.catalog.AddMerged(s.buildMerge(2, 3))
	stale := s.buildMerge(1, 4)
	if s.catalog.Expire(100) || !s.catalog.Expire(300) || s.catalog.GetHorizon() != 101 || s.catalog.AddMerged(stale) {
		t.Fatalf("the horizon is %d, expected only the first file to expire, and to stay away", s.catalog.GetHorizon())
	}
	s.requireRecordsAfter(30)
	if s.catalog.DropFile(archive.Name{1}) || !s.catalog.DropFile(s.catalog.FindFile(130).Name) || s.catalog.GetHorizon() != 501 {
		t.Fatalf("the horizon after the drop is %d", s.catalog.GetHorizon())
	}
	s.requireRecordsAfter(150)
	s.catalog.Expire(1000)
	s.catalog.AddTail(s.buildTail())
	s.requireRecordsAfter(180)
}

func TestMergesBoundTheFilesAndTheRewrites(t *testing.T) {
	policy := MergePolicy{TierFileCount: 16, RecordBytes: 32 << 20}
	for meanBytes, maxRewrites := range map[int]int{50 << 10: 3, 300 << 10: 2, 1 << 20: 1, 2 << 20: 1, 4 << 20: 0} {
		random := rand.New(rand.NewPCG(1, 1))
		var catalog Catalog
		var totalBytes, mergedBytes int
		for tail := uint64(1); tail <= 3000; tail++ {
			file := archive.Descriptor{Extent: GetExtent(tail, tail), Summary: archive.Summary{RecordCount: 1}}
			file.HistorySpan = archive.HistorySpan{FirstPosition: tail, RecordBytes: meanBytes*3/4 + random.IntN(meanBytes/2)}
			catalog.AddTail(file)
			totalBytes += file.RecordBytes
			for extent, ok := policy.PlanMerge(&catalog); ok; extent, ok = policy.PlanMerge(&catalog) {
				inputs, _ := catalog.PrepareMerge(extent)
				merged := archive.Descriptor{Extent: extent, Summary: SumFiles(inputs)}
				merged.FirstPosition = extent.Tails.First
				for _, input := range inputs {
					merged.RecordBytes += input.RecordBytes
				}
				if merged.RecordBytes > policy.RecordBytes || !catalog.AddMerged(merged) {
					t.Fatalf("the merge %+v is too large, or was refused", merged)
				}
				mergedBytes += merged.RecordBytes
			}
		}
		fileCount := len(catalog.GetFiles())
		t.Logf("tails of %d KiB: %d files for %d MiB, %.2f rewrites", meanBytes>>10, fileCount, totalBytes>>20, float64(mergedBytes)/float64(totalBytes))
		if fileCount > totalBytes/(policy.RecordBytes/policy.TierFileCount)+2*policy.TierFileCount || mergedBytes > maxRewrites*totalBytes {
			t.Errorf("tails of %d bytes need too many files or rewrites", meanBytes)
		}
	}
}
