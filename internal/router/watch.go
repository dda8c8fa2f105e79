package router

// A Watch pulls pages from the shards, so a consumer that stops reading costs only the pages in flight.

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/feedcursor"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/router/core"
)

const (
	// MaxWatchPartitionCount bounds WatchRequest.PartitionCount.
	MaxWatchPartitionCount = 1 << 16
	// maxConsecutivePages lets a shard use up one pass over a file before the other shards have their turn.
	maxConsecutivePages = 16
	// pageGrowthFactor raises the limit of a page after one that was too small.
	pageGrowthFactor = 12
	// watchCursorInterval also shows the consumer that an idle stream is alive.
	watchCursorInterval = time.Second
	// watchFailureTimeout separates the first failed read of a shard from the one that ends the Watch.
	watchFailureTimeout = 5 * time.Second
)

// WatchRequest has the fields of the API's request.
type WatchRequest struct {
	Prefix, Cursor                 string
	WithSnapshot                   bool
	PartitionIndex, PartitionCount int
}

// WatchBatch has changes, a cursor or both.
type WatchBatch struct {
	// Changes and their slices are valid only during the delivery.
	Changes []command.Change
	// Cursor, unless it is empty, continues after Changes.
	Cursor string
	// InSnapshot means that keys of the snapshot follow. If one batch has it, the first later one without it has a cursor.
	InSnapshot bool
}

// watchedShard is a shard with keys of the filter.
type watchedShard struct {
	id quorum.ShardID
	// progress points into the cursor, and includes the undelivered batch.
	progress *command.FeedProgress
	// isScheduled means that the shard is queued or has a read in flight. isOutdated asks for another read after that.
	isScheduled, isOutdated bool
	// isBehind is HasMore of the last page.
	isBehind bool
	// pageBytes is the limit of the next page. It follows the shard's rate, so that the window has room for many shards.
	pageBytes int
	// pageCount counts the large pages of the shard's turn.
	pageCount int
	// failingSince is the start of the first read that has failed since the last progress, or zero.
	failingSince time.Time
	shardActivity
}

// watchResult is the end of a read of shard, or of a ListAppliedIndexes if that is nil.
type watchResult struct {
	command.Result
	shard     *watchedShard
	responder quorum.NodeID
	sentAt    time.Time
	// reservation is that of a read. Result is accessible only after watchWindow.claim.
	reservation pageReservation
}

// watchCall is one call of Router.Watch. Other goroutines use only results.
type watchCall struct {
	router  *Router
	caller  CallerID
	deliver func(*WatchBatch) error
	cursor  feedcursor.Cursor
	// shards have consecutive IDs.
	shards []watchedShard
	// queue has the shards that wait for room in the window. continued has those whose turn goes on, and comes first.
	queue, continued []*watchedShard
	// results has room for all requests in flight, because a callback must not block.
	results    chan *watchResult
	window     watchWindow
	probeCount int
	// No change is read while unstartedCount shards lack a point, so that the first cursor precedes every change.
	unstartedCount int
	snapshotCount  int
	// hasPoints means that the nodes know ReadFeedArguments.WithPoints.
	hasPoints bool
	batch     WatchBatch
	// batchBytes is the encoded size of the changes in batch, and uncoveredBytes that of the delivered ones after the last cursor.
	batchBytes, uncoveredBytes int
	// deliveredCount counts the changes of all batches, and uncoveredCount those of them that follow the last cursor.
	deliveredCount, uncoveredCount int
	// gatherUntil delays a batch that is not full; see deliverBatch.
	gatherUntil time.Time
	// cursorSentAt is zero while a cursor is due at once.
	cursorSentAt time.Time
	// hasUnsentProgress means that cursor differs from the last one that the consumer has.
	hasUnsentProgress bool
	// Either error ends the call. Only failure allows a last batch.
	failure    *Error
	deliverErr error
}

// Watch calls deliver with the committed changes of the selected keys, in order per key and with no gap.
// It returns the error of deliver, or an *Error. Before the latter, a cursor follows the last change.
func (r *Router) Watch(ctx context.Context, request WatchRequest, deliver func(*WatchBatch) error) error {
	if err := request.validate(); err != nil {
		return err
	}
	clusterMap, err := r.LoadMap(ctx)
	if err != nil {
		return err
	}
	w := &watchCall{router: r, caller: GetCaller(ctx), deliver: deliver, hasPoints: clusterMap.Supports(protocol.Version6)}
	if err := w.openCursor(clusterMap, request); err != nil {
		return err
	}
	w.results = make(chan *watchResult, len(w.shards)+maxWatchProbes)
	w.window = newWatchWindow(r.watchPool, len(w.shards))
	defer w.window.releaseAll()
	return w.run(ctx)
}

