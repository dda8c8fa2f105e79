package shard

// A ReadFeed is a read, and a replica keeps nothing for a consumer, so no consumer can hold back a write or an expiry.
// Only applied entries have records, so a page has only committed changes. The barrier makes a refusal final: once it
// has passed and the log is applied, a point that the shard lacks is lost, and not merely ahead of this replica.

import (
	"errors"
	"io"
	"slices"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/feed"
	"bunting.example/wqkv/internal/core/filesync"
)

// snapshotPageKeys is the limit of the Scan in a page.
const snapshotPageKeys = 2000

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

// preparePage returns nil if it has answered read.
func (s *Shard) preparePage(read passedRead) *feed.Read {
	if s.refuseReplacedState(read) || s.refusePendingHistory(read.request) {
		return nil
	}
	request := decodeRead(read.body)
	page := &feed.Read{
		Prefix: request.Key, Request: request.GetReadFeed(), Snapshot: s.machine.getStore().GetHistory().OpenSnapshot(), AppliedIndex: s.GetAppliedIndex(),
	}
	if result, ok := page.FindImmediateResult(); ok {
		s.respondToRead(read.request, result)
		return nil
	}
	return page
}

func (s *Shard) answerFeed(read passedRead) {
	page := s.preparePage(read)
	if page != nil {
		s.env.queueFeedPage(queuedFeedPage{queuedPage{read, s, s.env.Now}, page.GetPoint(), page.FindFile()}, page.IsLive())
	}
}

// startFeedPage takes a new snapshot, so a page that has waited has the changes of that time too.
func (s *Shard) startFeedPage(read passedRead, class admission.WorkClass) {
	page := s.preparePage(read)
	if page == nil {
		return
	}
	state := &s.env.feed
	file := page.FindFile()
	if file != nil {
		page.Batch = s.env.FeedBatches.GetBatch(file.Name, page.GetPoint())
	}
	if page.NeedsPass() && (len(state.passes) >= MaxFeedFileJobs || state.isReading(file.Name)) {
		// The record has moved to file while the page waited.
		s.respondToRead(read.request, feed.BuildDeferredPage(page.Request))
		return
	}
	if page.NeedsPass() {
		pass := feedPass{file.Name, s.env.Now}
		state.passes = append(state.passes, pass)
		s.startFeedJob(read, page, class, func() {
			state.passes = slices.DeleteFunc(state.passes, func(other feedPass) bool { return other == pass })
		})
		return
	}
	if file == nil && page.Request.ScansKeys() {
		scan := command.ScanArguments{Cursor: max(page.Request.SnapshotHash, page.Request.FirstHash), Limit: snapshotPageKeys}
		s.machine.getStore().Read((&command.Command{Kind: command.Scan, Key: page.Prefix, Scan: scan}).AppendTo(nil), read.keyHash, &s.env.result)
		page.KeyPage = s.env.result.Value
	}
	jobBytes := state.getJobBytes(class)
	*jobBytes += page.Request.PageBytes
	s.startFeedJob(read, page, class, func() { *jobBytes -= page.Request.PageBytes })
}

func (s *Shard) startFeedJob(read passedRead, page *feed.Read, class admission.WorkClass, release func()) {
	id := s.GetShard()
	file := page.FindFile()
	estimatedCost := page.EstimateCost()
	s.env.Budget.Charge(class, estimatedCost, s.env.Now)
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
			s.env.feed.isBlocked = false
			if readErr != nil {
				s.handleUnreadFeedFile(read, file, readErr)
				return
			}
			s.env.Budget.Charge(class, page.ComputeCost()-estimatedCost, s.env.Now)
			if file != nil {
				s.env.FeedBatches.NotePage(page, s.env.Now)
			}
			s.respondToRead(read.request, result)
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
