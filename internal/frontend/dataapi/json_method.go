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
	jsonCalls       = sync.Pool{New: func() any { return &jsonCall{finished: make(chan *connect.Error, 1)} }}
)

// jsonCall is the reusable state of one call of executeJSON.
type jsonCall struct {
	response []byte
	finished chan *connect.Error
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
	return func(body, response []byte) ([]byte, error) { return s.executeJSON(method, body, response, timeout) }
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
		} else if response, err := s.executeJSON(method, body, nil, timeout); err != nil {
			port.WriteError(writer, request, err)
		} else {
			writer.Header()["Content-Type"] = jsonContentType
			_, _ = writer.Write(response) // It fails only if the caller has disconnected.
		}
	})
}

// executeJSON appends the response to the request in body. timeout may be zero.
func (s *Service) executeJSON(method *keyMethod, body, response []byte, timeout time.Duration) ([]byte, error) {
	request := method.newRequest()
	if err := jsonCodec.Unmarshal(body, request); err != nil {
		return nil, newError(connect.CodeInvalidArgument, "unmarshal message: %v", err)
	}
	var deadline time.Time
	if timeout > 0 {
		deadline = time.Now().Add(timeout)
	}
	call := jsonCalls.Get().(*jsonCall)
	defer jsonCalls.Put(call)
	call.response = response
	s.submit(method, request, deadline, func(result *command.Result, failure *connect.Error) {
		if failure == nil {
			var err error
			if call.response, err = jsonCodec.MarshalAppend(call.response, method.buildResponse(result)); err != nil {
				failure = newError(connect.CodeUnknown, "marshal message: %v", err)
			}
		}
		call.finished <- failure
	})
	failure := <-call.finished
	if response, call.response = call.response, nil; failure != nil {
		return nil, failure
	}
	return response, nil
}
