package shard

// A page of the feed starts when the node has CPU time to spare for it. One that has waited for feedQueueTimeout is
// answered without changes, and its consumer asks again. A busy node thus slows its consumers, and fails none.

import (
	"math"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/feed"
	"bunting.example/wqkv/internal/core/historyfile"
)

const (
	// MaxFeedFileJobs bounds a node's passes over history files for the feed.
	MaxFeedFileJobs = 4
	// maxFeedMemoryJobBytes bounds the limits of the other pages that a node reads at once, in each class. A stalled disk cannot use it up.
	maxFeedMemoryJobBytes = 8 << 20
	// These bound the pages that wait. Another is answered at once, without changes.
	maxQueuedLivePages    = 4096
	maxQueuedCatchUpPages = 1024
	// feedQueueTimeout is below the 250 ms after which a router takes a read for stalled.
	feedQueueTimeout = 200 * time.Millisecond
	// stalledPassDuration is far above a pass over the largest file. It sends the pages that wait for the disk to another replica.
	stalledPassDuration = time.Second
)

// feedState has the ReadFeeds of all shards of a node.
type feedState struct {
	// Both queues are in the order of queuedAt, and passes in that of startedAt.
	live                          deque.Deque[queuedFeedPage]
	catchUp                       []queuedFeedPage
	passes                        []feedPass
	liveJobBytes, catchUpJobBytes int
	// isBlocked means that no page of catchUp can start until a page arrives, a job ends or the next tick.
	isBlocked bool
}

type queuedFeedPage struct {
	queuedPage
	start historyfile.Point
	// file had the next record when the page was queued, or is nil.
	file *archive.Descriptor
}

type feedPass struct {
	name      archive.Name
	startedAt time.Duration
}

func (f *feedState) getJobBytes(class admission.WorkClass) *int {
	if class == admission.LiveFeedWork {
		return &f.liveJobBytes
	}
	return &f.catchUpJobBytes
}

func (e *Env) queueFeedPage(queued queuedFeedPage, isLive bool) {
	state := &e.feed
	switch {
	case isLive && state.live.Len() < maxQueuedLivePages:
		state.live.PushBack(queued)
	case !isLive && len(state.catchUp) < maxQueuedCatchUpPages:
		state.catchUp = append(state.catchUp, queued)
		state.isBlocked = false
	default:
		e.deferFeedPage(queued)
	}
}

// startLivePages returns when to call it again if no job ends.
func (e *Env) startLivePages() (dueAt time.Duration) {
	state := &e.feed
	for state.live.Len() > 0 {
		delay := e.Budget.GetDelay(admission.LiveFeedWork, e.Now)
		expiresAt := state.live.Front().queuedAt + feedQueueTimeout
		switch {
		case delay == 0 && state.liveJobBytes < maxFeedMemoryJobBytes:
			first := state.live.PopFront()
			first.shard.startFeedPage(first.passedRead, admission.LiveFeedWork)
		case e.Now >= expiresAt:
			e.deferFeedPage(state.live.PopFront())
		case delay == 0:
			return expiresAt
		default:
			return min(expiresAt, e.Now+delay)
		}
	}
	return math.MaxInt64
}

// startCatchUpPages returns when to call it again if no job ends.
func (e *Env) startCatchUpPages() (dueAt time.Duration) {
	state := &e.feed
	dueAt = math.MaxInt64
	for len(state.catchUp) > 0 && !state.isBlocked {
		delay := e.Budget.GetDelay(admission.CatchUpFeedWork, e.Now)
		if delay > 0 {
			dueAt = e.Now + delay
			break
		}
		index := e.selectCatchUpPage()
		state.isBlocked = index < 0
		if index >= 0 {
			selected := state.catchUp[index]
			state.catchUp = slices.Delete(state.catchUp, index, index+1)
			selected.shard.startFeedPage(selected.passedRead, admission.CatchUpFeedWork)
		}
	}
	for len(state.catchUp) > 0 {
		first := state.catchUp[0]
		if e.Now < first.queuedAt+feedQueueTimeout {
			return min(dueAt, first.queuedAt+feedQueueTimeout)
		}
		state.catchUp = slices.Delete(state.catchUp, 0, 1)
		e.deferFeedPage(first)
	}
	return math.MaxInt64
}

// selectCatchUpPage returns the index of the page to start, or -1. The rest of a pass comes before any new work.
func (e *Env) selectCatchUpPage() (index int) {
	state := &e.feed
	hasMemory := state.catchUpJobBytes < maxFeedMemoryJobBytes
	hasRoomForPass := len(state.passes) < MaxFeedFileJobs && e.FeedBatches.HasRoom(len(state.passes), e.Now)
	oldestIndex := -1
	for index := range state.catchUp {
		queued := &state.catchUp[index]
		isCached := queued.file != nil && e.FeedBatches.HasBatch(queued.file.Name, queued.start)
		switch {
		case isCached && hasMemory:
			return index
		case isCached, oldestIndex >= 0:
		case queued.file == nil && hasMemory, queued.file != nil && hasRoomForPass && !state.isReading(queued.file.Name):
			oldestIndex = index
		}
	}
	return oldestIndex
}

// isReading reports whether a pass over the file name runs, whose batch may serve other consumers too.
func (f *feedState) isReading(name archive.Name) bool {
	return slices.ContainsFunc(f.passes, func(pass feedPass) bool { return pass.name == name })
}

// deferFeedPage answers a page that has not started.
func (e *Env) deferFeedPage(queued queuedFeedPage) {
	passes := e.feed.passes
	if queued.file != nil && len(passes) > 0 && e.Now-passes[0].startedAt > stalledPassDuration {
		// The router asks another replica. A refusal for overload would also make it send fewer writes.
		queued.shard.fail(queued.request, command.StatusUnavailable, command.RefusalArchiveTimeout, "the replica has not read the history in time: check its disk")
		return
	}
	request := decodeRead(queued.body)
	queued.shard.respondToRead(queued.request, feed.BuildDeferredPage(request.GetReadFeed()))
}

// StartBackgroundReads starts the queued pages that the budget allows. It returns when to call it again if no job ends.
func (e *Env) StartBackgroundReads() (dueAt time.Duration) {
	return min(e.startLivePages(), e.startCatchUpPages(), e.startPageJobs())
}

// TickFeed frees the memory of unused batches.
func (e *Env) TickFeed() {
	e.FeedBatches.EvictBatches(e.Now)
	e.feed.isBlocked = false
}
