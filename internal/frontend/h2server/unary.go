package h2server

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
)

const (
	// envelopeBytes is the prefix of a gRPC message: a compression flag and the length.
	envelopeBytes = 5
	// maxPooledMessageBytes keeps a rare large response from staying in messageBuffers.
	maxPooledMessageBytes = 4 << 20
	// maxUnaryRoutes and maxUnaryRouteBytes bound a connection's cache of UnarySelector results, which is part of its fixed cost.
	maxUnaryRoutes     = 32
	maxUnaryRouteBytes = 512
)

// UnarySelector returns the handler of a gRPC request, or nil to leave it to the http.Handler.
// A handler is cached per connection, so it may depend only on the request's connection, Host,
// RequestURI, Wqkv-Cluster-Id and Wqkv-Node. A request with Origin or Sec-Fetch-Site always goes to the http.Handler, and so
// does one that is compressed, malformed or larger than about 100 KiB.
type UnarySelector func(request *http.Request) UnaryHandler

// UnaryHandler starts a call, which any goroutine ends with exactly one Reply, ReplyAndWait or Fail.
// It runs on the connection's reading goroutine, so it must not block or retain message.
type UnaryHandler func(call *Call, message []byte)

type unaryRoute struct{ authority, path, clusterID, nodeName string }

// findUnaryHandler sets unaryHandler and deadline if the stream is a plain gRPC request for a selected method.
func (s *stream) findUnaryHandler() bool {
	var route unaryRoute
	var isPost, hasScheme, isGRPC bool
	for _, field := range s.fields {
		switch field.Name {
		case ":method":
			isPost = field.Value == http.MethodPost
		case ":scheme":
			hasScheme = field.Value != ""
		case ":authority":
			route.authority = field.Value
		case ":path":
			route.path = field.Value
		case "wqkv-cluster-id":
			route.clusterID += field.Value + ","
		case "wqkv-node":
			route.nodeName += field.Value + ","
		case "content-type":
			isGRPC = field.Value == "application/grpc" || field.Value == "application/grpc+proto"
		case "grpc-timeout":
			timeout, isValid := parseTimeout(field.Value)
			if !isValid {
				return false
			}
			s.deadline = s.connection.input.latest.arrivedAt.Add(timeout)
		case "origin", "sec-fetch-site", "host":
			return false
		}
	}
	if !isPost || !hasScheme || !isGRPC {
		return false
	}
	c := s.connection
	handler, found := c.unaryRoutes[route]
	if !found && s.buildRequest() {
		handler = c.server.options.SelectUnary(s.request.WithContext(c.ctx))
		c.cacheUnaryRoute(route, handler)
	}
	s.unaryHandler = handler
	return handler != nil
}

func (c *connection) cacheUnaryRoute(route unaryRoute, handler UnaryHandler) {
	if handler == nil || len(route.authority)+len(route.path)+len(route.clusterID)+len(route.nodeName) > maxUnaryRouteBytes {
		return
	}
	if len(c.unaryRoutes) >= maxUnaryRoutes {
		clear(c.unaryRoutes)
	}
	c.unaryRoutes[route] = handler
}

var timeoutUnits = [256]time.Duration{
	'n': time.Nanosecond, 'u': time.Microsecond, 'm': time.Millisecond, 'S': time.Second, 'M': time.Minute, 'H': time.Hour,
}

// parseTimeout parses a grpc-timeout: up to eight digits and a unit.
func parseTimeout(text string) (timeout time.Duration, isValid bool) {
	if len(text) < 2 || len(text) > 9 {
		return 0, false
	}
	unit := timeoutUnits[text[len(text)-1]]
	count, err := strconv.ParseUint(text[:len(text)-1], 10, 32)
	if err != nil || unit == 0 {
		return 0, false
	}
	const maxTimeout = 24 * time.Hour // Eight digits of hours overflow a Duration.
	return min(time.Duration(count), maxTimeout/unit) * unit, true
}

// getEnvelopeSize returns the declared size of the first message of body with its prefix, or 0.
func getEnvelopeSize(body []byte) int {
	if len(body) < envelopeBytes {
		return 0
	}
	return envelopeBytes + int(binary.BigEndian.Uint32(body[1:]))
}

// unwrapMessage returns nil unless body is exactly one uncompressed message.
func unwrapMessage(body []byte) []byte {
	if len(body) < envelopeBytes || body[0] != 0 || getEnvelopeSize(body) != len(body) {
		return nil
	}
	return body[envelopeBytes:]
}

// Call is a unary gRPC call in progress. Only ReplyAndWait blocks.
type Call stream

// GetDeadline returns the caller's deadline, or the zero time.
func (call *Call) GetDeadline() time.Time { return call.deadline }

var (
	grpcHeaders     = []hpack.HeaderField{{Name: ":status", Value: "200"}, {Name: "content-type", Value: "application/grpc"}}
	successTrailers = []hpack.HeaderField{{Name: "grpc-status", Value: "0"}}
	messageBuffers  = sync.Pool{New: func() any { return new([]byte) }}
)

// Reply ends the call with response, which it does not retain. What cannot be sent at once is charged
// to the connection's account; if that refuses it, the call is reset.
func (call *Call) Reply(response proto.Message) { call.reply(response, false) }

// ReplyAndWait is Reply for a response of any size, which the caller accounts for. It returns
// when the response has been sent or the stream has ended.
func (call *Call) ReplyAndWait(response proto.Message) { call.reply(response, true) }

func (call *Call) reply(response proto.Message, waits bool) {
	buffer := messageBuffers.Get().(*[]byte)
	defer messageBuffers.Put(buffer)
	encoded, err := proto.MarshalOptions{}.MarshalAppend(append((*buffer)[:0], 0, 0, 0, 0, 0), response)
	if err != nil {
		const codeInternal = 13
		call.Fail(BuildStatus(codeInternal, err.Error()))
		return
	}
	if cap(encoded) <= maxPooledMessageBytes {
		*buffer = encoded
	}
	binary.BigEndian.PutUint32(encoded[1:], uint32(len(encoded)-envelopeBytes))

	s, c := (*stream)(call), call.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handlerCount--
	s.sendHeaders(grpcHeaders, false)
	s.pendingData, s.trailers, s.isResponseComplete, s.isResponseBorrowed = encoded, successTrailers, true, waits
	s.sendPending()
	if !waits {
		s.pendingData = bytes.Clone(s.pendingData)
	}
	s.updateCharge()
	for waits && len(s.pendingData) > 0 {
		s.changed.Wait()
	}
}

// Status is an encoded gRPC error, which any number of calls may share.
type Status struct{ fields []hpack.HeaderField }

// BuildStatus encodes an error.
func BuildStatus(code uint32, message string, details ...*anypb.Any) Status {
	fields := []hpack.HeaderField{
		grpcHeaders[0], grpcHeaders[1],
		{Name: "grpc-status", Value: strconv.Itoa(int(code))}, {Name: "grpc-message", Value: url.PathEscape(message)},
	}
	if len(details) > 0 {
		// Marshal fails only for a message that is not UTF-8; the code and the message then stand alone.
		if encoded, err := proto.Marshal(&status.Status{Code: int32(code), Message: message, Details: details}); err == nil {
			fields = append(fields, hpack.HeaderField{Name: "grpc-status-details-bin", Value: base64.RawStdEncoding.EncodeToString(encoded)})
		}
	}
	return Status{fields}
}

// Fail ends the call with an error.
func (call *Call) Fail(failure Status) {
	c := call.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handlerCount--
	(*stream)(call).sendHeaders(failure.fields, true)
}
