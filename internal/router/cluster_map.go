package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router/core"
)

const (
	// Routes are corrected by responses, so a failed dial alone makes no map urgent.
	urgentRefreshInterval     = 500 * time.Millisecond
	backgroundRefreshInterval = 10 * time.Second
	maxRefreshNodes           = 3
	maxFallbackNodes          = 16
)

// mapFetcher contains the map of a router that has no Config.GetMap.
type mapFetcher struct {
	current   atomic.Pointer[placement.Map]
	mutex     sync.Mutex
	running   *mapFetch // nil if none
	lastEndAt time.Duration
	// contradictedAt is the time of the first of consecutive fetches that returned an older or different map, or 0.
	contradictedAt atomic.Int64
	// withdrawn is the newest map that an older one has replaced, or nil.
	withdrawn atomic.Pointer[placement.Map]
}

// mapFetch is the single fetch that all callers share.
type mapFetch struct {
	done chan struct{}
	err  *Error // valid once done is closed
}

// GetMap returns the current map, or nil if there is none yet.
func (r *Router) GetMap() *placement.Map {
	if r.config.GetMap != nil {
		return r.config.GetMap()
	}
	return r.fetcher.current.Load()
}

// LoadMap returns the current map, first fetching it from the endpoints if there
// is none. It fails once every endpoint has failed. The error is an *Error.
func (r *Router) LoadMap(ctx context.Context) (*placement.Map, error) {
	if clusterMap := r.GetMap(); clusterMap != nil {
		return clusterMap, nil
	}
	fetch := r.requestMapRefresh(0)
	if fetch == nil {
		return nil, &Error{Status: command.StatusUnavailable, Refusal: command.RefusalNotInitialized, Message: core.NoMapMessage}
	}
	select {
	case <-fetch.done:
		if fetch.err != nil {
			return nil, fetch.err
		}
		return r.GetMap(), nil
	case <-ctx.Done():
		message := fmt.Sprintf("none of the endpoints %s returned the cluster map: %v", strings.Join(r.config.Endpoints, ", "), ctx.Err())
		if r.config.ClusterID == 0 && len(r.config.Endpoints) > 1 {
			message += "; " + identity.ErrUnconfirmedCluster.Error()
		}
		return nil, &Error{Status: command.StatusUnavailable, Message: message, Cause: ctx.Err()}
	case <-r.ctx.Done():
		return nil, &Error{Status: command.StatusUnavailable, Message: core.ClosedMessage}
	}
}

// requestMapRefresh returns the running fetch, or starts one unless the last
// ended less than minInterval ago. Operations do not wait for it.
func (r *Router) requestMapRefresh(minInterval time.Duration) *mapFetch {
	if r.config.GetMap != nil {
		return nil
	}
	fetcher := &r.fetcher
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	if fetcher.running == nil && r.now()-fetcher.lastEndAt >= minInterval {
		fetch := &mapFetch{done: make(chan struct{})}
		fetcher.running = fetch
		r.startWorker(func() {
			previous := fetcher.current.Load()
			fetch.err = r.fetchMap()
			fetcher.mutex.Lock()
			fetcher.running = nil
			if minInterval > 0 && fetcher.current.Load() == previous { // only a useless refresh delays the next
				fetcher.lastEndAt = r.now()
			}
			fetcher.mutex.Unlock()
			close(fetch.done)
		})
	}
	return fetcher.running
}

// fetchMap adopts the map that the sources return, unless it is older. The first map fixes the cluster.
func (r *Router) fetchMap() *Error {
	addresses, err := r.listMapSources()
	if err != nil {
		return &Error{Status: command.StatusInvalid, Message: err.Error()}
	}
	ctx, cancel := context.WithTimeout(r.ctx, max(r.config.Timeout, dialTimeout))
	defer cancel()
	current, clusterID := r.fetcher.current.Load(), r.config.ClusterID
	if current != nil {
		clusterID = identity.ClusterID(current.ClusterID)
	}
	source, err := identity.DiscoverCluster(ctx, r.config.Dialer, addresses, clusterID)
	switch {
	case errors.Is(err, identity.ErrSeveralClusters):
		return &Error{Status: command.StatusInvalid, Message: err.Error()}
	case transport.IsDenial(err):
		return &Error{Status: command.StatusDenied, Message: err.Error()}
	case err != nil:
		return &Error{Status: command.StatusUnavailable, Cause: transport.FindCertificateAlert(err), Message: err.Error()}
	case current == nil || len(source.Map.Shards) == len(current.Shards):
		r.fetcher.adoptMap(source.Map, r.now())
	}
	return nil
}

// listMapSources returns a few known nodes, the endpoints, and more known nodes, each in
// random order, so that clients that refresh together spread over the cluster.
func (r *Router) listMapSources() ([]string, error) {
	known := drawAddresses(r.GetMap())
	addresses := slices.Clone(known[:min(len(known), maxRefreshNodes)])
	for _, index := range rand.Perm(len(r.config.Endpoints)) {
		address, err := parseEndpoint(r.config.Endpoints[index])
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, address)
	}
	if len(addresses) == 0 {
		return nil, errors.New("no endpoints are configured")
	}
	// The withdrawn map is still the newest if only lagging nodes were reachable, so its nodes come before those.
	return slices.Concat(drawAddresses(r.fetcher.withdrawn.Load()), addresses, known), nil
}

// drawAddresses returns those of up to maxFallbackNodes nodes of clusterMap, which may be nil.
func drawAddresses(clusterMap *placement.Map) (addresses []string) {
	if clusterMap == nil {
		return nil
	}
	for _, index := range rand.Perm(len(clusterMap.Nodes)) {
		if node := &clusterMap.Nodes[index]; node.State != placement.Removed && len(addresses) < maxFallbackNodes {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// parseEndpoint returns the host:port of an endpoint.
func parseEndpoint(endpoint string) (string, error) {
	address := endpoint
	if parsed, err := url.Parse(endpoint); err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https") {
		address = parsed.Host
	}
	if host, port, err := net.SplitHostPort(address); err != nil || host == "" || port == "" || strings.Contains(port, "/") {
		return "", fmt.Errorf("endpoint %q is not host:port, http://host:port or https://host:port", endpoint)
	}
	return address, nil
}

// selectTLS makes sure that an https endpoint is never contacted in plain text.
func selectTLS(config *Config) *tls.Config {
	for _, endpoint := range config.Endpoints {
		if config.Dialer.TLS == nil && strings.HasPrefix(strings.ToLower(endpoint), "https://") {
			return &tls.Config{MinVersion: tls.VersionTLS13}
		}
	}
	return config.Dialer.TLS
}
