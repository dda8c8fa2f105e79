package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// grpcConnectionsPerEndpoint equals the number of connections in the etcd comparison.
const grpcConnectionsPerEndpoint = 2

// grpcChannel uses grpc-go, as etcd's client does.
type grpcChannel struct {
	connection *grpc.ClientConn
	// setupError is the result of a malformed endpoint; every call reports it.
	setupError error
}

// NewGRPCStore returns a Store that uses gRPC. Endpoints are URLs.
func NewGRPCStore(endpoints []string, tlsConfig *tls.Config) Store {
	reconnect := backoff.DefaultConfig
	reconnect.BaseDelay, reconnect.MaxDelay = 50*time.Millisecond, time.Second
	s := &rpcStore{}
	for index := range len(endpoints) * grpcConnectionsPerEndpoint {
		scheme, address, _ := strings.Cut(endpoints[index%len(endpoints)], "://")
		security := insecure.NewCredentials()
		if scheme == "https" {
			security = credentials.NewTLS(tlsConfig)
		}
		connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(security), grpc.WithNoProxy(),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnect, MinConnectTimeout: 5 * time.Second}),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
		s.channels = append(s.channels, &grpcChannel{connection, err})
	}
	return s
}

func (c *grpcChannel) invoke(ctx context.Context, procedure string, request, response proto.Message) error {
	if c.setupError != nil {
		return c.setupError
	}
	var trailer metadata.MD
	err := c.connection.Invoke(ctx, procedure, request, response, grpc.Trailer(&trailer))
	if err == nil {
		return nil
	}
	// grpc-go also produces these codes itself. A node's answer then differs by its trailer.
	failure := status.Convert(err)
	switch failure.Code() {
	case codes.Unavailable, codes.ResourceExhausted, codes.DeadlineExceeded, codes.Canceled, codes.Internal:
		if len(trailer) == 0 {
			return err
		}
	default:
	}
	return connect.NewWireError(connect.Code(failure.Code()), errors.New(failure.Message()))
}

func (c *grpcChannel) close() error {
	if c.setupError != nil {
		return nil
	}
	return c.connection.Close()
}
