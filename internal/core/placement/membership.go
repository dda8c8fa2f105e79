package placement

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
)

// unassignedCell marks a node that assignCells has yet to assign.
const unassignedCell = -1

var nodeNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Config describes a new cluster. Zero fields of Settings and a zero ShardCount or ProtocolVersion select the defaults.
type Config struct {
	ClusterID       uint64
	ClusterName     string
	ShardCount      int // data shards
	ProtocolVersion protocol.Version
	Settings
}

// NewMap returns version 1 of a cluster's map. The ID, Cell and State of nodes are ignored,
// and a zero Capacity means 1.
func NewMap(config Config, nodes []Node) (*Map, error) {
	m := &Map{ClusterID: config.ClusterID, ClusterName: config.ClusterName, Version: 1, Settings: config.applyDefaults()}
	m.ProtocolVersion = cmp.Or(config.ProtocolVersion, protocol.Latest)
	if m.Supports(protocol.Version5) {
		m.APIVersion = cmp.Or(m.APIVersion, LatestAPIVersion)
	}
	if err := m.validate(); err != nil {
		return nil, err
	}
	shardCount := cmp.Or(config.ShardCount, ChooseShardCount(len(nodes)))
	if shardCount < 1 || shardCount > MaxShardCount {
		return nil, fmt.Errorf("shard count is %d, expected 1 to %d", shardCount, MaxShardCount)
	}
	m.Shards = make([]Shard, shardCount+1)
	if err := m.registerNodes(nodes); err != nil {
		return nil, err
	}
	if _, err := m.rebalance(nil); err != nil {
		return nil, err
	}
	return m, m.checkReplicasPerNode()
}

// findBusiestNode returns the node with the most intended data replicas, and their count.
func (m *Map) findBusiestNode() (Node, int) {
	counts := map[quorum.NodeID]int{}
	for _, shard := range m.Shards[1:] {
		for _, id := range shard.Members {
			counts[id]++
		}
	}
	busiest := slices.MaxFunc(m.Nodes, func(a, b Node) int { return cmp.Compare(counts[a.ID], counts[b.ID]) })
	return busiest, counts[busiest.ID]
}

// CheckReplicaGrowth returns an error if m exceeds the limit of replicas per node by more than previous does.
func (m *Map) CheckReplicaGrowth(previous *Map) error {
	_, previousCount := previous.findBusiestNode()
	if busiest, count := m.findBusiestNode(); count > max(previousCount, MaxInitialNodeReplicas) {
		return fmt.Errorf("the change gives node %q %d replicas, and the limit is %d", busiest.Name, count, MaxInitialNodeReplicas)
	}
	return nil
}

// checkReplicasPerNode applies only at init: a later change, such as the removal of a dead node, must stay possible.
func (m *Map) checkReplicasPerNode() error {
	if busiest, count := m.findBusiestNode(); count > MaxInitialNodeReplicas {
		return fmt.Errorf("shard count is %d, which gives node %q %d replicas, expected at most %d: use at most about %d shards, or more nodes",
			m.CountDataShards(), busiest.Name, count, MaxInitialNodeReplicas, m.CountDataShards()*MaxInitialNodeReplicas/count)
	}
	return nil
}

// AddNodes returns the next map, in which nodes have their share of replicas and leaders.
func (m *Map) AddNodes(nodes ...Node) (*Map, error) {
	if len(nodes) == 0 {
		return nil, errors.New("no nodes to add")
	}
	next := m.cloneNextVersion()
	if err := next.registerNodes(nodes); err != nil {
		return nil, err
	}
	return next.rebalance(m)
}

// DrainNode returns the next map, in which the named node has no replicas but stays connected.
func (m *Map) DrainNode(name string) (*Map, error) { return m.retireNode(name, Draining) }

// RemoveNode returns the next map, in which the named node is a tombstone.
func (m *Map) RemoveNode(name string) (*Map, error) { return m.retireNode(name, Removed) }

