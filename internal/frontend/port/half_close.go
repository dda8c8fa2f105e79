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

// surviveHalfClose detaches the short requests from their connections. Streams and admin calls still end with theirs.
func surviveHalfClose(request *http.Request) (*http.Request, context.CancelFunc) {
	switch path := request.URL.Path; {
	case request.ProtoMajor != 1:
	case slices.Contains([]string{"/startupz", "/readyz", "/metrics"}, path):
		ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), monitoringTimeout)
		return request.WithContext(ctx), cancel
	case strings.HasPrefix(path, dataPathPrefix) && strings.HasPrefix(request.Header.Get("Content-Type"), "application/json"):
		// Such a call is unary, and has a timeout of its own.
		ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
		return request.WithContext(ctx), cancel
	}
	return request, func() {}
}
