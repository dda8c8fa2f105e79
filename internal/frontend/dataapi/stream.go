package dataapi

// A stream has one goroutine that receives and starts operations, the handler's, which sends results, and one while it has a backlog. Invariants:
//   - An operation takes a share of the streamWindow from its start until its result is sent. While the
//     window lets nothing be received, HTTP/2 flow control stops the caller.
//   - The size of a result is not known at the start, so the window uses an estimate, and the connection's
//     account bounds the unsent results. A large one that does not fit becomes an error.
//   - Once endError is set no message is accepted, and the call ends only after all results of those that were.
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

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/bufferlimit"
	"bunting.example/wqkv/internal/frontend/h2server"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/network/security"
)

const (
	// maxStreamResponseBytes is well below the 4 MiB that gRPC libraries accept by default.
	maxStreamResponseBytes = 256 << 10
	// permitOperations take about as long to start as a full read of unary calls.
	permitOperations = 512
	// A turn ends after permitWork, in which an operation that is refused without decoding counts as 1.
	// A late stream thus gets as much CPU time as one that starts its operations, and can catch up.
	messageWork  = 4
	decodingWork = 7
	permitWork   = permitOperations * (1 + decodingWork)
	// A message of over permitBytes ends a turn too.
	permitBytes = 16 << 10
	// drainTimeout is how long a draining stream executes new messages, so a caller that ignores the request stays this long on a slow node.
	drainTimeout = 500 * time.Millisecond
	// closeTimeout is the time for a caller to read the results before the request and close its side. It is below a node's shutdown timeout.
	closeTimeout = 4 * time.Second
)

type bidiStream = connect.BidiStream[requestMessage, responseMessage]

// unsentResponse has the sum of its results' shares of the window. The meter is charged the message's size.
type unsentResponse struct {
	message                 *responseMessage
	shareBytes, resultCount int
}

var responseMessages = sync.Pool{New: func() any { return new(responseMessage) }}

type operationStream struct {
	service *Service
	caller  caller
	// canWrite is the caller's role; the route requires only that of a read.
	canWrite bool
	// releaseUpload tells the port that the messages read so far use no more memory.
	releaseUpload func()
	body          port.MessageReader
	hasWork       chan struct{}
	hasFreeShares chan struct{}
	// The receiving goroutine owns receiver, and the current one of the backlog owns resumer.
	receiver, resumer operationStarter

	mutex       sync.Mutex
	hasCapacity sync.Cond
	window      *streamWindow
	// unfinishedCount counts the operations of the accepted messages whose result has not been sent.
	unfinishedCount int
	unsent          []unsentResponse
	meter           bufferlimit.Meter
	// messageBytes is the charge for the current message, less that of its queued operations.
	messageBytes     int
	isServingBacklog bool
	backlogCheckedAt time.Time
	// drainDeadline is zero before a drain. lastResultAt is when the result of a started operation was last sent.
	drainDeadline, lastResultAt time.Time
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
			service: s, caller: s.identifyCaller(request), canWrite: s.config.IsAllowed(request, security.RoleWrite),
			hasWork: make(chan struct{}, 1), hasFreeShares: make(chan struct{}, 1), window: newStreamWindow(),
		}
		if request.ProtoMajor == 2 { // connect refuses the others.
			stream.releaseUpload = port.BeginStreamingUpload(writer, request)
		}
		stream.hasCapacity.L, stream.meter.Account = &stream.mutex, bufferlimit.GetAccount(request.Context())
		request = request.WithContext(context.WithValue(request.Context(), operationStreamKey{}, stream))
		stream.body.ReadCloser, request.Body = request.Body, &stream.body
		handler.ServeHTTP(writer, request)
	})
}

