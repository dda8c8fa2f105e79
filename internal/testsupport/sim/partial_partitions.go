package sim

import (
	"time"
)

// cutLink cuts the link between two nodes in one direction or both.
func (c *cluster) cutLink(first, second *node) {
	direction := pick(c.random, "both", "outbound", "inbound")
	if direction != "inbound" {
		c.changeBlockCounts(first.bit, second.bit, 1)
	}
	if direction != "outbound" {
		c.changeBlockCounts(second.bit, first.bit, 1)
	}
}

// connectOnlyStaleHub lets one member miss writes, and then cuts every link between the others.
func (c *cluster) connectOnlyStaleHub(shard *shardOracle) nodeSet {
	members := c.drawMembers(shard)
	hub, spokes := members[0].bit, members[1:]
	c.changeBlockCounts(hub, ^hub, 1)
	c.changeBlockCounts(^hub, hub, 1)
	c.runFor(c.drawDuration(pick(c.random, time.Second, 10*time.Second)))
	for index, first := range spokes {
		for _, second := range spokes[:index] {
			c.cutLink(first, second)
		}
	}
	c.runFor(c.drawDuration(5 * time.Second))
	c.changeBlockCounts(hub, ^hub, -1)
	c.changeBlockCounts(^hub, hub, -1)
	return ^nodeSet(0)
}

// cutMinorityOneWay leaves a minority, with the leader, only sending to the others or only receiving from them.
func (c *cluster) cutMinorityOneWay(shard *shardOracle) nodeSet {
	members, minority := c.drawMembers(shard), c.findLeader(shard).bit
	for _, member := range members[:c.random.IntN((len(members)-1)/2)] {
		minority |= member.bit
	}
	senders := pick(c.random, minority, ^minority)
	c.changeBlockCounts(senders, ^senders, 1)
	c.runFor(c.drawDuration(5 * time.Second))
	return ^minority
}

// cutLinkBesideLimitedNodes limits the largest minority and cuts a link between two other members, in either order.
func (c *cluster) cutLinkBesideLimitedNodes(shard *shardOracle) nodeSet {
	members := c.drawMembers(shard)
	var limited nodeSet
	for _, member := range members[2:][:(len(members)-1)/2] {
		limited |= member.bit
		c.schedule(c.drawDuration(3*time.Second), func() {
			member.process.post(func() { member.process.engine.SetResourceLimit("simulated memory limit") })
		})
	}
	c.schedule(c.drawDuration(3*time.Second), func() { c.cutLink(members[0], members[1]) })
	c.runFor(4 * time.Second)
	return ^limited
}
