package shard

// A ReadFeed is a read, and a replica keeps nothing for a consumer, so no consumer can hold back a write or an expiry.
// Only applied entries have records, so a page has only committed changes. The barrier makes a refusal final: once it
// has passed and the log is applied, a point that the shard lacks is lost, and not merely ahead of this replica.

import (
	"errors"
	"io"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/feed"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/historyfile"
)

const (
	// MaxFeedFileJobs bounds a node's passes over history files for the feed.
	MaxFeedFileJobs = 4
	// maxFeedMemoryJobBytes bounds the limits of the other pages that a node reads at once. A stalled disk cannot use it up.
	maxFeedMemoryJobBytes = 16 << 20
	// maxFeedBatches bounds the batches that wait for the next page of their consumer, and feedBatchTimeout their age.
	maxFeedBatches   = 8
	feedBatchTimeout = 5 * time.Second
	// snapshotPageKeys is the limit of the Scan in a page.
	snapshotPageKeys = 2000
)

// feedState has the ReadFeeds of all shards of a node.
type feedState struct {
	fileJobCount, memoryJobBytes int
	// batches are in the order of storedAt.
	batches []feedBatch
}

// feedBatch is what a page has left of a pass over a file.
type feedBatch struct {
	historyfile.Batch
	name     archive.Name
	storedAt time.Duration
}

// takeBatch returns the records of the file name that follow start, or none.
func (f *feedState) takeBatch(name archive.Name, start historyfile.Point) historyfile.Batch {
	for index, stored := range f.batches {
		if stored.name == name && stored.Start == start {
			f.batches = slices.Delete(f.batches, index, index+1)
			return stored.Batch
		}
	}
	return historyfile.Batch{}
}

func (f *feedState) expireBatches(now time.Duration) {
	for len(f.batches) > maxFeedBatches || len(f.batches) > 0 && now-f.batches[0].storedAt > feedBatchTimeout {
		f.batches = slices.Delete(f.batches, 0, 1)
	}
}

// findLastEntryForFeed is findLastWrite for an encoded ReadFeed. Only a start and a refusal need the whole log.
func (s *Shard) findLastEntryForFeed(body []byte) uint64 {
	request := decodeRead(body)
	position := request.GetReadFeed().Position
	records := s.machine.getStore().GetHistory()
	if position == 0 || position > records.GetEnd().Position || !records.IsEnabled() {
		return s.replica.GetLog().GetLastIndex()
	}
	return 0
}

func (s *Shard) answerFeed(read passedRead) {
	request := decodeRead(read.body)
	store := s.machine.getStore()
	page := &feed.Read{
		Prefix: request.Key, Request: request.GetReadFeed(), Snapshot: store.GetHistory().OpenSnapshot(), AppliedIndex: s.GetAppliedIndex(),
	}
	if s.refusePendingHistory(read.request) {
		return
	}
	if result, ok := page.FindImmediateResult(); ok {
		s.respondToRead(read.request, result)
		return
	}
	state := &s.env.feed
	file := page.FindFile()
	if file != nil {
		page.Batch = state.takeBatch(file.Name, page.GetPoint())
	}
	usage, cost, limit := &state.memoryJobBytes, page.Request.PageBytes, maxFeedMemoryJobBytes
	if file != nil && len(page.Batch.Records) == 0 {
		usage, cost, limit = &state.fileJobCount, 1, MaxFeedFileJobs
	}
	if *usage+cost > limit {
		// The router asks another replica. A refusal for overload would also make it send fewer writes.
		s.fail(read.request, command.StatusUnavailable, command.RefusalArchiveTimeout, "the replica reads too many pages of the feed at once, or its disk is slow")
		return
	}
	if file == nil && page.Request.ScansKeys() {
		scan := command.ScanArguments{Cursor: max(page.Request.SnapshotHash, page.Request.FirstHash), Limit: snapshotPageKeys}
		store.Read((&command.Command{Kind: command.Scan, Key: request.Key, Scan: scan}).AppendTo(nil), read.keyHash, &s.env.result)
		page.KeyPage = s.env.result.Value
	}
	*usage += cost
	s.startFeedJob(read, page, func() { *usage -= cost })
}

func (s *Shard) startFeedJob(read passedRead, page *feed.Read, release func()) {
	id := s.GetShard()
	file := page.FindFile()
	var result command.Result
	var readErr error
	s.env.Host.StartArchiveJob(&filesync.Job{
		Kind:  filesync.JobRead,
		Shard: id,
		Run: func(disk archive.Disk) {
			var data io.ReaderAt
			if file != nil {
				data = disk.GetData(archive.Key{Shard: id, Name: file.Name})
			}
			result, readErr = page.Run(data)
		},
		Finish: func() {
			release()
			if len(page.Batch.Records) > 0 {
				s.env.feed.batches = append(s.env.feed.batches, feedBatch{page.Batch, file.Name, s.env.Now})
				s.env.feed.expireBatches(s.env.Now)
			}
			if readErr == nil {
				s.respondToRead(read.request, result)
			} else {
				s.handleUnreadFeedFile(read, file, readErr)
			}
		},
	})
}

func (s *Shard) handleUnreadFeedFile(read passedRead, file *archive.Descriptor, readErr error) {
	if _, ok := errors.AsType[*archive.DamageError](readErr); ok {
		s.files.NoteDamage(file.Name)
	}
	switch {
	case s.refuseReplacedState(read):
	case s.machine.getStore().GetHistory().GetCatalog().HasFile(file):
		s.refuseUnreadableHistory(read.request, file)
	default: // a merge or an expiry has deleted the file under the job
		s.answerRead(read.request, read.body)
	}
}
