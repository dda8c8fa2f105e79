package sim

import (
	"slices"

	"bunting.example/wqkv/internal/base/protocol"
)

// From firstExtendedSeed on, one seed in extendedSeedInterval has an extended fault. The other seeds keep their schedules.
const firstExtendedSeed, extendedSeedInterval = 10_000, 5

var (
	versionRaise   = fault{"protocol version raised", (*cluster).raiseProtocolVersion}
	extendedFaults = []fault{
		{"second machine", (*cluster).startSecondMachine},
		{"last copies hidden on several disks", (*cluster).hideLastCopiesOnTwoDisks},
		{"power loss with a cut link", (*cluster).cutPowerAndLink},
		versionRaise,
	}
)

func isExtendedSeed(seed uint64) bool {
	return seed >= firstExtendedSeed && seed%extendedSeedInterval == 0
}

// addExtendedFault gives one extended fault about a quarter of the injections.
func (c *cluster) addExtendedFault(s *scenario) {
	added := pick(c.random, extendedFaults...)
	s.faults, s.hasSeveralOldDisks = append(s.faults, slices.Repeat([]fault{added}, 1+len(s.faults)/3)...), true
	if added.name == versionRaise.name {
		s.protocolVersion = protocol.Latest - 1
	}
}

func (c *cluster) hideLastCopiesOnTwoDisks() {
	first, second := c.drawVictim(), c.drawVictim()
	c.hideLastCopiesOn(first.bit | second.bit)
}

// cutPowerAndLink reboots all nodes, and cuts one link, preferably a leader's, for longer than the recovery timeout.
func (c *cluster) cutPowerAndLink() {
	first, second := c.drawVictim(), pick(c.random, c.nodes...)
	for _, n := range c.nodes {
		n.stop(powerLoss)
		n.boot()
	}
	c.changeBlockCounts(first.bit, second.bit, 1)
	c.scheduleRepairAfter(3*shortRecoveryTimeout, func() { c.changeBlockCounts(first.bit, second.bit, -1) })
}

// raiseProtocolVersion gives the new map to one node, from which it spreads.
func (c *cluster) raiseProtocolVersion() {
	if !c.clusterMap.Supports(protocol.Latest) {
		c.clusterMap = c.clusterMap.RaiseProtocolVersion(protocol.Latest)
		c.drawVictim().adoptMap(c.clusterMap)
	}
}
