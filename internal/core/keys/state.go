// Package keys has the keys and values of one shard, and the tombstones of its imported keys. It evaluates the
// conditions of writes, and knows nothing of their identities. Every change of a key goes through State.applyChange.
package keys

import (
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/secret"
)

// State is not safe for concurrent use; its views are.
type State struct {
	table           keyTable
	tombstones      tombstoneSet
	keyedTombstones keyedTombstoneSet
	imports         importHistory
	// secrets belongs to the store, and is only read here.
	secrets *secret.Ranges
	// history belongs to the store too, and gets a record of every change.
	history *history.State
	// scratch has the decimal form of the last balance that was written.
	scratch []byte
}

// NewState returns a state without keys.
func NewState(secrets *secret.Ranges, changes *history.State) *State {
	return &State{secrets: secrets, history: changes}
}

// FindKey returns where key is or belongs. keyHash must be command.HashKey(key).
func (s *State) FindKey(keyHash uint64, key []byte) Location { return s.table.findKey(keyHash, key) }

// ReadKey executes a Get. result.Value is valid until the next change.
func (s *State) ReadKey(keyHash uint64, key []byte, result *command.Result) {
	current := s.table.findKey(keyHash, key).record
	if current == nil {
		result.Status = command.StatusNotFound
		return
	}
	result.Value = current.value()
	result.Version = current.version()
}

// ReadPage executes a Scan, and returns an encoded command.ScanPage.
func (s *State) ReadPage(prefix []byte, cursor uint64, limit int) []byte {
	return s.table.scanKeys(prefix, cursor, limit)
}

// CountKeys returns the number of keys, without tombstones.
func (s *State) CountKeys() int64 { return s.table.keyCount }

// CountDataBytes returns the size of the keys, values and tombstones. It is equal on equal replicas.
func (s *State) CountDataBytes() int64 {
	return s.table.recordBytes + 8*int64(len(s.tombstones.hashes)) + keyedTombstoneBytes*int64(s.keyedTombstones.tombstoneCount)
}

// CountMemoryBytes returns the allocated memory, unused capacity included.
func (s *State) CountMemoryBytes() int64 {
	return s.table.getMemoryBytes() + s.tombstones.getMemoryBytes() + s.keyedTombstones.getMemoryBytes() +
		importRunBytes*int64(cap(s.imports.runs)) + trackedDeletionBytes*int64(len(s.imports.deletions.recent))
}
