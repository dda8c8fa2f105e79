package keys

import (
	"cmp"
	"slices"
	"unsafe"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/stateformat"
)

const maxSectionTombstones = 4096

// keyedTombstone is that of a key with a secret. A restore finds the shard by keyHash.
type keyedTombstone struct{ keyHash, keyedHash uint64 }

const (
	keyedTombstoneBytes = 16
	// maxRunTombstones bounds what an insertion copies.
	maxRunTombstones = 128
)

func compareTombstones(a, b keyedTombstone) int {
	return cmp.Or(cmp.Compare(a.keyHash, b.keyHash), cmp.Compare(a.keyedHash, b.keyedHash))
}

// keyedTombstoneSet is sorted and has no index, so that a tombstone is smaller than any key.
// A run is replaced or extended and never modified, so a view shares it.
type keyedTombstoneSet struct {
	runs [][]keyedTombstone
	// These sum the lengths and the capacities of runs.
	tombstoneCount, capacity int
}

// findTombstone returns where tombstone is or belongs. It requires a run.
func (t *keyedTombstoneSet) findTombstone(tombstone keyedTombstone) (runIndex, index int, found bool) {
	runIndex, _ = slices.BinarySearchFunc(t.runs[:len(t.runs)-1], tombstone, func(run []keyedTombstone, target keyedTombstone) int {
		return compareTombstones(run[len(run)-1], target)
	})
	index, found = slices.BinarySearchFunc(t.runs[runIndex], tombstone, compareTombstones)
	return runIndex, index, found
}

func (t *keyedTombstoneSet) containsHash(tombstone keyedTombstone) (found bool) {
	if len(t.runs) > 0 {
		_, _, found = t.findTombstone(tombstone)
	}
	return found
}

func (t *keyedTombstoneSet) addHash(tombstone keyedTombstone) {
	if len(t.runs) == 0 {
		t.runs = append(t.runs, nil)
	}
	runIndex, index, found := t.findTombstone(tombstone)
	if found {
		return
	}
	run := t.runs[runIndex]
	t.tombstoneCount, t.capacity = t.tombstoneCount+1, t.capacity-cap(run)
	if index == len(run) { // as in the load of a view
		run = append(run, tombstone)
	} else {
		run = slices.Concat(run[:index], []keyedTombstone{tombstone}, run[index:])
	}
	if len(run) > maxRunTombstones {
		upper := slices.Clone(run[len(run)/2:])
		run, t.runs, t.capacity = slices.Clone(run[:len(run)/2]), slices.Insert(t.runs, runIndex+1, upper), t.capacity+cap(upper)
	}
	t.runs[runIndex], t.capacity = run, t.capacity+cap(run)
}

func (t *keyedTombstoneSet) getMemoryBytes() int64 {
	return int64(keyedTombstoneBytes*t.capacity + int(unsafe.Sizeof(t.runs[0]))*cap(t.runs))
}

func (t keyedTombstone) appendTo(dst []byte) []byte {
	return codec.AppendUint64(codec.AppendUint64(dst, t.keyHash), t.keyedHash)
}

func readKeyedTombstone(reader *codec.Reader) keyedTombstone {
	return keyedTombstone{reader.Uint64(), reader.Uint64()}
}

func (s *State) addTombstone(key []byte, keyHash uint64) {
	if secret := s.secrets.FindSecret(keyHash); secret == nil {
		s.tombstones.addHash(keyHash)
	} else {
		s.keyedTombstones.addHash(keyedTombstone{keyHash, secret.HashBytes(key)})
	}
}

func (s *State) hasTombstone(key []byte, keyHash uint64) bool {
	secret := s.secrets.FindSecret(keyHash)
	return s.tombstones.containsHash(keyHash) || secret != nil && s.keyedTombstones.containsHash(keyedTombstone{keyHash, secret.HashBytes(key)})
}

func (s *View) iterateKeyedTombstones(yield func(keyedTombstone) bool) {
	for _, run := range s.keyedTombstones {
		for _, tombstone := range run {
			if !yield(tombstone) {
				return
			}
		}
	}
}

// YieldKeyedTombstones fills its sections regardless of the runs, which differ between replicas.
func (s *View) YieldKeyedTombstones(yield stateformat.YieldSection) bool {
	var payload []byte
	for tombstone := range s.iterateKeyedTombstones {
		if payload = tombstone.appendTo(payload); len(payload) == maxSectionTombstones*keyedTombstoneBytes {
			if !yield(stateformat.KeyedTombstoneSection, payload) {
				return false
			}
			payload = payload[:0]
		}
	}
	return len(payload) == 0 || yield(stateformat.KeyedTombstoneSection, payload)
}
