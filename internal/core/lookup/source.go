package lookup

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// evidenceLifetime is how long a slow or unanswered request keeps searches away from a node. The searches of one
	// hedge delay then try it again.
	evidenceLifetime = time.Second
	// unfitLatency is assumed for a peer that has a verdict against it, or has just failed a read.
	unfitLatency = 100 * time.Millisecond
	// latencySmoothing keeps one late read among many from diverting the others.
	latencySmoothing = 4
)

// source predicts how long a node takes to answer a request for reads.
type source struct {
	// latency is a moving average, as of measuredAt.
	latency, measuredAt time.Duration
	// awaitedSince is the time of the first request since the last answer, or 0.
	awaitedSince time.Duration
}

func (n *Node) getSource(node quorum.NodeID) *source {
	if n.sources[node] == nil {
		n.sources[node] = &source{}
	}
	return n.sources[node]
}

func (s *source) noteRequest(now time.Duration) {
	if !isRecent(s.awaitedSince, now) {
		s.awaitedSince = now
	}
}

func (s *source) noteAnswer(now, latency time.Duration) {
	if isRecent(s.measuredAt, now) {
		latency = s.latency + (latency-s.latency)/latencySmoothing
	}
	*s = source{latency: latency, measuredAt: now}
}

// predictLatency returns 0 without recent evidence.
func (s *source) predictLatency(now time.Duration) (latency time.Duration) {
	if isRecent(s.measuredAt, now) {
		latency = s.latency
	}
	if isRecent(s.awaitedSince, now) {
		latency = max(latency, now-s.awaitedSince)
	}
	return latency
}

func isRecent(eventAt, now time.Duration) bool { return eventAt != 0 && now-eventAt < evidenceLifetime }

// choosePeer returns the fastest other member that is neither down nor excluded, or 0.
func (n *Node) choosePeer(shard quorum.ShardID, excluded []quorum.NodeID) (best quorum.NodeID, bestLatency time.Duration) {
	now := n.host.GetTime()
	for _, member := range n.host.ListMembers(shard) {
		health := n.host.GetHealth(member)
		if member == n.self || health.Down || slices.Contains(excluded, member) {
			continue
		}
		latency := max(health.RoundTrip, n.getSource(member).predictLatency(now))
		if health.Suspect || health.Stalled {
			latency = max(latency, unfitLatency)
		}
		if best == 0 || latency < bestLatency {
			best = member
			bestLatency = latency
		}
	}
	return best, bestLatency
}
