package health

// A node of protocol version 2 takes each change of a suspicion for a stall of its whole uptime. Its peers of that
// release do too, and their shares excuse it. Among peers without false stalls it judges itself Slow, which is
// another change, so the verdict sustains itself. It therefore gets the shares that its own release would report.

import (
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
)

// version2Stalls is this node's stalls as a node of protocol version 2 would measure them.
type version2Stalls struct {
	// peers have that version. An entry outlives RemovePeer, as the connection can.
	peers map[quorum.NodeID]bool
	// falseStalls has one bit for each interval, like a level of a lateHistory. hasFalseStall describes the open one.
	falseStalls   uint64
	hasFalseStall bool
	noise         noiseAverage
	shares        lateShares
}

// SetPeerVersion records the protocol version of a new connection to peer.
func (m *Monitor) SetPeerVersion(peer quorum.NodeID, version protocol.Version) {
	if version == protocol.Version2 {
		m.version2.peers[peer] = true
	} else {
		delete(m.version2.peers, peer)
	}
}

// NoteSuspicionChange records that this node or a peer has become suspect, or has ceased to be.
func (m *Monitor) NoteSuspicionChange() { m.version2.hasFalseStall = true }

// closeInterval takes the real stalls, including the interval that ends.
func (v *version2Stalls) closeInterval(stalls lateHistory) {
	v.falseStalls, v.hasFalseStall = v.falseStalls<<1|uint64(selectFlag(1, v.hasFalseStall)), false
	for level := range stalls {
		stalls[level] |= v.falseStalls
	}
	v.shares = v.noise.updateShares(&stalls)
}

// getReportedShares returns this node's shares of late intervals for a header to peer.
func (m *Monitor) getReportedShares(peer quorum.NodeID) [tailSourceCount]lateShares {
	shares := m.self.lateShares
	if m.version2.peers[peer] {
		shares[sourceStalls] = m.version2.shares
	}
	return shares
}
