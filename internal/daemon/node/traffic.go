package node

import (
	"sync/atomic"
)

// FrameCount counts frames and their payload bytes.
type FrameCount struct{ Frames, Bytes uint64 }

// Traffic describes the node's network activity since it started.
type Traffic struct {
	PeerSent, PeerReceived     FrameCount
	ClientSent, ClientReceived FrameCount
	// DroppedPeerFrames counts frames for a peer that was unconnected or had a full queue.
	DroppedPeerFrames uint64
	// OverloadRefusals counts requests that were refused before they reached a replica.
	OverloadRefusals uint64
	RelayedRequests  uint64
	// PeerConnections and ClientSessions are current values.
	PeerConnections, ClientSessions int
}

type frameCounter struct{ frames, bytes atomic.Uint64 }

func (c *frameCounter) addFrames(frameCount, byteCount int) {
	c.frames.Add(uint64(frameCount))
	c.bytes.Add(uint64(byteCount))
}

func (c *frameCounter) loadCount() FrameCount { return FrameCount{c.frames.Load(), c.bytes.Load()} }

type trafficCounters struct {
	peerSent, peerReceived, clientSent, clientReceived   frameCounter
	droppedPeerFrames, overloadRefusals, relayedRequests atomic.Uint64
	clientSessions                                       atomic.Int64
}

// GetTraffic returns the network counters.
func (n *Node) GetTraffic() Traffic {
	return Traffic{
		PeerSent:          n.traffic.peerSent.loadCount(),
		PeerReceived:      n.traffic.peerReceived.loadCount(),
		ClientSent:        n.traffic.clientSent.loadCount(),
		ClientReceived:    n.traffic.clientReceived.loadCount(),
		DroppedPeerFrames: n.traffic.droppedPeerFrames.Load(),
		OverloadRefusals:  n.traffic.overloadRefusals.Load(),
		RelayedRequests:   n.traffic.relayedRequests.Load(),
		PeerConnections:   n.mesh.CountConnections(),
		ClientSessions:    int(n.traffic.clientSessions.Load()),
	}
}
