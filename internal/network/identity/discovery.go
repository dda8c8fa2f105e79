package identity

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/transport"
)

const (
	// maxComparedEndpoints bounds the maps that a starting client downloads.
	maxComparedEndpoints = 7
	// memberGracePeriod is how long endpoints may answer after the first, if its map lists them all.
	// Until the first answer, one more endpoint is asked in each such period. So it is all that a slow node costs.
	memberGracePeriod = 100 * time.Millisecond
	// unlistedGracePeriod applies otherwise, because the first answer may then be the foreign one.
	unlistedGracePeriod = time.Second
)

// ErrSeveralClusters reports endpoints that do not select one cluster.
var ErrSeveralClusters = errors.New("the endpoints belong to different clusters")

// Source is an endpoint and the map that it served.
type Source struct {
	Address string
	Map     *placement.Map
}

// GetTarget returns the target for any member of the source's cluster at its address.
func (s Source) GetTarget() Target { return NewTarget(s.Map, &placement.Node{Address: s.Address}) }

func (s Source) listsAll(addresses []string) bool {
	return !slices.ContainsFunc(addresses, func(address string) bool {
		return !slices.ContainsFunc(s.Map.Nodes, func(node placement.Node) bool { return node.Address == address })
	})
}

// DiscoverCluster returns the newest map of the cluster that addresses (host:port) select, from the
// fastest endpoint that has it. It asks them in order. With a nonzero clusterID the first answer suffices.
// Otherwise the answers are compared, so that the result does not depend on which endpoint is faster.
func DiscoverCluster(ctx context.Context, dialer transport.Dialer, addresses []string, clusterID ClusterID) (Source, error) {
	type outcome struct {
		Source
		err error
	}
	ctx, cancel := context.WithCancel(ctx)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	unasked := addresses
	outcomes := make(chan outcome, len(addresses))
	var pending []string
	askEndpoints := func(count int) {
		count = min(count, len(unasked))
		for _, address := range unasked[:count] {
			requests.Go(func() {
				clusterMap, err := FetchMap(ctx, dialer, address, clusterID)
				outcomes <- outcome{Source{address, clusterMap}, err}
			})
		}
		pending, unasked = append(pending, unasked[:count]...), unasked[count:]
	}

	var sources []Source
	var firstAnswerAt time.Time
	failure := errors.New("no endpoints are configured")
	initialCount := maxComparedEndpoints
	if clusterID != 0 {
		initialCount = 1
	}
	for askEndpoints(initialCount); len(pending) > 0; {
		timeout := memberGracePeriod
		if len(sources) > 0 {
			if !sources[0].listsAll(pending) {
				timeout = unlistedGracePeriod
			}
			timeout -= time.Since(firstAnswerAt)
		}
		select {
		case <-time.After(timeout):
			if len(sources) > 0 {
				return selectSource(sources)
			}
			askEndpoints(1)
		case answer := <-outcomes:
			index := slices.Index(pending, answer.Address)
			pending = slices.Delete(pending, index, index+1)
			switch {
			case answer.err != nil:
				if !transport.IsDenial(failure) {
					failure = answer.err
				}
				askEndpoints(1)
			case clusterID != 0:
				return answer.Source, nil
			default:
				if sources = append(sources, answer.Source); len(sources) == 1 {
					firstAnswerAt = time.Now()
				}
			}
		}
	}
	if len(sources) == 0 {
		return Source{}, fmt.Errorf("fetch the cluster map (%d addresses tried): %w", len(addresses), failure)
	}
	return selectSource(sources)
}

// selectSource resolves a disagreement only if exactly one cluster lists every endpoint that answered:
// the other clusters' nodes have then taken the addresses of its members.
func selectSource(sources []Source) (Source, error) {
	var newest []Source
	var addresses []string
	for _, source := range sources {
		addresses = append(addresses, source.Address)
		index := slices.IndexFunc(newest, func(other Source) bool { return other.Map.ClusterID == source.Map.ClusterID })
		if index < 0 {
			newest = append(newest, source)
		} else if source.Map.Version > newest[index].Map.Version {
			newest[index] = source
		}
	}
	if len(newest) == 1 {
		return newest[0], nil
	}
	if complete := slices.DeleteFunc(slices.Clone(newest), func(source Source) bool { return !source.listsAll(addresses) }); len(complete) == 1 {
		return complete[0], nil
	}
	return Source{}, fmt.Errorf("%w: %s is in cluster %016x and %s in cluster %016x; correct the endpoints, or set the cluster ID",
		ErrSeveralClusters, newest[0].Address, newest[0].Map.ClusterID, newest[1].Address, newest[1].Map.ClusterID)
}
