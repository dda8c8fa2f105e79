package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/devcluster"
)

const defaultClientTimeout = 10 * time.Second

// clientFlags are the connection settings of a client command. They are complete when its RunE starts.
type clientFlags struct {
	endpoints  []string // URLs
	timeout    time.Duration
	tlsConfig  *tls.Config // nil: no TLS
	httpClient *http.Client
	// clusterID is --cluster-id, or else that of the first admin call, so that a command stays with one cluster.
	clusterID atomic.Uint64
}

// addClientFlags adds the connection flags to command, and sets its PreRunE.
func addClientFlags(command *cobra.Command) *clientFlags {
	f := &clientFlags{}
	var files security.Files
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.StringSliceVar(&f.endpoints, "endpoints", nil, "`URLs` of one or more nodes (default: the local dev cluster)")
	flags.DurationVar(&f.timeout, "timeout", defaultClientTimeout, "timeout of each request")
	clusterID := flags.String("cluster-id", "", "refuse every cluster but the one with this `ID`, as 'wqkv status' shows it")
	addTLSFlags(flags, &files)
	command.Flags().AddFlagSet(flags)
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		if err := loadUnsetFlags(flags); err != nil {
			return err
		}
		parsedID, err := identity.ParseClusterID(*clusterID)
		if err != nil {
			return newUsageError("--cluster-id: %v", err)
		}
		f.clusterID.Store(uint64(parsedID))
		if f.timeout <= 0 {
			return newUsageError("--timeout is %v, expected a positive duration", f.timeout)
		}
		if len(f.endpoints) == 0 {
			if flags.Changed("endpoints") {
				return newUsageError("--endpoints is empty")
			}
			// Without a scheme the default also passes validation with TLS, as init needs.
			for _, endpoint := range devcluster.ListDefaultEndpoints() {
				f.endpoints = append(f.endpoints, strings.TrimPrefix(endpoint, "http://"))
			}
		}
		if f.tlsConfig, err = security.LoadClientConfig(files); err != nil {
			return err
		}
		f.httpClient = &http.Client{Transport: &http.Transport{
			DialContext: transport.DialHTTP, TLSClientConfig: f.tlsConfig, IdleConnTimeout: time.Minute,
			MaxIdleConnsPerHost: backup.MaxDownloadCount, // with fewer, concurrent reads of small shards would repeat their handshakes
		}}
		f.endpoints, err = f.normalizeEndpoints(f.endpoints)
		return err
	}
	return f
}

func (f *clientFlags) getScheme() string {
	if f.tlsConfig != nil {
		return "https"
	}
	return "http"
}

func (f *clientFlags) getClusterID() identity.ClusterID {
	return identity.ClusterID(f.clusterID.Load())
}

// normalizeEndpoints converts URLs and host:port addresses to URLs whose scheme matches the TLS flags.
func (f *clientFlags) normalizeEndpoints(endpoints []string) ([]string, error) {
	scheme := f.getScheme()
	urls := make([]string, len(endpoints))
	for index, endpoint := range endpoints {
		if !strings.Contains(endpoint, "://") {
			endpoint = scheme + "://" + endpoint
		}
		parsed, err := url.Parse(endpoint)
		if err != nil || parsed.Hostname() == "" || parsed.Port() == "" || strings.Trim(parsed.Path, "/") != "" {
			return nil, newUsageError("endpoint is %q, expected %s://HOST:PORT or HOST:PORT", endpoints[index], scheme)
		}
		if parsed.Scheme != scheme {
			return nil, newUsageError("endpoint is %q, expected https:// with --tls-ca, --tls-cert and --tls-key, and http:// without them", endpoint)
		}
		urls[index] = scheme + "://" + parsed.Host
	}
	return urls, nil
}

// buildClientConfig returns the settings of a data client.
func (f *clientFlags) buildClientConfig() client.Config {
	config := client.Config{Endpoints: f.endpoints, TLS: f.tlsConfig, Timeout: f.timeout}
	if id := f.getClusterID(); id != 0 {
		config.ClusterID = id.String()
	}
	return config
}

// openClient returns a data client, which the caller closes.
func (f *clientFlags) openClient(ctx context.Context) (*client.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	return client.New(ctx, f.buildClientConfig())
}

// buildAdminClient returns a client that only target answers.
func (f *clientFlags) buildAdminClient(target identity.Target) wqkvv1connect.AdminClient {
	return wqkvv1connect.NewAdminClient(f.buildHTTPClient(target))
}

func (f *clientFlags) buildHTTPClient(target identity.Target) (httpClient connect.HTTPClient, baseURL string) {
	return identity.HTTPClient{Target: target, Client: f.httpClient}, f.getScheme() + "://" + target.Address
}