func buildInvalidError(format string, arguments ...any) *Error {
	return &Error{Status: command.StatusInvalid, Message: fmt.Sprintf(format, arguments...)}
}

func (r *WatchRequest) validate() error {
	switch {
	case r.Cursor != "" && r.WithSnapshot:
		return buildInvalidError("cursor and with_snapshot exclude each other; a cursor continues an incomplete snapshot by itself")
	case r.PartitionCount < 0 || r.PartitionCount > MaxWatchPartitionCount:
		return buildInvalidError("partition_count is %d; expected 0 to %d", r.PartitionCount, MaxWatchPartitionCount)
	case r.PartitionIndex < 0 || r.PartitionIndex >= max(r.PartitionCount, 1):
		return buildInvalidError("partition_index is %d; expected a value from 0 and below partition_count, which is %d", r.PartitionIndex, r.PartitionCount)
	}
	return nil
}

func (w *watchCall) openCursor(clusterMap *placement.Map, request WatchRequest) error {
	filter := feedcursor.BuildFilter(request.Prefix, uint32(request.PartitionIndex), uint32(max(request.PartitionCount, 1)))
	w.cursor = feedcursor.Cursor{ClusterID: clusterMap.ClusterID, Filter: filter, Shards: make([]command.FeedProgress, clusterMap.CountDataShards())}
	var given feedcursor.Cursor
	if request.Cursor != "" {
		var err error
		given, err = feedcursor.Parse(request.Cursor)
		switch {
		case err != nil:
			return buildInvalidError("%v", err)
		case given.ClusterID != clusterMap.ClusterID || len(given.Shards) != len(w.cursor.Shards):
			return buildForeignCursorError()
		case !given.Filter.Covers(filter):
			return buildInvalidError("cursor is from a Watch of another prefix or partition, so it would skip changes of these keys")
		}
		w.cursorSentAt = time.Now() // the consumer has one, and should learn of a refusal before it gets another
	}
	for id := clusterMap.FindShard(filter.FirstHash); id <= clusterMap.FindShard(filter.LastHash); id++ {
		progress := &w.cursor.Shards[id-1]
		if request.Cursor == "" {
			progress.InSnapshot = request.WithSnapshot
			w.unstartedCount++
		} else {
			*progress = given.Shards[id-1]
			if progress.Position == 0 {
				return buildInvalidError("cursor has no position in shard %d", id)
			}
		}
		if progress.InSnapshot {
			w.snapshotCount++
		}
		w.shards = append(w.shards, watchedShard{id: id, progress: progress, pageBytes: command.MinFeedPageBytes})
	}
	return nil
}

func (w *watchCall) run(ctx context.Context) error {
	ticker := time.NewTicker(w.getPollInterval())
	defer ticker.Stop()
	w.pollShards()
	for w.canContinue(ctx) {
		w.startReads()
		select {
		case <-ctx.Done():
		case <-ticker.C:
			w.pollShards()
		case result := <-w.results:
			w.handleResult(ctx, result)
		}
		// Results that have arrived together leave together.
		for count := len(w.results); count > 0 && w.canContinue(ctx); count-- {
			w.startReads()
			w.handleResult(ctx, <-w.results)
		}
		if w.canContinue(ctx) && !time.Now().Before(w.gatherUntil) {
			w.deliverBatch(w.isCursorDue())
		}
	}
	if w.deliverErr == nil {
		w.deliverBatch(w.unstartedCount == 0 && w.hasUnsentProgress)
	}
	return cmp.Or(w.deliverErr, error(w.failure))
}

// canContinue sets failure if ctx has ended.
func (w *watchCall) canContinue(ctx context.Context) bool {
	if err := ctx.Err(); err != nil && w.failure == nil {
		w.failure = &Error{Status: command.StatusUnavailable, Refusal: command.RefusalTimeout, Message: err.Error(), Cause: err}
	}
	return w.failure == nil && w.deliverErr == nil
}

func (w *watchCall) scheduleRead(shard *watchedShard) {
	switch {
	case w.unstartedCount > 0 && shard.progress.Position != 0:
		// It is polled after the first cursor.
	case shard.isScheduled:
		shard.isOutdated = true
	default:
		shard.isScheduled = true
		w.queue = append(w.queue, shard)
	}
}

