package sim

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// From firstExtendedSeed on, one seed in extendedSeedInterval has an extended fault. The other seeds keep their schedules.
const firstExtendedSeed, extendedSeedInterval = 10_000, 5

var (
	versionRaise   = fault{"protocol version raised", (*cluster).raiseProtocolVersion}
	lastingStall   = fault{"power loss with old disks and a stalled one", (*cluster).cutPowerAndStallDisk}
	extendedFaults = []fault{
		{"second machine", (*cluster).startSecondMachine},
		{"last copies hidden on several disks", (*cluster).hideLastCopiesOnTwoDisks},
		{"power loss with a cut link", (*cluster).cutPowerAndLink},
		lastingStall,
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
	s.defersStateLoads = true
	switch added.name {
	case versionRaise.name:
		s.protocolVersion = protocol.Latest - 1
	case lastingStall.name:
		// The recovery takes about 2 s, which frequent other faults would not leave it.
		s.faults, s.faultDuration, s.faultInterval = []fault{s.faults[0], added, added}, 4*time.Second, 300*millisecond
		s.options.RecoveryTimeout = shortRecoveryTimeout
	}
}

func isRunningStallSeed(seed uint64) bool { return seed >= 10*firstExtendedSeed && seed%40 == 3 }

// configureRunningStall stalls the disk of a node that does not reboot, which must then revoke its verification.
func configureRunningStall(s *scenario) {
	added := fault{"reboots with old disks beside a stalled one", func(c *cluster) { c.rebootBesideStalledDisk(false) }}
	s.faults, s.faultDuration, s.faultInterval = []fault{s.faults[0], extendedFaults[0], added, added, added}, 4*time.Second, 500*millisecond
	s.options.RecoveryTimeout, s.hasSeveralOldDisks = shortRecoveryTimeout, true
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

// cutPowerAndStallDisk lets some nodes miss writes, and then reboots all: two with old disks, and one whose flushes outlast the recovery timeout.
func (c *cluster) cutPowerAndStallDisk() { c.rebootBesideStalledDisk(true) }

func (c *cluster) rebootBesideStalledDisk(rebootsStalledNode bool) {
	const writeDuration = 100 * millisecond
	if c.hasLastingStall {
		return
	}
	c.hasLastingStall = true
	order := c.random.Perm(len(c.nodes))
	stalled, first, second := c.nodes[order[0]], c.nodes[order[1]], c.nodes[order[2]]
	images := map[*node]*memfs.FS{first: first.fs.Clone(memfs.AsImage), second: second.fs.Clone(memfs.AsImage)}
	c.isolateNodes(stalled.bit|first.bit|second.bit, writeDuration)
	c.schedule(writeDuration, func() {
		if !c.isInjecting {
			return
		}
		for _, n := range c.nodes {
			if image := images[n]; image != nil && c.admitDamage(n, true) {
				image.SetCapacity(0)
				c.restoreImage(n, image, memfs.AsImage)
				n.marker = new(storage.FlushMarker)
			}
			if n != stalled || rebootsStalledNode {
				n.stop(powerLoss)
				n.boot()
			}
		}
		stalled.diskDelay = 3 * time.Second
		c.scheduleRepairAfter(stalled.diskDelay, func() { stalled.diskDelay = 0 })
	})
}

func (c *cluster) raiseProtocolVersion() {
	if !c.clusterMap.Supports(protocol.Latest) {
		c.spreadMap(c.clusterMap.RaiseProtocolVersion(protocol.Latest))
	}
}
