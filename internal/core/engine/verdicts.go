package engine

import (
	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
)

// GetPeerIDs returns the peers in the order of GetVerdicts. The slice is borrowed.
func (e *Engine) GetPeerIDs() []quorum.NodeID { return e.peerIDs }

// GetVerdicts returns the verdicts on this node and on its peers. Unlike GetStatus it visits no shard.
func (e *Engine) GetVerdicts() (own health.Verdict, peers []health.Verdict) {
	peers = make([]health.Verdict, len(e.peerList))
	for index, peer := range e.peerList {
		peers[index] = e.monitor.GetVerdict(peer.id)
	}
	return e.monitor.GetReadinessVerdict(), peers
}
