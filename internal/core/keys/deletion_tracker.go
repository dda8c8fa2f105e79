package keys

// A run that creates missing keys must not create one that a client deleted after the run began. Such a key may have no
// importedFlag, because the run had not reached its row. So while a run is unfinished, every deletion leaves a tombstone.
// A run that recreates deleted keys overrides tombstones, so the tracker also keeps the versions of those deletions.

import (
	"encoding/binary"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

// maxTrackedRuns bounds deletionTracker.startVersions. A further run displaces the oldest.
const maxTrackedRuns = 64

// deletionTracker has the runs since whose start every deletion has left a tombstone. To forget a run is always safe:
// its rows are then refused like those of any other import.
type deletionTracker struct {
	// startVersions identifies the runs, oldest first. It is replaced and never modified, so a view shares it.
	startVersions []uint64
	// remainingTombstones bounds what an abandoned run costs. It has no meaning without a run.
	remainingTombstones uint64
	// recent has every deletion after the version completeAfter, and at most command.MaxTrackedDeletions. It is
	// empty without a run. It is extended or replaced, so a view shares it.
	recent        []trackedDeletion
	completeAfter uint64
	// lastVersions indexes recent by key hash. A view does not use it.
	lastVersions map[uint64]uint64
}

type trackedDeletion struct{ keyHash, version uint64 }

// trackedDeletionBytes includes an entry of lastVersions.
const trackedDeletionBytes = 16 + 32

func (d trackedDeletion) appendTo(dst []byte) []byte {
	return binary.AppendUvarint(codec.AppendUint64(dst, d.keyHash), d.version)
}

func (t *deletionTracker) addRecent(deletion trackedDeletion) {
	if t.lastVersions == nil {
		t.lastVersions = map[uint64]uint64{}
	}
	t.recent = append(t.recent, deletion)
	t.lastVersions[deletion.keyHash] = deletion.version
}

// noteDeletion follows any trackDeletion of the same deletion.
func (t *deletionTracker) noteDeletion(deletion trackedDeletion) {
	switch {
	case len(t.startVersions) == 0:
	case len(t.recent) < command.MaxTrackedDeletions:
		t.addRecent(deletion)
	default:
		t.recent = nil
		t.lastVersions = nil
		t.completeAfter = deletion.version
	}
}

// mayRecreate reports that no key with keyHash has been deleted since the run with startVersion began.
func (t *deletionTracker) mayRecreate(keyHash, startVersion uint64) bool {
	return t.containsRun(startVersion) && t.completeAfter < startVersion && t.lastVersions[keyHash] < startVersion
}

func (t *deletionTracker) containsRun(startVersion uint64) bool {
	return slices.Contains(t.startVersions, startVersion)
}

func (t *deletionTracker) addRun(startVersion uint64) {
	kept := t.startVersions[max(len(t.startVersions)+1-maxTrackedRuns, 0):]
	t.startVersions = append(slices.Clone(kept), startVersion)
	t.remainingTombstones = command.MaxTrackedDeletions
}

func (t *deletionTracker) removeRun(startVersion uint64) {
	t.startVersions = slices.DeleteFunc(slices.Clone(t.startVersions), func(tracked uint64) bool { return tracked == startVersion })
	if len(t.startVersions) == 0 {
		*t = deletionTracker{}
	}
}

// trackDeletion reports whether the deletion of a key without importedFlag must leave a tombstone.
func (t *deletionTracker) trackDeletion() bool {
	if len(t.startVersions) == 0 || t.remainingTombstones == 0 {
		*t = deletionTracker{}
		return false
	}
	t.remainingTombstones--
	return true
}

func (t *deletionTracker) appendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, t.remainingTombstones)
	dst = binary.AppendUvarint(dst, t.completeAfter)
	for _, startVersion := range t.startVersions {
		dst = binary.AppendUvarint(dst, startVersion)
	}
	return dst
}

func (t *deletionTracker) readFrom(fields *codec.Reader) {
	t.remainingTombstones = fields.Uvarint()
	t.completeAfter = fields.Uvarint()
	for fields.Len() > 0 && len(t.startVersions) < maxTrackedRuns {
		t.startVersions = append(t.startVersions, fields.Uvarint())
	}
}

func (t *deletionTracker) readRecent(fields *codec.Reader) {
	for fields.Len() > 0 && len(t.recent) < command.MaxTrackedDeletions {
		t.addRecent(trackedDeletion{keyHash: fields.Uint64(), version: fields.Uvarint()})
	}
}