// adminEndpoint is a node that has answered.
type adminEndpoint struct {
	wqkvv1connect.AdminClient
	// Source has no Map if the node served none.
	identity.Source
}

// openAdmin returns a fast one of endpoints in the cluster that they select.
func (f *clientFlags) openAdmin(ctx context.Context, endpoints []string) (*adminEndpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	addresses, err := f.parseNodeAddresses(endpoints)
	if err != nil {
		return nil, err
	}
	source, err := identity.DiscoverCluster(ctx, transport.Dialer{TLS: f.tlsConfig}, addresses, f.getClusterID())
	switch {
	case errors.Is(err, identity.ErrSeveralClusters):
		return nil, usageError{err}
	case errors.Is(err, identity.ErrUnconfirmedCluster):
		return nil, connect.NewError(connect.CodeUnavailable, err)
	case err != nil:
		return f.findAnsweringEndpoint(ctx, addresses)
	}
	f.clusterID.Store(source.Map.ClusterID)
	return &adminEndpoint{f.buildAdminClient(source.GetTarget()), source}, nil
}

// findAnsweringEndpoint is for endpoints that serve no map: they are empty, or the role may only read status.
// It returns the first that answers, and prefers a node that is in a cluster to an empty one.
func (f *clientFlags) findAnsweringEndpoint(ctx context.Context, addresses []string) (*adminEndpoint, error) {
	type endpointResult struct {
		admin         *adminEndpoint
		isInitialized bool
		err           error
	}
	results := make(chan endpointResult, len(addresses))
	for _, address := range addresses {
		go func() {
			admin := f.buildAdminClient(identity.Target{Identity: identity.Identity{ClusterID: f.getClusterID()}, Address: address})
			info, err := admin.GetNodeInfo(ctx, connect.NewRequest(&wqkvv1.GetNodeInfoRequest{}))
			results <- endpointResult{&adminEndpoint{admin, identity.Source{Address: address}}, err == nil && !clusterstatus.AwaitsAdmission(info.Msg), err}
		}()
	}
	var emptyNode *adminEndpoint
	var refusal, lastError error
	for range addresses {
		switch result := <-results; {
		case result.isInitialized:
			return result.admin, nil
		case result.err == nil:
			emptyNode = result.admin
		case connect.IsWireError(result.err):
			refusal = result.err
		default:
			lastError = errors.Unwrap(result.err)
		}
	}
	switch {
	case emptyNode != nil:
		return emptyNode, nil
	case refusal != nil:
		return nil, refusal
	}
	return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("none of %d endpoints answered; check --endpoints and the --tls flags, or start a local cluster with 'wqkv dev': %w", len(addresses), lastError))
}

// adminMethod is a method expression of the admin client, such as wqkvv1connect.AdminClient.ShowShard.
type adminMethod[Request, Response any] func(wqkvv1connect.AdminClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

// callAdmin calls method on the endpoint that answers first, or on another node if that one was removed.
func callAdmin[Request, Response any](ctx context.Context, flags *clientFlags, method adminMethod[Request, Response], request *Request) (*Response, error) {
	return callCurrentMember(ctx, &failoverClient{flags: flags}, method, request)
}

// callCurrentMember is callAdmin that leaves the node which it asked last in nodes.current.
func callCurrentMember[Request, Response any](ctx context.Context, nodes *failoverClient, method adminMethod[Request, Response], request *Request) (*Response, error) {
	for attemptCount := 1; ; attemptCount++ {
		if err := nodes.selectNode(ctx); err != nil {
			return nil, err
		}
		response, err := callEndpoint(ctx, nodes.flags, nodes.current, method, request)
		if err == nil || !strings.Contains(err.Error(), identity.RemovedNodeMessage) || attemptCount == maxFailoverAttempts {
			return response, err
		}
		nodes.skipCurrentNode()
	}
}

func callEndpoint[Request, Response any](ctx context.Context, flags *clientFlags, admin *adminEndpoint, method adminMethod[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, flags.timeout)
	defer cancel()
	response, err := method(admin, ctx, connect.NewRequest(request))
	if connect.CodeOf(err) == connect.CodeUnimplemented && !connect.IsWireError(err) {
		return nil, connect.NewError(connect.CodeUnimplemented, fmt.Errorf("the node at %s runs the previous release, which lacks this command; "+
			"restart it with this release, or pass only upgraded nodes in --endpoints", admin.Address))
	}
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func (f *clientFlags) getClusterStatus(ctx context.Context) (*wqkvv1.ClusterStatus, error) {
	return f.fetchStatusWithReadyFallback(ctx, &wqkvv1.GetClusterStatusRequest{})
}
