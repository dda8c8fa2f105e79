package router

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router/core"
)

// MaxBatchKeys bounds the keys of one BatchGet call.
const MaxBatchKeys = 10000

const (
	maxChunkBytes       = 4 << 20
	maxBatchWindowBytes = 16 << 20
	resultOverheadBytes = 32
)

// batchWindow bounds the expected size of the responses that a router's BatchGet calls have
// requested. Without it, large values fill the nodes' send queues, and shed reads are retried
// until their deadline. Small values do not reach the bound, so a call takes one round trip.
type batchWindow struct {
	capacity *semaphore.Weighted
	// resultBytes is the expected size of a result. It rises at once and falls gradually.
	resultBytes atomic.Int64
}

func newBatchWindow() *batchWindow {
	window := &batchWindow{capacity: semaphore.NewWeighted(maxBatchWindowBytes)}
	window.resultBytes.Store(command.MaxValueBytes)
	return window
}

func (w *batchWindow) updateEstimate(valueBytes int64, resultCount int) {
	w.resultBytes.Store(max(valueBytes/int64(resultCount)+resultOverheadBytes, w.resultBytes.Load()/4))
}

// ErrNotReserved reports that the reserveBytes function of BatchGetWithin refused a value.
var ErrNotReserved = errors.New("a value exceeds the caller's memory limit")

// BatchGet returns one result per key, with status OK or NotFound. It fails
// with an *Error if any read fails.
func (r *Router) BatchGet(ctx context.Context, keys []string) ([]command.Result, error) {
	return r.BatchGetWithin(ctx, keys, func(int) bool { return true })
}

// BatchGetWithin is BatchGet that copies a value only if reserveBytes accepts its size, and otherwise
// fails with ErrNotReserved. reserveBytes is called concurrently and must not block.
func (r *Router) BatchGetWithin(ctx context.Context, keys []string, reserveBytes func(sizeBytes int) bool) ([]command.Result, error) {
	if len(keys) > MaxBatchKeys {
		return nil, &Error{Status: command.StatusInvalid, Message: fmt.Sprintf("keys has %d entries; the limit is %d", len(keys), MaxBatchKeys)}
	}
	if len(keys) == 0 {
		return nil, nil
	}
	if _, err := r.LoadMap(ctx); err != nil {
		return nil, err
	}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.config.Timeout)
		defer cancel()
	}
	results := make([]command.Result, len(keys))
	for start, end := 0, 0; start < len(keys); start = end {
		resultBytes := r.batchWindow.resultBytes.Load()
		end = min(start+int(maxChunkBytes/resultBytes), len(keys))
		expectedBytes := int64(end-start) * resultBytes
		if err := r.batchWindow.capacity.Acquire(ctx, expectedBytes); err != nil {
			return nil, &Error{Status: command.StatusUnavailable, Message: fmt.Sprintf("keys[%d]: not read in time: %v", start, err), Cause: err}
		}
		valueBytes, isReserved := r.readChunk(ctx, keys[start:end], results[start:end], reserveBytes)
		r.batchWindow.updateEstimate(valueBytes, end-start)
		r.batchWindow.capacity.Release(expectedBytes)
		if !isReserved {
			return nil, ErrNotReserved
		}
		for index := start; index < end; index++ {
			if result := &results[index]; !result.Status.IsDefinite() {
				return nil, &Error{Status: result.Status, Message: fmt.Sprintf("keys[%d]: %s", index, result.Message), Cause: ctx.Err()}
			}
		}
	}
	return results, nil
}

// readChunk reads all keys at once, into results. It returns the size of their values, and whether reserveBytes accepted all.
func (r *Router) readChunk(ctx context.Context, keys []string, results []command.Result, reserveBytes func(int) bool) (valueBytes int64, isReserved bool) {
	handles := make([]core.Handle, len(keys))
	deadline, _ := ctx.Deadline()
	done := make(chan struct{})
	var finishedCount, receivedBytes atomic.Int64
	var isRefused atomic.Bool
	for index, key := range keys {
		request := command.Command{Kind: command.Get, Key: []byte(key)}
		handles[index] = r.submit(r.FindShard(request.Key), &request, deadline, core.Options{}, func(result *command.Result) {
			receivedBytes.Add(int64(len(result.Value)))
			if reserveBytes(len(result.Value)) {
				results[index] = cloneResult(result)
			} else {
				isRefused.Store(true)
			}
			if finishedCount.Add(1) == int64(len(results)) {
				close(done)
			}
		})
	}
	select {
	case <-done:
	case <-ctx.Done():
		for _, handle := range handles {
			r.core.Abort(handle, ctx.Err().Error())
		}
		<-done
	}
	return receivedBytes.Load(), !isRefused.Load()
}
