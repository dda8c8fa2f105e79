package sim

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/replica"
)

const clockJumpName = "clock jump"

type fault struct {
	name   string
	inject func(*cluster)
}

var faults = []fault{
	{"frame loss", func(c *cluster) { setTemporarily(c, &c.lossPercent, pick(c.random, 2, 10, 40)) }},
	{"duplication", func(c *cluster) { setTemporarily(c, &c.duplicatePercent, pick(c.random, 5, 30)) }},
	{"reordering", func(c *cluster) { setTemporarily(c, &c.reorderWindow, pick(c.random, 5*millisecond, 50*millisecond)) }},
	{"long delays", func(c *cluster) { setTemporarily(c, &c.longDelayPercent, pick(c.random, 3, 30)) }},
	{"slow sender", func(c *cluster) { setTemporarily(c, &c.drawVictim().sendDelay, c.drawDuration(400*millisecond)) }},
	{"partition", func(c *cluster) { side := c.drawVictims(); c.blockLinks(side, ^side, true) }},
	{"one-way partition", (*cluster).injectOneWayPartition},
	{"partial partition", func(c *cluster) { c.blockLinks(c.drawVictims(), c.drawVictims(), c.drawPercent(50)) }},
	{"coordinator kept on an old table", func(c *cluster) { c.filterMessages(replica.Append, c.drawVictims()) }},
	{"message kind filtered", (*cluster).filterMessageKind},
	{"client connections reset", (*cluster).resetRouterLinks},
	{"credits refused", func(c *cluster) { setForTailFault(c, &c.areCreditsRefused, true) }},
	{"pause", (*cluster).injectPause},
	{"repeated stalls", (*cluster).injectStalls},
	{"CPU starvation", (*cluster).starveCPU},
	{"late messages", func(c *cluster) { setForTailFault(c, &c.drawVictim().lateMessages, c.drawLateness()) }},
	{"late flushes", func(c *cluster) { setForTailFault(c, &c.drawVictim().lateFlushes, c.drawLateness()) }},
	{"packet loss", func(c *cluster) {
		setForTailFault(c, &c.drawVictim().packetLossPercent, pick[float64](c.random, 1, 5, 15))
	}},
	{"bandwidth limit", func(c *cluster) {
		setForTailFault(c, &c.drawVictim().bitsPerSecond, pick[uint64](c.random, 100e3, 1e6))
	}},
	{"one-way delay", (*cluster).injectOneWayDelay},
	{clockJumpName, (*cluster).injectClockJump},
	{"crash of one node", func(c *cluster) { c.crashNodes(c.drawVictim().bit) }},
	{"crash of several nodes", func(c *cluster) { c.crashNodes(c.drawVictims()) }},
	{"crash of all nodes", func(c *cluster) { c.crashNodes(^nodeSet(0)) }},
	{"replies delivered to the next boot", (*cluster).deliverRepliesAcrossRestart},
	{"graceful restart", (*cluster).restartGracefully},
	{"disk stall", func(c *cluster) { setTemporarily(c, &c.drawVictim().diskDelay, c.drawDuration(600*millisecond)) }},
	{"disk error", (*cluster).injectDiskError},
	{"full disk", (*cluster).fillDisk},
	{"empty disk", (*cluster).wipeDisk},
	{"rolled-back disk", (*cluster).rollBackDisk},
	{"last copies hidden", (*cluster).hideLastCopies},
	{"corrupt disk", func(c *cluster) { pick(c.random, c.corruptDisk, c.corruptDisk, c.corruptLogTails)() }},
	{"resource limit", (*cluster).injectResourceLimit},
	{"map change", (*cluster).changeMap},
}

type faultState struct {
	isInjecting bool
	// repairs undo the faults. Each runs at its own time or at the end of the fault phase, and only once.
	repairs          []func()
	maxClockOffsetMs int64
	// clockJumpSumMs bounds the offset of every clock.
	clockJumpSumMs int64
	hasClockJumped bool
	damageState
	archiveFaultState
}

func (c *cluster) runFaultPhase() {
	c.isInjecting = true
	c.repeatWhileInjecting(c.faultInterval, func() { c.injectFault(pick(c.random, c.faults...)) })
	if c.reweightInterval > 0 {
		c.repeatWhileInjecting(c.reweightInterval, c.forceTable)
	}
	c.repeatWhileInjecting(20*millisecond, c.releaseRecoveredNodes)
	c.runFor(c.faultDuration)
	c.isInjecting, c.areClientsStopped = false, true
	c.tracef("the fault phase ends")
	for _, repair := range c.repairs {
		repair()
	}
	c.synchronizeClocks()
	c.restartFailedNodes()
	// The quorum phase isolates nodes, which could keep the end of read_only from the others.
	for _, n := range c.nodes {
		// An older map leaves a shard's logged read_only in effect.
		if known := n.process.clusterMap; known != nil && (known.IsReadOnly || known.Revision < c.readOnlyRevision) {
			n.adoptMap(c.clusterMap)
		}
	}
}

func (c *cluster) injectFault(chosen fault) {
	c.tracef("fault: %s", chosen.name)
	c.count("fault: " + chosen.name)
	chosen.inject(c)
}

func (c *cluster) repeatWhileInjecting(meanInterval time.Duration, action func()) {
	c.schedule(c.drawDuration(2*meanInterval), func() {
		if c.isInjecting {
			action()
			c.repeatWhileInjecting(meanInterval, action)
		}
	})
}

// drawFaultDuration spans the detection time of a failure and the recovery timeout.
func (c *cluster) drawFaultDuration() time.Duration {
	return c.drawDuration(pick(c.random, 20*millisecond, 300*millisecond, 300*millisecond, 1500*millisecond))
}

