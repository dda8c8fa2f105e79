package lookup_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/lookup"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage"
)

// BenchmarkCheck measures new writes whose filters are all in memory. One shard has runs of one tail each.
// The eight shards that a node leads have merged runs too, and their 60 MB of filters exceed the CPU's caches.
func BenchmarkCheck(b *testing.B) {
	const tailRecordCount = 24_000
	for _, layout := range []struct{ shardCount, mergedCount, tailCount int }{{1, 0, 12}, {1, 0, 30}, {8, 8, 8}} {
		b.Run(fmt.Sprintf("shards=%d/runs=%d", layout.shardCount, layout.mergedCount+layout.tailCount), func(b *testing.B) {
			h := newHostOnDisk(b, 1<<30, storage.Options{Directory: b.TempDir()})
			var queries []*lookup.Query
			for shard := range quorum.ShardID(layout.shardCount) {
				for range layout.mergedCount {
					h.addFile(shard, 16*tailRecordCount)
				}
				for range layout.tailCount {
					h.addFile(shard, tailRecordCount)
				}
				queries = append(queries, h.buildQuery(shard, 0))
			}
			h.runJobs()
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				query := queries[index%len(queries)]
				query.Hashes[0] = h.random.Uint64()
				h.Check(query)
			}
		})
	}
}

// BenchmarkSearch measures new writes that read three old runs from the real disk, with direct I/O.
// Each iteration of the event loop starts a number of searches, and waits for them.
func BenchmarkSearch(b *testing.B) {
	h := newHostOnDisk(b, 0, storage.Options{Directory: b.TempDir()})
	for range archive.MaxOldRuns - 1 {
		h.addFile(1, 350_000)
	}
	query := h.buildQuery(1, 0)
	for _, searchCount := range []int{1, 8, 32} {
		b.Run(fmt.Sprint("concurrent=", searchCount), func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				query.Hashes[0] = h.random.Uint64()
				_, search := h.Check(query)
				h.StartSearch(search, h.now+time.Second, func(result lookup.Result) {
					if result.UnreadFile != nil {
						b.Fatalf("file %s is unread", result.UnreadFile.Name)
					}
				})
				if index%searchCount == 0 {
					h.runJobsInParallel()
				}
			}
		})
	}
}

func (h *host) runJobsInParallel() {
	h.Flush()
	var running sync.WaitGroup
	for _, job := range h.jobs {
		running.Go(func() { job.Run(h.disk) })
	}
	running.Wait()
	for _, job := range h.jobs {
		job.Finish()
	}
	h.jobs = h.jobs[:0]
}
