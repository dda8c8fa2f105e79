package loadgen

import (
	"context"
	"crypto/tls"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/rpcclient"
)

// rpcStore is a client with no knowledge of shards: one unary call per request, to each endpoint in turn.
type rpcStore struct {
	channels  []rpcclient.Channel
	callCount atomic.Uint64
}

// grpcConnectionsPerEndpoint equals the number of connections in the etcd comparison.
const grpcConnectionsPerEndpoint = 2

// NewGRPCStore returns a Store that makes unary gRPC calls to each endpoint in turn. Endpoints are URLs.
func NewGRPCStore(endpoints []string, tlsConfig *tls.Config) Store {
	s := &rpcStore{}
	for index := range len(endpoints) * grpcConnectionsPerEndpoint {
		s.channels = append(s.channels, rpcclient.NewGRPCChannel(endpoints[index%len(endpoints):][:1], tlsConfig, false))
	}
	return s
}

// NewHealthCheckedGRPCStore is NewGRPCStore that leaves the choice of the endpoint to grpc-go and its health checks.
func NewHealthCheckedGRPCStore(endpoints []string, tlsConfig *tls.Config) Store {
	s := &rpcStore{}
	for range grpcConnectionsPerEndpoint {
		s.channels = append(s.channels, rpcclient.NewGRPCChannel(endpoints, tlsConfig, true))
	}
	return s
}

// NewJSONStore returns a Store that uses JSON over HTTP/1.1. Endpoints are URLs.
func NewJSONStore(endpoints []string, tlsConfig *tls.Config) Store {
	s := &rpcStore{}
	for _, endpoint := range endpoints {
		s.channels = append(s.channels, rpcclient.NewJSONChannel(endpoint, tlsConfig))
	}
	return s
}

func (s *rpcStore) selectChannel() rpcclient.Channel {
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
		result, err := rpcclient.Call(ctx, s.channels[(firstIndex+attempt)%uint64(len(s.channels))], request)
		if err == nil {
			return result
		}
		status, isRefusal := rpcclient.FindRefusalStatus(connect.CodeOf(err))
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

func (s *rpcStore) BatchGet(ctx context.Context, keys []string) ([]command.Result, error) {
	return rpcclient.BatchGet(ctx, s.selectChannel(), keys)
}

func (s *rpcStore) Scan(ctx context.Context, prefix, cursor string, limit int) ([]command.ScanEntry, string, error) {
	return rpcclient.Scan(ctx, s.selectChannel(), prefix, cursor, limit)
}

func (s *rpcStore) Close() (err error) {
	for _, channel := range s.channels {
		err = errors.Join(err, channel.Close())
	}
	return err
}
