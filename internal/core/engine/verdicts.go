package engine

import "bunting.example/wqkv/internal/core/health"

// GetVerdicts returns the verdicts on this node and on its peers. Unlike GetStatus it visits no shard.
func (e *Engine) GetVerdicts() (own health.Verdict, peers []health.Verdict) {
	peers = make([]health.Verdict, len(e.peerList))
	for index, peer := range e.peerList {
		peers[index] = e.monitor.GetVerdict(peer.id)
	}
	return e.monitor.GetReadinessVerdict(), peers
}
