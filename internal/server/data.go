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
	maxDeadlineMargin = 100 * time.Millisecond
	// A BatchGet is read in chunks, so that it stops soon after its values pass maxBatchValueBytes.
	batchChunkKeys     = 1000
	maxBatchValueBytes = 64 << 20
)

// dataService implements wqkv.v1.KV on the node's embedded routing client.
type dataService struct {
	router  *router.Router
	timeout time.Duration
}

// shortenDeadline ends ctx after timeout, and early enough that the caller receives
// a classified error instead of its own deadline_exceeded.
func shortenDeadline(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		remaining := time.Until(deadline)
		timeout = min(timeout, remaining-min(remaining/10, maxDeadlineMargin))
	}
	return context.WithTimeout(ctx, timeout)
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
func convertRouterError(err error) error {
	if failure, isFailure := errors.AsType[*router.Error](err); isFailure {
		if code, found := codesByStatus[failure.Status]; found {
			return newError(code, "%s", failure.Message)
		}
		return newError(connect.CodeUnknown, "%s; resend with request_id %s", failure.Message, failure.RequestID)
	}
	return newError(connect.CodeUnknown, "%v", err)
}

func (d *dataService) execute(ctx context.Context, request *command.Command) (command.Result, error) {
	if err := request.Validate(command.MaxValueBytes); err != nil {
		return command.Result{}, connect.NewError(connect.CodeInvalidArgument, err)
	}
	ctx, cancel := shortenDeadline(ctx, d.timeout)
	defer cancel()
	result, err := d.router.Do(ctx, request)
	if err != nil {
		return result, convertRouterError(err)
	}
	return result, nil
}

func (d *dataService) executeWrite(ctx context.Context, request *command.Command, requestID string) (result command.Result, err error) {
	if request.RequestID, err = command.ParseRequestID(requestID); err != nil {
		return result, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return d.execute(ctx, request)
}

func validateCondition(expectedVersion *uint64, overwrite bool) error {
	if (expectedVersion != nil) == overwrite {
		return newError(connect.CodeInvalidArgument, "exactly one of expected_version (0: the key must not exist) and overwrite is required")
	}
	return nil
}

func (d *dataService) Get(ctx context.Context, request *connect.Request[wqkvv1.GetRequest]) (*connect.Response[wqkvv1.GetResponse], error) {
	result, err := d.execute(ctx, &command.Command{Kind: command.Get, Key: []byte(request.Msg.Key)})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&wqkvv1.GetResponse{Found: result.Status == command.StatusOK, Value: result.Value, Version: result.Version}), nil
}

func (d *dataService) BatchGet(ctx context.Context, request *connect.Request[wqkvv1.BatchGetRequest]) (*connect.Response[wqkvv1.BatchGetResponse], error) {
	if count := len(request.Msg.Keys); count > router.MaxBatchKeys {
		return nil, newError(connect.CodeInvalidArgument, "keys has %d entries; the limit is %d", count, router.MaxBatchKeys)
	}
	ctx, cancel := shortenDeadline(ctx, d.timeout)
	defer cancel()
	response, valueBytes := &wqkvv1.BatchGetResponse{}, 0
	for keys := range slices.Chunk(request.Msg.Keys, batchChunkKeys) {
		results, err := d.router.BatchGet(ctx, keys)
		if err != nil && len(response.Results) > 0 {
			return nil, annotateError(convertRouterError(err), fmt.Sprintf("after the first %d keys", len(response.Results)))
		} else if err != nil {
			return nil, convertRouterError(err)
		}
		for index, result := range results {
			valueBytes += len(result.Value)
			response.Results = append(response.Results, &wqkvv1.BatchGetResult{
				Key: keys[index], Found: result.Status == command.StatusOK, Value: result.Value, Version: result.Version,
			})
		}
		if valueBytes > maxBatchValueBytes {
			return nil, newError(connect.CodeInvalidArgument, "the values exceed the limit of %d bytes per response; request fewer keys", maxBatchValueBytes)
		}
	}
	return connect.NewResponse(response), nil
}

func (d *dataService) Put(ctx context.Context, request *connect.Request[wqkvv1.PutRequest]) (*connect.Response[wqkvv1.PutResponse], error) {
	message := request.Msg
	if err := validateCondition(message.ExpectedVersion, message.Overwrite); err != nil {
		return nil, err
	}
	result, err := d.executeWrite(ctx, &command.Command{
		Kind: command.Put, Key: []byte(message.Key), Value: message.Value,
		ExpectedVersion: message.GetExpectedVersion(), Overwrite: message.Overwrite,
	}, message.RequestId)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&wqkvv1.PutResponse{Applied: result.Status == command.StatusOK, Version: result.Version, Value: result.Value}), nil
}

func (d *dataService) Delete(ctx context.Context, request *connect.Request[wqkvv1.DeleteRequest]) (*connect.Response[wqkvv1.DeleteResponse], error) {
	message := request.Msg
	if err := validateCondition(message.ExpectedVersion, message.Overwrite); err != nil {
		return nil, err
	}
	result, err := d.executeWrite(ctx, &command.Command{
		Kind: command.Delete, Key: []byte(message.Key), ExpectedVersion: message.GetExpectedVersion(), Overwrite: message.Overwrite,
	}, message.RequestId)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&wqkvv1.DeleteResponse{Applied: result.Status == command.StatusOK, Version: result.Version}), nil
}

func (d *dataService) Add(ctx context.Context, request *connect.Request[wqkvv1.AddRequest]) (*connect.Response[wqkvv1.AddResponse], error) {
	message := request.Msg
	add := &command.Command{
		Kind: command.Add, Key: []byte(message.Key), Delta: message.Delta, Create: message.Create,
		MinBalance: message.GetMinBalance(), MaxBalance: command.NoMaxBalance,
	}
	if message.MaxBalance != nil {
		add.MaxBalance = *message.MaxBalance
	}
	result, err := d.executeWrite(ctx, add, message.RequestId)
	if err != nil {
		return nil, err
	}
	response := &wqkvv1.AddResponse{Applied: result.Status == command.StatusOK, Balance: result.Balance, Version: result.Version}
	if !response.Applied {
		response.Reason = result.Reason.String()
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
	for index, entry := range entries {
		response.Entries[index] = &wqkvv1.Entry{Key: string(entry.Key), Value: entry.Value, Version: entry.Version}
	}
	return connect.NewResponse(response), nil
}
