package statement

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/historyfile"
)

const startMs = 1_800_000_000_000

// testShard is the history of one replica, with its files in memory.
type testShard struct {
	t     *testing.T
	state history.State
	files map[archive.Name][]byte
	// changes has those of each key, oldest first.
	changes map[string][]command.Change
	version uint64
	timeMs  int64
	// openCount counts the files that readers have opened.
	openCount int
}

func newTestShard(t *testing.T) *testShard {
	s := &testShard{t: t, files: map[archive.Name][]byte{}, changes: map[string][]command.Change{}, timeMs: startMs}
	s.state.ApplySetting(command.SetHistoryArguments{RetentionMs: 3_600_000, MapVersion: 1, UnixMs: startMs})
	return s
}

func (s *testShard) addChange(key string, value []byte) {
	s.version++
	s.timeMs += 700
	record := history.Record{Version: s.version, Key: []byte(key), Content: history.ContentValue, Value: value}
	record.Kind = history.KindPut
	s.state.SetTime(s.timeMs)
	s.state.AddRecord(&record, command.HashKey(record.Key))
	s.changes[key] = append(s.changes[key], record.BuildChange())
}

func (s *testShard) freezeTail() {
	s.state.ApplyFreeze(s.state.GetCatalog().GetLastTail() + 1)
}

func (s *testShard) saveFile(builder *historyfile.Builder) *archive.Descriptor {
	descriptor, data, err := builder.Build()
	if err != nil || !s.state.ApplyAddFile(descriptor) {
		s.t.Fatalf("the file %+v was not added, error %v", descriptor, err)
	}
	s.files[descriptor.Name] = slices.Clone(data)
	return &descriptor
}

// archiveTail returns nil if the tails are empty.
func (s *testShard) archiveTail() *archive.Descriptor {
	s.freezeTail()
	frozen := s.state.GetFrozenTail()
	if frozen == nil {
		return nil
	}
	var builder historyfile.Builder
	builder.Reset(frozen.GetExtent(), s.state.GetCatalog().GetEnd(), frozen.GetSummary().RecordCount)
	frozen.VisitRecords(builder.AddRecord)
	return s.saveFile(&builder)
}

func (s *testShard) mergeNewestFiles() {
	files := s.state.GetCatalog().GetFiles()
	if len(files) < 2 {
		return
	}
	var builder historyfile.Builder
	if err := builder.LoadMerge(files[len(files)-2:], s.getData); err != nil {
		s.t.Fatal(err)
	}
	s.saveFile(&builder)
}

func (s *testShard) getData(name archive.Name) io.ReaderAt {
	s.openCount++
	return bytes.NewReader(s.files[name])
}

// addFiles adds count files with one change of key each.
func (s *testShard) addFiles(key string, count int) (files []*archive.Descriptor) {
	for range count {
		s.addChange(key, []byte("v"))
		files = append(files, s.archiveTail())
	}
	return files
}

func buildRequest(limit int) command.ListChangesArguments {
	return command.ListChangesArguments{Limit: limit, StartMs: math.MinInt64, EndMs: math.MaxInt64}
}

func (s *testShard) read(key string, request command.ListChangesArguments) Outcome {
	return ReadPage(&Source{Snapshot: s.state.OpenSnapshot(), GetData: s.getData}, []byte(key), request)
}

func (s *testShard) readPage(key string, request command.ListChangesArguments) command.ChangePage {
	s.t.Helper()
	outcome := s.read(key, request)
	page, err := command.DecodeChangePage(outcome.Result.Value)
	if !outcome.HasResult || outcome.Result.Status != command.StatusOK || err != nil {
		s.t.Fatalf("the outcome is %+v with the decoding error %v, expected a page", outcome, err)
	}
	return page
}

func (s *testShard) expectRefusal(request command.ListChangesArguments, expected command.Refusal) {
	s.t.Helper()
	if result := s.read("k", request).Result; result.Status != command.StatusExpired || result.Refusal != expected {
		s.t.Fatalf("the result is %+v, expected the refusal %v", result, expected)
	}
}

func listVersions(changes []command.Change) (versions []uint64) {
	for _, change := range changes {
		versions = append(versions, change.Version)
	}
	return versions
}

func TestPagesJoinToTheHistoryWhileItChanges(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newTestShard(t)
		runStep := func() {
			switch choice := random.IntN(20); {
			case choice == 0:
				s.mergeNewestFiles()
			case choice == 1:
				s.freezeTail()
			case choice < 7:
				s.archiveTail()
			case choice == 7:
				s.timeMs = max(s.timeMs-5000, startMs) // a new leader's clock
			default:
				s.addChange(fmt.Sprint(random.IntN(1+random.IntN(30))), []byte("v"))
			}
		}
		for range random.IntN(400) {
			runStep()
		}
		key := fmt.Sprint(random.IntN(1 + random.IntN(30)))
		request := buildRequest(1 + random.IntN(8))
		if seed%2 == 0 {
			request.StartMs = startMs + 700*random.Int64N(50)
			request.EndMs = request.StartMs + 700*random.Int64N(100)
		}
		expected := slices.DeleteFunc(slices.Clone(s.changes[key]), func(change command.Change) bool {
			return change.TimeMs < request.StartMs || change.TimeMs >= request.EndMs
		})
		slices.Reverse(expected)
		var actual []command.Change
		for pageCount := 0; pageCount == 0 || !request.Cursor.IsZero(); pageCount++ {
			page := s.readPage(key, request)
			if len(page.Changes) > request.Limit || pageCount > 400 {
				t.Fatalf("seed %d: page %d has %d changes; the limit is %d", seed, pageCount, len(page.Changes), request.Limit)
			}
			actual = append(actual, page.Changes...)
			request.Cursor = page.Next
			for range 5 {
				runStep()
			}
		}
		if !slices.Equal(listVersions(actual), listVersions(expected)) {
			t.Fatalf("seed %d: the pages have the versions %v, expected %v", seed, listVersions(actual), listVersions(expected))
		}
	}
}

