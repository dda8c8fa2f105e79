package sim

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

const (
	plannedRebootSeedInterval = 40
	plannedRebootSeedOffset   = 21
	// drainDuration separates the start of a graceful shutdown from its shutdown records.
	drainDuration = 20 * millisecond
	// downDuration exceeds the time to a Down verdict.
	downDuration = 1200 * millisecond
	// rebootRoundDuration covers a recovery timeout, an election and some writes.
	rebootRoundDuration = 1500 * millisecond
	rebootRoundCount    = 3
)

func isPlannedRebootSeed(seed uint64) bool {
	return seed >= firstExtendedSeed && seed%plannedRebootSeedInterval == plannedRebootSeedOffset
}

// configurePlannedReboots keeps one of the drawn faults, and the forced vote changes.
func configurePlannedReboots(s *scenario) {
	added := fault{"planned reboot beside dead voters", (*cluster).startPlannedReboot}
	s.faults = []fault{s.faults[0], added, added, added}
	s.faultDuration = 2*downDuration + rebootRoundCount*rebootRoundDuration
	s.faultInterval = 400 * millisecond
	s.options.RecoveryTimeout = shortRecoveryTimeout
	s.hasSeveralOldDisks = true
}

// recordShutdown does nothing after the fault phase, whose end may have left the process running.
func (p *process) recordShutdown() {
	if p.cluster.isInjecting && p.engine.RecordShutdown() > 0 {
		p.cluster.count("shutdown records written")
	}
}

// discardShutdownRecords is the operator's word that no image of the nodes will be started.
func (c *cluster) discardShutdownRecords(nodes nodeSet) {
	for _, n := range c.nodes {
		if p := n.process; p != nil && nodes.has(n) {
			p.post(p.engine.DiscardShutdownRecords)
		}
	}
}

// plannedReboot shuts down some of a shard's members while a minority is cut off. In each later round those members restart,
// reboot, move or return from an image, and reach only one part of the shard. The last round has images beside the witnesses.
type plannedReboot struct {
	cluster *cluster
	// absent are cut off at the shutdown. The victims are among the survivors.
	absent, survivors, victims nodeSet
	// images is indexed by node.
	images [][]machineState
	// avoidsWitnesses keeps the victims with the absent members until the last round, and the latest images as they are.
	avoidsWitnesses bool
	// remainingCount is the number of rounds after the current one.
	remainingCount int
}

func (c *cluster) startPlannedReboot() {
	if c.hasPlannedReboot {
		return
	}
	c.hasPlannedReboot = true
	members := c.drawShard().getLastCommitted().config.Table.Members
	reboot := &plannedReboot{cluster: c, images: make([][]machineState, len(c.nodes))}
	minoritySize := (len(members) - 1) / 2
	victimCount := pick(c.random, 1, 1, 1, 2, len(members))
	for rank, index := range c.random.Perm(len(members)) {
		member := c.findNode(members[index].Node).bit
		if rank < minoritySize {
			reboot.absent |= member
			continue
		}
		reboot.survivors |= member
		if rank < minoritySize+victimCount {
			reboot.victims |= member
		}
	}
	c.isolateNodes(reboot.absent, downDuration+shutdownDuration)
	reboot.scheduleStep(downDuration, func() { reboot.shutDownVictims(func() { reboot.runRound(rebootRoundCount - 1) }) })
}

// shutdownDuration exceeds a drain and a flush.
const shutdownDuration = drainDuration + 60*millisecond

func (r *plannedReboot) scheduleStep(delay time.Duration, step func()) {
	r.cluster.schedule(delay, func() {
		if r.cluster.isInjecting {
			step()
		}
	})
}

func (r *plannedReboot) listVictims() []*node {
	return slices.DeleteFunc(slices.Clone(r.cluster.nodes), func(n *node) bool { return !r.victims.has(n) })
}

func (r *plannedReboot) shutDownVictims(next func()) {
	for _, n := range r.listVictims() {
		p := n.process
		if p == nil {
			continue
		}
		p.post(p.engine.BeginShutdown)
		p.postAfter(drainDuration, p.recordShutdown)
		r.cluster.scheduleRepairAfter(shutdownDuration, func() {
			p.activate()
			if p.isAlive() {
				n.stop(cleanShutdown)
				r.saveImage(n)
			}
		})
	}
	r.scheduleStep(shutdownDuration+millisecond, next)
}

