package node

// A removed node's name can pass to a new node, which gets another ID. A data directory keeps the ID with which it joined,
// in its binding and as the newest node of its name in its map, so the loss of either file leaves the other.
//
// An empty directory learns its ID from its first map, but the engine and the mesh need one before. So it starts as the
// first node of its name, and is opened again if the map says otherwise.

import (
	"fmt"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// GetID returns the node's ID, which is provisional until the node has a map.
func (n *Node) GetID() quorum.NodeID { return n.id }

// GetReopenRequests returns the channel of a first map in which the node has another ID.
// The receiver closes the node, and opens it with that map as Config.FirstMap.
func (n *Node) GetReopenRequests() <-chan *placement.Map { return n.admission.reopenRequests }

// resolveID must precede every use of n.id.
func (n *Node) resolveID() error {
	n.id = quorum.NodeID(n.store.GetBinding().NodeID)
	if n.id != 0 {
		return nil
	}
	clusterMap, err := n.readStoredMap()
	if clusterMap == nil {
		clusterMap = n.config.FirstMap
	}
	n.id = findNewestID(clusterMap, n.config.Name)
	return err
}

// findNewestID returns the ID of the newest node called name. clusterMap may be nil or lack the name.
func findNewestID(clusterMap *placement.Map, name string) quorum.NodeID {
	if clusterMap != nil && clusterMap.FindNodeByName(name) != nil {
		return clusterMap.FindNodeByName(name).ID
	}
	return placement.DeriveNodeID(name)
}

// handleOtherID handles a map whose newest node of this name has another ID than this process.
func (n *Node) handleOtherID(next *placement.Map) error {
	if n.ClusterMap() != nil || n.store.GetBinding().ClusterID != 0 {
		return fmt.Errorf("%w: in version %d, the name %q belongs to another node than the one of this data directory", errForeignMap, next.Version, n.config.Name)
	}
	select {
	case n.admission.reopenRequests <- next:
	default: // an earlier map has requested it, and the peers deliver this one afterward
	}
	return nil
}
