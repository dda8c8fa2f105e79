package dataapi

import (
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/frontend/h2server"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/network/grant"
	"bunting.example/wqkv/internal/router"
)

const (
	// A BatchGet is read in rounds, so that it stops soon after its values pass maxBatchValueBytes.
	firstRoundKeys     = 1000
	maxBatchValueBytes = 64 << 20
)

// multiKeyMethod is a read of many keys or changes. Each call has a goroutine, and a responseCharge until its response is written.
type multiKeyMethod struct {
	name              string
	buildHandler      func(*Service, connect.HandlerOption) http.Handler
	buildUnaryHandler func(*Service, caller) h2server.UnaryHandler
}

var multiKeyMethods = []multiKeyMethod{
	defineMultiKeyMethod("BatchGet", grant.Read, (*wqkvv1.BatchGetRequest).GetKeys, (*Service).serveBatchGet),
	defineMultiKeyMethod("Scan", grant.Scan, func(request *wqkvv1.ScanRequest) []string { return []string{request.Prefix} }, (*Service).serveScan),
	defineMultiKeyMethod("ListChanges", grant.History, func(request *wqkvv1.ListChangesRequest) []string { return []string{request.Key} }, (*Service).serveListChanges),
}

// defineMultiKeyMethod takes the operation that the caller needs on each key or prefix of listKeys.
func defineMultiKeyMethod[Request, Response any, RequestPointer messagePointer[Request], ResponsePointer messagePointer[Response]](
	name string, operation grant.Operation, listKeys func(RequestPointer) []string,
	serve func(*Service, context.Context, RequestPointer, *responseCharge) (ResponsePointer, *connect.Error),
) multiKeyMethod {
	execute := func(ctx context.Context, s *Service, from caller, request RequestPointer, callerDeadline time.Time, charge *responseCharge) (ResponsePointer, *connect.Error) {
		if err := from.checkKeys(operation, listKeys(request)...); err != nil {
			return nil, err
		}
		startTime := s.beginRequest()
		ctx, cancel := context.WithDeadline(ctx, ComputeDeadline(startTime, callerDeadline, s.config.Timeout))
		defer cancel()
		response, err := serve(s, ctx, request, charge)
		s.endRequest(name, startTime, err)
		return response, err
	}
	return multiKeyMethod{
		name: name,
		buildHandler: func(s *Service, options connect.HandlerOption) http.Handler {
			handler := connect.NewUnaryHandlerSimple(formatProcedure(name), func(ctx context.Context, request *checkedRequest[Request, RequestPointer]) (*Response, error) {
				if request.limitErr != nil {
					return nil, request.limitErr
				}
				response, err := execute(ctx, s, getCaller(ctx), &request.message, getDeadline(ctx), getResponseCharge(ctx))
				if err != nil {
					return nil, err
				}
				return response, nil
			}, options)
			return limitResponses(port.CheckBody(handler, MaxRequestBytes), &s.responses)
		},
		buildUnaryHandler: func(s *Service, from caller) h2server.UnaryHandler {
			ctx := router.WithCaller(context.Background(), from.id)
			return func(call *h2server.Call, message []byte) {
				request := RequestPointer(new(Request))
				if err := decodeRequest(message, request); err != nil {
					failCall(call, err)
					return
				}
				go func() {
					charge := &responseCharge{budget: &s.responses}
					defer charge.release()
					if response, err := execute(ctx, s, from, request, call.GetDeadline(), charge); err != nil {
						failCall(call, err)
					} else {
						call.ReplyAndWait(response)
					}
				}()
			}
		},
	}
}

func (s *Service) serveBatchGet(ctx context.Context, request *wqkvv1.BatchGetRequest, charge *responseCharge) (*wqkvv1.BatchGetResponse, *connect.Error) {
	if !charge.reserveKeys(request.Keys) {
		return nil, newOverloadError("the keys of unfinished calls have reached their memory limit")
	}
	results, err := s.config.Router.BatchGetWithin(ctx, request.Keys, router.BatchLimits{ReserveBytes: charge.reserveBytes, FirstRoundKeys: firstRoundKeys})
	if errors.Is(err, router.ErrNotReserved) {
		return nil, charge.describeRefusal()
	} else if err != nil {
		return nil, ConvertRouterError(err)
	}
	response := &wqkvv1.BatchGetResponse{Results: make([]*wqkvv1.BatchGetResult, len(results))}
	messages := make([]wqkvv1.BatchGetResult, len(results))
	for index := range results {
		message, result := &messages[index], &results[index]
		message.Key, message.Found, message.Value, message.Version = request.Keys[index], result.Status == command.StatusOK, result.Value, result.Version
		message.Balance = findBalance(result.Value)
		response.Results[index] = message
	}
	return response, nil
}

func (s *Service) serveScan(ctx context.Context, request *wqkvv1.ScanRequest, charge *responseCharge) (*wqkvv1.ScanResponse, *connect.Error) {
	entries, cursor, err := s.config.Router.Scan(ctx, request.Prefix, request.Cursor, int(request.Limit))
	if err != nil {
		return nil, ConvertRouterError(err)
	}
	jsonBytes := 0
	if charge.isJSON {
		var count int
		count, jsonBytes = fitJSONPage(entries, measureJSONEntry)
		entries, cursor = router.TruncateScanPage(entries, cursor, count)
	}
	response := &wqkvv1.ScanResponse{Entries: make([]*wqkvv1.Entry, len(entries)), Cursor: cursor}
	messages, sizeBytes := make([]wqkvv1.Entry, len(entries)), 0
	for index, entry := range entries {
		message := &messages[index]
		message.Key, message.Value, message.Version, response.Entries[index] = string(entry.Key), entry.Value, entry.Version, message
		message.Balance = findBalance(entry.Value)
		sizeBytes += len(entry.Key) + len(entry.Value)
	}
	if !charge.reserveBytes(max(sizeBytes, jsonBytes)) {
		return nil, charge.describeRefusal()
	}
	return response, nil
}
