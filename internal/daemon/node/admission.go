package node

// A name and an address do not show that a directory is the one that a cluster expects. An empty one may belong to a new
// cluster or be an unmounted volume, and a copy may have a running original. If such a process joined because a peer dials it,
// its flushes and its boot ID would supersede those of the real directory. So it joins only the cluster that has admitted it.
//
// An admission lasts for one process. Nothing stores it: once the first map is saved, or the copy is replayed, the directory
// is an ordinary member's with lost state.

import (
	"errors"
	"fmt"
	"sync/atomic"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/identity"
)

// ErrNotAdmitted is the refusal of a first cluster map.
var ErrNotAdmitted = errors.New("it joins a cluster only through `wqkv node add`, `wqkv init` or --rejoin-cluster-id")

// CopyError is the error of Open for a copied directory. The log and the flush marker are unchanged.
type CopyError struct {
	ClusterID       identity.ClusterID
	NodeID          quorum.NodeID
	ProtocolVersion protocol.Version
	// RegisteredAddress is the node's address in the copied map, or empty if the copy has no map.
	RegisteredAddress string
}

func (e *CopyError) Error() string {
	return fmt.Sprintf("the data directory is a copy from cluster %s, which has not admitted it", e.ClusterID)
}

type admissionState struct {
	// clusterID is the cluster that an empty directory may join, or 0.
	clusterID atomic.Uint64
	// unlistingClusterID is the last cluster whose map did not come from an init of this process. No later map of it does.
	unlistingClusterID atomic.Uint64
	// reopenRequests has room for one map; see node_id.go.
	reopenRequests chan *placement.Map
}

// Admit lets a node without a map join clusterID, in place of any cluster that has admitted it before.
func (n *Node) Admit(clusterID identity.ClusterID) { n.admission.clusterID.Store(uint64(clusterID)) }

// mayJoin reports whether first may become the map of a node that has none.
func (n *Node) mayJoin(first *placement.Map) bool {
	// A bound store has lost only its map, and refuses that of another cluster itself.
	isBound := n.store.GetBinding().ClusterID != 0
	isListedByInit := first.FindNode(n.id).InitBootID == n.bootID
	return isBound || isListedByInit || first.ClusterID == n.admission.clusterID.Load()
}

// isKnownUnadmitted spares a waiting node the download of a map for each dial.
func (n *Node) isKnownUnadmitted(clusterID uint64) bool {
	return clusterID == n.admission.unlistingClusterID.Load() && clusterID != n.admission.clusterID.Load()
}

func (n *Node) buildAdmissionError() error {
	return fmt.Errorf("node %q has an empty data directory: %w", n.config.Name, ErrNotAdmitted)
}

// checkCopy must precede Replay and the flush marker. The marker may be the original's, and Replay erases the sign of the copy.
func (n *Node) checkCopy() error {
	if n.config.IsCopyAdmitted || !n.store.IsCopy() {
		return nil
	}
	binding := n.store.GetBinding()
	refusal := &CopyError{ClusterID: identity.ClusterID(binding.ClusterID), NodeID: n.id, ProtocolVersion: binding.ProtocolVersion}
	stored, err := n.readStoredMap()
	if err != nil {
		return err
	}
	if stored != nil {
		refusal.ClusterID = identity.ClusterID(stored.ClusterID)
		refusal.RegisteredAddress = stored.FindNode(n.id).Address
	}
	if refusal.ClusterID == 0 {
		return nil // the original was in no cluster, so this is an empty directory
	}
	return refusal
}
