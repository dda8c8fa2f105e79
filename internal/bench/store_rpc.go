package bench

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/command"
)

const (
	// Without a low limit, net/http dials a connection for each call of the first burst.
	grpcConnectionsPerEndpoint = 2
	jsonConnectionsPerEndpoint = 1024
)

// rpcStore is a client with no knowledge of shards: one unary call per request, to each endpoint in turn.
type rpcStore struct {
	transport *http.Transport
	clients   []wqkvv1connect.KVClient
	callCount atomic.Uint64
}

// NewGRPCStore returns a Store that uses gRPC. Endpoints are URLs.
func NewGRPCStore(endpoints []string, tlsConfig *tls.Config) Store {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return newRPCStore(endpoints, tlsConfig, protocols, grpcConnectionsPerEndpoint, connect.WithGRPC())
}

// NewJSONStore returns a Store that uses JSON over HTTP/1.1. Endpoints are URLs.
func NewJSONStore(endpoints []string, tlsConfig *tls.Config) Store {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return newRPCStore(endpoints, tlsConfig, protocols, jsonConnectionsPerEndpoint, connect.WithProtoJSON())
}

func newRPCStore(endpoints []string, tlsConfig *tls.Config, protocols http.Protocols, maxConnections int, encoding connect.ClientOption) *rpcStore {
	s := &rpcStore{transport: &http.Transport{
		Protocols: &protocols, TLSClientConfig: tlsConfig.Clone(), DisableCompression: true,
		MaxIdleConnsPerHost: maxConnections, MaxConnsPerHost: maxConnections,
	}}
	// connect asks for gzip by default, unlike other gRPC clients.
	disableGzip := connect.WithAcceptCompression("gzip", nil, nil)
	for _, endpoint := range endpoints {
		s.clients = append(s.clients, wqkvv1connect.NewKVClient(&http.Client{Transport: s.transport}, endpoint, encoding, disableGzip))
	}
	return s
}

func (s *rpcStore) selectClient() wqkvv1connect.KVClient {
	return s.clients[s.callCount.Add(1)%uint64(len(s.clients))]
}

func (s *rpcStore) Submit(request *command.Command, deadline time.Time, done func(*command.Result)) {
	go func() {
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		result := s.callWithFailover(ctx, request)
		done(&result)
	}()
}

// callWithFailover moves to the next endpoint when a connection fails, as a load balancer would.
// connect reports that as unavailable, although a write may have been applied.
func (s *rpcStore) callWithFailover(ctx context.Context, request *command.Command) command.Result {
	firstIndex, isUnknown := s.callCount.Add(1), false
	for attempt := uint64(1); ; attempt++ {
		result, err := callMethod(ctx, s.clients[(firstIndex+attempt)%uint64(len(s.clients))], request)
		if err == nil {
			return result
		}
		status, isRefusal := statusByCode[connect.CodeOf(err)]
		isRefusal = isRefusal && connect.IsWireError(err)
		isUnknown = isUnknown || !isRefusal && request.Kind.IsWrite()
		switch {
		case !connect.IsWireError(err) && ctx.Err() == nil && attempt < uint64(len(s.clients)):
			continue
		case isUnknown:
			status = command.StatusUnknown
		case !isRefusal:
			status = command.StatusUnavailable
		}
		return command.Result{Status: status, Message: err.Error()}
	}
}

func callMethod(ctx context.Context, client wqkvv1connect.KVClient, request *command.Command) (command.Result, error) {
	key := string(request.Key)
	switch request.Kind {
	case command.Put:
		response, err := callUnary(ctx, client.Put, &wqkvv1.PutRequest{
			Key: key, Value: request.Value, RequestId: request.RequestID.String(), ExpectedVersion: new(request.ExpectedVersion),
		})
		return buildWriteResult(response.GetApplied(), response.GetVersion(), 0), err
	case command.Add:
		response, err := callUnary(ctx, client.Add, &wqkvv1.AddRequest{
			Key: key, Delta: request.Delta, RequestId: request.RequestID.String(),
			MinBalance: new(request.MinBalance), MaxBalance: new(request.MaxBalance), Create: request.Create,
		})
		return buildWriteResult(response.GetApplied(), response.GetVersion(), response.GetBalance()), err
	default:
		response, err := callUnary(ctx, client.Get, &wqkvv1.GetRequest{Key: key})
		return buildReadResult(response.GetFound(), response.GetValue(), response.GetVersion()), err
	}
}

// callUnary returns a nil message with an error; protobuf getters accept it.
func callUnary[Request, Response any](ctx context.Context, method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request) (*Response, error) {
	response, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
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
	response, err := callUnary(ctx, s.selectClient().BatchGet, &wqkvv1.BatchGetRequest{Keys: keys})
	results := make([]command.Result, len(response.GetResults()))
	for index, result := range response.GetResults() {
		results[index] = buildReadResult(result.Found, result.Value, result.Version)
	}
	return results, err
}

func (s *rpcStore) Scan(ctx context.Context, prefix, cursor string, limit int) ([]command.ScanEntry, string, error) {
	response, err := callUnary(ctx, s.selectClient().Scan, &wqkvv1.ScanRequest{Prefix: prefix, Cursor: cursor, Limit: uint32(limit)})
	entries := make([]command.ScanEntry, len(response.GetEntries()))
	for index, entry := range response.GetEntries() {
		entries[index] = command.ScanEntry{Key: []byte(entry.Key), Value: entry.Value, Version: entry.Version}
	}
	return entries, response.GetCursor(), err
}

func (s *rpcStore) Close() error {
	s.transport.CloseIdleConnections()
	return nil
}
