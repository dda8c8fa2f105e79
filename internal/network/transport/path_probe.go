package transport

import (
	"bytes"

	"bunting.example/wqkv/internal/network/poll"
)

// PathProbeBytes is the size of the largest probe. It exceeds a jumbo frame.
const PathProbeBytes = 9 << 10

// pathProbe consists of empty frames, which the nodes of every release discard as keepalives.
var pathProbe = bytes.Repeat(appendFrame(nil, nil, computeChecksum(nil)), PathProbeBytes/headerBytes)

// segmentSizer is a layer of a connection that knows the payload size of a full-size packet, or returns 0.
type segmentSizer interface{ GetSegmentBytes() int }

// buildPathProbe returns the fewest empty frames that fill one packet. More would test nothing further,
// and on a slow link they would delay the heartbeats of all connections.
func (c *Conn) buildPathProbe() []byte {
	sizer, ok := poll.FindLayer[segmentSizer](c.network)
	if !ok {
		return pathProbe
	}
	segmentBytes := sizer.GetSegmentBytes()
	if segmentBytes <= 0 || segmentBytes >= PathProbeBytes {
		return pathProbe
	}
	frameCount := (segmentBytes + headerBytes - 1) / headerBytes
	return pathProbe[:frameCount*headerBytes]
}

// SendPathProbe writes a full-size packet of empty frames, unless as many bytes are queued already.
// TCP delivers in order, so no later frame arrives unless the path carries full-size packets.
func (c *Conn) SendPathProbe() {
	probe := c.buildPathProbe()
	if c.CountQueuedBytes() >= len(probe) {
		return
	}
	if c.polled != nil {
		c.polled.sendEncoded(probe)
		return
	}
	if c.network != nil {
		c.startWriter.Do(func() { go c.writeBatches() })
	}
	c.queue.pushEncoded(probe)
}
