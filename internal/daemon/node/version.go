package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/network/transport"
)

// bindStore ties the log to one cluster, even beyond the loss of the stored map, and to
// binaries that support version. Calls must not overlap.
func (n *Node) bindStore(clusterID uint64, version protocol.Version) error {
	if err := n.store.Bind(storage.Binding{ClusterID: clusterID, ProtocolVersion: version, NodeID: uint64(n.id)}); err != nil {
		return err
	}
	n.attachMarker()
	n.maps.boundVersion.Store(uint32(n.store.GetBinding().ProtocolVersion))
	return nil
}

// GetRequiredVersion returns the protocol version that this node requires of its peers.
func (n *Node) GetRequiredVersion() protocol.Version {
	bound := protocol.Version(n.maps.boundVersion.Load())
	if clusterMap := n.ClusterMap(); clusterMap != nil {
		return max(bound, getMinPeerVersion(clusterMap))
	}
	return bound
}

// getMinPeerVersion returns the protocol version that the nodes of a cluster with clusterMap need.
// Under a map below protocol.Oldest, a peer of that version still accepts the nodes and clients that this
// binary refuses, and would pass their entries and requests on. So only peers of this release are safe.
func getMinPeerVersion(clusterMap *placement.Map) protocol.Version {
	if clusterMap.ProtocolVersion < protocol.Oldest {
		return protocol.Oldest + 1
	}
	return clusterMap.ProtocolVersion
}

// admitPeerVersion refuses a node that would skip commands in this node's log. The node must have a map.
func (n *Node) admitPeerVersion(version protocol.Version) error {
	switch required := n.GetRequiredVersion(); {
	case version < required:
		return fmt.Errorf("node %q requires protocol version %d of its peers, and this peer supports only version %d; upgrade its binary", n.config.Name, required, version)
	case uint32(required) > n.maps.boundVersion.Load():
		// A directory below protocol.Oldest is bound only now, so that a node that was upgraded alone can go back.
		return n.requireVersion(required, 0)
	}
	return nil
}

// RequireVersionOn makes target, which may be this node, require version of its peers and of every later binary.
// Its map must have mapVersion. If its next map lacks version, the requirement ends.
func (n *Node) RequireVersionOn(ctx context.Context, target *placement.Node, version protocol.Version, mapVersion uint64) error {
	if target.ID == n.id {
		return n.requireVersion(version, mapVersion)
	}
	body := binary.AppendUvarint([]byte{byte(version)}, mapVersion)
	request := transport.Request{Path: peerVersionPath, Header: n.buildPeerHeader(target), Body: bytes.NewReader(body)}
	_, err := n.getDialer(target.ID).Fetch(ctx, target.Address, request, 0)
	return err
}

// requireVersion is permanent if mapVersion is 0.
func (n *Node) requireVersion(version protocol.Version, mapVersion uint64) error {
	if version > protocol.Latest {
		return fmt.Errorf("protocol version is %d, expected at most %d", version, protocol.Latest)
	}
	n.maps.adoptMutex.Lock()
	defer n.maps.adoptMutex.Unlock()
	current := n.ClusterMap()
	if mapVersion != 0 && mapVersion != current.Version {
		return fmt.Errorf("the cluster map has version %d, expected %d", current.Version, mapVersion)
	}
	n.maps.isRaisePending.Store(mapVersion != 0)
	if err := n.bindStore(current.ClusterID, version); err != nil {
		return err
	}
	n.mesh.SetMinVersion(n.GetRequiredVersion())
	return nil
}

// IsRaisePending reports that the node requires a protocol version that its map lacks, until its next map.
func (n *Node) IsRaisePending() bool { return n.maps.isRaisePending.Load() }

// endPendingRaise precedes the adoption of next. If that lacks the required version, no later map has it before this node requires it again.
func (n *Node) endPendingRaise(next *placement.Map) error {
	version := getMinPeerVersion(next)
	bound := n.store.GetBinding().ProtocolVersion
	if n.IsRaisePending() && version < bound {
		if err := n.store.LowerProtocolVersion(version); err != nil {
			return err
		}
		n.logger.Info("the raise of the protocol version was canceled", "version", bound)
	}
	n.maps.isRaisePending.Store(false)
	return nil
}

func (n *Node) serveRequiredVersion(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(io.LimitReader(request.Body, 1+binary.MaxVarintLen64))
	reader := codec.NewReader(body)
	version := protocol.Version(reader.Byte())
	mapVersion := reader.Uvarint()
	if err = cmp.Or(err, reader.Finish()); err == nil {
		err = n.requireVersion(version, mapVersion)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
	}
}
