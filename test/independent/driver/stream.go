package driver

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/durationpb"

	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
)

const (
	streamOperationTimeout  = 1500 * time.Millisecond
	maxOperationsPerMessage = 1000 // Keeps a message below 1 MiB.
)

// Stream multiplexes concurrent requests on one KVStream call, and opens another when it ends.
type Stream struct {
	operations chan *api.StreamOperation

	mutex   sync.Mutex
	lastID  uint64
	waiters map[uint64]chan record.Response
}

// NewStream returns a driver that runs until ctx ends.
func NewStream(ctx context.Context, conn Connection) *Stream {
	s := &Stream{operations: make(chan *api.StreamOperation), waiters: map[uint64]chan record.Response{}}
	go func() {
		for ctx.Err() == nil {
			failure := newConnectionError(s.runCall(ctx, conn))
			s.mutex.Lock()
			for id := range s.waiters {
				s.completeLocked(id, failure)
			}
			s.mutex.Unlock()
			time.Sleep(50 * time.Millisecond)
		}
	}()
	return s
}

func (s *Stream) runCall(ctx context.Context, conn Connection) error {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, ClusterIDHeader, conn.clusterID))
	defer cancel()
	call, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/wqkv.v1.KVStream/Execute")
	if err != nil {
		return err
	}
	go s.sendOperations(ctx, call)
	for {
		var message api.StreamResponse
		if err := call.RecvMsg(&message); err != nil {
			return err
		}
		s.mutex.Lock()
		for _, result := range message.Results {
			s.completeLocked(result.Id, convertStreamResult(result))
		}
		s.mutex.Unlock()
	}
}

func (s *Stream) sendOperations(ctx context.Context, call grpc.ClientStream) {
	for {
		message := &api.StreamRequest{Timeout: durationpb.New(streamOperationTimeout)}
		select {
		case operation := <-s.operations:
			message.Operations = append(message.Operations, operation)
		case <-ctx.Done():
			return
		}
		for isReady := true; isReady && len(message.Operations) < maxOperationsPerMessage; {
			select {
			case operation := <-s.operations:
				message.Operations = append(message.Operations, operation)
			default:
				isReady = false
			}
		}
		if call.SendMsg(message) != nil {
			return
		}
	}
}

func convertStreamResult(result *api.StreamResult) record.Response {
	if failure := result.GetError(); failure != nil {
		return record.Response{Code: formatCode(failure.Code), Message: failure.Message, IsFromStore: true}
	}
	message := result.ProtoReflect()
	field := message.WhichOneof(message.Descriptor().Oneofs().ByName("outcome"))
	if field == nil {
		return newMalformedResponse([]byte(result.String()))
	}
	return convertMessage(message.Get(field).Message())
}

func (s *Stream) completeLocked(id uint64, response record.Response) {
	if waiter, found := s.waiters[id]; found {
		waiter <- response
		delete(s.waiters, id)
	}
}

// Send implements Driver.
func (s *Stream) Send(ctx context.Context, r record.Request) record.Response {
	waiter := make(chan record.Response, 1)
	s.mutex.Lock()
	s.lastID++
	operation := &api.StreamOperation{Id: s.lastID}
	s.waiters[operation.Id] = waiter
	s.mutex.Unlock()

	request, _ := buildMessages(r)
	setMethodField(operation, request)
	for queue := s.operations; ; {
		select {
		case queue <- operation:
			queue = nil
		case response := <-waiter:
			return response
		case <-ctx.Done():
			return newConnectionError(ctx.Err())
		}
	}
}
