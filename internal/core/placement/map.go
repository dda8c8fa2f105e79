// Package placement defines the cluster map: the node registry and the intended
// replicas of every shard. A Map is immutable; every change returns a new one,
// and equal inputs give equal maps.
package placement

import (
	"slices"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// NodeState is a node's membership state.
type NodeState uint8

const (
	// Active nodes are assigned replicas.
	Active NodeState = iota
	// Draining nodes stay connected while their replicas move away.
	Draining
	// Removed nodes are tombstones that keep an ID from being reused.
	Removed
)

func (s NodeState) String() string { return [...]string{"active", "draining", "removed"}[s] }

// Node is one entry of the node registry.
type Node struct {
	ID         quorum.NodeID
	Name       string
	Address    string // host:port
	Zone       string
	Machine    string // empty: the node shares its machine with no other node
	Capacity   int    // relative share of replicas and leaders
	Cell       int
	State      NodeState
	InitBootID uint64 // boot ID at init; only that process creates the initial shards
}

// Shard is the intended placement of one shard.
type Shard struct {
	// Members are the intended replicas. Members[0] is the preferred leader.
	Members []quorum.NodeID
	// Previous contains earlier intended members, newest first, to find a shard that has not moved yet.
	Previous []quorum.NodeID
	// CoMembers has, for each of Previous, the indexes of the Members that have been intended since before it left,
	// and succeed no member that has returned since. The others may be its successors.
	// It is nil if none is known, as below protocol version 6.
	CoMembers []quorum.Set
}

// IsCoMember reports that member was intended together with previous, and has been since. So it is no successor of previous.
func (s *Shard) IsCoMember(previous, member quorum.NodeID) bool {
	previousIndex := slices.Index(s.Previous, previous)
	memberIndex := slices.Index(s.Members, member)
	return previousIndex >= 0 && previousIndex < len(s.CoMembers) && memberIndex >= 0 && s.CoMembers[previousIndex].Has(memberIndex)
}

// Map is one version of the cluster map.
type Map struct {
	ClusterID   uint64
	ClusterName string
	Version     uint64 // 1 at init
	// ProtocolVersion is supported by every node. It never decreases.
	ProtocolVersion protocol.Version
	Settings
	Nodes  []Node
	Shards []Shard // indexed by ShardID; 0 is the system shard

	nodeIndex map[quorum.NodeID]int // nil in a Map written as a literal
	// removedCount of Nodes are tombstones. Routers need the others' number for each late operation.
	removedCount int
}

// DeriveNodeID returns the nonzero ID of the first node of a cluster that is called name.
func DeriveNodeID(name string) quorum.NodeID {
	return quorum.NodeID(max(xxh3.HashString(name), 1))
}

// Supports reports whether every connected node understands version. m may be nil: a node without a map cannot tell.
func (m *Map) Supports(version protocol.Version) bool {
	return m != nil && max(m.ProtocolVersion, protocol.Version4) >= version
}

// HasInitialPlacement reports that no node has joined or left since init, so that Shards is that of version 1.
func (m *Map) HasInitialPlacement() bool {
	return m.Version == 1 || !slices.ContainsFunc(m.Nodes, func(node Node) bool { return node.InitBootID == 0 || node.State != Active })
}

// CountCurrentNodes returns the number of nodes that are not removed.
func (m *Map) CountCurrentNodes() int { return len(m.Nodes) - m.removedCount }

// CountDataShards returns the number of shards other than the system shard.
func (m *Map) CountDataShards() int { return len(m.Shards) - 1 }

// FindShard returns the data shard that owns keyHash.
func (m *Map) FindShard(keyHash uint64) quorum.ShardID {
	return command.FindDataShard(keyHash, m.CountDataShards())
}

// FindNode returns the node with the given ID, in any state, or nil.
func (m *Map) FindNode(id quorum.NodeID) *Node {
	index, found := m.nodeIndex[id]
	if m.nodeIndex == nil {
		index = slices.IndexFunc(m.Nodes, func(node Node) bool { return node.ID == id })
		found = index >= 0
	}
	if !found {
		return nil
	}
	return &m.Nodes[index]
}

// FindNodeByName returns the newest node called name, in any state, or nil. All earlier ones are removed.
func (m *Map) FindNodeByName(name string) *Node {
	for index := range slices.Backward(m.Nodes) {
		if m.Nodes[index].Name == name {
			return &m.Nodes[index]
		}
	}
	return nil
}

func (m *Map) buildNodeIndex() {
	m.nodeIndex = make(map[quorum.NodeID]int, len(m.Nodes))
	m.removedCount = 0
	for index, node := range m.Nodes {
		m.nodeIndex[node.ID] = index
		if node.State == Removed {
			m.removedCount++
		}
	}
}

func (m *Map) listActiveNodes() []*Node {
	var nodes []*Node
	for index := range m.Nodes {
		if m.Nodes[index].State == Active {
			nodes = append(nodes, &m.Nodes[index])
		}
	}
	return nodes
}
