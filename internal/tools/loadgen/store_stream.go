package loadgen

import (
	"context"
	"crypto/tls"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/rpcclient"
)

const (
	// A message stays within the server's limits of 10,000 operations and 1 MiB.
	maxMessageOperations = 1000
	maxMessageValueBytes = 256 << 10
	// overdueMargin is how long after an operation's deadline its stream counts as broken.
	overdueMargin = 500 * time.Millisecond
)

// streamStore sends operations over wqkv.v1.KVStream, to each open stream in turn. The embedded store serves the other methods.
type streamStore struct {
	*rpcStore
	streams []*operationStream
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// operationStream is one stream at a time on a channel.
type operationStream struct {
	isOpen  atomic.Bool
	hasWork chan struct{}

	mutex   sync.Mutex
	lastID  uint64
	unsent  []*wqkvv1.StreamOperation
	pending map[uint64]pendingOperation
	// latestDeadline is that of the unsent operations.
	latestDeadline time.Time
}

type pendingOperation struct {
	request  *command.Command
	deadline time.Time
	done     func(*command.Result)
}

// NewStreamStore returns a Store that uses streaming gRPC, and avoids the endpoints that are not ready. Endpoints are URLs.
func NewStreamStore(endpoints []string, tlsConfig *tls.Config) Store {
	ctx, cancel := context.WithCancel(context.Background())
	s := &streamStore{rpcStore: &rpcStore{}, cancel: cancel}
	for index := range len(endpoints) * grpcConnectionsPerEndpoint {
		channel := rpcclient.NewGRPCChannel(endpoints[index%len(endpoints):][:1], tlsConfig, true)
		stream := &operationStream{hasWork: make(chan struct{}, 1), pending: map[uint64]pendingOperation{}}
		s.channels, s.streams = append(s.channels, channel), append(s.streams, stream)
		s.workers.Go(func() {
			for isRunning := channel.GetConnection() != nil; isRunning; isRunning = timeutil.Sleep(ctx, retryDelay) {
				stream.run(ctx, channel.GetConnection())
				s.resendPending(stream)
			}
		})
	}
	return s
}

// Submit makes a unary call while no stream is open.
func (s *streamStore) Submit(request *command.Command, deadline time.Time, done func(*command.Result)) {
	for range s.streams {
		if s.streams[s.callCount.Add(1)%uint64(len(s.streams))].enqueue(request, deadline, done) {
			return
		}
	}
	s.rpcStore.Submit(request, deadline, done)
}

func (s *streamStore) Close() error {
	s.cancel()
	s.workers.Wait()
	return s.rpcStore.Close()
}

// enqueue reports whether the stream is open.
func (s *operationStream) enqueue(request *command.Command, deadline time.Time, done func(*command.Result)) bool {
	if !s.isOpen.Load() {
		return false
	}
	operation := rpcclient.BuildOperation(request)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isOpen.Load() {
		return false
	}
	s.lastID++
	operation.Id, s.pending[s.lastID] = s.lastID, pendingOperation{request, deadline, done}
	if deadline.After(s.latestDeadline) {
		s.latestDeadline = deadline
	}
	if s.unsent = append(s.unsent, operation); len(s.unsent) == 1 {
		select {
		case s.hasWork <- struct{}{}:
		default:
		}
	}
	return true
}

// run opens a stream and returns when it has ended. The resends report a lasting error.
func (s *operationStream) run(ctx context.Context, connection *grpc.ClientConn) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, wqkvv1connect.KVStreamExecuteProcedure, grpc.WaitForReady(true))
	if err != nil {
		return
	}
	s.isOpen.Store(true)
	sendCtx, stopSending := context.WithCancel(ctx)
	defer stopSending()
	workers.Go(func() { s.sendOperations(sendCtx, call) })
	workers.Go(func() {
		defer cancel()
		for timeutil.Sleep(ctx, overdueMargin) && !s.isOverdue() {
			continue
		}
	})
	var finished []pendingOperation
	for {
		var response wqkvv1.StreamResponse
		if err := call.RecvMsg(&response); err != nil {
			return
		}
		if response.Draining {
			s.isOpen.Store(false)
			stopSending() // The server ends the stream after the results.
		}
		finished = finished[:0]
		s.mutex.Lock()
		for _, result := range response.Results {
			if sendCtx.Err() != nil && codes.Code(result.GetError().GetCode()) == codes.Unavailable {
				continue // resendPending takes what a draining server refuses.
			}
			response.Results[len(finished)] = result
			finished = append(finished, s.pending[result.Id])
			delete(s.pending, result.Id)
		}
		s.mutex.Unlock()
		for index, operation := range finished {
			operation.done(new(rpcclient.ConvertResult(response.Results[index])))
		}
	}
}

// sendOperations ends with the stream, or closes the caller's side when ctx ends.
func (s *operationStream) sendOperations(ctx context.Context, call grpc.ClientStream) {
	for {
		select {
		case <-ctx.Done():
			_ = call.CloseSend() // It always returns nil.
			return
		case <-s.hasWork:
		}
		runtime.Gosched() // More operations then share the message.
		s.mutex.Lock()
		operations, timeout := s.unsent, durationpb.New(max(time.Until(s.latestDeadline), time.Millisecond))
		s.unsent, s.latestDeadline = nil, time.Time{}
		s.mutex.Unlock()
		for len(operations) > 0 {
			count := 0
			for valueBytes := 0; count < min(len(operations), maxMessageOperations) && valueBytes < maxMessageValueBytes; count++ {
				valueBytes += len(operations[count].GetPut().GetValue())
			}
			if call.SendMsg(&wqkvv1.StreamRequest{Operations: operations[:count], Timeout: timeout}) != nil {
				return
			}
			operations = operations[count:]
		}
	}
}

func (s *operationStream) isOverdue() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limit := time.Now().Add(-overdueMargin)
	for _, operation := range s.pending {
		if operation.deadline.Before(limit) {
			return true
		}
	}
	return false
}

// resendPending closes the stream, and makes a unary call for each of its operations that has no result.
func (s *streamStore) resendPending(stream *operationStream) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.isOpen.Store(false)
	for _, operation := range stream.pending {
		s.startCall(operation.request, operation.deadline, operation.request.Kind.IsWrite(), operation.done)
	}
	clear(stream.pending)
	stream.unsent = nil
}