func (s *operationStream) serve(ctx context.Context, call *bidiStream) error {
	defer s.close()
	s.receiver = operationStarter{stream: s, permit: h2server.GetReaderPermit(ctx)}
	s.resumer = operationStarter{stream: s, permit: h2server.NewIntakePermit(ctx)}
	// Sending nothing sends the headers, which tells the caller that the stream is accepted.
	if err := call.Send(nil); err != nil {
		return err
	}
	// The end of the handler closes the HTTP/2 stream, which ends a Receive.
	go func() { s.stop(s.receiveOperations(ctx, call)) }()
	var drainTicks <-chan time.Time
	for draining := h2server.GetDrainSignal(ctx); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-drainTicks:
			if s.isCloseOverdue() {
				s.stop(newReconnectError("the server is draining"))
			}
		case <-draining:
			draining, drainTicks = nil, time.Tick(drainTimeout/10)
			s.mutex.Lock()
			s.drainDeadline = time.Now().Add(drainTimeout)
			s.mutex.Unlock()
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

func (s *operationStream) receiveMessage(call *bidiStream) (*requestMessage, error) {
	if s.body.Prefetch(MaxRequestBytes) {
		if message, err := call.Receive(); connect.CodeOf(err) != connect.CodeResourceExhausted || errors.Is(err, port.ErrUploadRefused) {
			return message, err
		}
	}
	// connect's code for a message past the limit invites a retry.
	return nil, newError(connect.CodeInvalidArgument, "message is too large; the limit is %d bytes", MaxRequestBytes)
}

// receiveOperations returns the error that ends the call.
func (s *operationStream) receiveOperations(ctx context.Context, call *bidiStream) error {
	idleTimer := time.AfterFunc(port.IdleTimeout, func() {
		s.stop(newReconnectError(fmt.Sprintf("the stream has had no complete message for %v", port.IdleTimeout)))
	})
	defer idleTimer.Stop()
	defer s.receiver.permit.Release()
	for {
		message, err := s.receiveMessage(call)
		if err != nil {
			return err
		}
		idleTimer.Reset(port.IdleTimeout)
		request := &message.otherFields
		if err := checkUnknownFields(request); err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
		timing := &messageTiming{arrivedAt: time.Now(), timeout: request.Timeout.AsDuration()}
		var receivedAt time.Time
		receivedAt, timing.lateness = h2server.ClassifyMessage(ctx, timing.timeout, timing.arrivedAt)
		deadline := getDeadline(ctx)
		if request.Timeout != nil && timing.timeout <= 0 {
			return newError(connect.CodeInvalidArgument, "timeout is %v, expected a positive duration", timing.timeout)
		} else if timing.timeout > 0 && (deadline.IsZero() || timing.timeout < deadline.Sub(receivedAt)) {
			deadline = receivedAt.Add(timing.timeout)
		}
		timing.deadline = ComputeDeadline(timing.arrivedAt, deadline, s.service.config.Timeout)
		if timing.timeout > 0 {
			// A late server is as late with its results, so the wait must not shorten their margin.
			if earlier := ComputeDeadline(receivedAt, deadline, timing.timeout); earlier.Before(timing.deadline) {
				timing.deadline = earlier
			}
		}
		// The decoded message replaces the upload, which compression can make a thousand times smaller.
		if s.releaseUpload(); !s.setMessageBytes(message.sizeBytes) {
			return connect.NewError(connect.CodeResourceExhausted, port.ErrUploadRefused)
		}
		if s.acceptOperations(len(message.operations)) == nil {
			s.receiver.startOperations(message.operations, timing)
		}
		if s.setMessageBytes(0); message.sizeBytes > permitBytes {
			s.receiver.permit.Release()
		}
		if err := s.waitForCapacity(timing.timeout); err != nil {
			return err
		}
	}
}

// setMessageBytes returns false if the stream is closed or its account refuses an increase.
func (s *operationStream) setMessageBytes(sizeBytes int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed || !s.meter.Reserve(sizeBytes-s.messageBytes) {
		return false
	}
	s.messageBytes = sizeBytes
	return true
}

// acceptOperations makes the call last until count more results have been sent. It fails only with endError.
func (s *operationStream) acceptOperations(count int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.endError == nil {
		s.unfinishedCount += count
	}
	return s.endError
}

// waitForCapacity takes the timeout of the latest message. It fails only with endError.
func (s *operationStream) waitForCapacity(timeout time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.endError == nil && !s.window.canReceive(timeout, time.Now()) {
		s.receiver.permit.Release()
		s.hasCapacity.Wait()
	}
	return s.endError
}

// isCloseOverdue reports whether the caller of a draining stream has had closeTimeout to read the results of all started operations.
func (s *operationStream) isCloseOverdue() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Now().After(s.drainDeadline) && s.window.usedBytes == 0 && time.Since(s.lastResultAt) >= closeTimeout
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
		s.unfinishedCount -= response.resultCount
		if s.window.releaseResults(response.resultCount, response.shareBytes); response.shareBytes > 0 {
			s.lastResultAt = time.Now()
			sendSignal(s.hasFreeShares)
		}
		s.meter.Add(-len(*response.message))
		s.hasCapacity.Signal()
		*response.message = (*response.message)[:0]
		responseMessages.Put(response.message)
		response.message = nil
	}
	if s.unfinishedCount > 0 {
		return nil
	}
	return s.endError
}

// stop accepts no more messages. The first reason counts.
func (s *operationStream) stop(reason error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.endError == nil {
		s.endError = reason
	}
	s.hasCapacity.Signal()
	sendSignal(s.hasWork)
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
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
