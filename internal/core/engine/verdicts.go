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

// CountShardsByQuorum counts the local replicas of data shards whose members that are not Down have a write quorum, and those that lack one.
func (e *Engine) CountShardsByQuorum() (reachableCount, unreachableCount int) {
	for _, hosted := range e.shardList {
		if hosted.id == quorum.SystemShard || !hosted.HasData() {
			continue
		}
		table, _, _ := hosted.GetTable()
		votes := 0
		for _, member := range table.Members {
			if e.monitor.GetVerdict(member.Node).State != health.Down {
				votes += member.Votes
			}
		}
		if votes >= table.WriteThreshold {
			reachableCount++
		} else {
			unreachableCount++
		}
	}
	return reachableCount, unreachableCount
}
