package node

// Gossip does not reach a removed node, since its peers refuse it. If it has missed its removal, it keeps an old map for
// good, and cannot tell that from a current one. So whoever acts on a map without a quorum first asks for a newer one.
// The request is that of a client, which every node of the cluster answers.

import (
	"context"
	"sync"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/identity"
)

// newestMapTimeout covers a TLS handshake and a download from a node that answers in 800 ms.
const newestMapTimeout = 2 * time.Second

// FindNewestMap returns the newest of known and the maps at the addresses of this node's peers in known. It adopts none.
// A silent peer is ignored, since nodes must be able to return while most others are down.
func (n *Node) FindNewestMap(ctx context.Context, known *placement.Map) *placement.Map {
	ctx, cancel := context.WithTimeout(ctx, newestMapTimeout)
	defer cancel()
	peers := known.ListPeers(findNewestID(known, n.config.Name))
	fetched := make([]*placement.Map, len(peers))
	var downloads sync.WaitGroup
	for index, id := range peers {
		downloads.Go(func() { fetched[index] = n.downloadMap(ctx, known, id) })
	}
	downloads.Wait()
	newest := known
	for _, candidate := range fetched {
		if candidate != nil && candidate.Version > newest.Version {
			newest = candidate
		}
	}
	return newest
}

// downloadMap returns the map of whichever node of the cluster is at the address of peer, or nil.
func (n *Node) downloadMap(ctx context.Context, known *placement.Map, peer quorum.NodeID) *placement.Map {
	address := n.ApplyAddressHint(known.FindNode(peer)).Address
	fetched, err := identity.FetchMap(ctx, n.getDialer(peer), address, identity.ClusterID(known.ClusterID))
	if err != nil {
		return nil
	}
	return fetched
}

// confirmFirstMap returns the map with which an empty directory joins, given the one that a caller offers.
// The first map fixes the directory's ID, and in an old one this node's name can mean a removed node.
func (n *Node) confirmFirstMap(offered *placement.Map) *placement.Map {
	if n.ClusterMap() != nil || offered.ClusterID != n.admission.clusterID.Load() {
		return offered
	}
	return n.FindNewestMap(n.ctx, offered)
}
