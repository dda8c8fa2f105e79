package sim

import (
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// selectLogFormat follows the saving or loading of the process's map, as on a real node.
func (p *process) selectLogFormat() {
	if p.hasSectorChecksums() {
		p.store.EnableSectorChecksums()
	}
}

// hasSectorChecksums reports whether the next batch of the process, if there is one, gets them.
func (p *process) hasSectorChecksums() bool {
	return p != nil && p.clusterMap.Supports(protocol.Version5)
}

// corruptLogTails lets a minority miss some writes, then cuts the power of some other nodes and corrupts every log sector
// that they wrote meanwhile. Unlike a rollback, that must leave a sign, so any number of disks below W votes may have it.
func (c *cluster) corruptLogTails() {
	const writeDuration, silenceDuration = 150 * millisecond, 3 * shortRecoveryTimeout
	behind := c.drawHalf()
	victims := (c.drawHalf() | c.drawVictim().bit) &^ behind
	fault := memfs.SectorFault(c.random.IntN(int(memfs.SectorFaultCount)))
	c.isolateNodes(behind, writeDuration)
	for _, victim := range c.nodes {
		p := victim.process
		if !victims.has(victim) || !p.hasSectorChecksums() {
			continue
		}
		image := victim.fs.Clone(memfs.AsImage)
		c.schedule(writeDuration, func() {
			if !c.isInjecting || victim.process != p || !c.admitDamage(victim, false) {
				return
			}
			c.isolateNodes(behind|victims, silenceDuration)
			victim.stop(powerLoss)
			intact := victim.inspectLog()
			victim.fs.CorruptChangedSectors(image, "/data/log-", fault, c.random.Uint64())
			if corrupted := victim.inspectLog(); corrupted.NextSequence < intact.NextSequence {
				c.count("log tails corrupted")
				if !corrupted.Damaged {
					failf("%s has lost the batches from %d up to %d, and reports no damage", victim.name, corrupted.NextSequence, intact.NextSequence)
				}
			}
			victim.boot()
		})
	}
}

// inspectLog returns what a start after a reboot would report. It changes nothing.
func (n *node) inspectLog() storage.ReplayReport {
	store, err := storage.Open(storage.Options{Directory: "/data", ClusterName: clusterName, NodeName: n.name, FS: n.fs.Clone(memfs.AsImage)})
	requireNoError("open an image of the disk", err)
	report, err := store.Replay(func(uint64, []byte) error { return nil })
	requireNoError("replay an image of the disk", err)
	return report
}

// cutPower also corrupts torn sectors while every log has the legacy format, which must take them for a torn write.
// With sector checksums they are damage, which corruptLogTails injects within the protocol's limits.
func (n *node) cutPower() {
	seed := n.cluster.random.Uint64()
	if n.cluster.clusterMap.Supports(protocol.Version5) {
		n.fs.Crash(seed)
	} else if n.fs.CrashAndCorrupt(seed) {
		n.cluster.count("torn sectors corrupted in the legacy format")
	}
}
