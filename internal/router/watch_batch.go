package router

// The buffers on the way to a consumer take megabytes, so the clock cannot tell how much it reads between two cursors.
// A cursor therefore also follows a number of changes, which starts small and grows with the changes delivered so far.
// However slow a consumer is, and wherever its stream breaks, its last cursor covers about half of what it has read, or more.

import (
	"cmp"
	"context"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

const (
	// The spacing of cursors, in changes, doubles from minCursorSpacing to baseCursorSpacing. Beyond that it is
	// 1/cursorSpacingDivisor of all changes so far, so that a cost per response does not limit a fast consumer.
	minCursorSpacing     = 4
	baseCursorSpacing    = 1024
	cursorSpacingDivisor = 16
	// maxWatchBatchBytes is passed only by the last change, and keeps a response below 4 MiB in any encoding.
	maxWatchBatchBytes = 256 << 10
	// maxGatherDuration bounds the delay of a batch after a slow delivery.
	maxGatherDuration = 500 * time.Millisecond
)

func (w *watchCall) isCursorDue() bool {
	return w.unstartedCount == 0 && time.Since(w.cursorSentAt) >= watchCursorInterval
}

// isBatchFull reports whether the batch must leave with a cursor before it gets another change.
func (w *watchCall) isBatchFull() bool {
	coveredCount := w.deliveredCount - w.uncoveredCount
	// A cursor costs about as much for each shard as a fraction of a change.
	spacing := min(minCursorSpacing+coveredCount, max(baseCursorSpacing, len(w.shards), coveredCount/cursorSpacingDivisor))
	return w.uncoveredCount+len(w.batch.Changes) >= spacing || w.uncoveredBytes+w.batchBytes >= maxWatchBatchBytes
}

// deliverBatch sets deliverErr.
func (w *watchCall) deliverBatch(withCursor bool) {
	if len(w.batch.Changes) == 0 && !withCursor {
		return
	}
	startedAt := time.Now()
	w.deliveredCount += len(w.batch.Changes)
	w.uncoveredCount += len(w.batch.Changes)
	w.uncoveredBytes += w.batchBytes
	if withCursor {
		w.batch.Cursor = w.cursor.String()
		w.cursorSentAt = startedAt
		w.hasUnsentProgress = false
		w.uncoveredCount = 0
		w.uncoveredBytes = 0
	}
	w.batch.InSnapshot = w.snapshotCount > 0
	w.deliverErr = w.deliver(&w.batch)
	clear(w.batch.Changes) // they would retain their pages
	w.batch = WatchBatch{Changes: w.batch.Changes[:0]}
	w.batchBytes = 0
	// Nothing is polled during a delivery, and a cursor is due again after a long one. Without time for a poll and
	// its reads, a slow consumer would spend each further delivery on the first result that arrives.
	if duration := time.Since(startedAt); duration >= minPollInterval {
		w.gatherUntil = time.Now().Add(min(duration/2, maxGatherDuration))
	}
}

// appendPage adds the changes of page to the batch, and delivers that whenever it is full. It stops early only if the
// call must end. After an error too, the shard's progress covers exactly the changes that were delivered or are in the batch.
func (w *watchCall) appendPage(ctx context.Context, shard *watchedShard, page *command.FeedPage) error {
	changes := codec.NewReader(page.Changes)
	points := codec.NewReader(page.Points)
	// The batch starts with earlierCount changes of other pages.
	earlierCount := len(w.batch.Changes)
	// point follows the page's last record so far. It stays zero if the page has no points.
	var point command.FeedProgress
	for changes.Len() > 0 {
		remainingBytes := changes.Len()
		change := command.ReadChange(&changes)
		if len(w.batch.Changes) > earlierCount && changes.Err() == nil && w.isBatchFull() {
			previous := &w.batch.Changes[len(w.batch.Changes)-1]
			if progress, ok := findProgressBetween(previous, &change, point, page.Next); ok {
				w.setProgress(shard, progress)
				w.deliverBatch(true)
				earlierCount = 0
				if !w.canContinue(ctx) {
					return nil
				}
			}
		}
		if len(page.Points) > 0 && change.Kind != command.SnapshotChangeKind {
			point = command.ReadFeedProgress(&points)
			point.InSnapshot = shard.progress.InSnapshot
			point.SnapshotHash = shard.progress.SnapshotHash
		}
		if err := cmp.Or(changes.Err(), points.Err()); err != nil {
			w.batch.Changes = w.batch.Changes[:earlierCount]
			return err
		}
		w.batch.Changes = append(w.batch.Changes, change)
		w.batchBytes += remainingBytes - changes.Len()
	}
	w.setProgress(shard, page.Next)
	if w.isBatchFull() {
		w.deliverBatch(true)
	}
	return nil
}

// findProgressBetween returns the progress from which a read continues with next. Both changes are of one page, which
// ends at pageEnd. point follows previous, unless that is of the snapshot or the page has no points.
func findProgressBetween(previous, next *command.Change, point, pageEnd command.FeedProgress) (_ command.FeedProgress, found bool) {
	if previous.Kind != command.SnapshotChangeKind {
		return point, point.Position != 0
	}
	// The keys of the snapshot follow all records of the page, in the order of their hashes. A cursor cannot separate equal ones.
	pageEnd.InSnapshot = true
	pageEnd.SnapshotHash = command.HashKey(next.Key)
	return pageEnd, pageEnd.SnapshotHash != command.HashKey(previous.Key)
}
