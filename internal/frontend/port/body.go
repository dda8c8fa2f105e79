package port

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/base/bufferlimit"
)

const (
	// maxHealthRequestBytes limits a message to the health and reflection services.
	maxHealthRequestBytes = 4 << 10
	// envelopeBytes is the prefix of a gRPC message: a flag byte and the length.
	envelopeBytes = 5
)

var errorWriter = connect.NewErrorWriter()

// WriteError answers in the caller's protocol, and in JSON for plain HTTP.
func WriteError(writer http.ResponseWriter, request *http.Request, err error) {
	_ = errorWriter.Write(infallibleWriter{writer}, request, truncateError(err)) // It fails only if the caller has disconnected.
}

// infallibleWriter hides write errors, at which connect's ErrorWriter dereferences a nil context in a streaming response.
type infallibleWriter struct{ http.ResponseWriter }

func (w infallibleWriter) Write(data []byte) (int, error) {
	_, _ = w.ResponseWriter.Write(data)
	return len(data), nil
}

func newError(code connect.Code, format string, arguments ...any) *connect.Error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

// CheckBody guards a service whose requests contain one message. It answers invalid_argument
// where connect would answer an empty 415, or resource_exhausted, which invites a retry.
func CheckBody(next http.Handler, limitBytes int64) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Content-Type") == "application/x-www-form-urlencoded" {
			WriteError(writer, request, newError(connect.CodeInvalidArgument, "Content-Type is a form, expected application/json; use curl --json"))
		} else if sizeBytes := peekMessageSize(request); sizeBytes > limitBytes {
			WriteError(writer, request, newError(connect.CodeInvalidArgument, "request has %d bytes; the limit is %d", sizeBytes, limitBytes))
		} else {
			bodyLimitBytes := limitBytes
			if isGRPC(request) {
				bodyLimitBytes += envelopeBytes
			}
			serveCompleteBody(next, writer, request, bodyLimitBytes)
		}
	})
}

// serveCompleteBody charges a compressed request its decoded size, which can be a thousand times that of its upload.
func serveCompleteBody(next http.Handler, writer http.ResponseWriter, request *http.Request, limitBytes int64) {
	body := &MessageReader{ReadCloser: request.Body}
	body.unread, body.err = io.ReadAll(LimitBody(writer, request.Body, limitBytes))
	// Doubling covers the decompressed bytes and the message.
	if sizeBytes := 2 * measureDecompressedBytes(request, body.unread, limitBytes); sizeBytes > unchargedBytes {
		account := bufferlimit.GetAccount(request.Context())
		if !account.Reserve(sizeBytes) {
			WriteError(writer, request, connect.NewError(connect.CodeResourceExhausted, ErrUploadRefused))
			return
		}
		defer account.Release(sizeBytes)
	}
	complete := *request
	complete.Body = body
	next.ServeHTTP(writer, &complete)
}

// LimitBody is http.MaxBytesReader whose error is invalid_argument.
func LimitBody(writer http.ResponseWriter, body io.ReadCloser, limitBytes int64) io.ReadCloser {
	return limitedBody{http.MaxBytesReader(writer, body, limitBytes)}
}

type limitedBody struct{ io.ReadCloser }

func (b limitedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if tooLarge, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return count, newError(connect.CodeInvalidArgument, "request is too large; the limit is %d bytes", tooLarge.Limit)
	}
	return count, err
}

func isGRPC(request *http.Request) bool {
	return strings.HasPrefix(strings.ToLower(request.Header.Get("Content-Type")), "application/grpc")
}

// peekMessageSize returns the declared size of the request's message, or -1.
func peekMessageSize(request *http.Request) int64 {
	if !isGRPC(request) {
		return request.ContentLength
	}
	reader := bufio.NewReaderSize(request.Body, envelopeBytes)
	request.Body = struct {
		io.Reader
		io.Closer
	}{reader, request.Body}
	envelope, err := reader.Peek(envelopeBytes)
	if err != nil {
		return -1
	}
	return int64(binary.BigEndian.Uint32(envelope[1:]))
}
