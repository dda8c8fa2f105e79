package sim

// Some snapshots are backups, which go on to download their files while the shard merges. The oracle checks:
//   - A backup's savepoint and the files of its catalog have every outcome.
//   - A replica that has applied the backup's lease deletes none of those files before the backup releases them.

import (
	"slices"

	"bunting.example/wqkv/internal/core/command"
)

// maxPinCount is the number of backups whose files a replica must keep at once.
const maxPinCount = 8

// pin is a backup's claim on the files of one savepoint at one process.
type pin struct {
	leaseID uint64
	keeper  *process
	files   []*archiveFile
	// stateCopyCount is the keeper's. A state copy ends the pin, which is not replicated state.
	stateCopyCount uint64
}

type backupWorkload struct {
	// backupCount includes the abandoned backups. Any of them may still have a pin.
	backupCount int
	// waitsForLeases makes the files of savepoints count as leaked.
	waitsForLeases bool
}

// backupHistory is the part of a shardOracle that follows backups.
type backupHistory struct {
	pins []pin
	// savedFiles are those of all savepoints.
	savedFiles []*archiveFile
}

// startDownload follows the answers to a backup's Savepoint.
func (c *cluster) startDownload(r *routerHost, savepoint command.SnapshotRequest, answers []command.SnapshotAnswer) {
	for index, shard := range c.shards[1:] {
		if answers[index].SavepointIndex != 0 {
			shard.addPins(savepoint, answers[index])
		}
	}
	step := command.SnapshotRequest{Step: command.SnapshotKeepFiles, LeaseID: savepoint.LeaseID, IsBackup: true}
	c.runSnapshotRound(r, step, func([]command.SnapshotAnswer) {})
	r.schedule(c.drawDuration(4*c.snapshotInterval), func() {
		if c.areClientsStopped {
			return
		}
		for _, shard := range c.shards {
			shard.removePins(func(held pin) bool { return held.leaseID == savepoint.LeaseID })
		}
		step.Step = command.SnapshotRelease
		c.runSnapshotRound(r, step, func([]command.SnapshotAnswer) {})
	})
}

func (o *shardOracle) addPins(savepoint command.SnapshotRequest, answer command.SnapshotAnswer) {
	isChecked := false
	for _, n := range o.cluster.nodes {
		p := n.process
		if p == nil || p.replicas[o.id].AppliedIndex < answer.Index {
			continue
		}
		index, view := p.engine.OpenSavepoint(o.id, savepoint.Number)
		if view == nil {
			continue
		}
		files := o.listFiles(view.Outcomes.GetCatalog())
		o.pins = append(o.pins, pin{savepoint.LeaseID, p, files, p.engine.GetStatus().Counters.StateCopiesInstalled})
		if isChecked || len(files) == 0 {
			view.Release()
			continue
		}
		isChecked = true
		o.cluster.count("archive: backup with files")
		o.checkOutcomesRetained(view, index)
	}
}

func (o *shardOracle) removePins(isEnded func(pin) bool) {
	for _, held := range o.pins {
		if isEnded(held) && slices.ContainsFunc(held.files, func(file *archiveFile) bool { return !slices.Contains(o.listed, file) }) {
			o.cluster.count("archive: pinned file superseded")
		}
	}
	o.pins = slices.DeleteFunc(o.pins, isEnded)
}

// checkPins precedes a deletion. The pins of abandoned backups end by a timeout, after the fault phase.
func (o *shardOracle) checkPins(deleter *process, file *archiveFile) {
	for _, held := range o.pins {
		if o.cluster.isInjecting && held.keeper == deleter && slices.Contains(held.files, file) &&
			held.stateCopyCount == deleter.engine.GetStatus().Counters.StateCopiesInstalled {
			failf("shard %d: %s deletes file %.8s, which a backup has pinned", o.id, deleter.name, file.descriptor.Name)
		}
	}
}

// listPinnableFiles returns the superseded files that a lease may still keep.
func (o *shardOracle) listPinnableFiles() []*archiveFile {
	if o.cluster.waitsForLeases {
		return nil
	}
	return o.savedFiles
}
