package metrics

import "bunting.example/wqkv/internal/core/quorum"

func (s *NodeState) collectRecovery(e emitter) {
	var haltedCount float64
	shardCounts := map[quorum.NodeID]float64{}
	for _, shard := range s.Status.Shards {
		haltedCount += convertBool(shard.HaltReason != "")
		for _, voter := range shard.AwaitedVoters {
			shardCounts[voter]++
		}
	}
	for _, peer := range s.Status.Peers {
		if peer.Node != s.Self {
			e.emitGauge("shards_awaiting_voter", "Shards that wait for a silent voter because a restarted replica's disk is unverified.",
				shardCounts[peer.Node], "voter", s.GetNodeName(peer.Node))
		}
	}
	e.emitGauge("replicas_halted", "Replicas that have stopped because their log contradicts their leader's or cannot be decoded.", haltedCount)
	e.emitGauge("flush_marker_missing", "1 if the node has no flush marker on a tmpfs that outlives it, so that its disk is unverified after any restart.", convertBool(s.MapVersion > 0 && !s.HasFlushMarker))
}
