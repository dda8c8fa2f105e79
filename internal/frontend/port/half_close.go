package port

// net/http cancels an HTTP/1 request at the end of its connection's input. A caller that only shuts down
// its sending side, as BusyBox nc does, still waits for the response.

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"
)

// monitoringTimeout ends the probes and scrapes that their callers have abandoned at a stalled node.
const monitoringTimeout = 30 * time.Second

type inputContextKey struct{}

// GetInputContext returns the context of a Watch as it was before surviveHalfClose, which ends with the connection's input.
func GetInputContext(ctx context.Context) context.Context {
	if input, ok := ctx.Value(inputContextKey{}).(context.Context); ok {
		return input
	}
	return ctx
}

// surviveHalfClose detaches the monitoring requests and those in plain JSON from their connections. The others still end with theirs.
func surviveHalfClose(request *http.Request) (*http.Request, context.CancelFunc) {
	switch path := request.URL.Path; {
	case request.ProtoMajor != 1:
	case slices.Contains([]string{"/startupz", "/readyz", "/metrics"}, path):
		ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), monitoringTimeout)
		return request.WithContext(ctx), cancel
	case strings.HasPrefix(path, dataPathPrefix) && strings.HasPrefix(request.Header.Get("Content-Type"), "application/json"):
		// A unary call has a timeout of its own, and a Watch ends when the write of a cursor fails.
		ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
		if path == watchPath {
			ctx = context.WithValue(ctx, inputContextKey{}, request.Context())
		}
		return request.WithContext(ctx), cancel
	}
	return request, func() {}
}
