package health

import (
	"cmp"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// overdueFrameCount unanswered frames are more than heartbeats and replies
	// account for, so they probably include a request.
	overdueFrameCount = 3
	// Smaller differences in affinity are rounding in the placement, and would make every node prefer the same peers.
	affinityStep = 100
)

type rankedPeer struct {
	node    quorum.NodeID
	latency time.Duration
	// ringOrder is twice the distance on the ring of node IDs, plus one if counterclockwise.
	ringOrder int
	affinity  int
}

// SetAffinity makes RankPeers prefer node to near-equal peers of clearly lower affinity, in thousandths.
func (m *Monitor) SetAffinity(node quorum.NodeID, affinity int) {
	if peer := m.findPeer(node); peer != nil {
		peer.affinity = affinity
	}
}

// RankPeers appends all peers to dst, fastest first as of the last Evaluate.
// Near-equal peers are ordered by affinity and ring distance, which are symmetric and balanced:
// two nodes tend to choose each other, so requests and replies share frames.
func (m *Monitor) RankPeers(forWrites bool, dst []quorum.NodeID) []quorum.NodeID {
	peers, nodeCount, maxAffinity := m.rankScratch[:0], len(m.nodes), 0
	for offset := 1; offset < nodeCount; offset++ {
		node := m.nodes[(m.self.index+offset)%nodeCount]
		peers = append(peers, rankedPeer{node.id, m.predictLatency(node, forWrites), min(2*offset, 2*(nodeCount-offset)+1), node.affinity})
		maxAffinity = max(maxAffinity, node.affinity)
	}
	m.rankScratch = peers
	slices.SortFunc(peers, func(a, b rankedPeer) int { return cmp.Compare(a.latency, b.latency) })
	for len(peers) > 0 {
		limit, count := peers[0].latency%maxLatency/4+peers[0].latency+equalLatencyMargin, 1
		for count < len(peers) && peers[count].latency <= limit {
			count++
		}
		slices.SortFunc(peers[:count], func(a, b rankedPeer) int {
			return cmp.Or(cmp.Compare((maxAffinity-a.affinity)/affinityStep, (maxAffinity-b.affinity)/affinityStep), cmp.Compare(a.ringOrder, b.ringOrder))
		})
		for _, peer := range peers[:count] {
			dst = append(dst, peer.node)
		}
		peers = peers[count:]
	}
	return dst
}

// predictLatency adds maxLatency for each State beyond Healthy, so that State decides first.
func (m *Monitor) predictLatency(node *nodeState, forWrites bool) time.Duration {
	link, now := &node.link, m.evaluatedAt
	// A request that meets a stall waits for half of it on average.
	latency := link.average + max(node.peak-m.cellPeak, 0)/2
	if wait := now - link.awaitedSince; link.unansweredCount >= overdueFrameCount && wait > 2*latency+overdueTolerance {
		latency += wait
	}
	if silence := now - link.heardAt; silence > m.config.HeartbeatInterval+2*overdueTolerance {
		latency += silence
	}
	if node.verdict.IsStarved {
		latency += m.config.SlowMargin // behind its neighbors, and ahead of a distant zone
	}
	state := node.verdict.State
	if state == Limited {
		state = Slow // It answers, unlike a node that is Down.
	}
	if forWrites {
		// One slow flush is noise unless it exceeds the tolerance.
		latency += max(node.disk.minimum, node.disk.latest-overdueTolerance)
	} else if node.verdict.Cause == causeSlowDisk || node.verdict.Cause == causeLateFlushes {
		state = Healthy // A read does not use the disk.
	}
	return min(latency, maxLatency-1) + time.Duration(state)*maxLatency
}
