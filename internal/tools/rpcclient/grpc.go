package rpcclient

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
	_ "google.golang.org/grpc/health" // The import enables healthCheckConfig.
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// GRPCChannel uses grpc-go, as etcd's client does.
type GRPCChannel struct {
	connection *grpc.ClientConn
	// setupError is the result of a malformed endpoint; every call reports it.
	setupError error
}

// healthCheckedConfig is the service config with which a stock client balances its calls over the ready servers.
const healthCheckedConfig = `{"loadBalancingConfig": [{"round_robin": {}}], "healthCheckConfig": {"serviceName": ""}}`

// NewGRPCChannel does no I/O. Endpoints are URLs. With checksHealth, calls go to the ready endpoints in turn.
func NewGRPCChannel(endpoints []string, tlsConfig *tls.Config, checksHealth bool) *GRPCChannel {
	serviceConfig := "{}"
	if checksHealth {
		serviceConfig = healthCheckedConfig
	}
	security, addresses := insecure.NewCredentials(), manual.NewBuilderWithScheme("endpoints")
	var state resolver.State
	for _, endpoint := range endpoints {
		scheme, address, _ := strings.Cut(endpoint, "://")
		if state.Addresses = append(state.Addresses, resolver.Address{Addr: address, ServerName: address}); scheme == "https" {
			security = credentials.NewTLS(tlsConfig)
		}
	}
	addresses.InitialState(state)
	reconnect := backoff.DefaultConfig
	reconnect.BaseDelay, reconnect.MaxDelay = 50*time.Millisecond, time.Second
	connection, err := grpc.NewClient("endpoints:///"+state.Addresses[0].Addr, grpc.WithResolvers(addresses),
		grpc.WithTransportCredentials(security), grpc.WithNoProxy(), grpc.WithDefaultServiceConfig(serviceConfig),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnect, MinConnectTimeout: 5 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	return &GRPCChannel{connection, err}
}

// Invoke implements Channel.
func (c *GRPCChannel) Invoke(ctx context.Context, procedure string, request, response proto.Message) error {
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

// GetConnection returns the connection, for streams. It is nil if an endpoint is malformed.
func (c *GRPCChannel) GetConnection() *grpc.ClientConn { return c.connection }

// Close implements Channel.
func (c *GRPCChannel) Close() error {
	if c.setupError != nil {
		return nil
	}
	return c.connection.Close()
}
