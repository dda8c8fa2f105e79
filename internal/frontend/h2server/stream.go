package h2server

import (
	"bytes"
	"container/list"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

var errStreamClosed = errors.New("the HTTP/2 stream is closed")

// stream is one request and its response. The connection's mutex guards it.
type stream struct {
	connection *connection
	id         uint32
	fields     []hpack.HeaderField
	// headerBytes is the size of fields as HPACK defines it.
	headerBytes, chargedBytes int
	// isStarted means that a handler has the request, so it may take effect.
	isStarted, isHandlerRunning bool
	// changed signals a change of body, pendingData or isClosed to the handler's goroutines.
	changed  sync.Cond
	isClosed bool

	// unaryHandler is set until the request turns out not to be one plain message.
	unaryHandler UnaryHandler
	deadline     time.Time
	// request and cancel are for an http.Handler.
	request *http.Request
	cancel  context.CancelFunc
	// readerPermit belongs to the goroutine that reads the body.
	readerPermit IntakePermit
	// requestAge and writeAge count the stall checks that found the request incomplete, and pendingData unsent.
	requestAge, writeAge int
	isRequestUnbounded   bool
	// isRepeatable is set by MarkRepeatable.
	isRepeatable bool

	body     bytes.Buffer
	arrivals bodyArrivals
	// readsAhead lets body exceed streamWindowBytes. backlog and catchUp belong to the goroutine that reads the body.
	readsAhead        bool
	backlog           *backlogMonitors
	catchUp           catchUpAttempt
	receiveWindow     int
	contentLength     int64 // -1 if not declared
	receivedBytes     int64
	isRequestComplete bool
	// discardTimer is set while the end of a response waits for that of the request.
	discardTimer *time.Timer

	sendWindow         int
	pendingData        []byte
	trailers           []hpack.HeaderField
	isResponseComplete bool
	// isResponseBorrowed means that pendingData belongs to a goroutine in ReplyAndWait.
	isResponseBorrowed bool
	queueElement       *list.Element
}

func (s *stream) close() {
	c := s.connection
	s.isClosed, s.pendingData, s.body = true, nil, bytes.Buffer{}
	s.updateCharge()
	s.leaveSendQueue()
	s.changed.Broadcast()
	if s.cancel != nil {
		s.cancel()
	}
	if s.discardTimer != nil {
		s.discardTimer.Stop()
	}
	if delete(c.streams, s.id); c.isDraining {
		c.hasOutput.Signal()
	}
}

// reset aborts the stream with a code that, unlike REFUSED_STREAM, leaves open whether the request took effect.
func (s *stream) reset() {
	if s.isRepeatable {
		s.resetWithCode(http2.ErrCodeEnhanceYourCalm)
	} else {
		s.resetWithCode(http2.ErrCodeInternal)
	}
}

// MarkRepeatable declares that the request of ctx has no effect. If the server aborts it, gRPC libraries then report
// resource_exhausted, which callers retry, and not internal. It does nothing for HTTP/1, and takes the mutex.
func MarkRepeatable(ctx context.Context) {
	if s, ok := ctx.Value(streamKey{}).(*stream); ok {
		s.connection.mutex.Lock()
		defer s.connection.mutex.Unlock()
		s.isRepeatable = true
	}
}

func (s *stream) resetWithCode(code http2.ErrCode) {
	if !s.isClosed {
		mustQueue(s.connection.framer.WriteRSTStream(s.id, code))
		s.close()
	}
}

// parseHeaders sets unaryHandler or request, and reports whether the fields are a valid request.
func (s *stream) parseHeaders() bool {
	s.contentLength = -1
	for _, field := range s.fields {
		s.headerBytes += int(field.Size())
		switch field.Name {
		case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade", ":status", ":protocol":
			return false
		case "te":
			if field.Value != "trailers" {
				return false
			}
		case "content-length":
			length, err := strconv.ParseUint(field.Value, 10, 63)
			if s.contentLength = int64(length); err != nil {
				return false
			}
		}
	}
	return s.findUnaryHandler() || s.buildRequest()
}

// buildRequest sets request, and reports whether the pseudo-header fields are valid.
func (s *stream) buildRequest() bool {
	c := s.connection
	request := &http.Request{
		Proto: "HTTP/2.0", ProtoMajor: 2, Header: make(http.Header, len(s.fields)), Body: (*requestBody)(s),
		ContentLength: s.contentLength, RemoteAddr: c.socket.RemoteAddr().String(), TLS: c.tlsState,
	}
	var scheme string
	for _, field := range s.fields {
		switch field.Name {
		case ":method":
			request.Method = field.Value
		case ":scheme":
			scheme = field.Value
		case ":path":
			request.RequestURI = field.Value
		case ":authority":
			request.Host = field.Value
		default:
			request.Header.Add(field.Name, field.Value)
		}
	}
	if request.Host == "" {
		request.Host = request.Header.Get("Host")
	}
	var err error
	request.URL, err = url.ParseRequestURI(request.RequestURI)
	s.request = request
	return err == nil && request.Method != "" && scheme != "" && strings.HasPrefix(request.RequestURI, "/")
}

// receiveBody returns the message, which may alias data, if data completes a unary call.
func (s *stream) receiveBody(data []byte, isLast bool) (message []byte, err error) {
	if s.isRequestComplete {
		return nil, http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	}
	if s.isResponseComplete {
		if s.isRequestComplete = isLast; isLast && s.discardTimer != nil {
			s.endBody()
		}
		return nil, nil
	}
	s.receivedBytes += int64(len(data))
	if s.contentLength >= 0 && (s.receivedBytes > s.contentLength || isLast && s.receivedBytes < s.contentLength) {
		return nil, http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	}
	s.isRequestComplete = isLast
	if s.unaryHandler == nil {
		s.body.Write(data)
		s.arrivals.addBytes(len(data), s.connection.input.latest.arrivedAt)
		s.changed.Broadcast()
		s.returnWindow()
		return nil, nil
	}
	if s.body.Len() == 0 && isLast {
		if message = unwrapMessage(data); message != nil {
			s.startCall()
			return message, nil
		}
	}
	if s.body.Len() == 0 {
		// The declared size is trusted only in proportion to the bytes that have arrived.
		s.body.Grow(min(getEnvelopeSize(data), len(data)*(streamWindowBytes/initialMaxFrameBytes)))
	}
	s.body.Write(data)
	if message = unwrapMessage(s.body.Bytes()); message != nil && isLast {
		s.startCall()
		return message, nil
	}
	if isLast || s.receiveWindow < initialMaxFrameBytes {
		s.startHandler()
	}
	return nil, nil
}

// startCall drops what only an http.Handler would have needed.
func (s *stream) startCall() {
	s.connection.handlerCount++
	releaseFields(s.fields)
	s.isStarted, s.fields, s.request, s.body = true, nil, nil, bytes.Buffer{}
}

// returnWindow lets the peer replace the bytes that the handler has read, and padding.
func (s *stream) returnWindow() {
	freeBytes := streamWindowBytes - s.receiveWindow
	if freeBytes < streamWindowBytes/4 {
		return
	}
	if !s.readsAhead || !canReadAhead(&s.body, streamWindowBytes, s.connection.streamMeter.Account) {
		freeBytes -= s.body.Len()
	}
	if freeBytes >= streamWindowBytes/4 && !s.isRequestComplete && !s.isClosed {
		s.receiveWindow += freeBytes
		mustQueue(s.connection.framer.WriteWindowUpdate(s.id, uint32(freeBytes)))
	}
}

// requestBody is the Body of a stream's request.
type requestBody stream

func (b *requestBody) Read(destination []byte) (int, error) {
	s := (*stream)(b)
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for s.body.Len() == 0 && !s.isRequestComplete && !s.isClosed {
		s.readerPermit.Release()
		s.changed.Wait()
	}
	switch {
	case s.isClosed:
		return 0, errStreamClosed
	case s.body.Len() == 0:
		return 0, io.EOF
	}
	count := copy(destination, s.body.Next(len(destination)))
	s.arrivals.removeBytes(count)
	if s.body.Len() == 0 && s.body.Cap() > 2*streamWindowBytes {
		s.body = bytes.Buffer{}
		s.updateCharge()
	}
	s.returnWindow()
	return count, nil
}

// Close does nothing: the end of the response discards the unread body.
func (*requestBody) Close() error { return nil }