// ReplaceNode returns the next map, in which the named node is removed and replacement has its replicas.
func (m *Map) ReplaceNode(name string, replacement Node) (*Map, error) {
	if replacement.Name == name {
		// The two run side by side while the replicas move.
		return nil, fmt.Errorf("the replacement of node %q has the same name: give it another, or remove the node before you add it again", name)
	}
	next := m.cloneNextVersion()
	if err := next.setNodeState(name, Removed); err != nil {
		return nil, err
	}
	if err := next.registerNodes([]Node{replacement}); err != nil {
		return nil, err
	}
	removed, added := m.FindNodeByName(name), next.FindNodeByName(replacement.Name)
	added.Cell = removed.Cell
	for _, shard := range next.Shards {
		if index := slices.Index(shard.Members, removed.ID); index >= 0 {
			shard.Members[index] = added.ID
		}
	}
	return next.rebalance(m)
}

// MoveNode returns the next map, in which the named node has address, or m if it has that already.
// Another node may have the same address until it has moved too.
func (m *Map) MoveNode(name, address string) (*Map, error) {
	next := m.cloneNextVersion()
	node, err := next.findCurrentNode(name)
	if err != nil || node.Address == address {
		return m, err
	}
	node.Address = address
	return next, validateNode(*node)
}

// RaiseProtocolVersion returns the next map. Every node must support version.
func (m *Map) RaiseProtocolVersion(version protocol.Version) *Map {
	next := m.cloneNextVersion()
	next.ProtocolVersion = max(m.ProtocolVersion, version)
	next.reviseSettings(m)
	return next
}

func (m *Map) retireNode(name string, state NodeState) (*Map, error) {
	next := m.cloneNextVersion()
	if err := next.setNodeState(name, state); err != nil {
		return nil, err
	}
	return next.rebalance(m)
}

func (m *Map) findCurrentNode(name string) (*Node, error) {
	node := m.FindNodeByName(name)
	switch {
	case node == nil:
		return nil, fmt.Errorf("node %q is not in the cluster", name)
	case node.State == Removed:
		return nil, fmt.Errorf("node %q is already removed", name)
	}
	return node, nil
}

func (m *Map) setNodeState(name string, state NodeState) error {
	node, err := m.findCurrentNode(name)
	if err == nil {
		node.State = state
		m.buildNodeIndex()
	}
	return err
}

func (m *Map) cloneNextVersion() *Map {
	next := *m
	next.Version++
	next.Settings = m.applyDefaults()
	next.Nodes = slices.Clone(m.Nodes)
	next.Shards = slices.Clone(m.Shards)
	for index := range next.Shards {
		next.Shards[index].Members = slices.Clone(m.Shards[index].Members)
	}
	next.buildNodeIndex()
	return &next
}

func (m *Map) registerNodes(nodes []Node) error {
	if count := len(m.Nodes) + len(nodes); count > MaxNodeCount {
		return fmt.Errorf("node count is %d including removed nodes, expected at most %d", count, MaxNodeCount)
	}
	m.buildNodeIndex()
	nameByAddress := map[string]string{}
	for _, node := range m.Nodes {
		if node.State != Removed {
			nameByAddress[node.Address] = node.Name
		}
	}
	for _, node := range nodes {
		node.Cell, node.State = unassignedCell, Active
		node.Capacity = cmp.Or(node.Capacity, 1)
		if m.Version > 1 {
			node.InitBootID = 0 // HasInitialPlacement relies on it, or the node would create its shards a second time
		}
		if err := validateNode(node); err != nil {
			return err
		}
		var err error
		if node.ID, err = m.assignNodeID(node.Name); err != nil {
			return err
		}
		if owner, found := nameByAddress[node.Address]; found {
			return fmt.Errorf("address %q of node %q is already in use by node %q", node.Address, node.Name, owner)
		}
		nameByAddress[node.Address] = node.Name
		m.nodeIndex[node.ID] = len(m.Nodes)
		m.Nodes = append(m.Nodes, node)
	}
	return nil
}