// saveImage gives the image an empty flush marker, as a reboot does.
func (r *plannedReboot) saveImage(n *node) {
	if r.avoidsWitnesses {
		return
	}
	image := newMachineState(n.fs.Clone(memfs.AsImage))
	image.fs.SetCapacity(0)
	r.images[n.index] = append(r.images[n.index], image)
}

func (r *plannedReboot) runRound(remainingCount int) {
	c := r.cluster
	r.remainingCount = remainingCount
	for _, n := range r.listVictims() {
		r.restartVictim(n, remainingCount == 0 || remainingCount < rebootRoundCount-1 && c.drawPercent(25))
	}
	side := r.survivors
	if remainingCount > 0 && r.avoidsWitnesses {
		side = r.absent | r.victims
	} else if remainingCount > 0 {
		side = pick(c.random, r.survivors, r.survivors, r.absent|r.victims, r.absent|r.victims, c.drawHalf()|r.victims)
	}
	c.isolateNodes(side, rebootRoundDuration)
	if remainingCount == 0 {
		return
	}
	if c.drawPercent(40) {
		c.trustDisks(side &^ c.damaged)
	}
	for _, n := range r.listVictims() {
		if n.process != nil {
			r.imageAtRecovery(n.process)
		}
	}
	next := func() { r.runRound(remainingCount - 1) }
	if c.drawPercent(50) {
		r.scheduleStep(rebootRoundDuration, next)
	} else {
		// A short round ends before the recovery does.
		r.scheduleStep(pick(c.random, shortRecoveryTimeout/2, rebootRoundDuration-shutdownDuration), func() { r.shutDownVictims(next) })
	}
}

// imageAtRecovery saves an image when a replica of p has recovered, and its disk still has the shutdown record.
// It may then separate p from the witnesses, whose flush numbers would otherwise expose that image.
func (r *plannedReboot) imageAtRecovery(p *process) {
	c, recordCount := r.cluster, p.engine.CountShutdownRecords()
	recoveringCount := p.countRecoveringReplicas()
	var poll func()
	poll = func() {
		if !p.isAlive() || recordCount == 0 {
			return
		}
		if p.countRecoveringReplicas() == recoveringCount {
			r.scheduleStep(millisecond/5, poll)
			return
		}
		c.count("image between a recovery and the end of its shutdown record")
		r.saveImage(p.node)
		if !r.avoidsWitnesses && r.remainingCount > 1 && c.drawPercent(70) {
			r.avoidsWitnesses = true
			c.isolateNodes(r.absent|r.victims, rebootRoundDuration)
		}
	}
	poll()
}

func (p *process) countRecoveringReplicas() (recoveringCount int) {
	for index := range p.replicas {
		if p.replicas[index].Recovering {
			recoveringCount++
		}
	}
	return recoveringCount
}

func (r *plannedReboot) restartVictim(n *node, restoresImage bool) {
	c := r.cluster
	images := r.images[n.index]
	if restoresImage && len(images) > 0 {
		n.boot() // only a running node is admitted
		if c.admitDamage(n, true) {
			c.count("image with a shutdown record restored")
			image := &images[pick(c.random, len(images)-1, c.random.IntN(len(images)))]
			n.stop(powerLoss)
			n.fs, n.marker = image.fs.Clone(memfs.AsImage), image.marker
			image.marker = new(storage.FlushMarker) // a marker exists on one machine only
		}
	} else if n.process == nil && len(images) > 0 && c.drawPercent(20) {
		r.moveToSecondMachine(n, &images[len(images)-1])
	} else if n.process == nil && c.drawPercent(60) {
		n.marker = new(storage.FlushMarker)
	}
	n.boot()
}

// moveToSecondMachine leaves the flush marker of the stopped node with image, which stands for the disk in its first machine.
func (r *plannedReboot) moveToSecondMachine(n *node, image *machineState) {
	firstMarker := n.marker
	n.marker = new(storage.FlushMarker)
	n.boot()
	if r.cluster.admitSecondMachine(n) {
		r.cluster.count("disk with a shutdown record ran elsewhere")
		image.marker = firstMarker
	}
}
