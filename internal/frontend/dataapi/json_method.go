package dataapi

import (
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/frontend/h1server"
	"bunting.example/wqkv/internal/frontend/port"
)

// maxDirectJSONBytes is the largest body that is allocated before it has arrived.
const maxDirectJSONBytes = 4 << 10

var (
	jsonCodec       = port.JSONCodec{Hooks: jsonHooks}
	jsonContentType = []string{"application/json"}
	jsonCalls       = sync.Pool{New: func() any { return &jsonCall{finished: make(chan *failure, 1)} }}
)

// jsonCall is the reusable state of one call of executeJSON.
type jsonCall struct {
	response []byte
	finished chan *failure
}

// parsePlainJSON reports whether request is a small, uncompressed JSON call with valid headers, and returns its timeout, or zero.
func parsePlainJSON(request *http.Request) (timeout time.Duration, isPlain bool) {
	contentType, version := request.Header.Get("Content-Type"), request.Header.Get("Connect-Protocol-Version")
	if request.Method != http.MethodPost || request.ContentLength <= 0 || request.ContentLength > maxDirectJSONBytes ||
		contentType != "application/json" && contentType != "application/json; charset=utf-8" ||
		version != "" && version != "1" || request.Header["Content-Encoding"] != nil {
		return 0, false
	}
	text := request.Header.Get("Connect-Timeout-Ms")
	if text == "" {
		return 0, true
	}
	milliseconds, err := strconv.ParseUint(text, 10, 32)
	return time.Duration(milliseconds) * time.Millisecond, err == nil && milliseconds > 0
}

// SelectJSON is the selector of an h1server for the single-key methods. It leaves to the routes every request that must be refused.
func (s *Service) SelectJSON(request *http.Request) h1server.Handler {
	method := s.findKeyMethod(request)
	timeout, isPlain := parsePlainJSON(request)
	if method == nil || !isPlain {
		return nil
	}
	from := s.identifyCaller(request)
	return func(body, buffer []byte) (int, []byte) { return s.executeJSON(from, method, body, buffer, timeout) }
}

// buildJSONHandler serves the usual JSON call without connect, and leaves every other request to general.
func (s *Service) buildJSONHandler(method *keyMethod, general http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		timeout, isPlain := parsePlainJSON(request)
		if !isPlain {
			general.ServeHTTP(writer, request)
			return
		}
		body := make([]byte, request.ContentLength)
		if _, err := io.ReadFull(request.Body, body); err != nil {
			port.WriteError(writer, request, newError(connect.CodeInvalidArgument, "read message: %v", err))
			return
		}
		statusCode, response := s.executeJSON(s.identifyCaller(request), method, body, nil, timeout)
		writer.Header()["Content-Type"] = jsonContentType
		writer.WriteHeader(statusCode)
		_, _ = writer.Write(response) // It fails only if the caller has disconnected.
	})
}

// executeJSON appends the response to the request in body to buffer. timeout may be zero.
func (s *Service) executeJSON(from caller, method *keyMethod, body, buffer []byte, timeout time.Duration) (statusCode int, response []byte) {
	request := method.newRequest()
	if err := jsonCodec.Unmarshal(body, request); err != nil {
		statusCode, response = encodeJSONError(newError(connect.CodeInvalidArgument, "unmarshal message: %v", err))
		return statusCode, append(buffer, response...)
	}
	var deadline time.Time
	if timeout > 0 {
		deadline = time.Now().Add(timeout)
	}
	call := jsonCalls.Get().(*jsonCall)
	defer jsonCalls.Put(call)
	call.response = buffer
	s.submit(from, method, request, deadline, func(result *command.Result, failed *failure) {
		if failed == nil {
			var err error
			if call.response, err = jsonCodec.MarshalAppend(call.response, method.buildResponse(result)); err != nil {
				failed = newFailure(newError(connect.CodeUnknown, "marshal message: %v", err))
			}
		}
		call.finished <- failed
	})
	failed := <-call.finished
	if response, call.response = call.response, nil; failed != nil {
		statusCode, response = failed.getJSONResponse()
		return statusCode, append(buffer, response...)
	}
	return http.StatusOK, response
}
