package port

// A load balancer that finds a server not ready sends it no new connection, but leaves the open ones.
// So a server with a fault closes them gracefully: all HTTP/2 connections at once, and then once per
// shedInterval those with data requests, which came back before the balancer noticed. A caller
// that has no other server keeps working, and a connection that only watches the health stays open.

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
)

const shedInterval = time.Second

// dataPathPrefix starts the paths of all data services.
const dataPathPrefix = "/" + wqkvv1connect.KVName

type shedder struct {
	// roundCount counts the calls of shedCallers.
	roundCount atomic.Uint64
}

type connectionState struct {
	acceptedInRound uint64
	hasDataRequests atomic.Bool
}

type connectionStateKey struct{}

func (s *shedder) buildConnContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, connectionStateKey{}, &connectionState{acceptedInRound: s.roundCount.Load()})
}

func getConnectionState(ctx context.Context) *connectionState {
	return ctx.Value(connectionStateKey{}).(*connectionState)
}

// noteRequest reports whether request is for data and its connection has been shed. HTTP/1.1 can say so only in a response.
func (s *shedder) noteRequest(request *http.Request) (isShed bool) {
	if !strings.HasPrefix(request.URL.Path, dataPathPrefix) {
		return false
	}
	getConnectionState(request.Context()).hasDataRequests.Store(true)
	return request.ProtoMajor == 1 && s.isShed(request.Context())
}

func (s *shedder) isShed(ctx context.Context) bool {
	return getConnectionState(ctx).acceptedInRound != s.roundCount.Load()
}

func (s *Server) shedCallers(isFirstRound bool) {
	s.shedder.roundCount.Add(1)
	s.combined.DrainConnections(func(ctx context.Context) bool {
		return isFirstRound || getConnectionState(ctx).hasDataRequests.Load()
	})
}
