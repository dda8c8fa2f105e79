package dataapi

// A stream has one goroutine that receives and starts operations, and the handler's, which sends results. Invariants:
//   - An operation takes a share of windowBytes from its start until its result is sent. While the window is
//     full nothing is received, so HTTP/2 flow control stops the caller.
//   - The size of a result is not known at the start, so the window uses an estimate, and the connection's
//     account bounds the unsent results. A large one that does not fit becomes an error.
//   - Once endError is set no operation starts, and the call ends only after the result of each that did.
//   - The call ends with OK only if every operation has its result. No other status claims anything: grpc-js
//     discards the messages that it has buffered when such a status arrives. So a drain first asks the caller to close its side.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/bufferlimit"
	"bunting.example/wqkv/internal/frontend/h2server"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router"
)

const (
	// windowBytes admits about 4,000 small operations, or 32 with the largest values.
	windowBytes            = 2 << 20
	operationOverheadBytes = 512
	// initialResultBytes is the estimate before the first result. If it is too low, the results still fit the smallest account.
	initialResultBytes = 20 << 10
	// maxStreamResponseBytes is well below the 4 MiB that gRPC libraries accept by default.
	maxStreamResponseBytes = 256 << 10
	// permitOperations take about as long to start as a full read of unary calls.
	permitOperations = 512
	// drainTimeout is the time for a caller to close its side. One that ignores the request stays this long on a slow node.
	drainTimeout = 500 * time.Millisecond
)

type bidiStream = connect.BidiStream[requestMessage, responseMessage]

// unsentResponse has the sum of its results' shares of the window. The meter is charged the message's size.
type unsentResponse struct {
	message    *responseMessage
	shareBytes int
}

var responseMessages = sync.Pool{New: func() any { return new(responseMessage) }}

type operationStream struct {
	service *Service
	caller  router.CallerID
	// canWrite is the caller's role; the route requires only that of a read.
	canWrite bool
	// releaseUpload tells the port that the messages read so far use no more memory.
	releaseUpload func()
	hasWork       chan struct{}
	permit        *h2server.IntakePermit
	// requests are reused by the receiving goroutine. The index is that of streamMethods.
	requests [len(streamMethods)]proto.Message

	mutex       sync.Mutex
	hasCapacity sync.Cond
	// usedBytes is the sum of the shares of the window. It is zero exactly if every result has been sent.
	usedBytes            int
	estimatedResultBytes int
	unsent               []unsentResponse
	meter                bufferlimit.Meter
	// endError is io.EOF after the caller's last message.
	endError error
	// isClosed means that the handler has returned.
	isClosed bool
}

type operationStreamKey struct{}

func (s *Service) buildStreamHandler(options connect.HandlerOption) http.Handler {
	handler := connect.NewBidiStreamHandler(wqkvv1connect.KVStreamExecuteProcedure, func(ctx context.Context, call *bidiStream) error {
		return ctx.Value(operationStreamKey{}).(*operationStream).serve(ctx, call)
	}, options, connect.WithCodec(streamCodec{}))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.Header.Get("Content-Type"), "json") {
			port.WriteError(writer, request, newError(connect.CodeInvalidArgument, "the stream takes binary protobuf messages, not JSON"))
			return
		}
		stream := &operationStream{
			service: s, caller: router.GetCaller(request.Context()), canWrite: s.config.IsAllowed(request, security.RoleWrite),
			hasWork: make(chan struct{}, 1), estimatedResultBytes: initialResultBytes,
		}
		if request.ProtoMajor == 2 { // connect refuses the others.
			stream.releaseUpload, stream.permit = port.BeginStreamingUpload(writer, request), h2server.NewIntakePermit(request.Context())
		}
		stream.hasCapacity.L, stream.meter.Account = &stream.mutex, bufferlimit.GetAccount(request.Context())
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), operationStreamKey{}, stream)))
	})
}

