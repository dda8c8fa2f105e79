package shard

// A ListChanges is a read. Once its barrier has passed and its key has no unapplied entry, the shard's history has every
// acknowledged change of that key: a transfer is acknowledged only after its credit has committed here. A job then
// reads the page from a snapshot. A replica that cannot read a file refuses, and the router asks the other members.

import (
	"io"
	"math"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/statement"
)

const (
	// MaxPageJobs bounds the pages that a node reads at once, and so their memory and their share of the disk.
	MaxPageJobs = 16
	// MaxQueuedPages bounds the requests that wait for one of those jobs.
	MaxQueuedPages = 1024
	// pageQueueTimeout sends the callers of a stalled disk to another replica.
	pageQueueTimeout = 250 * time.Millisecond
	// These estimate the CPU time of a page: the search of the tails and of a few files, and each byte of the result.
	statementPageCost = 50 * time.Microsecond
	statementByteCost = 8 * time.Nanosecond
)

// pageQueue has the ListChanges of all shards of a node.
type pageQueue struct {
	// waiting is in the order of queuedAt.
	waiting  []queuedPage
	jobCount int
}

type queuedPage struct {
	passedRead
	shard    *Shard
	queuedAt time.Duration
}

// findLastEntryForChanges is findLastWrite for an encoded ListChanges. Before a refusal it waits for the entries
// without a key too, which can turn history on, add the cursor's record or close the period.
func (s *Shard) findLastEntryForChanges(keyHash uint64, body []byte) uint64 {
	request := decodeRead(body)
	records := s.machine.getStore().GetHistory()
	listing := request.GetListChanges()
	if !records.IsEnabled() || listing.Cursor.AnchorPosition > records.GetEnd().Position || s.hasOpenPeriod(listing) {
		return s.replica.GetLog().GetLastIndex()
	}
	return max(s.findLastWrite(keyHash), s.findLastKeylessChange())
}

// findLastKeylessChange returns the last unapplied index of an entry that names no key and can change any key's page,
// or 0. A ResetLinks records write-offs, and a page from before a DropFile would end with a cursor that has expired already.
func (s *Shard) findLastKeylessChange() uint64 {
	log := s.replica.GetLog()
	for index := log.GetLastIndex(); index > s.GetAppliedIndex(); index-- {
		payload, isCommand := log.GetCommand(index)
		if isCommand && command.PeekKind(payload).ChangesAnyHistory() {
			return index
		}
	}
	return 0
}

func (s *Shard) queuePage(read passedRead) {
	queue := &s.env.pages
	s.env.startPageJobs()
	if len(queue.waiting) >= MaxQueuedPages {
		s.env.Refusals++
		s.fail(read.request, command.StatusExhausted, command.RefusalOverload, "the node is overloaded: too many calls of ListChanges wait for its disk")
		return
	}
	queue.waiting = append(queue.waiting, queuedPage{read, s, s.env.Now})
	s.env.startPageJobs()
}

// startPageJobs also refuses the requests that have waited for too long. It returns when to call it again if no job ends.
func (e *Env) startPageJobs() (dueAt time.Duration) {
	queue := &e.pages
	for len(queue.waiting) > 0 {
		first := queue.waiting[0]
		delay := e.Budget.GetDelay(admission.StatementWork, e.Now)
		hasFreeJob := queue.jobCount < MaxPageJobs
		isExpired := e.Now-first.queuedAt > pageQueueTimeout
		switch {
		case !isExpired && !hasFreeJob:
			return math.MaxInt64
		case !isExpired && delay > 0:
			return e.Now + delay
		}
		queue.waiting = slices.Delete(queue.waiting, 0, 1)
		switch {
		case !hasFreeJob:
			const message = "the replica has not read the history in time: check its disk"
			first.shard.fail(first.request, command.StatusUnavailable, command.RefusalArchiveTimeout, message)
		case delay > 0:
			e.Refusals++
			first.shard.fail(first.request, command.StatusExhausted, command.RefusalOverload, "the node is overloaded: it has no spare CPU time for more calls of ListChanges")
		default:
			first.shard.startPageJob(first.passedRead)
		}
	}
	return math.MaxInt64
}

func (s *Shard) startPageJob(read passedRead) {
	if s.refuseReplacedState(read) || s.refusePendingHistory(read.request) {
		return
	}
	id := s.GetShard()
	request := decodeRead(read.body)
	source := statement.Source{Snapshot: s.machine.getStore().GetHistory().OpenSnapshot(), Indexes: &s.env.HistoryIndexes}
	var outcome statement.Outcome
	s.env.pages.jobCount++
	s.env.Budget.Charge(admission.StatementWork, statementPageCost, s.env.Now)
	s.env.Host.StartArchiveJob(&filesync.Job{
		Kind:  filesync.JobRead,
		Shard: id,
		Run: func(disk archive.Disk) {
			source.GetData = func(name archive.Name) io.ReaderAt { return disk.GetData(archive.Key{Shard: id, Name: name}) }
			outcome = statement.ReadPage(&source, request.Key, request.GetListChanges())
		},
		Finish: func() {
			s.env.pages.jobCount--
			s.env.Budget.Charge(admission.StatementWork, time.Duration(len(outcome.Result.Value))*statementByteCost, s.env.Now)
			s.finishPage(read, outcome)
			s.env.startPageJobs()
		},
	})
}

func (s *Shard) finishPage(read passedRead, outcome statement.Outcome) {
	if outcome.IsDamaged {
		s.files.NoteDamage(outcome.UnreadFile.Name)
	}
	switch {
	case outcome.HasResult:
		s.respondToRead(read.request, outcome.Result)
	// A merge or an expiry has deleted the file under the job.
	case !s.IsAvailable() || !s.machine.getStore().GetHistory().GetCatalog().HasFile(outcome.UnreadFile):
		s.queuePage(read)
	default:
		s.refuseUnreadableHistory(read.request, outcome.UnreadFile)
	}
}
