package server

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/node"
	"bunting.example/wqkv/internal/security"
)

// envelopeBytes is the prefix of a gRPC message: a flag byte and the length.
const envelopeBytes = 5

var errorWriter = connect.NewErrorWriter()

// writeError answers in the caller's protocol, and in JSON for plain HTTP.
func writeError(writer http.ResponseWriter, request *http.Request, err error) {
	_ = errorWriter.Write(writer, request, err) // It fails only if the caller has disconnected.
}

// identifyCaller returns the caller's name and role. Without TLS, reaching the port is the credential.
func (s *server) identifyCaller(request *http.Request) (string, security.Role) {
	if !s.config.TLS.IsSet() {
		return "", security.RoleNode
	}
	return security.Identify(request.TLS)
}

func (s *server) getSessionAccess(request *http.Request) node.Access {
	switch _, role := s.identifyCaller(request); {
	case role >= security.RoleAdmin:
		return node.AccessAdmin
	case role == security.RoleWrite:
		return node.AccessWrite
	}
	return node.AccessRead
}

func (s *server) requireRole(required security.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name, role := s.identifyCaller(request)
		var refusal *connect.Error
		if required > security.RoleNone {
			refusal = s.admitConnection(request, name, role)
		}
		switch {
		case refusal != nil:
			writer.Header().Set("Connection", "close")
			writeError(writer, request, refusal)
		case role >= required:
			if required == security.RoleAdmin && role == security.RoleAdmin {
				s.config.Logger.Info("admin request", "caller", name, "path", request.URL.Path, "remote", request.RemoteAddr)
			}
			next.ServeHTTP(writer, request)
		case role == security.RoleNone && len(request.TLS.VerifiedChains) > 0 && security.CheckName(name) != nil:
			writeError(writer, request, connect.NewError(connect.CodeUnauthenticated, security.CheckName(name)))
		case role == security.RoleNone:
			writeError(writer, request, newError(connect.CodeUnauthenticated, "a client certificate with role %s is required", required))
		default:
			writeError(writer, request, newError(connect.CodePermissionDenied, "certificate %q has role %s; this request requires role %s", name, role, required))
		}
	})
}

func (s *server) checkBrowserRequest(request *http.Request) error {
	err := security.CheckOrigin(request)
	// With TLS, a rebound name fails the browser's certificate check instead.
	if err == nil && isLoopback(s.address) && !s.config.TLS.IsSet() {
		return security.CheckLoopbackHost(request)
	}
	return err
}

func (s *server) guardAgainstBrowsers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := s.checkBrowserRequest(request); err != nil {
			writeError(writer, request, connect.NewError(connect.CodePermissionDenied, err))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// checkBody guards a service whose requests hold one message. It answers invalid_argument
// where connect would answer an empty 415, or resource_exhausted, which invites a retry.
func checkBody(next http.Handler, limitBytes int64) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Content-Type") == "application/x-www-form-urlencoded" {
			writeError(writer, request, newError(connect.CodeInvalidArgument, "Content-Type is a form, expected application/json; use curl --json"))
		} else if sizeBytes := peekMessageSize(request); sizeBytes > limitBytes {
			writeError(writer, request, newError(connect.CodeInvalidArgument, "request has %d bytes; the limit is %d", sizeBytes, limitBytes))
		} else {
			bodyLimitBytes := limitBytes
			if isGRPC(request) {
				bodyLimitBytes += envelopeBytes
			}
			limited := *request
			limited.Body = limitedBody{http.MaxBytesReader(writer, request.Body, bodyLimitBytes)}
			next.ServeHTTP(writer, &limited)
		}
	})
}

// limitedBody reports the error of an http.MaxBytesReader as invalid_argument.
type limitedBody struct{ io.ReadCloser }

func (b limitedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if tooLarge, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return count, newError(connect.CodeInvalidArgument, "request is too large; the limit is %d bytes", tooLarge.Limit)
	}
	return count, err
}

func isGRPC(request *http.Request) bool {
	return strings.HasPrefix(request.Header.Get("Content-Type"), "application/grpc")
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

// requestLimiter bounds the data requests in flight.
type requestLimiter struct {
	limit         int64
	inFlightCount atomic.Int64
}

func (l *requestLimiter) acquire() *connect.Error {
	if l.inFlightCount.Add(1) > l.limit {
		l.release()
		return newError(connect.CodeResourceExhausted, "node is overloaded: %d requests are in flight", l.limit)
	}
	return nil
}

func (l *requestLimiter) release() { l.inFlightCount.Add(-1) }

func limitConcurrency(next http.Handler, limiter *requestLimiter) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := limiter.acquire(); err != nil {
			writeError(writer, request, err)
			return
		}
		defer limiter.release()
		next.ServeHTTP(writer, request)
	})
}

func newError(code connect.Code, format string, arguments ...any) *connect.Error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}
