package node

import (
	"fmt"

	"bunting.example/wqkv/internal/protocol"
	"bunting.example/wqkv/internal/storage"
)

// bindStore ties the log to one cluster, even beyond the loss of the stored map, and to
// binaries that support version. Calls must not overlap.
func (n *Node) bindStore(clusterID uint64, version protocol.Version) error {
	if err := n.store.Bind(storage.Binding{ClusterID: clusterID, ProtocolVersion: version}); err != nil {
		return err
	}
	n.attachMarker()
	n.maps.requiredVersion.Store(uint32(n.store.GetBinding().ProtocolVersion))
	return nil
}

// GetRequiredVersion returns the protocol version that this node requires of its peers.
func (n *Node) GetRequiredVersion() protocol.Version {
	return protocol.Version(n.maps.requiredVersion.Load())
}

// checkPeerVersion refuses a node that would skip commands in this node's log.
func (n *Node) checkPeerVersion(version protocol.Version) error {
	if required := n.GetRequiredVersion(); version < required {
		return fmt.Errorf("node %q requires protocol version %d of its peers, and this peer supports only version %d; upgrade its binary", n.config.Name, required, version)
	}
	return nil
}
