package placement

import (
	"math/bits"
	"slices"

	"bunting.example/wqkv/internal/core/quorum"
)

// ListPeers returns, in ascending order, the nodes that self keeps a connection to: the other nodes
// of its cell and about two nodes of other cells. The relation is symmetric. A removed or unknown
// node has no peers.
//
// Each node has one outgoing link, to the cell at an offset of 1, 2, 4, ... that its index in its
// own cell selects, so any two of C cells are at most log2(C) links apart.
func (m *Map) ListPeers(self quorum.NodeID) []quorum.NodeID {
	cells := m.listCellMembers()
	offsetCount := bits.Len(uint(max(len(cells)-1, 0)))
	var peers []quorum.NodeID
	for cellIndex, members := range cells {
		if slices.Contains(members, self) {
			peers = append(peers, members...)
		}
		if offsetCount == 0 {
			continue
		}
		for memberIndex, source := range members {
			targetCell := cells[(cellIndex+1<<(memberIndex%offsetCount))%len(cells)]
			switch target := targetCell[memberIndex%len(targetCell)]; self {
			case source:
				peers = append(peers, target)
			case target:
				peers = append(peers, source)
			}
		}
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(id quorum.NodeID) bool { return id == self })
}

// listCellMembers returns the active and draining nodes of each nonempty cell.
func (m *Map) listCellMembers() [][]quorum.NodeID {
	var cells [][]quorum.NodeID
	for _, node := range m.Nodes {
		if node.State == Removed {
			continue
		}
		for node.Cell >= len(cells) {
			cells = append(cells, nil)
		}
		cells[node.Cell] = append(cells[node.Cell], node.ID)
	}
	return slices.DeleteFunc(cells, func(members []quorum.NodeID) bool { return len(members) == 0 })
}
