package bench

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/command"
)

// rpcChannel makes unary calls to one endpoint.
type rpcChannel interface {
	// invoke returns a connect wire error exactly if the node answered with an error.
	invoke(ctx context.Context, procedure string, request, response proto.Message) error
	close() error
}

// rpcStore is a client with no knowledge of shards: one unary call per request, to each endpoint in turn.
type rpcStore struct {
	channels  []rpcChannel
	callCount atomic.Uint64
}

func (s *rpcStore) selectChannel() rpcChannel {
	return s.channels[s.callCount.Add(1)%uint64(len(s.channels))]
}

func (s *rpcStore) Submit(request *command.Command, deadline time.Time, done func(*command.Result)) {
	s.startCall(request, deadline, false, done)
}

// startCall takes isUnknown if an earlier attempt of request may have been applied.
func (s *rpcStore) startCall(request *command.Command, deadline time.Time, isUnknown bool, done func(*command.Result)) {
	go func() {
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		result := s.callWithFailover(ctx, request, isUnknown)
		done(&result)
	}()
}

// callWithFailover moves to the next endpoint when a connection fails, as a load balancer would.
// A write may then have been applied.
func (s *rpcStore) callWithFailover(ctx context.Context, request *command.Command, isUnknown bool) command.Result {
	firstIndex := s.callCount.Add(1)
	for attempt := uint64(1); ; attempt++ {
		result, err := callMethod(ctx, s.channels[(firstIndex+attempt)%uint64(len(s.channels))], request)
		if err == nil {
			return result
		}
		status, isRefusal := statusByCode[connect.CodeOf(err)]
		isRefusal = isRefusal && connect.IsWireError(err)
		isUnknown = isUnknown || !isRefusal && request.Kind.IsWrite()
		switch {
		case !connect.IsWireError(err) && ctx.Err() == nil && attempt < uint64(len(s.channels)):
			continue
		case isUnknown:
			status = command.StatusUnknown
		case !isRefusal:
			status = command.StatusUnavailable
		}
		return command.Result{Status: status, Message: strings.TrimPrefix(err.Error(), status.String()+": ")}
	}
}

func callMethod(ctx context.Context, channel rpcChannel, request *command.Command) (command.Result, error) {
	switch request.Kind {
	case command.Put:
		var response wqkvv1.PutResponse
		err := channel.invoke(ctx, wqkvv1connect.KVPutProcedure, buildPutRequest(request), &response)
		return buildWriteResult(response.Applied, response.Version, 0), err
	case command.Add:
		var response wqkvv1.AddResponse
		err := channel.invoke(ctx, wqkvv1connect.KVAddProcedure, buildAddRequest(request), &response)
		return buildWriteResult(response.Applied, response.Version, response.Balance), err
	default:
		var response wqkvv1.GetResponse
		err := channel.invoke(ctx, wqkvv1connect.KVGetProcedure, &wqkvv1.GetRequest{Key: string(request.Key)}, &response)
		return buildReadResult(response.Found, response.Value, response.Version), err
	}
}

func buildPutRequest(request *command.Command) *wqkvv1.PutRequest {
	return &wqkvv1.PutRequest{
		Key: string(request.Key), Value: request.Value, RequestId: request.RequestID.String(), ExpectedVersion: new(request.ExpectedVersion),
	}
}

func buildAddRequest(request *command.Command) *wqkvv1.AddRequest {
	return &wqkvv1.AddRequest{
		Key: string(request.Key), Delta: request.Delta, RequestId: request.RequestID.String(),
		MinBalance: new(request.MinBalance), MaxBalance: new(request.MaxBalance), Create: request.Create,
	}
}

func buildWriteResult(isApplied bool, version uint64, balance int64) command.Result {
	if !isApplied {
		return command.Result{Status: command.StatusRejected, Version: version}
	}
	return command.Result{Version: version, Balance: balance}
}

func buildReadResult(isFound bool, value []byte, version uint64) command.Result {
	if !isFound {
		return command.Result{Status: command.StatusNotFound}
	}
	return command.Result{Value: value, Version: version}
}

var statusByCode = map[connect.Code]command.Status{
	connect.CodeInvalidArgument:    command.StatusInvalid,
	connect.CodeUnauthenticated:    command.StatusDenied,
	connect.CodePermissionDenied:   command.StatusDenied,
	connect.CodeUnavailable:        command.StatusUnavailable,
	connect.CodeResourceExhausted:  command.StatusExhausted,
	connect.CodeFailedPrecondition: command.StatusExpired,
}

func (s *rpcStore) BatchGet(ctx context.Context, keys []string) ([]command.Result, error) {
	var response wqkvv1.BatchGetResponse
	err := s.selectChannel().invoke(ctx, wqkvv1connect.KVBatchGetProcedure, &wqkvv1.BatchGetRequest{Keys: keys}, &response)
	results := make([]command.Result, len(response.GetResults()))
	for index, result := range response.GetResults() {
		results[index] = buildReadResult(result.Found, result.Value, result.Version)
	}
	return results, err
}

func (s *rpcStore) Scan(ctx context.Context, prefix, cursor string, limit int) ([]command.ScanEntry, string, error) {
	var response wqkvv1.ScanResponse
	err := s.selectChannel().invoke(ctx, wqkvv1connect.KVScanProcedure, &wqkvv1.ScanRequest{Prefix: prefix, Cursor: cursor, Limit: uint32(limit)}, &response)
	entries := make([]command.ScanEntry, len(response.GetEntries()))
	for index, entry := range response.GetEntries() {
		entries[index] = command.ScanEntry{Key: []byte(entry.Key), Value: entry.Value, Version: entry.Version}
	}
	return entries, response.GetCursor(), err
}

func (s *rpcStore) Close() (err error) {
	for _, channel := range s.channels {
		err = errors.Join(err, channel.close())
	}
	return err
}
