package dataapi

// Encoding an error with its details costs more than serving a read. Under overload most calls
// end with one of a few errors, so each of those is encoded once per protocol.

import (
	"bytes"
	"net/http"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/anypb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/frontend/h2server"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/router"
)

// failure is the error of a single-key call. Calls may share it, and must not modify what it returns.
type failure struct {
	// err is private to the failure, because connect modifies the errors that it sends.
	err             *connect.Error
	getGRPCStatus   func() h2server.Status
	getStreamError  func() []byte
	getJSONResponse func() (statusCode int, body []byte)
}

func newFailure(err *connect.Error) *failure {
	return &failure{
		err:           err,
		getGRPCStatus: sync.OnceValue(func() h2server.Status { return buildGRPCStatus(err) }),
		getStreamError: sync.OnceValue(func() []byte {
			return mustMarshal(&wqkvv1.StreamError{Code: uint32(err.Code()), Message: formatMessage(err), Reason: getReason(err)})
		}),
		getJSONResponse: sync.OnceValues(func() (int, []byte) { return encodeJSONError(copyError(err)) }),
	}
}

func copyError(err *connect.Error) *connect.Error {
	copied := connect.NewError(err.Code(), err.Unwrap())
	for _, detail := range err.Details() {
		copied.AddDetail(detail)
	}
	return copied
}

// refusalCache has the latest resource_exhausted error of each cause.
type refusalCache [1 << 8]atomic.Pointer[failure]

// convertResult takes a result that is not definite.
func (c *refusalCache) convertResult(result *command.Result, requestID command.RequestID) *failure {
	isCacheable, latest := result.Status == command.StatusExhausted, &c[result.Refusal]
	if cached := latest.Load(); isCacheable && cached != nil && cached.err.Message() == result.Message {
		return cached
	}
	converted := newFailure(ConvertRouterError(&router.Error{Status: result.Status, Refusal: result.Refusal, Message: result.Message, RequestID: requestID}))
	if isCacheable {
		latest.Store(converted)
	}
	return converted
}

func buildGRPCStatus(err *connect.Error) h2server.Status {
	var details []*anypb.Any
	for _, detail := range err.Details() {
		details = append(details, &anypb.Any{TypeUrl: "type.googleapis.com/" + detail.Type(), Value: detail.Bytes()})
	}
	return h2server.BuildStatus(uint32(err.Code()), formatMessage(err), details...)
}

// responseRecorder is an http.ResponseWriter in memory.
type responseRecorder struct {
	bytes.Buffer
	header     http.Header
	statusCode int
}

func (r *responseRecorder) Header() http.Header        { return r.header }
func (r *responseRecorder) WriteHeader(statusCode int) { r.statusCode = statusCode }

func encodeJSONError(err *connect.Error) (statusCode int, body []byte) {
	recorder := &responseRecorder{header: http.Header{}}
	port.WriteError(recorder, &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": jsonContentType}}, err)
	return recorder.statusCode, recorder.Bytes()
}
