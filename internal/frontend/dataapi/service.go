// Package dataapi serves wqkv.v1.KV and wqkv.v1.KVStream over a router, for a node and for a proxy.
// methods.go defines each single-key method once. Every path to one ends in Service.submit.
// The router decides which requests are refused as overload; each connection is one of its callers.
package dataapi

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/frontend/h2server"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/network/grant"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router"
)

const (
	// MaxRequestBytes limits one request message.
	MaxRequestBytes = 1 << 20
	// maxDeadlineMargin is the most time reserved for a response to reach the caller.
	maxDeadlineMargin = 500 * time.Millisecond
)

// ServiceNames are the services that AddRoutes serves.
var ServiceNames = []string{wqkvv1connect.KVName, wqkvv1connect.KVStreamName}

var jsonHooks = port.JSONHooks{AppendResponse: appendReadResponse, CheckSize: checkJSONKeyCount, CheckRequest: checkJSONRequest}

// Config configures a Service.
type Config struct {
	Router *router.Router
	// Timeout bounds a request, whether or not its caller sets a deadline.
	Timeout time.Duration
	// MaxResponseBytes bounds the values of all unsent BatchGet and Scan responses, and the keys of unfinished BatchGets. Zero selects DefaultMaxResponseBytes.
	MaxResponseBytes int64
	// IsAllowed reports whether the routes of AddRoutes would pass request to a handler that requires the role.
	IsAllowed func(request *http.Request, required security.Role) bool
	// Grants, unless it is nil, limits the callers below the admin role further.
	Grants *grant.File
	// ObserveCall, if set, receives the method, the code and the duration of each valid request. It must not block.
	ObserveCall func(method, code string, duration time.Duration)
}

// Service is safe for concurrent use.
type Service struct {
	config       Config
	pendingCount atomic.Int64
	watchSlots   watchSlots
	refusals     refusalCache
	responses    responseBudget
}

// New returns a Service, which needs no Close.
func New(config Config) *Service {
	return &Service{config: config, responses: responseBudget{limitBytes: cmp.Or(config.MaxResponseBytes, DefaultMaxResponseBytes)}}
}

// CountPendingRequests returns the number of requests without an outcome.
func (s *Service) CountPendingRequests() int64 { return s.pendingCount.Load() }

func formatProcedure(methodName string) string { return "/" + wqkvv1connect.KVName + "/" + methodName }

func buildHandlerOptions(maxRequestBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		port.BuildHandlerOptions(maxRequestBytes, jsonHooks), connect.WithCodec(unaryCodec{}),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(rejectUnknownFields)))
}

// AddRoutes routes each method with the lowest role that may call it.
func (s *Service) AddRoutes(route port.RouteFunc) {
	options := buildHandlerOptions(MaxRequestBytes)
	for _, method := range keyMethods {
		route(method.role, s.buildJSONHandler(method, port.CheckBody(s.attachCaller(method.buildHandler(s, options)), MaxRequestBytes)), formatProcedure(method.name))
	}
	for _, method := range multiKeyMethods {
		route(security.RoleRead, s.attachCaller(method.buildHandler(s, options)), formatProcedure(method.name))
	}
	route(security.RoleRead, s.buildStreamHandler(options), wqkvv1connect.KVStreamExecuteProcedure)
	route(security.RoleRead, s.attachCaller(s.buildWatchHandler()), wqkvv1connect.KVWatchProcedure)
}

// findKeyMethod returns nil unless request names a single-key method that its caller may call.
func (s *Service) findKeyMethod(request *http.Request) *keyMethod {
	name, isData := strings.CutPrefix(request.RequestURI, formatProcedure(""))
	for _, method := range keyMethods {
		if isData && name == method.name && s.config.IsAllowed(request, method.role) {
			return method
		}
	}
	return nil
}

// SelectUnary is the h2server.UnarySelector of wqkv.v1.KV. It leaves to the routes every request that must be refused.
func (s *Service) SelectUnary(request *http.Request) h2server.UnaryHandler {
	if method := s.findKeyMethod(request); method != nil {
		return s.buildUnaryHandler(method, s.identifyCaller(request))
	}
	for _, method := range multiKeyMethods {
		if request.RequestURI == formatProcedure(method.name) && s.config.IsAllowed(request, security.RoleRead) {
			return method.buildUnaryHandler(s, s.identifyCaller(request))
		}
	}
	return nil
}

// beginRequest returns the startTime for endRequest.
func (s *Service) beginRequest() time.Time {
	s.pendingCount.Add(1)
	return time.Now()
}

func (s *Service) endRequest(methodName string, startTime time.Time, err *connect.Error) {
	s.pendingCount.Add(-1)
	if s.config.ObserveCall == nil {
		return
	}
	code := "ok"
	if err != nil {
		code = err.Code().String()
	}
	s.config.ObserveCall(methodName, code, time.Since(startTime))
}

// ComputeDeadline returns a time within timeout, and early enough that the caller receives a
// classified error instead of its own deadline_exceeded. callerDeadline may be zero.
func ComputeDeadline(now, callerDeadline time.Time, timeout time.Duration) time.Time {
	if !callerDeadline.IsZero() {
		remaining := callerDeadline.Sub(now)
		timeout = min(timeout, remaining-min(remaining/5, maxDeadlineMargin))
	}
	return now.Add(timeout)
}

func getDeadline(ctx context.Context) time.Time {
	deadline, _ := ctx.Deadline()
	return deadline
}
