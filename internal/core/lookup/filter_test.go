package lookup_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
)

func (h *host) addSmallFiles(shard quorum.ShardID, count int) {
	for range count {
		h.addFile(shard, 100)
	}
	h.runJobs()
}

func (h *host) expectReads(shard quorum.ShardID, expected int) {
	h.t.Helper()
	if readCount := h.countReads(shard); readCount != expected {
		h.t.Fatalf("a new write to shard %d reads %d files, expected %d", shard, readCount, expected)
	}
}

func TestShardKeepsItsNewestFilters(t *testing.T) {
	h := newHost(t, 3*smallFilterBytes)
	h.addSmallFiles(1, 2)
	h.expectReads(1, 0)
	h.addSmallFiles(1, 3)
	h.expectReads(1, 2)
	query := h.buildQuery(1, 7)
	query.Earlier.LastTail = 2
	if _, search := h.Check(query); search != nil {
		t.Fatal("the three newest files need a search, expected their filters")
	}
}

func TestNewerFiltersNeverEvictThatOfALostFile(t *testing.T) {
	h := newHost(t, 3*smallFilterBytes)
	lost := h.addFile(1, 100)
	h.runJobs()
	h.lostName = lost.Name
	if err := h.disk.DeleteFile(archive.Key{Shard: 1, Name: lost.Name}); err != nil {
		t.Fatal(err)
	}
	h.addSmallFiles(1, 5)
	result := h.startSearch(h.buildQuery(1, 7))
	h.runJobs()
	if *result == nil || (*result).UnreadFile != nil {
		t.Fatalf("the search of a new write has the result %+v, expected a complete check", *result)
	}
	h.expectReads(1, 3)
}

func TestShardsDivideWhatOthersLeaveOfTheirShares(t *testing.T) {
	h := newHost(t, 14*smallFilterBytes)
	h.shares = map[quorum.ShardID]int64{1: 3, 2: 1, 3: 4}
	h.addSmallFiles(1, 20)
	h.expectReads(1, 6)
	h.addSmallFiles(2, 20)
	h.addSmallFiles(3, 2)
	h.expectReads(1, 11)
	h.expectReads(2, 17)
	h.expectReads(3, 0)
	h.SetCatalog(1, &archive.Catalog{}) // the replica has left the node
	h.runJobs()
	h.expectReads(2, 8)
}

func TestFiltersNeverExceedTheLimit(t *testing.T) {
	const limitBytes = 160 << 10
	h := newHost(t, limitBytes)
	status := h.GetStatus()
	for range 150 {
		shard := quorum.ShardID(1 + h.random.IntN(6))
		h.shares[shard] = h.random.Int64N(100)
		h.addFile(shard, 1+h.random.IntN(6000))
		h.Flush() // some loads end only after their file was evicted
		if h.random.IntN(3) == 0 {
			h.runJobs()
		}
		status = h.GetStatus()
		if status.FilterBytes+status.LoadingFilterBytes > limitBytes {
			t.Fatalf("the status is %+v, expected at most %d bytes of filters", status, limitBytes)
		}
	}
	if status.AllFilterBytes < 4*limitBytes || status.FilterBytes+status.LoadingFilterBytes < limitBytes/2 {
		t.Fatalf("the status is %+v, expected most of the limit of %d bytes in use", status, limitBytes)
	}
}

func TestFilterIsNoLargerThanItCounts(t *testing.T) {
	for recordCount := 1; recordCount < 30_000; recordCount += 1 + recordCount/50 {
		h := newHost(t, 1<<20)
		h.addFile(1, recordCount)
		h.runJobs()
		if status := h.GetStatus(); status.FilterBytes == 0 || status.FilterBytes > status.AllFilterBytes {
			t.Errorf("the filter of %d records has %d bytes, and counts %d", recordCount, status.FilterBytes, status.AllFilterBytes)
		}
	}
}

func TestFilterWithoutAGoodCopyBlocksNoOther(t *testing.T) {
	h := newHost(t, 100*smallFilterBytes)
	for range 10 {
		h.addFile(1, 10)
	}
	for range 5 {
		if err := h.disk.DeleteFile(archive.Key{Shard: 1, Name: h.addFile(1, 10).Name}); err != nil {
			t.Fatal(err)
		}
	}
	for range 10 {
		h.runJobs()
		h.now += time.Second
	}
	h.expectReads(1, 5)
}

func TestCheckWithoutAReadAllocatesNothing(t *testing.T) {
	h := newHost(t, 100*smallFilterBytes)
	h.addSmallFiles(1, 16)
	query := h.buildQuery(1, 7)
	allocationCount := testing.AllocsPerRun(100, func() {
		if check, search := h.Check(query); search != nil || check.LastTail != 16 {
			t.Fatalf("the check covers tail %d, expected 16 without a search", check.LastTail)
		}
		h.RunTimers()
		h.Flush()
	})
	if allocationCount != 0 {
		t.Fatalf("a check allocates %v times, expected 0", allocationCount)
	}
}
