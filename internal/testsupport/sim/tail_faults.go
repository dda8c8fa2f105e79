package sim

// These faults leave a node working and make a random part of its work late. They use the
// distributions of package fault, so a simulated node misbehaves as `wqkv fault` makes a real one.

import (
	"time"

	injection "bunting.example/wqkv/internal/daemon/fault"
)

// maxSendBacklog stands for a socket's buffer: without a bound, a limited link would stay late long after its repair.
const maxSendBacklog = 500 * millisecond

// tailFaults are those of one node.
type tailFaults struct {
	lateMessages, lateFlushes injection.Lateness
	packetLossPercent         float64
	bitsPerSecond             uint64
	// linkFreeAt is when the node's limited link has sent all earlier frames.
	linkFreeAt time.Duration
}

// drawTailFaultDuration is long enough for a fault to repeat and for health to judge it.
func (c *cluster) drawTailFaultDuration() time.Duration { return c.drawDuration(2 * time.Second) }

func setForTailFault[T any](c *cluster, setting *T, value T) {
	*setting = value
	c.scheduleRepairAfter(c.drawTailFaultDuration(), func() { *setting = *new(T) })
}

func (c *cluster) drawLateness() injection.Lateness {
	return injection.Lateness{Percent: pick[float64](c.random, 5, 30), Delay: injection.DefaultDurationRange}
}

// drawTailDelay returns what the random faults of from add to a frame. It draws nothing without one.
func (c *cluster) drawTailDelay(from *node) time.Duration {
	// The later timeouts of a segment would outlast the fault phase.
	return from.lateMessages.DrawDelay(c.random) + min(injection.DrawLossDelay(c.random, from.packetLossPercent, 1), 4*injection.RetransmissionTimeout)
}

// reserveLink returns what a slow or limited link between two nodes adds to a frame of sizeBytes.
func (c *cluster) reserveLink(from, to *node, sizeBytes int) time.Duration {
	delay := c.links[from.index][to.index].delay
	if from.bitsPerSecond > 0 {
		from.linkFreeAt = min(max(from.linkFreeAt, c.now)+injection.ComputeSendDuration(sizeBytes, from.bitsPerSecond), c.now+maxSendBacklog)
		delay += from.linkFreeAt - c.now
	}
	return delay
}

func (c *cluster) injectStalls() {
	c.stallTemporarily(injection.StallPattern{Percent: pick[float64](c.random, 5, 20, 60), Duration: injection.DefaultDurationRange})
}

func (c *cluster) starveCPU() {
	c.stallTemporarily(injection.BuildCPUStarvation(pick[float64](c.random, 10, 40)))
}

func (c *cluster) stallTemporarily(pattern injection.StallPattern) {
	c.scheduleRepairAfter(c.drawTailFaultDuration(), c.drawVictim().startStalls(pattern))
}

// startStalls pauses n repeatedly until stop is called, which also ends a stall in progress.
func (n *node) startStalls(pattern injection.StallPattern) (stop func()) {
	c, isStalled, isStopped := n.cluster, false, false
	resume := func() {
		if isStalled {
			isStalled = false
			n.pauseCount--
		}
	}
	var runCycle func()
	runCycle = func() {
		gap, duration := pattern.DrawCycle(c.random)
		resume()
		c.schedule(gap, func() {
			if !isStopped {
				c.tracef("%s stalls for %v", n.name, duration)
				isStalled = true
				n.pauseCount++
				c.schedule(duration, runCycle)
			}
		})
	}
	runCycle()
	return func() {
		isStopped = true
		resume()
	}
}

// injectOneWayDelay slows one direction between two zones, or between two random sets of nodes.
func (c *cluster) injectOneWayDelay() {
	senders, receivers := c.drawVictims(), c.drawVictims()
	if c.zoneCount > 1 && c.drawPercent(50) {
		zones := c.random.Perm(c.zoneCount)
		senders, receivers = c.findZoneNodes(zones[0]), c.findZoneNodes(zones[1])
	}
	change := func(delta time.Duration) {
		c.tracef("links %v -> %v: delay changes by %v", c.describeNodes(senders), c.describeNodes(receivers), delta)
		for _, from := range c.nodes {
			for _, to := range c.nodes {
				if senders.has(from) && receivers.has(to) && from != to {
					c.links[from.index][to.index].delay += delta
				}
			}
		}
	}
	delay := pick(c.random, 25*millisecond, 200*millisecond)
	change(delay)
	c.scheduleRepairAfter(c.drawTailFaultDuration(), func() { change(-delay) })
}

func (c *cluster) findZoneNodes(zone int) (nodes nodeSet) {
	for _, n := range c.nodes {
		if n.index%c.zoneCount == zone {
			nodes |= n.bit
		}
	}
	return nodes
}
