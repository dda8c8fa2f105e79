// Package identity makes sure that a request reaches the node that it is meant for.
//
// An address proves nothing: it can pass to a node of another cluster, with the same name and a
// certificate of the same CA. So every caller that has a cluster map follows two rules.
//   - The request names the cluster ID and the node. Any other node refuses it, before any effect.
//   - The response names the node that answered, and the caller checks it.
//
// This guards against accidents. It is no authentication: see package security.
package identity

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"bunting.example/wqkv/internal/core/quorum"
)

// These headers name the intended node in a request, and the answering one in a response.
const (
	ClusterHeader = "Wqkv-Cluster-Id"
	NodeHeader    = "Wqkv-Node"
	NodeIDHeader  = "Wqkv-Node-Id"
)

// ErrMismatch reports that an address is served by another node than the intended one.
var ErrMismatch = errors.New("wrong node")

// RemovedNodeMessage is part of the error with which a removed node refuses an admin call, before any effect.
const RemovedNodeMessage = "was removed from the cluster, so ask another node"

// ClusterID identifies a cluster. Every init draws a new one, and zero is none.
type ClusterID uint64

// String returns 16 hexadecimal digits.
func (id ClusterID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ParseClusterID is the inverse of String. Empty text is no ID.
func ParseClusterID(text string) (ClusterID, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if text != "" && (err != nil || id == 0) {
		return 0, fmt.Errorf("cluster ID is %.32q, expected 16 hexadecimal digits, as `wqkv status` shows them", text)
	}
	return ClusterID(id), nil
}

// Identity names a node. In a request, a zero field matches every node.
type Identity struct {
	ClusterID ClusterID
	NodeName  string
	// NodeID tells a node from a removed one of the same name. Protocol version 5 has no such pairs, and omits it.
	NodeID quorum.NodeID
}

func (i Identity) String() string {
	switch {
	case i.NodeName == "":
		return fmt.Sprintf("a node of cluster %s", i.ClusterID)
	case i.ClusterID == 0:
		return fmt.Sprintf("node %q", i.NodeName)
	}
	return fmt.Sprintf("node %q of cluster %s", i.NodeName, i.ClusterID)
}

// SetHeader adds the identity to the header of a request or a response, and returns that header.
func (i Identity) SetHeader(header http.Header) http.Header {
	if i.ClusterID != 0 {
		header.Set(ClusterHeader, i.ClusterID.String())
	}
	if i.NodeName != "" {
		header.Set(NodeHeader, i.NodeName)
	}
	if i.NodeID != 0 {
		header.Set(NodeIDHeader, strconv.FormatUint(uint64(i.NodeID), 16))
	}
	return header
}

// ParseHeader is the inverse of SetHeader.
func ParseHeader(header http.Header) (Identity, error) {
	id, err := ParseClusterID(strings.Join(header.Values(ClusterHeader), ","))
	if err != nil {
		return Identity{}, fmt.Errorf("header %s: %w", ClusterHeader, err)
	}
	nodeID, err := strconv.ParseUint(cmp.Or(header.Get(NodeIDHeader), "0"), 16, 64)
	if err != nil {
		return Identity{}, fmt.Errorf("header %s is %.32q, expected up to 16 hexadecimal digits", NodeIDHeader, header.Get(NodeIDHeader))
	}
	return Identity{id, header.Get(NodeHeader), quorum.NodeID(nodeID)}, nil
}

// CheckMatch returns an ErrMismatch unless actual is the node that i names.
func (i Identity) CheckMatch(actual Identity) error {
	switch {
	case i.ClusterID != 0 && actual.ClusterID == 0:
		return fmt.Errorf("%w: the request is for %s, but it reached a node that is in no cluster yet", ErrMismatch, i)
	case i.ClusterID != 0 && i.ClusterID != actual.ClusterID, i.NodeName != "" && i.NodeName != actual.NodeName:
		return fmt.Errorf("%w: the request is for %s, but it reached %s", ErrMismatch, i, actual)
	case i.NodeID != 0 && actual.NodeID != 0 && i.NodeID != actual.NodeID:
		return fmt.Errorf("%w: the request is for %s with ID %x, but it reached the one with ID %x; one of them was removed", ErrMismatch, i, i.NodeID, actual.NodeID)
	}
	return nil
}
