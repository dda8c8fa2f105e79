package h2server

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
)

// responseBufferBytes is the body size up to which a response is sent in one piece.
const responseBufferBytes = 4 << 10

// startHandler passes the stream to the http.Handler, on a new goroutine.
func (s *stream) startHandler() {
	if s.request == nil {
		s.buildRequest() // The same route was valid when findUnaryHandler cached it.
	}
	s.unaryHandler = nil
	if s.updateCharge(); s.isClosed {
		return
	}
	if s.isRequestComplete {
		s.request.ContentLength = s.receivedBytes
	} else if strings.EqualFold(s.request.Header.Get("Expect"), "100-continue") {
		s.sendHeaders([]hpack.HeaderField{{Name: ":status", Value: "100"}}, false)
	}
	var ctx context.Context
	s.readerPermit.gate = s.connection.server.intake
	ctx, s.cancel = context.WithCancel(context.WithValue(s.connection.ctx, streamKey{}, s))
	s.isStarted, s.isHandlerRunning = true, true
	s.connection.handlerCount++
	go s.runHandler(s.request.WithContext(ctx))
}

// runHandler takes the mutex.
func (s *stream) runHandler(request *http.Request) {
	c := s.connection
	defer func() {
		cause := recover()
		if cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // net/http defines the sentinel as a panic value.
			c.server.panicLog.Do(func() {
				c.server.options.Logger.Error("handler panicked", "path", request.URL.Path, "cause", cause, "stack", string(debug.Stack()))
			})
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.handlerCount--; cause != nil {
			s.reset()
		}
		s.isHandlerRunning = false
		s.updateCharge()
	}()
	writer := &responseWriter{stream: s, header: http.Header{}, isHead: request.Method == http.MethodHead}
	c.handler.ServeHTTP(writer, request)
	writer.finish()
}

// responseWriter implements http.ResponseWriter and http.Flusher. Its methods take the mutex.
type responseWriter struct {
	stream *stream
	header http.Header
	isHead bool

	hasStatus     bool
	unsentHeaders []hpack.HeaderField
	buffer        []byte
}

func (w *responseWriter) Header() http.Header { return w.header }

func (w *responseWriter) WriteHeader(statusCode int) {
	if w.hasStatus || statusCode < http.StatusOK {
		return
	}
	w.hasStatus = true
	w.unsentHeaders = append(make([]hpack.HeaderField, 0, 8), hpack.HeaderField{Name: ":status", Value: strconv.Itoa(statusCode)})
	if w.header.Get("Connection") == "close" {
		w.stream.connection.beginDrain()
	}
	for name, values := range w.header {
		if name != "Connection" && name != "Upgrade" && name != "Transfer-Encoding" {
			w.unsentHeaders = appendFields(w.unsentHeaders, name, values)
		}
	}
}

// appendFields skips invalid fields. A name with http.TrailerPrefix is invalid.
func appendFields(fields []hpack.HeaderField, name string, values []string) []hpack.HeaderField {
	for _, value := range values {
		if httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value) {
			fields = append(fields, hpack.HeaderField{Name: strings.ToLower(name), Value: value})
		}
	}
	return fields
}

func (w *responseWriter) Write(data []byte) (int, error) {
	if _, hasType := w.header["Content-Type"]; !hasType && !w.hasStatus {
		w.header.Set("Content-Type", http.DetectContentType(data))
	}
	w.WriteHeader(http.StatusOK)
	switch {
	case w.isHead:
	case len(w.buffer)+len(data) <= responseBufferBytes:
		w.buffer = append(w.buffer, data...)
	default:
		if err := cmp.Or(w.FlushError(), w.sendData(data)); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (w *responseWriter) Flush() { _ = w.FlushError() } // The request's context reports a closed stream too.

// FlushError is the form of Flush that http.ResponseController prefers.
func (w *responseWriter) FlushError() error {
	if w.WriteHeader(http.StatusOK); w.isRetryableFailure() {
		return nil
	}
	err := w.sendData(w.buffer)
	w.buffer = w.buffer[:0]
	return err
}

// isRetryableFailure reports a gRPC response of nothing but the status unknown, resource_exhausted or unavailable.
// It must be one HEADERS frame, because gRPC libraries do not retry a call once they have received separate headers.
func (w *responseWriter) isRetryableFailure() bool {
	return w.unsentHeaders != nil && len(w.buffer) == 0 && slices.Contains([]string{"2", "8", "14"}, w.header.Get(http.TrailerPrefix+"Grpc-Status"))
}

// sendData returns once the connection has copied data to its output.
func (w *responseWriter) sendData(data []byte) error {
	s := w.stream
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	w.startSending(data)
	for len(s.pendingData) > 0 {
		s.changed.Wait()
	}
	if s.isClosed {
		return errStreamClosed
	}
	return nil
}

func (w *responseWriter) startSending(data []byte) {
	if w.unsentHeaders != nil {
		w.stream.sendHeaders(w.unsentHeaders, false)
		w.unsentHeaders = nil
	}
	w.stream.pendingData = data
	w.stream.sendPending()
}

// finish sends the rest of the response, with both kinds of trailers that http.ResponseWriter defines.
func (w *responseWriter) finish() {
	w.WriteHeader(http.StatusOK)
	var trailers []hpack.HeaderField
	for name, values := range w.header {
		if trailerName, isTrailer := strings.CutPrefix(name, http.TrailerPrefix); isTrailer {
			trailers = appendFields(trailers, trailerName, values)
		} else if httpguts.HeaderValuesContainsToken(w.header["Trailer"], name) {
			trailers = appendFields(trailers, name, values)
		}
	}
	if w.isRetryableFailure() {
		trailers, w.unsentHeaders = append(w.unsentHeaders, trailers...), nil
	}
	s := w.stream
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.trailers, s.isResponseComplete, s.body = trailers, true, bytes.Buffer{}
	s.updateCharge()
	w.startSending(w.buffer)
}
