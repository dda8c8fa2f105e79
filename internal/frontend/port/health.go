package port

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"bunting.example/wqkv/internal/base/timeutil"
)

const startupPollInterval = 500 * time.Millisecond

var errShuttingDown = errors.New("shutting down")

// ErrPartialOutage marks an error of checkStartup that may last as long as other nodes are down, although the server
// can answer for some shards. Only gRPC health passes with it.
var ErrPartialOutage = errors.New("some shards have no reachable quorum")

// Health answers three questions, each of which includes those before it:
//   - /healthz: does the process serve HTTP?
//   - /startupz: has it started and caught up, so that a rolling restart may move on?
//   - /readyz and gRPC health: should a load balancer use it? A server with a fault also sheds its callers.
//
// A cell fault fails /readyz and sheds callers, but passes gRPC health. gRPC libraries have no fallback for the case that all servers fail their checks.
type Health struct {
	// CheckCopies may be set before AddRoutes. It is the one condition of /startupz that the later checks omit.
	CheckCopies func(context.Context) error

	checkStartup func(context.Context) error
	logger       *slog.Logger
	// readyServices follow /readyz, and liveServices /healthz.
	readyServices, liveServices []string
	faultBegan                  chan struct{}

	mutex                     sync.Mutex
	fault, cellFault          error
	isStopping, isEndingWatch bool
	watches                   map[*func()]struct{}
	// isStartupFailing is the result of checkStartup, as gRPC health judges it, that the watches were last told of.
	isStartupFailing bool
}

// NewHealth returns a Health without a fault. It calls checkStartup for every check.
func NewHealth(checkStartup func(context.Context) error, readyServices, liveServices []string, logger *slog.Logger) *Health {
	return &Health{
		checkStartup: checkStartup, logger: logger, readyServices: append([]string{""}, readyServices...), liveServices: liveServices,
		faultBegan: make(chan struct{}, 1), watches: map[*func()]struct{}{},
	}
}

// SetFault gives the reason why callers should use another server, or nil.
func (h *Health) SetFault(fault error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	hadFault := h.fault != nil
	if h.fault = fault; hadFault == (fault != nil) {
		return
	}
	h.notifyWatches()
	if fault == nil {
		h.logger.Info("ready again")
		return
	}
	h.logger.Warn("not ready; callers are told to reconnect", "reason", fault)
	h.requestShedding()
}

func (h *Health) requestShedding() {
	select {
	case h.faultBegan <- struct{}{}:
	default:
	}
}

// SetCellFault gives a reason to fail /readyz and to shed callers although no other server may be better, or nil.
func (h *Health) SetCellFault(fault error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if fault != nil && h.cellFault == nil && h.fault == nil {
		h.requestShedding()
	}
	h.cellFault = fault
}

func (h *Health) getFault() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return cmp.Or(h.fault, h.cellFault)
}

func (h *Health) beginShutdown() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isStopping = true
	h.notifyWatches()
}

// endWatches ends the Watch streams, which would keep their connections from draining.
func (h *Health) endWatches() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isEndingWatch = true
	h.notifyWatches()
}

func (h *Health) notifyWatches() {
	for onChange := range h.watches {
		(*onChange)()
	}
}

// refreshWatches polls checkStartup, which cannot announce a change, for the Watch streams until ctx ends.
func (h *Health) refreshWatches(ctx context.Context) {
	for timeutil.Sleep(ctx, startupPollInterval) {
		h.mutex.Lock()
		hasWatches := len(h.watches) > 0
		h.mutex.Unlock()
		if hasWatches {
			_ = h.checkStarted(ctx) // It notifies the watches.
		}
	}
}

func (h *Health) checkStarted(ctx context.Context) error {
	err := h.checkStartup(ctx)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if passesGRPCHealth(err) == h.isStartupFailing && ctx.Err() == nil {
		h.isStartupFailing = !h.isStartupFailing
		h.notifyWatches()
	}
	if h.isStopping {
		return errShuttingDown
	}
	return err
}

func passesGRPCHealth(err error) bool { return err == nil || errors.Is(err, ErrPartialOutage) }

func (h *Health) checkRollingRestart(ctx context.Context) error {
	if err := h.checkStarted(ctx); err != nil || h.CheckCopies == nil {
		return err
	}
	return h.CheckCopies(ctx)
}

// CheckReadiness returns the reason for which /readyz fails, or nil.
func (h *Health) CheckReadiness(ctx context.Context) error { return h.checkReady(ctx, true) }

func (h *Health) checkReady(ctx context.Context, includesCellFault bool) error {
	h.mutex.Lock()
	fault := h.fault
	if fault == nil && includesCellFault {
		fault = h.cellFault
	}
	h.mutex.Unlock()
	// The fault comes first, since checkStartup may wait for what is stalled.
	if fault != nil {
		return fault
	}
	return h.checkStarted(ctx)
}

// AddRoutes adds the health checks, which need no credential. They take any method: HAProxy's default is OPTIONS.
func (h *Health) AddRoutes(mux *http.ServeMux) {
	for path, check := range map[string]func(context.Context) error{
		"/healthz": func(context.Context) error { return nil }, "/startupz": h.checkRollingRestart, "/readyz": h.CheckReadiness,
	} {
		mux.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
			if err := check(request.Context()); err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			} else {
				fmt.Fprintln(writer, "ok")
			}
		})
	}
	path, handler := grpchealth.NewHandler(grpcHealth{h}, BuildHandlerOptions(maxHealthRequestBytes, JSONHooks{}))
	mux.Handle(path, CheckBody(handler, maxHealthRequestBytes))
}

// grpcHealth implements grpchealth.Watcher.
type grpcHealth struct{ *Health }

func (h grpcHealth) Check(ctx context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	h.mutex.Lock()
	isEndingWatch := h.isEndingWatch
	h.mutex.Unlock()
	switch isLive := slices.Contains(h.liveServices, request.Service); {
	case isEndingWatch:
		return nil, connect.NewError(connect.CodeUnavailable, errShuttingDown)
	case !isLive && !slices.Contains(h.readyServices, request.Service):
		return nil, newError(connect.CodeNotFound, "unknown service %q", request.Service)
	case isLive || passesGRPCHealth(h.checkReady(ctx, false)):
		return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
}

func (h grpcHealth) Watch(_ context.Context, _ *grpchealth.CheckRequest, onChange func()) (stop func(), err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.watches[&onChange] = struct{}{}
	return func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.watches, &onChange)
	}, nil
}
