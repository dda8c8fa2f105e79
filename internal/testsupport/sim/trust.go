package sim

import (
	"time"

	"bunting.example/wqkv/internal/core/replica"
)

const (
	trustSeedInterval = 40
	// trustInterval exceeds the longest backoff of an election.
	trustInterval = 5 * time.Second
)

func isTrustSeed(seed uint64) bool { return seed >= firstExtendedSeed && seed%trustSeedInterval == 11 }

func configureTrust(s *scenario) {
	added := fault{"trust beside a stalled disk and replaced processes", (*cluster).replaceBesideTrustedStall}
	s.faults = []fault{s.faults[0], added, added, {"trust of random nodes", (*cluster).trustRandomNodes}}
	s.faultDuration = 6 * time.Second
	s.faultInterval = 300 * millisecond
	s.reweightInterval = 0
	s.options.RecoveryTimeout = shortRecoveryTimeout
	s.hasSeveralOldDisks = true
}

// trustDisks sends one command to the running nodes among receivers. The caller ensures that their disks are current.
func (c *cluster) trustDisks(receivers nodeSet) {
	id := replica.TrustID(c.random.Uint64() | 1)
	c.tracef("the operator trusts %v", c.describeNodes(receivers))
	c.nextTrustAt = c.now + trustInterval
	for _, n := range c.nodes {
		if p := n.process; p != nil && receivers.has(n) && n.pauseCount == 0 {
			p.post(func() { p.engine.TrustDisk(id) })
		}
	}
}

func (c *cluster) trustRandomNodes() {
	c.trustDisks(pick(c.random, c.drawHalf(), ^c.drawVictims()) &^ c.damaged)
}

// replaceBesideTrustedStall replaces two nodes while the disk of a third is stalled, so that a commit must observe the third.
// The operator truthfully vouches for all three before that, or for the third afterwards. The first machines then return, beside only the third.
func (c *cluster) replaceBesideTrustedStall() { c.replaceBesideStall(c.drawPercent(50)) }

func (c *cluster) replaceBesideStall(isTrustedFirst bool) {
	const commandDuration, replacementDuration, returnDuration = 20 * millisecond, 2500 * millisecond, 1500 * millisecond
	if c.hasLastingStall || c.damaged != 0 {
		return
	}
	c.hasLastingStall = true
	order := c.random.Perm(len(c.nodes))
	stalled := c.nodes[order[0]]
	victims := c.nodes[order[1]].bit | c.nodes[order[2]].bit
	if isTrustedFirst {
		stalled.stop(powerLoss)
		stalled.boot()
	}
	stalled.diskDelay = replacementDuration + time.Second
	c.scheduleRepairAfter(replacementDuration, func() { stalled.diskDelay = 0 })
	if isTrustedFirst {
		c.trustDisks(stalled.bit | victims)
		// Entries in the stalled node's memory would supersede the first machines, although it has not flushed them.
		c.scheduleRepairAfter(replacementDuration, c.addFilter(&messageFilter{kind: replica.Append, receivers: stalled.bit, needsPayload: true}))
	}
	c.schedule(commandDuration, func() {
		if c.isInjecting {
			victims = c.replaceNodes(victims)
		}
	})
	c.schedule(replacementDuration, func() {
		if !c.isInjecting {
			return
		}
		c.count("replaced processes return beside a trusted voter")
		c.isolateNodes(stalled.bit|victims, returnDuration)
		if !isTrustedFirst {
			stalled.stop(powerLoss)
			stalled.boot()
			c.trustDisks(stalled.bit &^ c.damaged)
		}
		c.switchMachines(victims)
		c.scheduleRepairAfter(returnDuration, func() { c.switchMachines(victims) })
	})
}