// assignNodeID returns the ID of a new node called name. The successor of a removed node gets another one,
// so that the removed node's process and data directory stay refused.
func (m *Map) assignNodeID(name string) (quorum.NodeID, error) {
	id := DeriveNodeID(name)
	for generation := 2; m.FindNode(id) != nil; generation++ {
		if m.FindNode(id).State != Removed {
			return 0, fmt.Errorf("node name %q is already in use", name)
		}
		if !m.Supports(protocol.Version6) {
			return 0, fmt.Errorf("node name %q belongs to a removed node, and can be reused only after the upgrade to protocol version %d", name, protocol.Version6)
		}
		id = DeriveNodeID(fmt.Sprintf("%s#%d", name, generation)) // no name contains '#'
	}
	return id, nil
}

// ValidateNodeName checks that name is usable in flags, file names and certificates.
func ValidateNodeName(name string) error {
	if !nodeNamePattern.MatchString(name) {
		return fmt.Errorf("node name %q is invalid, expected 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit", name)
	}
	return nil
}

func validateNode(node Node) error {
	if err := ValidateNodeName(node.Name); err != nil {
		return err
	}
	if max(len(node.Address), len(node.Zone), len(node.Machine)) > MaxLabelBytes {
		return fmt.Errorf("address, zone and machine of node %q must be at most %d bytes each", node.Name, MaxLabelBytes)
	}
	host, portText, _ := net.SplitHostPort(node.Address)
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 || host == "" {
		return fmt.Errorf("address of node %q is %q, expected host:port", node.Name, node.Address)
	}
	if node.Capacity < 1 || node.Capacity > MaxCapacity {
		return fmt.Errorf("capacity of node %q is %d, expected 1 to %d", node.Name, node.Capacity, MaxCapacity)
	}
	return nil
}

// rebalance completes a map under construction. previous is nil at init.
func (m *Map) rebalance(previous *Map) (*Map, error) {
	active := m.listActiveNodes()
	if len(active) < m.ReplicaCount {
		return nil, fmt.Errorf("the cluster would have %d active nodes, and %d replicas need at least %d: add a node first, or replace this one", len(active), m.ReplicaCount, m.ReplicaCount)
	}
	cells := assignCells(m)
	for cellIndex, shardIDs := range assignShards(m, cells) {
		balanceCell(m, cells[cellIndex], shardIDs)
	}
	if previous != nil {
		m.recordPreviousMembers(previous)
	}
	return m, nil
}

func (m *Map) recordPreviousMembers(previous *Map) {
	for index, old := range previous.Shards {
		shard := &m.Shards[index]
		shard.Previous = nil
		for _, id := range slices.Concat(old.Members, old.Previous) {
			if !slices.Contains(shard.Members, id) && len(shard.Previous) < maxPreviousMembers {
				shard.Previous = append(shard.Previous, id)
			}
		}
		shard.CoMembers = nil
		if m.ProtocolVersion >= protocol.Version6 {
			shard.recordCoMembers(&old)
		}
	}
}

func (s *Shard) recordCoMembers(old *Shard) {
	for _, previous := range s.Previous {
		var coMembers quorum.Set
		for index, member := range s.Members {
			wasIntendedBeside := slices.Contains(old.Members, previous) && slices.Contains(old.Members, member) || old.IsCoMember(previous, member)
			if wasIntendedBeside && !s.maySucceedReturningMember(old, member) {
				coMembers = coMembers.With(index)
			}
		}
		s.CoMembers = append(s.CoMembers, coMembers)
	}
}

// maySucceedReturningMember reports that one of old.Previous is a member again, and may have kept its files for member.
// That copy now replaces a leaving node's, so the leaving node must wait for member instead.
func (s *Shard) maySucceedReturningMember(old *Shard, member quorum.NodeID) bool {
	return slices.ContainsFunc(old.Previous, func(previous quorum.NodeID) bool {
		return slices.Contains(s.Members, previous) && !old.IsCoMember(previous, member)
	})
}
