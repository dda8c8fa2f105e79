package cli

// A node on the small side of a partition serves its map, and so can be selected, but reaches no quorum. It fails /readyz.
// If no endpoint passes that, the outage is probably the cluster's, and another attempt would only delay the error.

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
)

const readinessTimeout = 2 * time.Second

// callWithReadyFallback is callAdmin for an idempotent method. If an unready node answers unavailable, it repeats the call once on a ready endpoint.
func callWithReadyFallback[Request, Response any](ctx context.Context, flags *clientFlags, method adminMethod[Request, Response], request *Request) (*Response, error) {
	return callAroundPartition(ctx, flags, method, request, func(_ *Response, err error) bool { return connect.CodeOf(err) == connect.CodeUnavailable })
}

// fetchStatusWithReadyFallback returns the view of a ready endpoint if that of an unready one lacks nodes and shards.
func (f *clientFlags) fetchStatusWithReadyFallback(ctx context.Context, request *wqkvv1.GetClusterStatusRequest) (*wqkvv1.ClusterStatus, error) {
	return callAroundPartition(ctx, f, wqkvv1connect.AdminClient.GetClusterStatus, request, func(status *wqkvv1.ClusterStatus, _ error) bool { return mayBeCutOff(status) })
}

// callAroundPartition repeats a call once on a ready endpoint, if suggestsPartition is true for the result of an unready one.
func callAroundPartition[Request, Response any](ctx context.Context, flags *clientFlags, method adminMethod[Request, Response], request *Request, suggestsPartition func(*Response, error) bool) (*Response, error) {
	nodes := &failoverClient{flags: flags}
	response, err := callCurrentMember(ctx, nodes, method, request)
	if nodes.current == nil || !suggestsPartition(response, err) {
		return response, err
	}
	addresses, hadMap := flags.listReadyAddresses(ctx), nodes.clusterMap != nil
	if len(addresses) == 0 || slices.Contains(addresses, nodes.current.Address) || nodes.openNode(ctx, addresses) != nil {
		return response, err
	}
	// The monitor role never gets a map. For any other, a first map from a subset of the endpoints could be another cluster's.
	if !hadMap && nodes.clusterMap != nil {
		return response, err
	}
	repeated, repeatError := callEndpoint(ctx, flags, nodes.current, method, request)
	if repeatError != nil && err == nil {
		return response, nil
	}
	return repeated, repeatError
}

// listReadyAddresses returns the addresses of the endpoints that pass /readyz.
func (f *clientFlags) listReadyAddresses(ctx context.Context) (addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	var mutex sync.Mutex
	var checks sync.WaitGroup
	for _, endpoint := range f.endpoints {
		checks.Go(func() {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+"/readyz", nil)
			if err != nil {
				return
			}
			response, err := f.httpClient.Do(request)
			if err != nil {
				return
			}
			defer response.Body.Close()
			if response.StatusCode == http.StatusOK {
				mutex.Lock()
				defer mutex.Unlock()
				addresses = append(addresses, request.URL.Host)
			}
		})
	}
	checks.Wait()
	return addresses
}
