package sim

import (
	"time"

	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

const (
	twoFaultyVotersSeedInterval = 40
	twoFaultyVotersSeedOffset   = 31
)

func isTwoFaultyVotersSeed(seed uint64) bool {
	return seed >= firstExtendedSeed && seed%twoFaultyVotersSeedInterval == twoFaultyVotersSeedOffset
}

func configureTwoFaultyVoters(s *scenario) {
	added := fault{"replaced process beside two faulty voters", (*cluster).replaceBesideTwoFaultyVoters}
	s.faults = []fault{s.faults[0], added, added, added}
	s.faultDuration = 9 * time.Second
	s.faultInterval = 500 * millisecond
	s.reweightInterval *= 20
	s.options.RecoveryTimeout = shortRecoveryTimeout
	s.hasSeveralOldDisks = true
}

// replaceBesideTwoFaultyVoters replaces a node while one disk is stalled, and the rest of a minority is stalled or cut off.
// The first machine then returns beside that minority, and perhaps an old disk of one further node.
func (c *cluster) replaceBesideTwoFaultyVoters() {
	const replacementDuration, returnDuration = 4500 * millisecond, 3 * time.Second
	if c.hasLastingStall || c.damaged != 0 {
		return
	}
	c.hasLastingStall = true
	var members []*node
	for _, member := range c.drawShard().getLastCommitted().config.Table.Members {
		members = append(members, c.findNode(member.Node))
	}
	c.random.Shuffle(len(members), func(first, second int) { members[first], members[second] = members[second], members[first] })
	replaced, imaged, faulty := members[0], members[len(members)-1], members[1:1+(len(members)-1)/2]
	side := replaced.bit
	var stalled []*node
	for index, n := range faulty {
		side |= n.bit
		if index > 0 && c.drawPercent(70) {
			c.isolateNodes(n.bit, replacementDuration)
			continue
		}
		stalled = append(stalled, n)
		n.diskDelay = replacementDuration + returnDuration
		c.scheduleRepairAfter(replacementDuration+returnDuration, func() { n.diskDelay = 0 })
		if c.drawPercent(25) {
			c.scheduleRepairAfter(replacementDuration, c.addFilter(&messageFilter{kind: replica.Append, receivers: n.bit, needsPayload: true}))
		}
	}
	image := imaged.fs.Clone(memfs.AsImage)
	image.SetCapacity(0)
	victims := c.replaceNodes(replaced.bit)
	c.schedule(replacementDuration, func() {
		if !c.isInjecting || victims == 0 {
			return
		}
		if replaced.process != nil && replaced.process.hasRecovered() {
			c.count("recovery beside two faulty voters")
		}
		for _, n := range stalled {
			if c.drawPercent(60) {
				n.stop(pick(c.random, processKill, processKill, powerLoss))
				n.diskDelay = 0
				n.boot()
			}
		}
		if c.drawPercent(50) && c.admitDamage(imaged, true) {
			side |= imaged.bit
			c.restoreImage(imaged, image, memfs.AsImage)
			imaged.marker = new(storage.FlushMarker)
			imaged.boot()
		}
		c.isolateNodes(side, returnDuration)
		c.switchMachines(victims)
		c.scheduleRepairAfter(returnDuration, func() { c.switchMachines(victims) })
	})
}
