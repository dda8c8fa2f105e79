package dataapi

import (
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/port"
)

// maxDirectJSONBytes is the largest body that serveJSON allocates before it has arrived.
const maxDirectJSONBytes = 4 << 10

var (
	jsonCodec       = port.JSONCodec{Hooks: jsonHooks}
	jsonContentType = []string{"application/json"}
	jsonCalls       = sync.Pool{New: func() any { return &jsonCall{finished: make(chan *connect.Error, 1)} }}
)

// jsonCall is the reusable state of one call of serveJSON.
type jsonCall struct {
	buffer   []byte
	finished chan *connect.Error
}

func getSingleValue(header http.Header, name string) string {
	if values := header[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}

// parsePlainJSON reports whether request is a small, uncompressed JSON call with valid headers, and returns its deadline, which may be zero.
func parsePlainJSON(request *http.Request) (deadline time.Time, isPlain bool) {
	contentType, version := getSingleValue(request.Header, "Content-Type"), getSingleValue(request.Header, "Connect-Protocol-Version")
	if request.Method != http.MethodPost || request.ContentLength <= 0 || request.ContentLength > maxDirectJSONBytes ||
		contentType != "application/json" && contentType != "application/json; charset=utf-8" ||
		version != "" && version != "1" || len(request.Header["Content-Encoding"]) > 0 {
		return deadline, false
	}
	timeout := getSingleValue(request.Header, "Connect-Timeout-Ms")
	if timeout == "" {
		return deadline, true
	}
	milliseconds, err := strconv.ParseUint(timeout, 10, 32)
	return time.Now().Add(time.Duration(milliseconds) * time.Millisecond), err == nil
}

// buildJSONHandler serves the usual JSON call without connect, and leaves every other request to general.
func (s *Service) buildJSONHandler(method *keyMethod, general http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		deadline, isPlain := parsePlainJSON(request)
		if !isPlain {
			general.ServeHTTP(writer, request)
			return
		}
		call := jsonCalls.Get().(*jsonCall)
		defer jsonCalls.Put(call)
		call.buffer = append(call.buffer[:0], make([]byte, request.ContentLength)...)
		if _, err := io.ReadFull(request.Body, call.buffer); err != nil {
			port.WriteError(writer, request, newError(connect.CodeInvalidArgument, "read message: %v", err))
		} else if err := s.executeJSON(method, call, deadline); err != nil {
			port.WriteError(writer, request, err)
		} else {
			writer.Header()["Content-Type"] = jsonContentType
			_, _ = writer.Write(call.buffer) // It fails only if the caller has disconnected.
		}
	})
}

// executeJSON replaces the request in call.buffer with the response.
func (s *Service) executeJSON(method *keyMethod, call *jsonCall, deadline time.Time) *connect.Error {
	request := method.newRequest()
	if err := jsonCodec.Unmarshal(call.buffer, request); err != nil {
		return newError(connect.CodeInvalidArgument, "unmarshal message: %v", err)
	}
	s.submit(method, request, deadline, func(result *command.Result, failure *connect.Error) {
		if failure == nil {
			var err error
			if call.buffer, err = jsonCodec.MarshalAppend(call.buffer[:0], method.buildResponse(result)); err != nil {
				failure = newError(connect.CodeUnknown, "marshal message: %v", err)
			}
		}
		call.finished <- failure
	})
	return <-call.finished
}
