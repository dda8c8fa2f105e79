package client

import (
	"context"
	"errors"
	"iter"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router"
)

// ChangeSnapshot is no change, but a key's value in a Watch with a snapshot. It has a Delta of 0 and no Time.
const ChangeSnapshot ChangeKind = command.SnapshotChangeKind

// WatchRequest selects keys, and where their feed starts. Without Cursor and WithSnapshot it starts now.
type WatchRequest struct {
	Prefix string
	// Cursor is that of a WatchResponse, an export or a backup.
	Cursor string
	// WithSnapshot starts now, and adds the value of every key, in order with its changes.
	WithSnapshot bool
	// PartitionIndex, from 0, selects one of PartitionCount disjoint parts of the keys. Default: all keys.
	PartitionIndex, PartitionCount int
}

// WatchResponse has changes, a cursor or both.
type WatchResponse struct {
	// Changes are oldest first for each key.
	Changes []Change
	// Cursor, unless it is empty, continues after Changes. One comes about every second, one first if the request has none,
	// and more in a backlog.
	Cursor string
	// InSnapshot means that the snapshot is incomplete.
	InSnapshot bool
}

var errWatchStopped = errors.New("the loop over Watch has ended")

// Watch yields committed changes, in order per key and with no gap. It outlasts failovers and moves, and a slow loop
// delays no write. It ends with an error, after a cursor that covers all changes so far.
//
// After [ErrUnavailable] or [ErrResourceExhausted], call it again with the last cursor. [ErrFailedPrecondition] has the
// Reason "history_off", or "cursor_expired" if the feed cannot continue without a gap: start again with a snapshot.
func (c *Client) Watch(ctx context.Context, request WatchRequest) iter.Seq2[WatchResponse, error] {
	return func(yield func(WatchResponse, error) bool) {
		err := c.router.Watch(ctx, router.WatchRequest(request), func(batch *router.WatchBatch) error {
			if !yield(WatchResponse{Changes: convertChanges(batch.Changes), Cursor: batch.Cursor, InSnapshot: batch.InSnapshot}, nil) {
				return errWatchStopped
			}
			return nil
		})
		if !errors.Is(err, errWatchStopped) {
			yield(WatchResponse{}, convertError(err))
		}
	}
}
