package sim

// Some snapshots are backups, which go on to download their files while the shard merges. The oracle checks:
//   - A backup's savepoint and the files of its catalog have every outcome.
//   - A replica that keeps the savepoint deletes none of those files from its creation until the backup releases them.

import (
	"slices"

	"bunting.example/wqkv/internal/core/command"
)

// maxPinCount is the number of backups whose files a replica must keep at once.
const maxPinCount = 8

// pin is a backup's claim on the files of one savepoint at one process.
type pin struct {
	leaseID        uint64
	keeper         *process
	files          []*archiveFile
	savepointIndex uint64
	// stateCopyCount is the keeper's. A state copy ends the pin, which is not replicated state.
	stateCopyCount uint64
}

// deletion is that of one file by one process.
type deletion struct {
	file *archiveFile
	// appliedIndex is the replica's when it started the job.
	appliedIndex uint64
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
		files := o.listFiles(view.GetCatalogs())
		held := pin{savepoint.LeaseID, p, files, index, p.engine.GetStatus().Counters.StateCopiesInstalled}
		o.pins = append(o.pins, held)
		for _, deleted := range p.deletions {
			o.checkPin(held, deleted)
		}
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

// checkPin allows a deletion that began before the savepoint: that of an orphan which another builder has added since.
// The pins of abandoned backups end by a timeout, after the fault phase.
func (o *shardOracle) checkPin(held pin, deleted deletion) {
	if o.cluster.isInjecting && deleted.appliedIndex >= held.savepointIndex && slices.Contains(held.files, deleted.file) &&
		held.stateCopyCount == held.keeper.engine.GetStatus().Counters.StateCopiesInstalled {
		failf("shard %d: %s has deleted file %.8s of a backup's savepoint", o.id, held.keeper.name, deleted.file.descriptor.Name)
	}
}

// listPinnableFiles returns the superseded files that a lease may still keep.
func (o *shardOracle) listPinnableFiles() []*archiveFile {
	if o.cluster.waitsForLeases {
		return nil
	}
	return o.savedFiles
}