func (s *operationStream) serve(ctx context.Context, call *bidiStream) error {
	defer s.close()
	// Sending nothing sends the headers, which tells the caller that the stream is accepted.
	if err := call.Send(nil); err != nil {
		return err
	}
	// The end of the handler closes the HTTP/2 stream, which ends a Receive.
	go func() { s.stop(s.receiveOperations(getDeadline(ctx), call)) }()
	for draining := h2server.GetDrainSignal(ctx); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-draining:
			draining = nil
			defer time.AfterFunc(drainTimeout, func() { s.stop(newReconnectError("the server is draining")) }).Stop()
			if err := call.Send(new(responseMessage(mustMarshal(&wqkvv1.StreamResponse{Draining: true})))); err != nil {
				return err
			}
		case <-s.hasWork:
		}
		if err := s.sendResults(call); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func newReconnectError(cause string) error {
	return newError(connect.CodeUnavailable, "%s; an operation without a result may have been applied, so resend it unchanged on a new stream", cause)
}

// receiveOperations returns the error that ends the call.
func (s *operationStream) receiveOperations(callDeadline time.Time, call *bidiStream) error {
	idleTimer := time.AfterFunc(port.IdleTimeout, func() {
		s.stop(newReconnectError(fmt.Sprintf("the stream has had no complete message for %v", port.IdleTimeout)))
	})
	defer idleTimer.Stop()
	for {
		message, err := call.Receive()
		if connect.CodeOf(err) == connect.CodeResourceExhausted && !errors.Is(err, port.ErrUploadRefused) {
			// connect's code for a message past the limit invites a retry.
			return newError(connect.CodeInvalidArgument, "message is too large; the limit is %d bytes", MaxRequestBytes)
		} else if err != nil {
			return err
		}
		idleTimer.Reset(port.IdleTimeout)
		request := &message.otherFields
		if err := checkUnknownFields(request); err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
		deadline := callDeadline
		if timeout := request.Timeout.AsDuration(); request.Timeout != nil && timeout <= 0 {
			return newError(connect.CodeInvalidArgument, "timeout is %v, expected a positive duration", timeout)
		} else if timeout > 0 && (deadline.IsZero() || timeout < time.Until(deadline)) {
			deadline = time.Now().Add(timeout)
		}
		// The decoded message replaces the upload, which compression can make a thousand times smaller.
		if s.releaseUpload(); !s.reserveBytes(message.sizeBytes) {
			return connect.NewError(connect.CodeResourceExhausted, port.ErrUploadRefused)
		}
		err = s.startOperations(message.operations, deadline)
		if s.reserveBytes(-message.sizeBytes); err != nil {
			return err
		}
	}
}

// reserveBytes is Meter.Reserve until the stream is closed.
func (s *operationStream) reserveBytes(deltaBytes int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isClosed && s.meter.Reserve(deltaBytes)
}

// startOperations waits for the window. It fails only with endError.
func (s *operationStream) startOperations(operations [][]byte, deadline time.Time) error {
	defer s.permit.Release()
	for index, operation := range operations {
		if index%permitOperations == 0 {
			s.permit.Release()
		}
		shareBytes := operationOverheadBytes + len(operation)
		s.mutex.Lock()
		for s.usedBytes >= windowBytes && s.endError == nil {
			s.permit.Release()
			s.hasCapacity.Wait()
		}
		err := s.endError
		if shareBytes += s.estimatedResultBytes; err == nil {
			s.usedBytes += shareBytes
		}
		s.mutex.Unlock()
		if err != nil {
			return err
		}
		s.permit.Acquire()
		s.startOperation(operation, shareBytes, deadline)
	}
	return nil
}

// sendResults sends all unsent results. It returns endError once they were the last.
func (s *operationStream) sendResults(call *bidiStream) error {
	runtime.Gosched() // More results then share the message.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	responses := s.unsent
	s.unsent = nil
	for index := range responses {
		response := &responses[index]
		s.mutex.Unlock()
		err := call.Send(response.message)
		s.mutex.Lock()
		if err != nil {
			return err
		}
		s.usedBytes -= response.shareBytes
		s.meter.Add(-len(*response.message))
		s.hasCapacity.Signal()
		*response.message = (*response.message)[:0]
		responseMessages.Put(response.message)
		response.message = nil
	}
	if s.usedBytes > 0 {
		return nil
	}
	return s.endError
}

// stop starts no more operations. The first reason counts.
func (s *operationStream) stop(reason error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.endError == nil {
		s.endError = reason
	}
	s.hasCapacity.Signal()
	s.wakeSender()
}

func (s *operationStream) wakeSender() {
	select {
	case s.hasWork <- struct{}{}:
	default:
	}
}

func (s *operationStream) close() {
	s.stop(context.Canceled)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed, s.unsent = true, nil
	s.meter.Clear()
}
