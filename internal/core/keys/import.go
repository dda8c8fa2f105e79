package keys

// An import must not recreate an account that was imported, spent and deleted, however late
// it is rerun and however the file was edited. So every key that an Import has named carries
// importedFlag, and deleting such a key leaves its hash as a tombstone. Keys that no Import
// has named cost nothing, unless they are from before protocol version 4. journal/import.md has the alternatives.

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/core/command"
)

const (
	// importedFlag shares a record's version field. Versions start at most at command.MaxVersionFloor.
	importedFlag = 1 << 63
	// tombstoneIndexBytes is the mean size of an entry of a Go map with 8-byte keys.
	tombstoneIndexBytes = 24
)

// tombstoneSet only grows, so a view shares a prefix of hashes.
type tombstoneSet struct {
	hashes []uint64
	index  map[uint64]struct{}
}

func (t *tombstoneSet) containsHash(hash uint64) bool {
	_, found := t.index[hash]
	return found
}

func (t *tombstoneSet) addHash(hash uint64) {
	if t.index == nil {
		t.index = map[uint64]struct{}{}
	}
	if !t.containsHash(hash) {
		t.hashes, t.index[hash] = append(t.hashes, hash), struct{}{}
	}
}

// AddEncodedTombstones adds a run of key hashes (8 bytes each) as tombstones without a secret.
func (s *State) AddEncodedTombstones(encoded []byte) {
	for ; len(encoded) >= 8; encoded = encoded[8:] {
		s.tombstones.addHash(binary.LittleEndian.Uint64(encoded))
	}
}

func (t *tombstoneSet) getMemoryBytes() int64 {
	return int64(8*cap(t.hashes) + tombstoneIndexBytes*len(t.hashes))
}

// GetTombstones returns the key hashes of the imported keys that were deleted. It must not be modified.
func (s *View) GetTombstones() []uint64 { return s.tombstones }

// EvaluateMissingKey returns the reason not to create the missing key of an Import.
func (s *State) EvaluateMissingKey(request *command.Command, keyHash uint64) command.Reason {
	switch arguments := &request.Import; {
	case arguments.Create && (arguments.Absent != command.AbsentCreated || s.imports.deletions.mayRecreate(keyHash, arguments.TrackedStartVersion)):
		return command.ReasonNone
	case s.hasTombstone(request.Key, keyHash):
		return command.ReasonDeleted
	}
	return s.imports.evaluateAbsentKey(&request.Import)
}

// evaluateImport returns the reason not to write request's value. It flags a key that it leaves unchanged.
func (s *State) evaluateImport(request *command.Command, location *Location) (reason command.Reason) {
	arguments, current := &request.Import, location.record
	switch {
	case current == nil:
		return s.EvaluateMissingKey(request, location.hash)
	case arguments.Overwrite && (arguments.MaxVersion == 0 || current.version() <= arguments.MaxVersion):
		return command.ReasonNone
	case string(current.value()) == string(request.Value):
		reason = command.ReasonSameValue
	default:
		reason = command.ReasonVersionMismatch
	}
	s.MarkImported(location)
	return reason
}

// MarkImported notes that an Import has named the existing key at location, which stays valid.
func (s *State) MarkImported(location *Location) {
	if location.record.getImportedFlag() == 0 {
		s.table.prepareEdit(location)
		binary.LittleEndian.PutUint64(location.record, location.record.version()|importedFlag)
	}
}
