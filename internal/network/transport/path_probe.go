package transport

import "bytes"

// PathProbeBytes exceeds a jumbo frame, so a write of that size has a packet of the sender's full MTU.
const PathProbeBytes = 9 << 10

// pathProbe consists of empty frames, which the nodes of every release discard as keepalives.
var pathProbe = bytes.Repeat(appendFrame(nil, nil, computeChecksum(nil)), PathProbeBytes/headerBytes)

// SendPathProbe writes PathProbeBytes of empty frames at once, unless as many are queued already.
// TCP delivers in order, so no later frame arrives unless the path carries full-size packets.
func (c *Conn) SendPathProbe() {
	if c.CountQueuedBytes() >= PathProbeBytes {
		return
	}
	if c.polled != nil {
		c.polled.sendEncoded(pathProbe)
		return
	}
	if c.network != nil {
		c.startWriter.Do(func() { go c.writeBatches() })
	}
	c.queue.pushEncoded(pathProbe)
}
