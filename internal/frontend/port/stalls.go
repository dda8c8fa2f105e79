package port

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/base/bufferlimit"
	"bunting.example/wqkv/internal/frontend/h2server"
)

const (
	defaultStallTimeout = 30 * time.Second

	// BufferShare divides the memory limit into the buffers of callers with a role, within these bounds.
	BufferShare                    = 8
	minBufferBytes, maxBufferBytes = 16 << 20, 256 << 20
	// anonymousBufferBytes is for callers without a role, who need only the health checks.
	anonymousBufferBytes = 8 << 20

	// unchargedBytes of a request or a write are part of a connection's fixed cost.
	unchargedBytes = 4 << 10
)

// ErrUploadRefused is the cause of a failed read of a request's body that the budget has no room for.
var ErrUploadRefused = errors.New("overloaded: incomplete uploads have reached their memory limit")

// stallGuard bounds the memory and the time that slow callers take. h2server does so for its own buffers.
type stallGuard struct {
	timeout time.Duration
	// Separate budgets keep callers without a credential from evicting those with one.
	identified, anonymous *bufferlimit.Budget
	unchargedPathPrefix   string
}

// ComputeBufferBytes returns Config.BufferBytes for a process with memoryLimitBytes.
func ComputeBufferBytes(memoryLimitBytes int64) int {
	return int(min(max(memoryLimitBytes/BufferShare, minBufferBytes), maxBufferBytes))
}

func newStallGuard(config *Config) *stallGuard {
	return &stallGuard{
		timeout: cmp.Or(config.StallTimeout, defaultStallTimeout), unchargedPathPrefix: config.UnchargedPathPrefix,
		identified: bufferlimit.NewBudget(config.BufferBytes), anonymous: bufferlimit.NewBudget(anonymousBufferBytes),
	}
}

// GetBufferStats returns the sum of both budgets.
func (s *Server) GetBufferStats() bufferlimit.Stats {
	first, second := s.stalls.identified.GetStats(), s.stalls.anonymous.GetStats()
	return bufferlimit.Stats{
		UsedBytes: first.UsedBytes + second.UsedBytes, RefusalCount: first.RefusalCount + second.RefusalCount,
		EvictionCount: first.EvictionCount + second.EvictionCount,
	}
}

func (g *stallGuard) selectBudget(tlsState *tls.ConnectionState) *bufferlimit.Budget {
	if isAnonymous(tlsState) {
		return g.anonymous
	}
	return g.identified
}

// wrapHandler charges a request's HTTP/1 headers until it ends, its body until that is complete, and each write until it returns.
// The http.Server's ReadTimeout ends a stalled upload.
func (g *stallGuard) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		guarded := &guardedWriter{ResponseWriter: writer, account: bufferlimit.GetAccount(request.Context())}
		if request.ProtoMajor == 1 {
			guarded.timeout = g.timeout
			guarded.account = g.selectBudget(request.TLS).NewAccount(guarded.expireDeadlines)
			request = request.WithContext(bufferlimit.WithAccount(request.Context(), guarded.account))
			// net/http writes the end of the response after the handler has returned.
			defer guarded.extendDeadline()
			// anonymousConn has charged the headers of a caller without a role.
			if sizeBytes := measureHeaderBytes(request); sizeBytes > unchargedBytes && !isAnonymous(request.TLS) {
				guarded.account.Charge(sizeBytes)
				defer guarded.account.Release(sizeBytes)
			}
		}
		if request.URL.Path == watchPath {
			g.prepareWatch(guarded, request)
		}
		isUncharged := g.unchargedPathPrefix != "" && strings.HasPrefix(request.URL.Path, g.unchargedPathPrefix)
		if (request.ContentLength < 0 || request.ContentLength > unchargedBytes) && !isUncharged {
			body := &guardedBody{ReadCloser: request.Body, meter: bufferlimit.Meter{Account: guarded.account}}
			defer body.end()
			request = new(*request)
			request.Body = body
		}
		next.ServeHTTP(guarded, request)
	})
}

// measureHeaderBytes returns the memory of request's parsed header block.
func measureHeaderBytes(request *http.Request) int {
	const fieldOverheadBytes = 96
	sizeBytes := 2 * len(request.RequestURI)
	for name, values := range request.Header {
		for _, value := range values {
			sizeBytes += fieldOverheadBytes + len(name) + len(value)
		}
	}
	return sizeBytes
}

// BeginStreamingUpload exempts an HTTP/2 request from the timeout of an upload. Its body stays charged, so
// the handler calls release after each message. It must be called before any wrapper replaces the body.
func BeginStreamingUpload(writer http.ResponseWriter, request *http.Request) (release func()) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Time{}) // h2server supports the zero time.
	if body, isGuarded := request.Body.(*guardedBody); isGuarded {
		return body.release
	}
	return func() {}
}

type guardedBody struct {
	io.ReadCloser
	// mutex allows a Read on another goroutine than the handler's, even after its end.
	mutex   sync.Mutex
	meter   bufferlimit.Meter
	isEnded bool
}

func (b *guardedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// Doubling allows for the growth of the reader's buffer.
	if err != nil || b.isEnded {
		b.meter.Clear()
	} else if !b.meter.Reserve(2 * count) {
		return 0, connect.NewError(connect.CodeResourceExhausted, ErrUploadRefused)
	}
	return count, err
}

func (b *guardedBody) release() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.meter.Clear()
}

func (b *guardedBody) end() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isEnded = true
	b.meter.Clear()
}

type guardedWriter struct {
	http.ResponseWriter
	account *bufferlimit.Account
	// timeout is zero for HTTP/2, whose server times the writes itself.
	timeout time.Duration
	// maxWriteBytes, unless it is 0, divides a write into parts that each have the whole timeout.
	maxWriteBytes int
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
		sizeBytes := min(len(data), h2server.MaxChargedWriteBytes)
		w.account.Charge(sizeBytes)
		defer w.account.Release(sizeBytes)
	}
	writtenBytes := 0
	for {
		part := data[writtenBytes:]
		if w.maxWriteBytes > 0 {
			part = part[:min(len(part), w.maxWriteBytes)]
		}
		w.extendDeadline()
		count, err := w.ResponseWriter.Write(part)
		writtenBytes += count
		if err != nil || writtenBytes == len(data) {
			return writtenBytes, err
		}
	}
}

func (w *guardedWriter) Flush() {
	w.extendDeadline()
	_ = http.NewResponseController(w.ResponseWriter).Flush() // The next Write reports a failure.
}
