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
	return newRPCStore(endpoints, tlsConfig, protocols, connect.WithGRPC())
}

// NewJSONStore returns a Store that uses JSON over HTTP/1.1. Endpoints are URLs.
func NewJSONStore(endpoints []string, tlsConfig *tls.Config) Store {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return newRPCStore(endpoints, tlsConfig, protocols, connect.WithProtoJSON())
}

func newRPCStore(endpoints []string, tlsConfig *tls.Config, protocols http.Protocols, encoding connect.ClientOption) *rpcStore {
	const maxConnectionsPerEndpoint = 1024
	s := &rpcStore{transport: &http.Transport{
		Protocols: &protocols, TLSClientConfig: tlsConfig.Clone(), DisableCompression: true,
		MaxIdleConnsPerHost: maxConnectionsPerEndpoint, MaxConnsPerHost: maxConnectionsPerEndpoint,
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
		result, err := s.callMethod(ctx, request)
		if err != nil {
			result = command.Result{Status: classifyRPCError(err, request.Kind), Message: err.Error()}
		}
		done(&result)
	}()
}

func (s *rpcStore) callMethod(ctx context.Context, request *command.Command) (command.Result, error) {
	key := string(request.Key)
	switch request.Kind {
	case command.Put:
		response, err := callUnary(ctx, s.selectClient().Put, &wqkvv1.PutRequest{
			Key: key, Value: request.Value, RequestId: request.RequestID.String(), ExpectedVersion: new(request.ExpectedVersion),
		})
		return buildWriteResult(response.GetApplied(), response.GetVersion(), 0), err
	case command.Add:
		response, err := callUnary(ctx, s.selectClient().Add, &wqkvv1.AddRequest{
			Key: key, Delta: request.Delta, RequestId: request.RequestID.String(),
			MinBalance: new(request.MinBalance), MaxBalance: new(request.MaxBalance), Create: request.Create,
		})
		return buildWriteResult(response.GetApplied(), response.GetVersion(), response.GetBalance()), err
	default:
		response, err := callUnary(ctx, s.selectClient().Get, &wqkvv1.GetRequest{Key: key})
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

// classifyRPCError trusts only a code that the server sent: connect also reports a broken connection as unavailable.
func classifyRPCError(err error, kind command.Kind) command.Status {
	if status, found := statusByCode[connect.CodeOf(err)]; found && connect.IsWireError(err) {
		return status
	}
	if kind.IsRead() {
		return command.StatusUnavailable
	}
	return command.StatusUnknown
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
