package dataapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/port"
	"bunting.example/wqkv/internal/router"
)

const (
	// A BatchGet is read in chunks, so that it stops soon after its values pass maxBatchValueBytes.
	batchChunkKeys     = 1000
	maxBatchValueBytes = 64 << 20
)

// buildMultiKeyHandler gives each request of serve its deadline, and a responseCharge that lasts until the response is written.
func buildMultiKeyHandler[Request, Response any](
	s *Service, name string, serve func(context.Context, *Request) (*Response, *connect.Error), options connect.HandlerOption,
) http.Handler {
	handler := connect.NewUnaryHandlerSimple(formatProcedure(name), func(ctx context.Context, request *Request) (*Response, error) {
		startTime := time.Now()
		if err := s.beginRequest(); err != nil {
			s.observeCall(name, startTime, err)
			return nil, err
		}
		ctx, cancel := context.WithDeadline(ctx, ComputeDeadline(startTime, getDeadline(ctx), s.config.Timeout))
		defer cancel()
		response, err := serve(ctx, request)
		if s.endRequest(name, startTime, err); err != nil {
			return nil, err
		}
		return response, nil
	}, options)
	return limitResponses(port.CheckBody(handler, MaxRequestBytes), &s.responses)
}

func (s *Service) serveBatchGet(ctx context.Context, request *wqkvv1.BatchGetRequest) (*wqkvv1.BatchGetResponse, *connect.Error) {
	if count := len(request.Keys); count > router.MaxBatchKeys {
		return nil, newError(connect.CodeInvalidArgument, "keys has %d entries; the limit is %d", count, router.MaxBatchKeys)
	}
	response, charge := &wqkvv1.BatchGetResponse{}, getResponseCharge(ctx)
	for keys := range slices.Chunk(request.Keys, batchChunkKeys) {
		results, err := s.config.Router.BatchGetWithin(ctx, keys, charge.reserveBytes)
		switch {
		case errors.Is(err, router.ErrNotReserved):
			return nil, charge.describeRefusal()
		case err != nil && len(response.Results) > 0:
			return nil, convertFailure(err, fmt.Sprintf("after the first %d keys: ", len(response.Results)))
		case err != nil:
			return nil, ConvertRouterError(err)
		}
		for index, result := range results {
			response.Results = append(response.Results, &wqkvv1.BatchGetResult{
				Key: keys[index], Found: result.Status == command.StatusOK, Value: result.Value, Version: result.Version,
			})
		}
	}
	return response, nil
}

func (s *Service) serveScan(ctx context.Context, request *wqkvv1.ScanRequest) (*wqkvv1.ScanResponse, *connect.Error) {
	entries, cursor, err := s.config.Router.Scan(ctx, request.Prefix, request.Cursor, int(request.Limit))
	if err != nil {
		return nil, ConvertRouterError(err)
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
	return response, nil
}