func TestPageSearchesFewFiles(t *testing.T) {
	s := newTestShard(t)
	s.addFiles("rare", 1)
	s.addFiles("other", 2*MaxPageFiles)
	request := buildRequest(10)
	for _, expectedCount := range []int{0, 0, 1} {
		s.openCount = 0
		page := s.readPage("rare", request)
		if len(page.Changes) != expectedCount || s.openCount > MaxPageFiles || page.Next.IsZero() != (expectedCount == 1) {
			t.Fatalf("the page is %+v after %d files, expected %d changes", page, s.openCount, expectedCount)
		}
		request.Cursor = page.Next
	}
	s.openCount = 0
	request = command.ListChangesArguments{Limit: 10, StartMs: startMs, EndMs: startMs + 1000}
	if page := s.readPage("rare", request); len(page.Changes) != 1 || s.openCount != 1 {
		t.Fatalf("a time range gave %+v from %d files, expected one change from one file", page, s.openCount)
	}
}

func TestPageIsBoundedInBytes(t *testing.T) {
	s := newTestShard(t)
	for range 100 {
		s.addChange("k", make([]byte, command.MaxValueBytes))
	}
	request := buildRequest(100)
	if sizeBytes := len(s.read("k", request).Result.Value); sizeBytes > MaxPageBytes+history.MaxRecordBytes {
		t.Fatalf("the page has %d bytes, expected about %d", sizeBytes, MaxPageBytes)
	}
	request.EndMs = startMs + 1000
	if page := s.readPage("k", request); len(page.Changes) != 0 || page.Next.IsZero() {
		t.Fatalf("the page has %d changes and the cursor %+v, expected to end among the newer records", len(page.Changes), page.Next)
	}
}

func TestDamagedFileIsNeverPassed(t *testing.T) {
	s := newTestShard(t)
	damaged := s.addFiles("k", 3)[1]
	s.files[damaged.Name][20] ^= 1
	request := buildRequest(10)
	page := s.readPage("k", request)
	if !slices.Equal(listVersions(page.Changes), []uint64{3}) || page.Next.IsZero() {
		t.Fatalf("the page is %+v, expected version 3 and a cursor", page)
	}
	request.Cursor = page.Next
	if outcome := s.read("k", request); outcome.HasResult || !outcome.IsDamaged || outcome.UnreadFile.Name != damaged.Name {
		t.Fatalf("the outcome is %+v, expected only the damaged file", outcome)
	}
	s.files[damaged.Name][20] ^= 1
	if versions := listVersions(s.readPage("k", request).Changes); !slices.Equal(versions, []uint64{2, 1}) {
		t.Fatalf("the repaired file gives the versions %v, expected [2 1]", versions)
	}
}

func TestCursorExpiresWithItsRecords(t *testing.T) {
	s := newTestShard(t)
	files := s.addFiles("k", 6)
	open := buildRequest(2)
	open.Cursor = s.readPage("k", open).Next
	bounded := buildRequest(2)
	bounded.StartMs = startMs
	bounded.Cursor = s.readPage("k", bounded).Next

	s.state.ApplyDropFile(files[0].Name)
	// The first page of bounded has promised every change from its start on.
	s.expectRefusal(bounded, command.RefusalCursorExpired)
	if page := s.readPage("k", open); page.RetainedSinceMs <= s.changes["k"][0].TimeMs {
		t.Fatalf("retained_since is %d, which covers a dropped change", page.RetainedSinceMs)
	}
	s.state.ApplyDropFile(files[3].Name)
	s.expectRefusal(open, command.RefusalCursorExpired)

	s.state.ApplySetting(command.SetHistoryArguments{MapVersion: 2, UnixMs: s.timeMs})
	s.expectRefusal(buildRequest(2), command.RefusalHistoryOff)
	s.state.ApplySetting(command.SetHistoryArguments{RetentionMs: 3_600_000, MapVersion: 3, UnixMs: s.timeMs})
	s.expectRefusal(open, command.RefusalCursorExpired)
}

func TestCursorDoesNotCrossARollback(t *testing.T) {
	for _, isInFile := range []bool{false, true} {
		lost := newTestShard(t)
		rolledBack := newTestShard(t)
		for index := range 4 {
			lost.addChange("k", []byte("lost"))
			if index < 2 {
				rolledBack.addChange("k", []byte("lost"))
			}
		}
		request := buildRequest(1)
		request.Cursor = lost.readPage("k", request).Next
		rolledBack.expectRefusal(request, command.RefusalCursorExpired)
		for range 4 {
			rolledBack.addChange("k", []byte("new"))
		}
		if isInFile {
			rolledBack.archiveTail()
		}
		rolledBack.expectRefusal(request, command.RefusalCursorExpired)
	}
}