func (w *watchCall) startReads() {
	for _, queue := range [...]*[]*watchedShard{&w.continued, &w.queue} {
		for ; len(*queue) > 0; *queue = (*queue)[1:] {
			shard := (*queue)[0]
			reservation, ok := w.window.tryReserve(shard.pageBytes)
			if !ok {
				return
			}
			arguments := command.ReadFeedArguments{
				FeedProgress: *shard.progress, FirstHash: w.cursor.Filter.FirstHash, LastHash: w.cursor.Filter.LastHash,
				PageBytes: shard.pageBytes, WithPoints: w.hasPoints,
			}
			shard.isOutdated = false
			request := arguments.BuildCommand([]byte(w.cursor.Filter.Prefix))
			w.submitRequest(shard.id, &request, time.Time{}, &watchResult{shard: shard, reservation: reservation})
		}
	}
}

func (w *watchCall) submitRequest(id quorum.ShardID, request *command.Command, deadline time.Time, result *watchResult) {
	result.sentAt = time.Now()
	options := core.Options{Caller: w.caller, CanRelay: true, Responder: &result.responder}
	w.router.submit(id, request, deadline, options, func(final *command.Result) {
		result.Result = cloneResult(final)
		w.window.noteArrival(&result.reservation, func() { result.Value = nil })
		w.results <- result
	})
}

func (w *watchCall) handleResult(ctx context.Context, result *watchResult) {
	shard := result.shard
	if shard == nil {
		w.handleProbeResult(result)
		return
	}
	shard.isScheduled = false
	if !w.window.claim(&result.reservation) {
		w.scheduleRead(shard)
		return
	}
	if result.Status != command.StatusOK {
		w.failure = w.handleFailedRead(result)
		return
	}
	page, err := command.DecodeFeedPage(result.Value)
	if err == nil {
		if page.Next != *shard.progress || !page.HasMore {
			shard.failingSince = time.Time{}
		}
		shard.noteRead(result.responder, page.AppliedIndex)
		err = w.appendPage(ctx, shard, &page)
	}
	if err != nil {
		w.failure = &Error{Status: command.StatusUnavailable, Message: fmt.Sprintf("feed page of shard %d: %v", shard.id, err)}
		return
	}
	w.scheduleNextPage(shard, &page)
}

func (w *watchCall) setProgress(shard *watchedShard, next command.FeedProgress) {
	if shard.progress.Position == 0 {
		w.unstartedCount--
	}
	if shard.progress.InSnapshot && !next.InSnapshot {
		w.snapshotCount--
		if w.snapshotCount == 0 {
			w.cursorSentAt = time.Time{}
		}
	}
	w.hasUnsentProgress = w.hasUnsentProgress || next != *shard.progress
	*shard.progress = next
}

func (w *watchCall) scheduleNextPage(shard *watchedShard, page *command.FeedPage) {
	isTurnContinued := page.HasMore && shard.pageBytes == command.LargeFeedPageBytes && shard.pageCount < maxConsecutivePages
	shard.isBehind = page.HasMore
	switch {
	case page.Next.InSnapshot, page.HasMore && len(page.Changes) == 0: // the next change is in a file, or is large
		shard.pageBytes = command.LargeFeedPageBytes
	case page.HasMore:
		shard.pageBytes = min(pageGrowthFactor*shard.pageBytes, command.LargeFeedPageBytes)
	default:
		shard.pageBytes = min(command.MinFeedPageBytes+2*(len(page.Changes)+len(page.Points)), command.LargeFeedPageBytes)
	}
	if isTurnContinued {
		shard.pageCount++
		shard.isScheduled = true
		w.continued = append(w.continued, shard)
		return
	}
	shard.pageCount = 0
	if page.HasMore || shard.isOutdated {
		w.scheduleRead(shard)
	}
}

// handleFailedRead leaves a read that may succeed later to the next poll. The other shards go on meanwhile.
func (w *watchCall) handleFailedRead(result *watchResult) *Error {
	shard := result.shard
	shard.pageBytes = command.MinFeedPageBytes // a shard that is down must not fill the window
	shard.readAt = time.Time{}
	if shard.failingSince.IsZero() {
		shard.failingSince = result.sentAt
	}
	isTransient := result.Status == command.StatusUnavailable || result.Status == command.StatusExhausted
	isLasting := result.Refusal == command.RefusalUpgradeIncomplete || result.Refusal == command.RefusalRestoring || w.router.ctx.Err() != nil
	if isTransient && !isLasting && result.sentAt.Sub(shard.failingSince) < watchFailureTimeout {
		return nil
	}
	message := result.Message
	if isTransient {
		message = fmt.Sprintf("shard %d: %s", shard.id, message)
	}
	return &Error{Status: result.Status, Refusal: result.Refusal, Message: message}
}
