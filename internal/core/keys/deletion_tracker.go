package keys

// A run that creates missing keys must not create one that a client deleted after the run began. Such a key may have no
// importedFlag, because the run had not reached its row. So while a run is unfinished, every deletion leaves a tombstone.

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
}

// trackDeletion reports whether the deletion of a key without importedFlag must leave a tombstone.
func (t *deletionTracker) trackDeletion() bool {
	if len(t.startVersions) == 0 || t.remainingTombstones == 0 {
		t.startVersions = nil
		return false
	}
	t.remainingTombstones--
	return true
}

func (t *deletionTracker) appendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, t.remainingTombstones)
	for _, startVersion := range t.startVersions {
		dst = binary.AppendUvarint(dst, startVersion)
	}
	return dst
}

func (t *deletionTracker) readFrom(fields *codec.Reader) {
	t.remainingTombstones = fields.Uvarint()
	for fields.Len() > 0 && len(t.startVersions) < maxTrackedRuns {
		t.startVersions = append(t.startVersions, fields.Uvarint())
	}
}
