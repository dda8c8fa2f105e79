package node

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/network/transport"
)

// bindStore ties the log to one cluster, even beyond the loss of the stored map, and to
// binaries that support version. Calls must not overlap.
func (n *Node) bindStore(clusterID uint64, version protocol.Version) error {
	if err := n.store.Bind(storage.Binding{ClusterID: clusterID, ProtocolVersion: version}); err != nil {
		return err
	}
	n.attachMarker()
	n.maps.boundVersion.Store(uint32(n.store.GetBinding().ProtocolVersion))
	return nil
}

// GetRequiredVersion returns the protocol version that this node requires of its peers.
func (n *Node) GetRequiredVersion() protocol.Version {
	// This binary logs commands of version 2 even then, and a peer of version 2 would pass them to a node of version 1.
	if clusterMap := n.ClusterMap(); clusterMap != nil && clusterMap.ProtocolVersion == protocol.Version1 {
		return protocol.Version3
	}
	return protocol.Version(n.maps.boundVersion.Load())
}

// admitPeerVersion refuses a node that would skip commands in this node's log. The node must have a map.
func (n *Node) admitPeerVersion(version protocol.Version) error {
	switch required := n.GetRequiredVersion(); {
	case version < required:
		return fmt.Errorf("node %q requires protocol version %d of its peers, and this peer supports only version %d; upgrade its binary", n.config.Name, required, version)
	case uint32(required) > n.maps.boundVersion.Load():
		// A directory of version 1 is bound only now, so that a node that was upgraded alone can go back.
		return n.requireVersion(required)
	}
	return nil
}

// RequireVersionOn makes target, which may be this node, require version of its peers and of every later binary.
func (n *Node) RequireVersionOn(ctx context.Context, target *placement.Node, version protocol.Version) error {
	if target.ID == n.id {
		return n.requireVersion(version)
	}
	request := transport.Request{Path: peerVersionPath, Header: n.buildPeerHeader(target.Name), Body: bytes.NewReader([]byte{byte(version)})}
	_, err := n.getDialer(target.ID).Fetch(ctx, target.Address, request, 0)
	return err
}

func (n *Node) requireVersion(version protocol.Version) error {
	if version > protocol.Latest {
		return fmt.Errorf("protocol version is %d, expected at most %d", version, protocol.Latest)
	}
	n.maps.adoptMutex.Lock()
	defer n.maps.adoptMutex.Unlock()
	if err := n.bindStore(n.ClusterMap().ClusterID, version); err != nil {
		return err
	}
	n.mesh.SetMinVersion(n.GetRequiredVersion())
	return nil
}

func (n *Node) serveRequiredVersion(writer http.ResponseWriter, request *http.Request) {
	var version [1]byte
	_, err := io.ReadFull(request.Body, version[:])
	if err == nil {
		err = n.requireVersion(protocol.Version(version[0]))
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
	}
}
