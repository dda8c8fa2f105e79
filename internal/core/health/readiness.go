package health

import "slices"

// IsSilent reports that no frames arrive from a Down node.
func (v Verdict) IsSilent() bool { return v.Cause == causeNoFrames }

const (
	// severeStallLevel is 48 ms. Peers count as quiet if they report no stall of a quarter of that.
	severeStallLevel = 4
	quietStallLevel  = severeStallLevel - 2
	// earlierIntervals masks the closed intervals of the last second that the peers have had time to report too.
	earlierIntervals = 0b1110
)

// GetReadinessVerdict is the verdict on this node, except that it is Slow from the second long stall among quiet peers.
// A tail fault takes more evidence, because it moves leaders and votes.
func (m *Monitor) GetReadinessVerdict() Verdict {
	verdict, stalls := m.self.verdict, m.loop.history[severeStallLevel]
	isRepeated := stalls&earlierIntervals != 0 && (stalls&1 != 0 || m.loop.highest >= firstLevelLateness<<severeStallLevel)
	if verdict.State == Healthy && isRepeated && !slices.ContainsFunc(m.nodes, func(peer *nodeState) bool {
		return peer != m.self && (!peer.hasReport || peer.lateShares[sourceStalls][quietStallLevel] > 0)
	}) {
		verdict.State, verdict.Cause = Slow, causeStalls
	}
	return verdict
}
