package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/node"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/transport"
)

const (
	// queryTimeout covers a TLS handshake and a call to a node that answers in 800 ms.
	queryTimeout = 2 * time.Second
	// actionTimeout bounds a call that changes another node or waits for its disk.
	actionTimeout = 30 * time.Second
	// retryInterval separates attempts while a shard has no leader or is busy.
	retryInterval         = 20 * time.Millisecond
	maxConcurrentCalls    = 256
	maxAdminResponseBytes = 64 << 20
	maxReportedErrors     = 10
)

// newAdminClient returns a client whose connections close soon after use, so that a
// status query does not leave a node connected to the whole cluster. It uses no proxy.
func newAdminClient(tlsConfig *tls.Config) *http.Client {
	return &http.Client{
		Transport: &http.Transport{
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				return transport.DialAddress(ctx, new(net.Dialer), address)
			},
			TLSClientConfig:     tlsConfig,
			TLSHandshakeTimeout: actionTimeout,
			IdleConnTimeout:     15 * time.Second,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// buildClient returns an Admin client that only target answers.
func (s *server) buildClient(target identity.Target) wqkvv1connect.AdminClient {
	httpClient, baseURL := s.buildHTTPClient(target)
	return wqkvv1connect.NewAdminClient(httpClient, baseURL, connect.WithReadMaxBytes(maxAdminResponseBytes))
}

func (s *server) buildHTTPClient(target identity.Target) (httpClient connect.HTTPClient, baseURL string) {
	scheme := "http://"
	if s.config.TLS.IsSet() {
		scheme = "https://"
	}
	return identity.HTTPClient{Target: target, Client: s.adminClient}, scheme + target.Address
}

func (s *server) getMap() (*placement.Map, error) {
	if clusterMap := s.node.ClusterMap(); clusterMap != nil {
		return clusterMap, nil
	}
	return nil, connect.NewError(connect.CodeUnavailable, node.ErrNotInitialized)
}

// findNode returns the node called name, unless it is unknown or removed.
func findNode(clusterMap *placement.Map, name string) (*placement.Node, error) {
	if found := clusterMap.FindNodeByName(name); found != nil && found.State != placement.Removed {
		return found, nil
	}
	return nil, newError(connect.CodeInvalidArgument, "node %.128q is not in the cluster", name)
}

func listCurrentNodes(clusterMap *placement.Map) []placement.Node {
	return slices.DeleteFunc(slices.Clone(clusterMap.Nodes), func(node placement.Node) bool { return node.State == placement.Removed })
}

// unaryMethod is a method expression of AdminClient.
type unaryMethod[Request, Response any] func(wqkvv1connect.AdminClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

// forwardedHeader marks a forwarded request. If an address has passed to another
// node, that node refuses the request instead of forwarding it in a loop.
const forwardedHeader = "Wqkv-Forwarded"

func (s *server) isLocal(name string) bool { return name == "" || name == s.config.Name }

// forwardRequest passes request to the node called name.
func forwardRequest[Request, Response any](ctx context.Context, s *server, name string, method unaryMethod[Request, Response], request *connect.Request[Request]) (*connect.Response[Response], error) {
	if request.Header().Get(forwardedHeader) != "" {
		return nil, newError(connect.CodeUnavailable, "the address of node %.128q is served by node %q", name, s.config.Name)
	}
	clusterMap, err := s.getMap()
	if err != nil {
		return nil, err
	}
	target, err := findNode(clusterMap, name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	forwarded := connect.NewRequest(request.Msg)
	forwarded.Header().Set(forwardedHeader, s.config.Name)
	if value := request.Header().Get(replicasCheckedHeader); value != "" {
		forwarded.Header().Set(replicasCheckedHeader, value)
	}
	response, err := method(s.buildClient(identity.NewTarget(clusterMap, s.node.ApplyAddressHint(target))), ctx, forwarded)
	if err != nil {
		return nil, annotateError(err, "node "+name)
	}
	return connect.NewResponse(response.Msg), nil
}

// annotateError prefixes the message of err and keeps its code.
func annotateError(err error, prefix string) *connect.Error {
	if classified, isClassified := errors.AsType[*connect.Error](err); isClassified {
		return newError(classified.Code(), "%s: %w", prefix, cmp.Or(classified.Unwrap(), errors.New("")))
	}
	return newError(connect.CodeUnavailable, "%s: %w", prefix, err)
}

// callEach runs call for every target with bounded concurrency and a timeout per call.
// Results and errors are indexed like targets.
func callEach[Target, Result any](ctx context.Context, targets []Target, timeout time.Duration, call func(context.Context, Target) (Result, error)) ([]Result, []error) {
	results, callErrors := make([]Result, len(targets)), make([]error, len(targets))
	var group errgroup.Group
	group.SetLimit(maxConcurrentCalls)
	for index, target := range targets {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			results[index], callErrors[index] = call(ctx, target)
			return nil
		})
	}
	_ = group.Wait() // The goroutines return no error.
	return results, callErrors
}

// joinErrors summarizes the errors of callEach under the code of the first, or returns nil.
func joinErrors(callErrors []error) error {
	failures := slices.DeleteFunc(slices.Clone(callErrors), func(err error) bool { return err == nil })
	if len(failures) == 0 {
		return nil
	}
	summary := errors.Join(failures[:min(len(failures), maxReportedErrors)]...)
	return connect.NewError(connect.CodeOf(failures[0]), fmt.Errorf("%d of %d nodes failed: %w", len(failures), len(callErrors), summary))
}

// joinErrorsAbove is joinErrors, but accepts up to maxSilentCount targets that did not answer.
func joinErrorsAbove(callErrors []error, maxSilentCount int) error {
	failures := slices.DeleteFunc(slices.Clone(callErrors), func(err error) bool { return err == nil })
	if refusals := slices.DeleteFunc(slices.Clone(failures), isSilence); len(refusals) == 0 && len(failures) <= maxSilentCount {
		return nil
	}
	return joinErrors(callErrors)
}

func isSilence(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded || code == connect.CodeCanceled
}

func (s *server) resolveNodeName(name string) (quorum.NodeID, error) {
	clusterMap, err := s.getMap()
	if err != nil {
		return 0, err
	}
	found, err := findNode(clusterMap, name)
	if err != nil {
		return 0, err
	}
	return found.ID, nil
}

// getNodeName returns "" for no node, and the hexadecimal ID of a node that the local map lacks.
func (s *server) getNodeName(id quorum.NodeID) string {
	switch clusterMap := s.node.ClusterMap(); {
	case id == 0:
		return ""
	case clusterMap != nil && clusterMap.FindNode(id) != nil:
		return getUniqueName(clusterMap, id)
	case id == s.node.GetID():
		return s.config.Name
	}
	return fmt.Sprintf("%x", uint64(id))
}

// getUniqueName marks a removed node whose name was reused. An old vote table can still have that node, and metrics,
// the status and the recovery commands tell nodes apart by name. No valid name contains "#".
func getUniqueName(clusterMap *placement.Map, id quorum.NodeID) string {
	member := clusterMap.FindNode(id)
	if hasSuccessor(clusterMap, member) {
		return fmt.Sprintf("%s#removed-%x", member.Name, uint64(id))
	}
	return member.Name
}

// hasSuccessor reports whether a later node has the name of member.
func hasSuccessor(clusterMap *placement.Map, member *placement.Node) bool {
	return member.State == placement.Removed && clusterMap.FindNodeByName(member.Name).ID != member.ID
}