func (c *cluster) scheduleRepair(repair func()) { c.scheduleRepairAfter(c.drawFaultDuration(), repair) }

func (c *cluster) scheduleRepairAfter(delay time.Duration, repair func()) {
	isDone := false
	repairOnce := func() {
		if !isDone {
			isDone = true
			repair()
		}
	}
	c.repairs = append(c.repairs, repairOnce)
	c.schedule(delay, repairOnce)
}

func setTemporarily[T int | time.Duration](c *cluster, setting *T, value T) {
	*setting = value
	c.scheduleRepair(func() { *setting = 0 })
}

// drawVictim prefers leaders.
func (c *cluster) drawVictim() *node {
	if leader := c.findLeader(c.drawShard()); leader != nil && c.drawPercent(40) {
		return leader.node
	}
	return pick(c.random, c.nodes...)
}

// drawVictims returns at least one node and at most half of them.
func (c *cluster) drawVictims() nodeSet {
	victims := c.drawVictim().bit
	for range c.random.IntN((len(c.nodes) + 1) / 2) {
		victims |= pick(c.random, c.nodes...).bit
	}
	return victims
}

func (c *cluster) blockLinks(senders, receivers nodeSet, isSymmetric bool) {
	change := func(delta int) {
		c.tracef("links %v -> %v, symmetric %t: block count %+d", c.describeNodes(senders), c.describeNodes(receivers), isSymmetric, delta)
		c.changeBlockCounts(senders, receivers, delta)
		if isSymmetric {
			c.changeBlockCounts(receivers, senders, delta)
		}
	}
	change(1)
	c.scheduleRepair(func() { change(-1) })
}

func (c *cluster) injectOneWayPartition() {
	side := c.drawVictims()
	side = pick(c.random, side, ^side)
	c.blockLinks(side, ^side, false)
}

// filterMessages lets heartbeats pass, so the receivers do not suspect the sender.
func (c *cluster) filterMessages(kind replica.MessageKind, receivers nodeSet) {
	c.scheduleRepair(c.addFilter(&messageFilter{kind: kind, receivers: receivers, releaseAt: pick(c.random, 0, c.now+c.drawFaultDuration())}))
}

func (c *cluster) addFilter(filter *messageFilter) (remove func()) {
	c.filters = append(c.filters, filter)
	return func() {
		c.filters = slices.DeleteFunc(c.filters, func(other *messageFilter) bool { return other == filter })
	}
}

// deliverRepliesAcrossRestart boots a node twice, so that both boots send similar requests, and
// gives the second boot the read replies of the first while its log stays behind.
func (c *cluster) deliverRepliesAcrossRestart() {
	const bootDuration = 150 * millisecond
	victim := pick(c.random, c.nodes...)
	restart := func() {
		if c.isInjecting && victim.process != nil {
			victim.stop(processKill)
			victim.boot()
		}
	}
	restart()
	c.schedule(bootDuration, restart)
	for _, filter := range []*messageFilter{
		{kind: replica.Append, receivers: victim.bit},
		{kind: replica.ReadReply, receivers: victim.bit, releaseAt: c.now + 2*bootDuration},
	} {
		remove := c.addFilter(filter)
		c.repairs = append(c.repairs, remove)
		c.schedule(2*bootDuration, remove)
	}
}

func (c *cluster) filterMessageKind() {
	kind := pick(c.random, replica.ReadReply, replica.ReadReply, replica.AppendReply, replica.AppendReply,
		replica.Vote, replica.VoteReply, replica.Handover, replica.Remove)
	c.filterMessages(kind, pick(c.random, c.drawVictims(), ^nodeSet(0)))
}

func (c *cluster) injectPause() {
	victim := c.drawVictim()
	c.tracef("%s pauses", victim.name)
	victim.pauseCount++
	c.scheduleRepair(func() { victim.pauseCount-- })
}

func (c *cluster) injectClockJump() {
	limitMs := pick[int64](c.random, 2_000, 3_600_000)
	victim := c.drawVictim()
	victim.clockOffsetMs += c.random.Int64N(2*limitMs) - limitMs
	c.hasClockJumped = true
	c.clockJumpSumMs += limitMs
	c.maxClockOffsetMs = max(c.maxClockOffsetMs, victim.clockOffsetMs)
}

// synchronizeClocks moves all clocks past every horizon that a wrong clock may have caused.
func (c *cluster) synchronizeClocks() {
	c.clientClockOffsetMs = c.maxClockOffsetMs
	for _, n := range c.nodes {
		n.clockOffsetMs = c.clientClockOffsetMs
	}
}

func (c *cluster) injectResourceLimit() {
	if p := c.drawVictim().process; p != nil {
		p.post(func() { p.engine.SetResourceLimit("simulated memory limit") })
		c.scheduleRepair(func() { p.post(func() { p.engine.SetResourceLimit("") }) })
	}
}

// changeMap adds the spare node or drains a node.
func (c *cluster) changeMap() {
	var next *placement.Map
	var err error
	if spare := c.nodes[len(c.nodes)-1]; c.clusterMap.FindNode(spare.id) == nil && spare.process != nil {
		next, err = c.clusterMap.AddNodes(spare.describe())
	} else {
		next, err = c.clusterMap.DrainNode(c.drawVictim().name)
	}
	if err == nil { // a drain is refused if too few nodes would remain
		c.count("maps published")
		c.spreadMap(next)
	}
}

// spreadMap gives the map to one node, from which it spreads.
func (c *cluster) spreadMap(next *placement.Map) {
	c.clusterMap = next
	c.drawVictim().adoptMap(next)
}
