package storage

// Another program can overwrite or delete files without changing the identity of the segment that is being written.
// So each flush compares the change times of that segment, the manifest and the directory with those after the store's
// own last change. A difference only triggers a check of the contents, since chmod, touch and ln also cause one.

import (
	"cmp"
	"sync"
	"time"
)

// maxStampDelay is how long after the start of a write the kernel normally sets the change time.
const maxStampDelay = 500 * time.Microsecond

// entryWatch tells the store's own changes of directory entries from others. One during an own change is left to CheckFiles.
type entryWatch struct {
	mutex          sync.Mutex
	ownChangeCount int
	changeTimeNs   int64
	needsCheck     bool
}

// changeEntries runs change, which creates, renames or removes a file.
func (d *directory) changeEntries(change func() error) error {
	d.entries.mutex.Lock()
	d.compareEntryTime()
	d.entries.ownChangeCount++
	d.entries.mutex.Unlock()
	err := change()
	d.entries.mutex.Lock()
	defer d.entries.mutex.Unlock()
	d.entries.ownChangeCount--
	d.entries.changeTimeNs = d.fs.GetChangeTimeNs(d.path)
	return err
}

// compareEntryTime requires the mutex of entries.
func (d *directory) compareEntryTime() {
	if w := &d.entries; w.ownChangeCount == 0 {
		timeNs := d.fs.GetChangeTimeNs(d.path)
		w.needsCheck, w.changeTimeNs = w.needsCheck || timeNs != w.changeTimeNs, timeNs
	}
}

// swapEntryCheck sets needsCheck, and returns whether the entries were due for a check.
func (d *directory) swapEntryCheck(needsCheck bool) (wasDue bool) {
	d.entries.mutex.Lock()
	defer d.entries.mutex.Unlock()
	d.compareEntryTime()
	wasDue, d.entries.needsCheck = d.entries.needsCheck, needsCheck
	return wasDue
}

func (l *segmentedLog) hasForeignManifestChange() bool {
	return l.fs.GetChangeTimeNs(l.joinPath(manifestName)) != l.manifest.changeTimeNs.Load()
}

// checkForeignChanges follows the flush of the blocks from firstBlock up to endBlock, which began at
// startTime, when the open segment had the change time timeBeforeNs.
func (l *segmentedLog) checkForeignChanges(firstBlock, endBlock uint64, startTime time.Time, timeBeforeNs int64) error {
	if err := l.requireSameFile(l.openName, l.openInfo); err != nil {
		return err
	}
	timeAfterNs := l.fs.GetChangeTimeNs(l.joinPath(l.openName))
	if timeBeforeNs != l.openChangeTimeNs || timeAfterNs > startTime.Add(maxStampDelay).UnixNano() {
		// An older copy lacks the end of the previous batch, or of this one.
		start, _ := l.getPosition()
		if err := cmp.Or(l.requireBlock(start.block-1), l.requireBlock(firstBlock), l.requireBlock(endBlock-1)); err != nil {
			return err
		}
	}
	l.openChangeTimeNs = timeAfterNs
	hasEntryChange := l.swapEntryCheck(false)
	if !hasEntryChange && !l.hasForeignManifestChange() {
		return nil
	}
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	// The store's own update of the manifest has ended by now.
	if !hasEntryChange && !l.hasForeignManifestChange() {
		return nil
	}
	err := l.checkAllFiles()
	if err != nil {
		l.swapEntryCheck(true)
	}
	return err
}
