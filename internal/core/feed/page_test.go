package feed

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/historyfile"
)

// testShard is the history of one replica, with its files in memory.
type testShard struct {
	t     testing.TB
	state history.State
	files map[archive.Name][]byte
	// keys has the key of each version, from 1.
	keys []string
}

func newTestShard(t testing.TB) *testShard {
	s := &testShard{t: t, files: map[archive.Name][]byte{}}
	s.setRetention(3_600_000, 1)
	return s
}

func (s *testShard) setRetention(retentionMs int64, mapVersion uint64) {
	s.state.ApplySetting(command.SetHistoryArguments{RetentionMs: retentionMs, MapVersion: mapVersion, UnixMs: 1_800_000_000_000})
}

func (s *testShard) addChanges(valueBytes int, keys ...string) {
	for _, key := range keys {
		s.keys = append(s.keys, key)
		record := history.Record{Version: uint64(len(s.keys)), Key: []byte(key), Content: history.ContentValue, Value: make([]byte, valueBytes)}
		record.Kind = history.KindPut
		s.state.AddRecord(&record, command.HashKey(record.Key))
	}
}

func (s *testShard) freezeTail() { s.state.ApplyFreeze(s.state.GetCatalog().GetLastTail() + 1) }

func (s *testShard) archiveTail() {
	s.freezeTail()
	frozen := s.state.GetFrozenTail()
	if frozen == nil {
		return
	}
	var builder historyfile.Builder
	builder.Reset(frozen.GetExtent(), s.state.GetCatalog().GetEnd(), frozen.GetSummary().RecordCount)
	frozen.VisitRecords(builder.AddRecord)
	descriptor, data, err := builder.Build()
	if err != nil || !s.state.ApplyAddFile(descriptor) {
		s.t.Fatalf("the file %+v was not added, error %v", descriptor, err)
	}
	s.files[descriptor.Name] = data
}

// testConsumer reads a shard as the router does, and keeps the rest of a batch as the shard does.
type testConsumer struct {
	prefix   string
	request  command.ReadFeedArguments
	batch    historyfile.Batch
	versions []uint64
}

func (s *testShard) startConsumer(prefix string, lastHash uint64) *testConsumer {
	c := &testConsumer{prefix: prefix, request: command.ReadFeedArguments{LastHash: lastHash, PageBytes: command.MinFeedPageBytes}}
	if result, err := c.readPage(s); err != nil || result.Status != command.StatusOK || c.request.IsLarge() {
		s.t.Fatalf("the first page has the result %+v and the error %v, expected the end", result, err)
	}
	return c
}

func (c *testConsumer) readPage(s *testShard) (result command.Result, err error) {
	read := Read{Prefix: []byte(c.prefix), Request: c.request, Snapshot: s.state.OpenSnapshot()}
	result, ok := read.FindImmediateResult()
	if !ok {
		var data io.ReaderAt
		if file := read.FindFile(); file != nil {
			data = bytes.NewReader(s.files[file.Name])
			read.Batch = c.batch
		}
		result, err = read.Run(data)
		c.batch = read.Batch
	}
	if err != nil || result.Status != command.StatusOK {
		return result, err
	}
	page, err := command.DecodeFeedPage(result.Value)
	if len(page.Changes) > c.request.PageBytes {
		s.t.Fatalf("the page has %d bytes, expected %d at most", len(page.Changes), c.request.PageBytes)
	}
	for reader := codec.NewReader(page.Changes); reader.Len() > 0; {
		c.versions = append(c.versions, command.ReadChange(&reader).Version)
	}
	c.request.FeedProgress = page.Next
	c.request.PageBytes = command.MinFeedPageBytes
	if page.HasMore {
		c.request.PageBytes = command.LargeFeedPageBytes
	}
	return result, err
}

// readToEnd returns the last result.
func (c *testConsumer) readToEnd(s *testShard) (command.Result, error) {
	for {
		result, err := c.readPage(s)
		if err != nil || result.Status != command.StatusOK || !c.request.IsLarge() {
			return result, err
		}
	}
}

func TestPagesHaveEachSelectedRecordOnceAndInOrder(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newTestShard(t)
		c := s.startConsumer([]string{"", "a"}[seed%2], math.MaxUint64>>(seed/2%2))
		for range 600 {
			switch choice := random.IntN(100); {
			case choice < 2:
				s.archiveTail()
			case choice < 3:
				s.freezeTail()
			case choice < 4:
				c.batch = historyfile.Batch{} // another replica serves the next page
			case choice < 8:
				if result, err := c.readPage(s); err != nil || result.Status != command.StatusOK {
					t.Fatalf("seed %d: the page has the result %+v and the error %v", seed, result, err)
				}
			default:
				s.addChanges(command.MaxValueBytes>>random.IntN(12), fmt.Sprintf("%c%d", 'a'+random.IntN(2), random.IntN(50)))
			}
		}
		var expected []uint64
		for index, key := range s.keys {
			if strings.HasPrefix(key, c.prefix) && command.HashKey([]byte(key)) <= c.request.LastHash {
				expected = append(expected, uint64(index+1))
			}
		}
		if _, err := c.readToEnd(s); err != nil || !slices.Equal(c.versions, expected) {
			t.Fatalf("seed %d: the versions are %v with the error %v, expected %v", seed, c.versions, err, expected)
		}
	}
}

