package feed

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// readCachedPage reports whether the page needed a pass.
func (c *testConsumer) readCachedPage(s *testShard, cache *BatchCache, now time.Duration) (hadPass bool) {
	read := Read{Request: c.request, Snapshot: s.state.OpenSnapshot()}
	read.Request.PageBytes = command.LargeFeedPageBytes
	read.FindImmediateResult()
	name := read.FindFile().Name
	read.Batch = cache.GetBatch(name, read.GetPoint())
	hadPass = read.NeedsPass()
	if result, err := read.Run(bytes.NewReader(s.files[name])); err != nil || result.Status != command.StatusOK {
		s.t.Fatalf("the page has the result %+v and the error %v", result, err)
	}
	cache.NotePage(&read, now)
	c.request.FeedProgress = read.page.Next
	return hadPass
}

func TestBatchServesAnyPointAndStaysWhileInUse(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	first := s.startConsumer("", math.MaxUint64)
	s.addChanges(10, "a")
	second := s.startConsumer("", math.MaxUint64)
	s.addChanges(60<<10, slices.Repeat([]string{"b"}, 6)...)
	s.archiveTail()
	var cache BatchCache
	if !first.readCachedPage(s, &cache, time.Second) || second.readCachedPage(s, &cache, time.Second) {
		t.Fatal("expected a pass for the first consumer, and none for the second")
	}
	if cache.HasRoom(0, time.Second) || !cache.HasRoom(0, time.Second+activeBatchTimeout) {
		t.Fatal("expected room for another pass only after activeBatchTimeout")
	}
	if first.readCachedPage(s, &cache, time.Second) || !cache.HasRoom(0, time.Second) || len(cache.entries) > 0 {
		t.Fatal("expected the last page from the batch, and then its eviction")
	}
}
