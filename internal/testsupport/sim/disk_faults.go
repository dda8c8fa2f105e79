package sim

import (
	"slices"
	"sync"
	"time"

	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// damageState keeps disk losses within the protocol's limits: the nodes that have lost
// data and not recovered have fewer than W votes of every table that can still be used.
type damageState struct {
	damaged nodeSet
	// rolledBack contains the nodes that lost data without a local sign. A replica that was removed never
	// recovers, and a stale coordinator may ask it under any earlier table, so they stay damaged.
	rolledBack nodeSet
	// recovered contains the damaged nodes whose recovery has ended but may not be flushed yet.
	recovered nodeSet
	// hasSecondMachine lowers the limit to a minority or R votes too: more replaced processes answer reads among themselves.
	hasSecondMachine bool
	// twinnedNodes have had a second machine.
	twinnedNodes nodeSet
	// hasLastingStall keeps cutPowerAndStallDisk from ending its own stall by another reboot.
	hasLastingStall bool
	// hasPlannedReboot is true once startPlannedReboot has run.
	hasPlannedReboot bool
	// nextTrustAt lets a trust command take effect before the next one replaces it.
	nextTrustAt time.Duration
}

func (c *cluster) crashNodes(victims nodeSet) {
	mode := pick(c.random, powerLoss, powerLoss, processKill)
	for _, n := range c.nodes {
		if victims.has(n) && n.process != nil {
			n.stop(mode)
			c.scheduleRestart(n)
		}
	}
}

func (c *cluster) scheduleRestart(n *node) {
	c.scheduleRepair(func() {
		if n.process == nil && c.drawPercent(10) {
			n.fs.CrashAfter(c.random.IntN(20))
			if n.boot(); n.process != nil {
				n.stop(powerLoss)
			}
		}
		n.boot()
	})
}

func (c *cluster) restartGracefully() {
	if p := c.drawVictim().process; p != nil {
		p.post(p.engine.BeginShutdown)
		p.postAfter(drainDuration, p.recordShutdown)
		c.scheduleRepair(func() {
			p.activate()
			p.stop(cleanShutdown)
			p.boot()
		})
	}
}

func (c *cluster) injectDiskError() {
	if p := c.drawVictim().process; p != nil {
		p.fs.FailAfter(c.random.IntN(8))
		c.scheduleRepair(func() {
			if p.activate(); p.isAlive() {
				p.stop(pick(c.random, powerLoss, processKill, cleanShutdown))
				p.boot()
			}
		})
	}
}

func (c *cluster) fillDisk() {
	if p := c.drawVictim().process; p != nil {
		fs := p.fs
		fs.SetCapacity(fs.UsedBytes() + c.random.Int64N(512))
		c.scheduleRepair(func() { fs.SetCapacity(0) })
	}
}

func (c *cluster) restartFailedNodes() {
	for _, n := range c.nodes {
		if n.process != nil && n.process.hasDiskError {
			n.stop(processKill)
		}
		n.boot()
	}
}

// admitDamage reports whether n may lose data now, and records that it does.
func (c *cluster) admitDamage(n *node, leavesNoSign bool) bool {
	if n.process == nil || leavesNoSign && c.options.RecoveryTimeout != 0 && c.rolledBack&^n.bit != 0 && !c.hasSeveralOldDisks {
		return false
	}
	previous := c.damageState
	c.damaged, c.recovered = c.damaged|n.bit, c.recovered&^n.bit
	if leavesNoSign {
		c.rolledBack |= n.bit
	}
	if !c.isDamageTolerated() {
		c.damageState = previous
		return false
	}
	c.tracef("%s loses data", n.name)
	return true
}

// admitSecondMachine is admitDamage for a node that is to run on two machines.
func (c *cluster) admitSecondMachine(n *node) bool {
	hadSecondMachine := c.hasSecondMachine
	c.hasSecondMachine = true
	isAdmitted := c.admitDamage(n, true)
	c.hasSecondMachine = hadSecondMachine || isAdmitted
	if isAdmitted {
		c.twinnedNodes |= n.bit
	}
	return isAdmitted
}

// noteUnflushedCreation counts n as damaged if it has restarted before it flushed the replicas that init created.
func (c *cluster) noteUnflushedCreation(n *node) {
	for _, shard := range c.shards {
		if first := shard.committed[0]; !c.isOracleOff && first.config.Table.FindMember(n.id) >= 0 && !first.flushedOn.has(n) && !c.damaged.has(n) {
			c.count("crash before init has flushed")
			c.damaged |= n.bit
		}
	}
}

func (c *cluster) isDamageTolerated() bool {
	for _, shard := range c.shards {
		configs := shard.listLiveConfigs()
		if c.rolledBack != 0 {
			configs = shard.configs
		}
		for _, config := range configs {
			if !c.toleratesLoss(config.Table, c.damaged) || len(config.Old.Members) > 0 && !c.toleratesLoss(config.Old, c.damaged) {
				return false
			}
		}
	}
	return true
}

func (c *cluster) wipeDisk() {
	if victim := c.drawVictim(); c.admitDamage(victim, false) {
		c.count("disks wiped")
		victim.stop(powerLoss)
		victim.fs = memfs.New()
		c.scheduleRestart(victim)
	}
}

// rollBackDisk returns one disk to its saved image, and saves new images of some.
func (c *cluster) rollBackDisk() {
	victim, mode := c.drawVictim(), memfs.AsCopy
	if c.drawPercent(70) {
		mode = memfs.AsImage
	}
	if victim.image != nil && c.admitDamage(victim, mode == memfs.AsImage) {
		c.restoreImage(victim, victim.image, mode)
		c.scheduleRestart(victim)
	}
	for _, n := range c.nodes {
		if n.process != nil && (n.image == nil || c.drawPercent(20)) {
			n.image = n.fs.Clone(memfs.AsImage)
			n.image.SetCapacity(0)
		}
	}
}

func (c *cluster) restoreImage(victim *node, image *memfs.FS, mode memfs.CloneMode) {
	stop := pick(c.random, powerLoss, processKill)
	switch {
	case mode == memfs.AsCopy:
		c.count("disks restored from a copy")
	case stop == powerLoss:
		c.count("disks rolled back without a sign")
	default:
		c.count("disks rolled back under a flush marker")
	}
	victim.stop(stop)
	victim.fs = image.Clone(mode)
}

// hideLastCopies lets a minority miss some writes, then rolls back one node that has them and silences the
// others for longer than the recovery timeout. Independent faults would almost never line up like this.
func (c *cluster) hideLastCopies() { c.hideLastCopiesOn(c.drawVictim().bit) }

func (c *cluster) hideLastCopiesOn(victims nodeSet) {
	const writeDuration, silenceDuration = 150 * millisecond, 3 * shortRecoveryTimeout
	if slices.ContainsFunc(c.nodes, func(n *node) bool { return victims.has(n) && n.process == nil }) {
		return
	}
	behind := c.drawHalf() &^ victims
	c.isolateNodes(behind, writeDuration)
	for _, victim := range c.nodes {
		if !victims.has(victim) {
			continue
		}
		image := victim.fs.Clone(memfs.AsImage)
		image.SetCapacity(0)
		c.schedule(writeDuration, func() {
			if c.isInjecting && c.admitDamage(victim, true) {
				c.isolateNodes(behind|victims, silenceDuration)
				c.restoreImage(victim, image, memfs.AsImage)
				victim.boot()
			}
		})
	}
}

func (c *cluster) drawHalf() (half nodeSet) {
	for _, index := range c.random.Perm(len(c.nodes))[:len(c.nodes)/2] {
		half |= c.nodes[index].bit
	}
	return half
}

func (c *cluster) isolateNodes(side nodeSet, duration time.Duration) {
	change := func(delta int) {
		c.changeBlockCounts(side, ^side, delta)
		c.changeBlockCounts(^side, side, delta)
	}
	c.tracef("%v are isolated for %v", c.describeNodes(side), duration)
	change(1)
	reconnect := sync.OnceFunc(func() { change(-1) })
	c.repairs = append(c.repairs, reconnect)
	c.schedule(duration, reconnect)
}

// corruptDisk flips bits. After a crash, a flip in the last batch is a rollback without a sign if that has the legacy format.
func (c *cluster) corruptDisk() {
	victim, mode := c.drawVictim(), cleanShutdown
	if c.drawPercent(50) {
		mode = powerLoss
	}
	p := victim.process
	if !c.admitDamage(victim, mode == powerLoss) {
		return
	}
	if victim.stop(mode); !p.hasUnrecordedLogEnd {
		c.count("disks corrupted")
		victim.isCorrupted = true
		for range 1 + c.random.IntN(3) {
			c.tracef("%s corrupts %s", victim.name, victim.fs.CorruptMatching(func(path string) bool { return !isArchivePath(path) }, c.random.Uint64()))
		}
	}
	c.scheduleRestart(victim)
}

// releaseRecoveredNodes ends the damage of nodes whose replicas have all recovered and flushed that.
func (c *cluster) releaseRecoveredNodes() {
	// After a clock jump, a witness may mark a replaced disk again at any later restart.
	if slices.ContainsFunc(c.faults, func(enabled fault) bool { return enabled.name == clockJumpName }) {
		return
	}
	for _, n := range c.nodes {
		p := n.process
		if !(c.damaged &^ c.rolledBack &^ c.recovered).has(n) || p == nil || !p.hasRecovered() {
			continue
		}
		c.recovered |= n.bit
		flushCount := p.engine.GetStatus().Counters.Flushes
		c.schedule(100*millisecond, func() {
			if c.recovered.has(n) && p.isAlive() && !p.hasDiskError && p.engine.GetStatus().Counters.Flushes >= flushCount+3 {
				c.tracef("%s has recovered its data", n.name)
				c.damaged &^= n.bit
			}
			c.recovered &^= n.bit
		})
	}
}

// hasRecovered is false while a member lacks its data, even without votes: a leader that
// has not seen the new boot ID still takes it for caught up, and may give it votes.
func (p *process) hasRecovered() bool {
	return !slices.ContainsFunc(p.cluster.shards, func(shard *shardOracle) bool {
		state := &p.replicas[shard.id]
		if state.last != nil {
			return state.Recovering
		}
		return slices.ContainsFunc(shard.listLiveConfigs(), func(config *configEntry) bool {
			return config.Table.FindMember(p.id) >= 0 || config.Old.FindMember(p.id) >= 0
		})
	})
}