func (c *testConsumer) expectRefusal(s *testShard, expected command.Refusal) {
	s.t.Helper()
	count := len(c.versions)
	if result, err := c.readToEnd(s); err != nil || result.Refusal != expected || len(c.versions) != count {
		s.t.Errorf("the result is %+v with the error %v after the versions %v, expected %v at once", result, err, c.versions[count:], expected)
	}
}

func TestCursorFromBeforeARollbackIsRefused(t *testing.T) {
	original := newTestShard(t)
	c := original.startConsumer("", math.MaxUint64)
	original.addChanges(1, "a", "lost")
	if _, err := c.readToEnd(original); err != nil {
		t.Fatal(err)
	}
	rolledBack := newTestShard(t)
	for _, key := range []string{"a", "other", "later"} {
		rolledBack.addChanges(1, key)
		c.expectRefusal(rolledBack, command.RefusalCursorExpired)
	}
	rolledBack.archiveTail()
	c.expectRefusal(rolledBack, command.RefusalCursorExpired)
}

func TestCursorBeforeAGapIsRefused(t *testing.T) {
	for name, removeRecords := range map[string]func(*testShard){
		"retention": func(s *testShard) {
			s.state.ApplyAdvance(0, 0)
			s.state.ApplyAdvance(3_600_000, 3_600_000)
		},
		"dropped file": func(s *testShard) {
			s.archiveTail()
			s.state.ApplyDropFile(s.state.GetCatalog().GetFiles()[0].Name)
		},
		"restore": func(s *testShard) { s.state.BeginRestore() },
		"off": func(s *testShard) {
			c := s.startConsumer("", math.MaxUint64)
			s.setRetention(0, 2)
			c.expectRefusal(s, command.RefusalHistoryOff)
			s.setRetention(3_600_000, 3)
			c.expectRefusal(s, command.RefusalCursorExpired)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t)
			c := s.startConsumer("", math.MaxUint64)
			s.addChanges(1, "removed")
			removeRecords(s)
			s.addChanges(1, "later")
			c.expectRefusal(s, command.RefusalCursorExpired)
		})
	}
}

func TestDamagedFileIsNotPassed(t *testing.T) {
	s := newTestShard(t)
	c := s.startConsumer("", math.MaxUint64)
	s.addChanges(1, "archived")
	s.archiveTail()
	s.addChanges(1, "later")
	for _, data := range s.files {
		data[0] ^= 1
	}
	if result, err := c.readToEnd(s); err == nil || len(c.versions) > 0 {
		t.Errorf("the result is %+v after the versions %v, expected an error at once", result, c.versions)
	}
}

func TestSnapshotPageWaitsForAllEarlierChanges(t *testing.T) {
	s := newTestShard(t)
	request := s.startConsumer("", math.MaxUint64).request
	request.InSnapshot = true
	request.PageBytes = command.LargeFeedPageBytes
	s.addChanges(command.MaxValueBytes, "a", "a", "a", "a", "a", "a")
	keyPage := command.FinishScanPage(command.AppendScanEntry(nil, []byte("a"), []byte("70"), 6), 0, true)
	var received []string
	for request.InSnapshot {
		read := Read{Request: request, Snapshot: s.state.OpenSnapshot(), KeyPage: keyPage}
		if _, ok := read.FindImmediateResult(); ok {
			t.Fatal("the page has an immediate result, expected a job")
		}
		result, _ := read.Run(nil)
		page, _ := command.DecodeFeedPage(result.Value)
		for reader := codec.NewReader(page.Changes); reader.Len() > 0; {
			change := command.ReadChange(&reader)
			received = append(received, fmt.Sprint(change.Kind, change.Version, change.Balance))
		}
		request.FeedProgress = page.Next
	}
	if expected := []string{"put1 0", "put2 0", "put3 0", "put4 0", "put5 0", "put6 0", "snapshot6 70"}; !slices.Equal(received, expected) {
		t.Errorf("the changes are %q, expected %q", received, expected)
	}
}

// BenchmarkCatchUp has the replica's work and the decoding, for a file of the largest size.
func BenchmarkCatchUp(b *testing.B) {
	s := newTestShard(b)
	start := *s.startConsumer("", math.MaxUint64)
	for s.state.GetTailBytes() < 28<<20 {
		s.addChanges(40, fmt.Sprint("account/", len(s.keys)%50_000))
	}
	s.archiveTail()
	for b.Loop() {
		c := start
		if _, err := c.readToEnd(s); err != nil || len(c.versions) != len(s.keys) {
			b.Fatalf("%d changes with the error %v, expected %d", len(c.versions), err, len(s.keys))
		}
	}
	b.ReportMetric(float64(b.N*len(s.keys))/b.Elapsed().Seconds(), "changes/s")
}
