package identity

// A client of protocol version 1 sends no identity. It does compare the node name in a session's
// response with the name in its map, before it sends a request. So its map gets qualified names,
// such as n3@5f0c2b7e91a3d648, and it checks the cluster ID without knowing of it.
//
// After an upgrade such a client can still have a map with plain names, and the node must answer with
// the form that the client has. The only part of its map that a client sends is the address, in the
// Host header. So a map with qualified names has zeros before each port number. journal/identity.md
// has the alternatives.

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/transport"
)

const qualifiedPortPrefix = ":00"

func qualifyName(name string, clusterID uint64) string {
	return name + "@" + ClusterID(clusterID).String()
}

// EncodeClientMap returns clusterMap for a client that supports clientVersion.
func EncodeClientMap(clusterMap *placement.Map, clientVersion protocol.Version) []byte {
	// A node of version 1 would answer with its plain name.
	if clientVersion >= protocol.Version2 || !clusterMap.Supports(protocol.Version2) {
		return clusterMap.EncodeFor(clientVersion)
	}
	qualified := *clusterMap
	qualified.Nodes = slices.Clone(clusterMap.Nodes)
	for index := range qualified.Nodes {
		node := &qualified.Nodes[index]
		colon := strings.LastIndexByte(node.Address, ':')
		node.Name, node.Address = qualifyName(node.Name, clusterMap.ClusterID), node.Address[:colon]+qualifiedPortPrefix+node.Address[colon+1:]
	}
	return qualified.EncodeFor(clientVersion)
}

// GetVersion1SessionName returns the name with which a node answers a client of version 1 that dialed host.
// clusterMap is nil on an empty node. That node can still join any cluster, so its answer matches no map.
func GetVersion1SessionName(clusterMap *placement.Map, nodeName, host string) string {
	switch {
	case clusterMap == nil:
		return qualifyName(nodeName, 0)
	// A cluster that never ran at version 1 has served no plain names, so a client that has them is another cluster's.
	case clusterMap.InitialProtocolVersion >= protocol.Version2, strings.HasPrefix(host[max(strings.LastIndexByte(host, ':'), 0):], qualifiedPortPrefix):
		return qualifyName(nodeName, clusterMap.ClusterID)
	}
	return nodeName
}

// identifyVersion1Node reads the cluster ID from the node's map, after its response. If the address has
// passed to another process in between, the first one has ended, and its session with it.
// Such a node names itself only in the response of a session.
func (t Target) identifyVersion1Node(ctx context.Context, dialer transport.Dialer, reportedName string) (Identity, error) {
	clusterMap, err := FetchMap(ctx, dialer, t.Address, 0)
	if err != nil {
		return Identity{}, err
	}
	return Identity{ClusterID(clusterMap.ClusterID), cmp.Or(reportedName, t.NodeName)}, nil
}
