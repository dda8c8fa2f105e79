package identity

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/transport"
)

const (
	// maxComparedEndpoints bounds the maps that a starting client downloads, unless the first ones do not list the other endpoints.
	maxComparedEndpoints = 7
	// memberGracePeriod is how long endpoints may answer after the first, once a map is confirmed.
	// Until then, one more endpoint is asked in each such period. So it is all that a slow node costs.
	memberGracePeriod    = 100 * time.Millisecond
	maxConcurrentLookups = 16
)

// Source is an endpoint and the map that it served.
type Source struct {
	Address string
	Map     *placement.Map
}

// GetTarget returns the target for any member of the source's cluster at its address.
func (s Source) GetTarget() Target { return NewTarget(s.Map, &placement.Node{Address: s.Address}) }

// DiscoverCluster returns the newest map of the cluster that addresses (host:port) select, from the
// fastest endpoint that has it. It asks them in order. With a nonzero clusterID the first answer suffices.
// Otherwise the answers are compared, so that the result does not depend on which endpoint is faster.
func DiscoverCluster(ctx context.Context, dialer transport.Dialer, addresses []string, clusterID ClusterID) (Source, error) {
	type outcome struct {
		Source
		err error
	}
	type lookup struct {
		address  string
		resolved []string
	}
	ctx, cancel := context.WithCancel(ctx)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	endpoints := endpointSet{resolved: map[string][]string{}}
	for _, address := range addresses {
		if !slices.Contains(endpoints.addresses, address) {
			endpoints.addresses = append(endpoints.addresses, address)
		}
	}
	unasked, pendingCount, lookupCount := endpoints.addresses, 0, 0
	outcomes := make(chan outcome, len(unasked))
	var lookups chan lookup
	startLookups := func(clusterMap *placement.Map) {
		unresolved := endpoints.listAddressesToResolve(clusterMap)
		lookups, lookupCount = make(chan lookup, len(unresolved)), len(unresolved)
		requests.Go(func() {
			var resolvers errgroup.Group
			resolvers.SetLimit(maxConcurrentLookups)
			for _, address := range unresolved {
				resolvers.Go(func() error {
					resolved, _ := transport.ResolveAddress(ctx, address) // after a failure it is compared only as it is written
					lookups <- lookup{address, resolved}
					return nil
				})
			}
			_ = resolvers.Wait() // none fails
		})
	}
	askEndpoints := func(count int) {
		count = min(count, len(unasked))
		for _, address := range unasked[:count] {
			requests.Go(func() {
				clusterMap, err := FetchMap(ctx, dialer, address, clusterID)
				outcomes <- outcome{Source{address, clusterMap}, err}
			})
		}
		pendingCount, unasked = pendingCount+count, unasked[count:]
	}

	var firstAnswerAt time.Time
	var selected Source
	failure := errors.New("no endpoints are configured")
	initialCount := maxComparedEndpoints
	if clusterID != 0 {
		initialCount = 1
	}
	for askEndpoints(initialCount); pendingCount > 0 || lookupCount > 0 && selected.Map == nil; {
		timeout := memberGracePeriod
		if selected.Map != nil {
			timeout -= time.Since(firstAnswerAt)
		}
		select {
		case <-time.After(timeout):
			if selected.Map != nil {
				return selected, nil
			}
		case result := <-lookups:
			lookupCount--
			endpoints.resolved[result.address] = result.resolved
			selected, _ = endpoints.selectConfirmedSource()
			continue
		case answer := <-outcomes:
			switch pendingCount--; {
			case answer.err != nil:
				if transport.IsNotInitialized(answer.err) {
					endpoints.empty = append(endpoints.empty, answer.Address)
				}
				if !transport.IsDenial(failure) && (transport.IsDenial(answer.err) || transport.FindCertificateAlert(failure) == nil) {
					failure = answer.err
				}
				if len(endpoints.sources) > 0 {
					selected, _ = endpoints.selectConfirmedSource()
				}
			case clusterID != 0:
				return answer.Source, nil
			default:
				endpoints.sources = append(endpoints.sources, answer.Source)
				selected, _ = endpoints.selectConfirmedSource() // the error is final only once all have answered
				if len(endpoints.sources) == 1 {
					if firstAnswerAt = time.Now(); selected.Map == nil {
						startLookups(answer.Map)
					}
				}
			}
		}
		if selected.Map == nil {
			askEndpoints(1)
		}
	}
	if len(endpoints.sources) == 0 {
		return Source{}, fmt.Errorf("fetch the cluster map (%d addresses tried): %w", len(endpoints.addresses), failure)
	}
	return endpoints.selectConfirmedSource()
}
