package health

import "bunting.example/wqkv/internal/core/quorum"

// Load is a node's own report of its work and of what it has left. The monitor only distributes it.
type Load struct {
	// WorkRate is the work per second for the shards that the node leads, in the planner's units.
	WorkRate uint64
	// CapacityPercent is the part of its capacity in the cluster map that the node can deliver.
	CapacityPercent uint8
	// BusyPercent is the use of its scarcest processor: the event loop's, the process's or a small machine's.
	BusyPercent uint8
	// FreeBytes is the data that the node can add before it reaches its memory or disk limit.
	FreeBytes uint64
}

// SetOwnLoad sets what this node reports to its peers.
func (m *Monitor) SetOwnLoad(load Load) { m.self.load = load }

// GetLoad returns the last report of node, or false if there is none.
func (m *Monitor) GetLoad(node quorum.NodeID) (Load, bool) {
	if state := m.byID[node]; state != nil && state.load.CapacityPercent > 0 {
		return state.load, true
	}
	return Load{}, false
}
