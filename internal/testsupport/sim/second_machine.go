package sim

import (
	"sync"
	"time"

	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// machineState is what differs between two machines that run one node. They take turns, and the inactive one is paused.
type machineState struct {
	fs *memfs.FS
	// marker is in the machine's memory, which a power loss clears.
	marker *storage.FlushMarker
	// process is nil while the node is down.
	process *process
	// isCorrupted permits the next start to be refused.
	isCorrupted bool
}

func newMachineState(fs *memfs.FS) machineState {
	return machineState{fs: fs, marker: new(storage.FlushMarker)}
}

// isSuspended reports that the process is on the node's inactive machine.
func (p *process) isSuspended() bool { return p.inactive != nil && p.inactive.process == p }

// activate makes the process's machine the active one.
func (p *process) activate() {
	if p.isSuspended() {
		p.switchMachine()
	}
}

func (n *node) switchMachine() {
	n.cluster.tracef("%s switches to its other machine", n.name)
	n.machineState, *n.inactive = *n.inactive, n.machineState
	// The peers' connections were to the other machine.
	for _, peer := range n.cluster.nodes {
		n.cluster.links[n.index][peer.index].hasLostFrame, n.cluster.links[peer.index][n.index].hasLostFrame = true, true
	}
	if n.process != nil {
		n.cluster.count("replaced process resumes")
	}
	n.boot()
}

// startSecondMachine replaces a node that is paused or stopped by one with an empty or copied disk.
// The two machines then alternate, each connected only to its own half of the other nodes.
func (c *cluster) startSecondMachine() {
	victim := c.drawVictim()
	if victim.inactive != nil || !c.admitSecondMachine(victim) {
		return
	}
	if c.drawPercent(30) {
		c.count("disks that ran elsewhere")
		victim.stop(processKill)
	}
	second := newMachineState(memfs.New())
	if c.drawPercent(70) {
		second.fs = victim.fs.Clone(pick(c.random, memfs.AsCopy, memfs.AsImage, memfs.AsImage))
		second.fs.SetCapacity(0)
	}
	victim.inactive = &second
	victim.switchMachine()
	discard := sync.OnceFunc(func() { victim.inactive = nil })
	c.repairs = append(c.repairs, discard)

	side := c.drawHalf()
	if c.drawPercent(50) {
		// That half then witnesses no flush of the second machine.
		c.blockLinks(victim.bit, side&^victim.bit, true)
	}
	var alternate func()
	alternate = func() {
		if victim.inactive != &second || c.drawPercent(15) {
			discard()
			return
		}
		duration := pick(c.random, 30*millisecond, 200*millisecond, 2*shortRecoveryTimeout)
		victim.switchMachine()
		c.isolateNodes(side|victim.bit, duration)
		side = ^side
		c.schedule(duration, alternate)
	}
	c.schedule(c.drawDuration(pick(c.random, 50*millisecond, time.Second/2)), alternate)
}
