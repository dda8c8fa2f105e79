package sim

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/engine"
)

const (
	onsetSeedInterval        = 10
	onsetSeedOffset          = 9
	requestedChangeCountName = "joint entry committed by the next term's leader"
)

func isOnsetSeed(seed uint64) bool {
	return seed >= firstExtendedSeed && seed%onsetSeedInterval == onsetSeedOffset
}

// configureOnset has six replicas, since with an odd count the fast members are too few for any table.
// The scenario's other faults occur only around the election, which needs members that are not recovering.
func (c *cluster) configureOnset(s *scenario) {
	extraNodeCount := pick(c.random, 0, 2)
	others := slices.Concat(s.faults, extendedFaults[:2])
	s.faults = []fault{{"slow leader and voters", func(c *cluster) { c.delayLeaderAndVoters(others) }}}
	s.nodeCount += 6 - s.settings.ReplicaCount + extraNodeCount
	s.settings.ReplicaCount = 6
	s.zoneCount = 3
	s.options.Mechanisms = engine.DefaultOptions().Mechanisms
	s.faultDuration = 3 * time.Second
	s.faultInterval = 300 * millisecond
	s.reweightInterval *= 10
	s.hasSeveralOldDisks = true
}

// delayLeaderAndVoters takes the fast quorum from one shard, and injects some of others as the delayed votes arrive.
func (c *cluster) delayLeaderAndVoters(others []fault) {
	const detectionTime = 120 * millisecond
	shard := c.drawShard()
	leader := c.findLeader(shard)
	if leader == nil || slices.ContainsFunc(c.nodes, func(n *node) bool { return n.sendDelay > 0 }) {
		return
	}
	victims := []*node{leader.node}
	victimCount := pick(c.random, 3, 3, 3, 4, 5, 6)
	members := shard.getLastCommitted().config.Table.Members
	for _, index := range c.random.Perm(len(members)) {
		if member := c.findNode(members[index].Node); member != leader.node && len(victims) < victimCount {
			victims = append(victims, member)
		}
	}
	delay := 150*millisecond + c.drawDuration(250*millisecond)
	spread := pick(c.random, 0, 0, 30*millisecond, 200*millisecond)
	for _, victim := range victims {
		c.schedule(c.drawDuration(spread), func() {
			if c.isInjecting {
				victim.sendDelay = delay + c.drawDuration(pick(c.random, 0, 30*millisecond, 100*millisecond))
				c.scheduleRepairAfter(delay+c.drawDuration(3*delay), func() { victim.sendDelay = 0 })
			}
		})
	}
	for range c.random.IntN(4) {
		injectAt := pick(c.random, c.drawDuration(detectionTime+delay), delay+detectionTime-20*millisecond+c.drawDuration(50*millisecond))
		c.schedule(injectAt, func() {
			if c.isInjecting {
				c.injectFault(pick(c.random, others...))
			}
		})
	}
}
