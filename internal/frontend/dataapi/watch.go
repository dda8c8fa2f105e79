package dataapi

import (
	"context"
	"errors"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/frontend/h2server"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/network/grant"
	"bunting.example/wqkv/internal/router"
)

// maxWatchRequestBytes admits a cursor of placement.MaxShardCount shards, with up to 35 characters for each.
const maxWatchRequestBytes = 3 << 20

var errDraining = errors.New("the server is draining; continue from the last cursor on a new connection")

// buildWatchHandler answers plain JSON with JSON lines, which need no library, and leaves the other protocols to connect.
func (s *Service) buildWatchHandler() http.Handler {
	enveloped := connect.NewServerStreamHandlerSimple(wqkvv1connect.KVWatchProcedure,
		func(ctx context.Context, request *wqkvv1.WatchRequest, stream *connect.ServerStream[wqkvv1.WatchResponse]) error {
			if err := checkUnknownFields(request); err != nil {
				return newInvalidError("%v", err)
			}
			return s.serveWatch(ctx, request, stream.Send)
		}, buildHandlerOptions(maxWatchRequestBytes))
	return port.CheckBody(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type"))
		if mediaType == "application/json" && request.Method == http.MethodPost {
			s.serveWatchLines(writer, request)
		} else {
			enveloped.ServeHTTP(writer, request)
		}
	}), maxWatchRequestBytes)
}

// parseWatchLinesRequest obeys the headers that connect obeys in a unary call. timeout is nil if there is none.
func parseWatchLinesRequest(request *http.Request) (_ *wqkvv1.WatchRequest, timeout *time.Duration, _ *connect.Error) {
	if text := request.Header.Get("Connect-Timeout-Ms"); text != "" {
		const maxDigitCount = 10
		milliseconds, err := strconv.ParseInt(text, 10, 64)
		if err != nil || len(text) > maxDigitCount {
			return nil, nil, newInvalidError("Connect-Timeout-Ms is %q, expected up to %d digits", text, maxDigitCount)
		}
		timeout = new(time.Duration(milliseconds) * time.Millisecond)
	}
	body, failure := port.ReadBody(request, maxWatchRequestBytes)
	if failure != nil {
		return nil, nil, failure
	}
	var watch wqkvv1.WatchRequest
	if err := jsonCodec.Unmarshal(body, &watch); err != nil {
		return nil, nil, newInvalidError("%v", err)
	}
	return &watch, timeout, nil
}

func (s *Service) serveWatchLines(writer http.ResponseWriter, request *http.Request) {
	watch, timeout, invalid := parseWatchLinesRequest(request)
	if invalid != nil {
		port.WriteError(writer, request, invalid)
		return
	}
	ctx := request.Context()
	if timeout != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, *timeout)
		defer cancel()
	}
	var line []byte
	err := s.serveWatch(ctx, watch, func(response *wqkvv1.WatchResponse) (err error) {
		if line == nil {
			writer.Header().Set("Content-Type", "application/x-ndjson")
			writer.Header().Set("X-Accel-Buffering", "no") // nginx would hold the lines back
		}
		line, err = jsonCodec.MarshalAppend(line[:0], response)
		if err == nil {
			line = append(line, '\n')
			_, err = writer.Write(line)
		}
		return errors.Join(err, http.NewResponseController(writer).Flush())
	})
	if failure, ok := errors.AsType[*connect.Error](err); ok && line != nil {
		_, encoded := encodeJSONError(failure)
		_, _ = writer.Write(slices.Concat([]byte(`{"error":`), encoded, []byte("}\n"))) // it fails only if the caller has disconnected
	} else if ok {
		port.WriteError(writer, request, failure)
	}
}

// serveWatch returns a *connect.Error, or the error of send.
func (s *Service) serveWatch(ctx context.Context, request *wqkvv1.WatchRequest, send func(*wqkvv1.WatchResponse) error) error {
	from := getCaller(ctx)
	if err := from.checkKeys(grant.Watch, request.Prefix); err != nil {
		return err
	}
	// The streams have a budget of the responses' size to themselves, so that they never cause the refusal of a read.
	maxWatchCount := max(s.responses.limitBytes/router.WatchWindowBytes, 1)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	slot := &watchSlot{input: port.GetInputContext(ctx), cancel: cancel}
	if !s.watchSlots.tryAcquire(slot, int(maxWatchCount)) {
		return newOverloadError("the server has its limit of %d Watch streams", maxWatchCount)
	}
	defer s.watchSlots.release(slot)
	go func() {
		select {
		case <-ctx.Done():
		case <-h2server.GetDrainSignal(ctx):
		case <-port.GetShutdownSignal(ctx):
		}
		cancel(errDraining)
	}()
	err := s.config.Router.Watch(ctx, router.WatchRequest{
		Prefix: request.Prefix, Cursor: request.Cursor, WithSnapshot: request.WithSnapshot,
		PartitionIndex: int(request.PartitionIndex), PartitionCount: int(request.PartitionCount),
	}, func(batch *router.WatchBatch) error {
		if err := from.checkKeys(grant.Watch, request.Prefix); err != nil { // a stream outlives many reloads
			return err
		}
		if !s.watchSlots.setSending(slot, true) {
			return errWatchEvicted
		}
		defer s.watchSlots.setSending(slot, false)
		return send(&wqkvv1.WatchResponse{Changes: convertChanges(batch.Changes), Cursor: batch.Cursor, InSnapshot: batch.InSnapshot})
	})
	switch _, isRouterError := errors.AsType[*router.Error](err); {
	case errors.Is(context.Cause(ctx), errWatchEvicted):
		return newOverloadError("%v", errWatchEvicted)
	case !isRouterError, connect.CodeOf(err) == connect.CodePermissionDenied:
		return err
	case errors.Is(context.Cause(ctx), errDraining):
		return ConvertRouterError(&router.Error{Status: command.StatusUnavailable, Message: errDraining.Error()})
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
	}
	return ConvertRouterError(err)
}
