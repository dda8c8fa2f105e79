package server

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/bufferlimit"
	"bunting.example/wqkv/internal/node"
)

const (
	// defaultStallTimeout bounds the upload of a request, and each write of a response.
	defaultStallTimeout = 30 * time.Second

	// The buffers of identified callers may take 1/bufferShare of the memory limit, within these bounds.
	bufferShare                    = 8
	minBufferBytes, maxBufferBytes = 16 << 20, 256 << 20
	// anonymousBufferBytes is for callers without a role, who need only the health checks.
	anonymousBufferBytes = 8 << 20

	// unchargedBytes of a request or a write are part of a connection's fixed cost.
	unchargedBytes = 4 << 10
	// maxChargedWriteBytes covers the keys that a BatchGet echoes. Its values are in the responseBudget.
	maxChargedWriteBytes = maxDataRequestBytes
)

// stallGuard bounds the memory and the time that slow callers take. h2server does so for its own buffers.
type stallGuard struct {
	timeout time.Duration
	// Separate budgets keep callers without a credential from evicting those with one.
	identified, anonymous *bufferlimit.Budget
	isAnonymous           func(*tls.ConnectionState) bool
}

func computeBufferBytes(memoryLimitBytes int64) int {
	return int(min(max(memoryLimitBytes/bufferShare, minBufferBytes), maxBufferBytes))
}

// newStallGuard selects defaultStallTimeout for a zero timeout.
func newStallGuard(limitBytes int, timeout time.Duration, isAnonymous func(*tls.ConnectionState) bool) *stallGuard {
	return &stallGuard{
		timeout: cmp.Or(timeout, defaultStallTimeout), isAnonymous: isAnonymous,
		identified: bufferlimit.NewBudget(limitBytes), anonymous: bufferlimit.NewBudget(anonymousBufferBytes),
	}
}

func (g *stallGuard) selectBudget(tlsState *tls.ConnectionState) *bufferlimit.Budget {
	if g.isAnonymous(tlsState) {
		return g.anonymous
	}
	return g.identified
}

// wrapHandler charges a request's body until it is complete, and each write until it returns.
// The http.Server's ReadTimeout ends a stalled upload.
func (g *stallGuard) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		guarded := &guardedWriter{ResponseWriter: writer, account: bufferlimit.GetAccount(request.Context())}
		if request.ProtoMajor == 1 {
			guarded.timeout = g.timeout
			guarded.account = g.selectBudget(request.TLS).NewAccount(guarded.expireDeadlines)
			// net/http writes the end of the response after the handler has returned.
			defer guarded.extendDeadline()
		}
		if (request.ContentLength < 0 || request.ContentLength > unchargedBytes) && !isStreamingUpload(request) {
			body := &guardedBody{ReadCloser: request.Body, account: guarded.account}
			defer body.release()
			request = new(*request)
			request.Body = body
		}
		next.ServeHTTP(guarded, request)
	})
}

// isStreamingUpload reports whether the request's handler consumes its body piece by piece, and accounts for it itself.
func isStreamingUpload(request *http.Request) bool {
	return strings.HasPrefix(request.URL.Path, node.PeerPathPrefix)
}

type guardedBody struct {
	io.ReadCloser
	account                 *bufferlimit.Account
	readBytes, chargedBytes int
}

func (b *guardedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if b.readBytes += count; err != nil {
		b.release()
	} else if b.readBytes > max(b.chargedBytes, unchargedBytes) {
		// Doubling follows the growth of the reader's buffer.
		if !b.account.Reserve(2*b.readBytes - b.chargedBytes) {
			return count, newError(connect.CodeResourceExhausted, "overloaded: incomplete uploads have reached their memory limit")
		}
		b.chargedBytes = 2 * b.readBytes
	}
	return count, err
}

func (b *guardedBody) release() {
	if b.chargedBytes > 0 {
		b.account.Release(b.chargedBytes)
	}
	b.readBytes, b.chargedBytes = 0, 0
}

type guardedWriter struct {
	http.ResponseWriter
	account *bufferlimit.Account
	// timeout is zero for HTTP/2, whose server times the writes itself.
	timeout time.Duration
}

// Unwrap is for http.ResponseController.
func (w *guardedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *guardedWriter) extendDeadline() {
	if w.timeout > 0 {
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(w.timeout)) // It fails only on a closed socket.
	}
}

// expireDeadlines fails the read or write that an HTTP/1 handler waits in, after which net/http closes the connection.
func (w *guardedWriter) expireDeadlines() {
	controller := http.NewResponseController(w.ResponseWriter)
	_, _ = controller.SetReadDeadline(time.Now()), controller.SetWriteDeadline(time.Now()) // They fail only on a closed socket.
}

// Hijack leaves the connection's deadlines to its new owner.
func (w *guardedWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	w.timeout = 0
	return http.NewResponseController(w.ResponseWriter).Hijack()
}

func (w *guardedWriter) Write(data []byte) (int, error) {
	if len(data) > unchargedBytes {
		sizeBytes := min(len(data), maxChargedWriteBytes)
		w.account.Charge(sizeBytes)
		defer w.account.Release(sizeBytes)
	}
	w.extendDeadline()
	return w.ResponseWriter.Write(data)
}

func (w *guardedWriter) Flush() {
	w.extendDeadline()
	_ = http.NewResponseController(w.ResponseWriter).Flush() // The next Write reports a failure.
}
