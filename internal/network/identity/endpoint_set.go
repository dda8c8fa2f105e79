package identity

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"bunting.example/wqkv/internal/core/placement"
)

// ErrSeveralClusters reports endpoints that do not select one cluster.
var ErrSeveralClusters = errors.New("the endpoints belong to different clusters")

// ErrUnconfirmedCluster reports a map that may come from another cluster's node at a reused address.
var ErrUnconfirmedCluster = errors.New("without a cluster ID, a map counts only if every endpoint serves it or is listed in it")

// endpointSet is what a discovery knows of its endpoints.
type endpointSet struct {
	addresses []string
	// resolved contains the IP addresses, with ports, of the endpoints and of the first map's nodes.
	resolved map[string][]string
	sources  []Source
	// empty are the endpoints that answered that they belong to no cluster.
	empty []string
}

// listAddressesToResolve returns the endpoints, and the addresses in clusterMap that have the port of one.
func (e *endpointSet) listAddressesToResolve(clusterMap *placement.Map) []string {
	addresses := slices.Clone(e.addresses)
	for _, node := range clusterMap.Nodes {
		_, port, _ := net.SplitHostPort(node.Address)
		if slices.ContainsFunc(e.addresses, func(endpoint string) bool { return strings.HasSuffix(endpoint, ":"+port) }) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// isListed ignores removed nodes, whose addresses are free for another cluster, unless includesRemoved is set.
func (e *endpointSet) isListed(address string, clusterMap *placement.Map, includesRemoved bool) bool {
	isEndpoint := func(other string) bool { return other == address || slices.Contains(e.resolved[address], other) }
	return slices.ContainsFunc(clusterMap.Nodes, func(node placement.Node) bool {
		return (includesRemoved || node.State != placement.Removed) && (isEndpoint(node.Address) || slices.ContainsFunc(e.resolved[node.Address], isEndpoint))
	})
}

// selectConfirmedSource requires the selected cluster to account for every endpoint. A majority is not enough:
// the one endpoint that is silent or down may be the only one that is still in the caller's cluster.
func (e *endpointSet) selectConfirmedSource() (Source, error) {
	selected, err := e.selectSource()
	if err != nil {
		return Source{}, err
	}
	others := slices.DeleteFunc(slices.Clone(e.addresses), func(address string) bool {
		return slices.ContainsFunc(e.sources, func(source Source) bool {
			return source.Address == address && source.Map.ClusterID == selected.Map.ClusterID
		})
	})
	// Empty nodes wait to be added, unless they outnumber the members: then they are a new cluster, and those members foreign.
	areEmptyNodesJoining := len(e.empty) <= len(e.addresses)-len(others)
	// A replaced node stays among the endpoints until the caller is reconfigured.
	hasMajority := 2*len(others) < len(e.addresses)
	unlistedIndex := slices.IndexFunc(others, func(address string) bool {
		return !e.isListed(address, selected.Map, hasMajority) && (!areEmptyNodesJoining || !slices.Contains(e.empty, address))
	})
	if unlistedIndex < 0 {
		return selected, nil
	}
	return Source{}, fmt.Errorf("%w: %d of %d serve cluster %016x (%q), whose map lacks %s; correct the endpoints, or set the cluster ID",
		ErrUnconfirmedCluster, len(e.addresses)-len(others), len(e.addresses), selected.Map.ClusterID, selected.Map.ClusterName, others[unlistedIndex])
}

// selectSource resolves a disagreement only if exactly one cluster lists every endpoint that answered:
// the other clusters' nodes have then taken the addresses of its members.
func (e *endpointSet) selectSource() (Source, error) {
	var newest []Source
	for _, source := range e.sources {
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
	complete := slices.DeleteFunc(slices.Clone(newest), func(candidate Source) bool {
		return slices.ContainsFunc(e.sources, func(source Source) bool { return !e.isListed(source.Address, candidate.Map, false) })
	})
	if len(complete) == 1 {
		return complete[0], nil
	}
	return Source{}, fmt.Errorf("%w: %s is in cluster %016x and %s in cluster %016x; correct the endpoints, or set the cluster ID",
		ErrSeveralClusters, newest[0].Address, newest[0].Map.ClusterID, newest[1].Address, newest[1].Map.ClusterID)
}
