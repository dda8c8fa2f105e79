package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/router"
)

const (
	// maxDeadlineMargin is the most time reserved for a response to reach the caller.
	maxDeadlineMargin = 500 * time.Millisecond
	// A BatchGet is read in chunks, so that it stops soon after its values pass maxBatchValueBytes.
	batchChunkKeys     = 1000
	maxBatchValueBytes = 64 << 20
)

// dataService implements wqkv.v1.KV on the node's embedded routing client.
type dataService struct {
	router  *router.Router
	timeout time.Duration
	limiter *requestLimiter
}

// computeDeadline returns a time within timeout, and early enough that the caller receives a
// classified error instead of its own deadline_exceeded. callerDeadline may be zero.
func computeDeadline(callerDeadline time.Time, timeout time.Duration) time.Time {
	now := time.Now()
	if !callerDeadline.IsZero() {
		remaining := callerDeadline.Sub(now)
		timeout = min(timeout, remaining-min(remaining/5, maxDeadlineMargin))
	}
	return now.Add(timeout)
}

func shortenDeadline(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	callerDeadline, _ := ctx.Deadline()
	return context.WithDeadline(ctx, computeDeadline(callerDeadline, timeout))
}

var codesByStatus = map[command.Status]connect.Code{
	command.StatusInvalid:     connect.CodeInvalidArgument,
	command.StatusDenied:      connect.CodePermissionDenied,
	command.StatusUnavailable: connect.CodeUnavailable,
	command.StatusExhausted:   connect.CodeResourceExhausted,
	command.StatusExpired:     connect.CodeFailedPrecondition,
	command.StatusReused:      connect.CodeFailedPrecondition,
}

// convertRouterError maps anything unclassified to unknown, the only code that promises nothing.
// It drops the error chain, because connect would report a wrapped context error under its own code.
func convertRouterError(err error) *connect.Error {
	if failure, isFailure := errors.AsType[*router.Error](err); isFailure {
		if code, found := codesByStatus[failure.Status]; found {
			return newError(code, "%s", failure.Message)
		}
		return newError(connect.CodeUnknown, "%s; resend with request_id %s", failure.Message, failure.RequestID)
	}
	return newError(connect.CodeUnknown, "%v", err)
}

func (d *dataService) Get(ctx context.Context, request *connect.Request[wqkvv1.GetRequest]) (*connect.Response[wqkvv1.GetResponse], error) {
	return getMethod.execute(ctx, d, request.Msg)
}

func (d *dataService) Put(ctx context.Context, request *connect.Request[wqkvv1.PutRequest]) (*connect.Response[wqkvv1.PutResponse], error) {
	return putMethod.execute(ctx, d, request.Msg)
}

func (d *dataService) Delete(ctx context.Context, request *connect.Request[wqkvv1.DeleteRequest]) (*connect.Response[wqkvv1.DeleteResponse], error) {
	return deleteMethod.execute(ctx, d, request.Msg)
}

func (d *dataService) Add(ctx context.Context, request *connect.Request[wqkvv1.AddRequest]) (*connect.Response[wqkvv1.AddResponse], error) {
	return addMethod.execute(ctx, d, request.Msg)
}

func (d *dataService) BatchGet(ctx context.Context, request *connect.Request[wqkvv1.BatchGetRequest]) (*connect.Response[wqkvv1.BatchGetResponse], error) {
	if count := len(request.Msg.Keys); count > router.MaxBatchKeys {
		return nil, newError(connect.CodeInvalidArgument, "keys has %d entries; the limit is %d", count, router.MaxBatchKeys)
	}
	ctx, cancel := shortenDeadline(ctx, d.timeout)
	defer cancel()
	response, charge := &wqkvv1.BatchGetResponse{}, getResponseCharge(ctx)
	for keys := range slices.Chunk(request.Msg.Keys, batchChunkKeys) {
		results, err := d.router.BatchGetWithin(ctx, keys, charge.reserveBytes)
		switch {
		case errors.Is(err, router.ErrNotReserved):
			return nil, charge.describeRefusal()
		case err != nil && len(response.Results) > 0:
			return nil, annotateError(convertRouterError(err), fmt.Sprintf("after the first %d keys", len(response.Results)))
		case err != nil:
			return nil, convertRouterError(err)
		}
		for index, result := range results {
			response.Results = append(response.Results, &wqkvv1.BatchGetResult{
				Key: keys[index], Found: result.Status == command.StatusOK, Value: result.Value, Version: result.Version,
			})
		}
	}
	return connect.NewResponse(response), nil
}

func (d *dataService) Scan(ctx context.Context, request *connect.Request[wqkvv1.ScanRequest]) (*connect.Response[wqkvv1.ScanResponse], error) {
	ctx, cancel := shortenDeadline(ctx, d.timeout)
	defer cancel()
	entries, cursor, err := d.router.Scan(ctx, request.Msg.Prefix, request.Msg.Cursor, int(request.Msg.Limit))
	if err != nil {
		return nil, convertRouterError(err)
	}
	response := &wqkvv1.ScanResponse{Entries: make([]*wqkvv1.Entry, len(entries)), Cursor: cursor}
	sizeBytes := 0
	for index, entry := range entries {
		response.Entries[index] = &wqkvv1.Entry{Key: string(entry.Key), Value: entry.Value, Version: entry.Version}
		sizeBytes += len(entry.Key) + len(entry.Value)
	}
	if charge := getResponseCharge(ctx); !charge.reserveBytes(sizeBytes) {
		return nil, charge.describeRefusal()
	}
	return connect.NewResponse(response), nil
}
