package dataapi

import (
	"context"
	"errors"
	"io"
	"mime"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/frontend/h2server"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/network/grant"
	"bunting.example/wqkv/internal/router"
)

var errDraining = errors.New("the server is draining; continue from the last cursor on a new connection")

// buildWatchHandler answers plain JSON with JSON lines, which need no library, and leaves the other protocols to connect.
func (s *Service) buildWatchHandler(options connect.HandlerOption) http.Handler {
	enveloped := connect.NewServerStreamHandlerSimple(wqkvv1connect.KVWatchProcedure,
		func(ctx context.Context, request *wqkvv1.WatchRequest, stream *connect.ServerStream[wqkvv1.WatchResponse]) error {
			if err := checkUnknownFields(request); err != nil {
				return newInvalidError("%v", err)
			}
			return s.serveWatch(ctx, request, stream.Send)
		}, options)
	return port.CheckBody(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type"))
		if mediaType == "application/json" && request.Method == http.MethodPost {
			s.serveWatchLines(writer, request)
		} else {
			enveloped.ServeHTTP(writer, request)
		}
	}), MaxRequestBytes)
}

func (s *Service) serveWatchLines(writer http.ResponseWriter, request *http.Request) {
	codec := port.JSONCodec{Hooks: jsonHooks}
	var watch wqkvv1.WatchRequest
	body, err := io.ReadAll(request.Body)
	if err == nil {
		err = codec.Unmarshal(body, &watch)
	}
	if err != nil {
		port.WriteError(writer, request, newInvalidError("%v", err))
		return
	}
	var line []byte
	err = s.serveWatch(request.Context(), &watch, func(response *wqkvv1.WatchResponse) (err error) {
		if line == nil {
			writer.Header().Set("Content-Type", "application/x-ndjson")
			writer.Header().Set("X-Accel-Buffering", "no") // nginx would hold the lines back
		}
		line, err = codec.MarshalAppend(line[:0], response)
		if err == nil {
			_, err = writer.Write(append(line, '\n'))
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
	defer s.watchCount.Add(-1)
	if s.watchCount.Add(1) > maxWatchCount {
		return newOverloadError("the server has its limit of %d Watch streams", maxWatchCount)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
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
		return send(&wqkvv1.WatchResponse{Changes: convertChanges(batch.Changes), Cursor: batch.Cursor, InSnapshot: batch.InSnapshot})
	})
	switch _, isRouterError := errors.AsType[*router.Error](err); {
	case !isRouterError, connect.CodeOf(err) == connect.CodePermissionDenied:
		return err
	case errors.Is(context.Cause(ctx), errDraining):
		return ConvertRouterError(&router.Error{Status: command.StatusUnavailable, Message: errDraining.Error()})
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
	}
	return ConvertRouterError(err)
}
