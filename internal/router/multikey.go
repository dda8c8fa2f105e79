package router

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/placement"
	"bunting.example/wqkv/internal/quorum"
)

// Limits of the calls that span shards.
const (
	MaxBatchKeys     = 10000
	DefaultScanLimit = 1000
	// A Scan call returns early at either bound, so that its size and duration
	// do not depend on the values or on how rare the prefix is.
	maxScanBytes    = 2 << 20
	maxScanRequests = 256
)

// BatchGet returns one result per key, with status OK or NotFound. It fails
// with an *Error if any read fails.
func (r *Router) BatchGet(ctx context.Context, keys []string) ([]command.Result, error) {
	if len(keys) > MaxBatchKeys {
		return nil, &Error{Status: command.StatusInvalid, Message: fmt.Sprintf("keys has %d entries; the limit is %d", len(keys), MaxBatchKeys)}
	}
	if len(keys) == 0 {
		return nil, nil
	}
	if _, err := r.LoadMap(ctx); err != nil {
		return nil, err
	}
	results := make([]command.Result, len(keys))
	handles := make([]attemptID, len(keys))
	deadline, _ := ctx.Deadline()
	done := make(chan struct{})
	var finishedCount atomic.Int64
	for index, key := range keys {
		request := command.Command{Kind: command.Get, Key: []byte(key)}
		handles[index] = r.submit(r.FindShard(request.Key), &request, deadline, false, func(result *command.Result) {
			results[index] = cloneResult(result)
			if finishedCount.Add(1) == int64(len(results)) {
				close(done)
			}
		})
	}
	select {
	case <-done:
	case <-ctx.Done():
		for _, handle := range handles {
			r.abort(handle, ctx.Err().Error())
		}
		<-done
	}
	for index := range results {
		if result := &results[index]; IsFailure(result.Status) {
			return nil, &Error{Status: result.Status, Message: fmt.Sprintf("keys[%d]: %s", index, result.Message), Cause: ctx.Err()}
		}
	}
	return results, nil
}

// Scan returns about limit keys (0: DefaultScanLimit) that start with prefix,
// in hash order. The first cursor is empty, and so is nextCursor after the last
// page. A page may be short or empty without being the last.
func (r *Router) Scan(ctx context.Context, prefix, cursor string, limit int) (entries []command.ScanEntry, nextCursor string, err error) {
	if limit < 0 || limit > command.MaxScanLimit {
		return nil, "", &Error{Status: command.StatusInvalid, Message: fmt.Sprintf("limit is %d; expected 0 to %d", limit, command.MaxScanLimit)}
	}
	if limit == 0 {
		limit = DefaultScanLimit
	}
	request := command.Command{Kind: command.Scan, Key: []byte(prefix)}
	if cursor != "" {
		if request.Cursor, err = strconv.ParseUint(cursor, 16, 64); err != nil || len(cursor) != 16 {
			return nil, "", &Error{Status: command.StatusInvalid, Message: "cursor is not one that Scan returned"}
		}
	}
	clusterMap, mapErr := r.LoadMap(ctx)
	if mapErr != nil {
		return nil, "", mapErr
	}
	var page command.ScanPage
	for requestCount, sizeBytes := 0, 0; len(entries) < limit && requestCount < maxScanRequests && sizeBytes < maxScanBytes; requestCount++ {
		shard := clusterMap.FindShard(request.Cursor)
		request.Limit = uint32(limit - len(entries))
		result, err := r.DoOnShard(ctx, shard, &request)
		if err != nil {
			return nil, "", err
		}
		if err := page.Decode(result.Value); err != nil {
			return nil, "", &Error{Status: command.StatusUnavailable, Message: fmt.Sprintf("scan page of shard %d: %v", shard, err)}
		}
		entries = append(entries, page.Entries...)
		sizeBytes += len(result.Value)
		switch {
		case !page.Done:
			request.Cursor = page.NextCursor
		case int(shard) == clusterMap.CountDataShards():
			return entries, "", nil
		default:
			request.Cursor = findFirstHash(clusterMap, shard+1)
		}
	}
	return entries, fmt.Sprintf("%016x", request.Cursor), nil
}

// findFirstHash returns the lowest key hash of shard, which must be 2 or more.
// It sets one bit at a time, because FindShard is monotonic.
func findFirstHash(clusterMap *placement.Map, shard quorum.ShardID) uint64 {
	var lastHashBefore uint64
	for bit := uint64(1) << 63; bit != 0; bit >>= 1 {
		if clusterMap.FindShard(lastHashBefore|bit) < shard {
			lastHashBefore |= bit
		}
	}
	return lastHashBefore + 1
}
