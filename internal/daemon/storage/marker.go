package storage

// A disk that is rolled back in place looks like one that crashed. The machine's memory can tell
// the two apart, so a store keeps the end of its log in a FlushMarker that outlives the process.
//
// Invariants:
//   - The marker covers a batch before Append or Replay returns it, and so before any reply depends on it.
//   - The manifest names the boot that replayed the log last. Within one boot sequences only rise,
//     so a disk of the marker's boot that reaches its sequence has every batch.
//   - isVerified is set only if that boot began on a verified disk, or has since called MarkVerified.
//   - The process may be killed between any two stores. No intermediate state verifies an old disk.

import (
	"cmp"
	"sync/atomic"
)

// maxReplacedBootCount bounds the discarded copies after which a marker still knows the original's last flush.
const maxReplacedBootCount = 32

// FlushMarker is the layout of a marker file. The zero value is the state after a reboot.
type FlushMarker struct {
	bootID atomic.Uint64
	// previousBootID is accepted too until the manifest names bootID.
	previousBootID atomic.Uint64
	nextSequence   atomic.Uint64
	isVerified     atomic.Bool
	// lineageID is the last boot that began on an unverified disk. The marker speaks only for the boots since.
	lineageID atomic.Uint64
	// replacedBootCount selects the next element of replacedBoots. An earlier release zeroes its first byte.
	replacedBootCount atomic.Uint64
	// replacedBoots is a ring buffer of the boots that a start on another disk has replaced, with the ends of their logs.
	replacedBoots [maxReplacedBootCount]struct{ bootID, nextSequence atomic.Uint64 }
}

// markerState is guarded by stateMutex.
type markerState struct {
	// marker is private memory until SetMarker.
	marker *FlushMarker
	bootID uint64
}

func (l *segmentedLog) SetMarker(marker *FlushMarker) {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	if l.next.sequence != 0 {
		isVerified := l.marker.isVerified.Load()
		marker.isVerified.Store(false)
		marker.recordReplacedBoot()
		marker.bootID.Store(l.bootID)
		marker.lineageID.Store(l.marker.lineageID.Load())
		marker.finishHandover(l.next.sequence)
		marker.isVerified.Store(isVerified)
	}
	l.marker = marker
}

func (l *segmentedLog) MarkVerified()   { l.setVerified(true) }
func (l *segmentedLog) MarkUnverified() { l.setVerified(false) }

func (l *segmentedLog) setVerified(isVerified bool) {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	l.marker.isVerified.Store(isVerified)
}

func (l *segmentedLog) GetLineageID() uint64 {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	return l.marker.lineageID.Load()
}

// compareDisk judges a log that ends before nextSequence and was last replayed by diskBootID.
func (m *FlushMarker) compareDisk(diskBootID, nextSequence uint64) (isBehind, isSameBoot, isVerified bool) {
	isBehind = nextSequence < m.nextSequence.Load()
	isSameBoot = diskBootID != 0 && (diskBootID == m.bootID.Load() || diskBootID == m.previousBootID.Load())
	return isBehind, isSameBoot, !isBehind && isSameBoot && m.isVerified.Load()
}

// findReplacedSequence returns the next sequence of the replaced boot bootID, or 0.
func (m *FlushMarker) findReplacedSequence(bootID uint64) uint64 {
	for index := range m.replacedBoots {
		if boot := &m.replacedBoots[index]; bootID != 0 && boot.bootID.Load() == bootID {
			return boot.nextSequence.Load()
		}
	}
	return 0
}

// recordReplacedBoot precedes a handover to a disk that may be discarded, so that a later copy is still compared with its original.
func (m *FlushMarker) recordReplacedBoot() {
	bootID := cmp.Or(m.previousBootID.Load(), m.bootID.Load())
	if bootID == 0 || m.findReplacedSequence(bootID) != 0 {
		return
	}
	boot := &m.replacedBoots[(m.replacedBootCount.Add(1)-1)%maxReplacedBootCount]
	boot.bootID.Store(0)
	boot.nextSequence.Store(m.nextSequence.Load())
	boot.bootID.Store(bootID)
}

// beginHandover precedes the manifest update that names bootID, so that a crash during it keeps a disk verified.
func (m *FlushMarker) beginHandover(diskBootID, bootID uint64, isVerified bool) {
	m.isVerified.Store(isVerified)
	if !isVerified || m.lineageID.Load() == 0 { // protocol version 3 has none
		m.lineageID.Store(bootID)
	}
	m.previousBootID.Store(diskBootID)
	m.bootID.Store(bootID)
}

// finishHandover follows that update. It may lower the sequence, because the manifest now records a rollback.
func (m *FlushMarker) finishHandover(nextSequence uint64) {
	m.nextSequence.Store(nextSequence)
	m.previousBootID.Store(0)
}
