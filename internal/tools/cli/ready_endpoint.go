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
)

const readinessTimeout = 2 * time.Second

// callWithReadyFallback is callAdmin for an idempotent method. If an unready node answers unavailable, it repeats the call once on a ready endpoint.
func callWithReadyFallback[Request, Response any](ctx context.Context, flags *clientFlags, method adminMethod[Request, Response], request *Request) (*Response, error) {
	nodes := &failoverClient{flags: flags}
	response, err := callCurrentMember(ctx, nodes, method, request)
	// Without a map, a subset of the endpoints could select another cluster.
	if connect.CodeOf(err) != connect.CodeUnavailable || nodes.clusterMap == nil || nodes.current == nil {
		return response, err
	}
	addresses := flags.listReadyAddresses(ctx)
	if len(addresses) == 0 || slices.Contains(addresses, nodes.current.Address) || nodes.openNode(ctx, addresses) != nil {
		return nil, err
	}
	return callEndpoint(ctx, flags, nodes.current, method, request)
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
