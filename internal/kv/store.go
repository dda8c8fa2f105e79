// Package kv is the state machine of one shard: its keys, the conditions of
// writes and the outcomes of recent requests. The same log gives the same
// results and the same digest on every replica.
package kv

import (
	"bunting.example/wqkv/internal/command"
)

// Store is the state of one shard. It is not safe for concurrent use; its snapshots are.
type Store struct {
	keys     keyTable
	outcomes outcomeTable
	// horizonMs is the lowest request ID timestamp that is accepted. It only rises.
	horizonMs int64
	// versionOffset is added to a log index to give a version. It only rises.
	versionOffset uint64
	tombstones    tombstoneSet
	restore       restoreState
	scratch       []byte
}

// Stats describes the size of a Store.
type Stats struct {
	KeyCount, OutcomeCount int64
	// KeyBytes and OutcomeBytes are allocated memory, unused capacity included.
	KeyBytes, OutcomeBytes int64
	// IsRestoring means that the store refuses clients until a restore has finished.
	IsRestoring bool
}

// NewStore returns an empty store.
func NewStore() *Store { return &Store{} }

// Apply executes the log entry at index and overwrites *result, whose Value is
// valid until the next call on s. keyHash must be command.HashEncodedKey(encoded).
// A malformed entry changes nothing and gives StatusInvalid.
func (s *Store) Apply(index uint64, encoded []byte, keyHash uint64, result *command.Result) {
	*result = command.Result{}
	var request command.Command
	switch {
	case request.Decode(encoded) != nil || request.Kind.IsRead():
		setError(result, command.StatusInvalid, "log entry is not a well-formed write command")
	case !isWithinLimits(request.Key, request.Value) || request.VersionFloor > command.MaxVersionFloor:
		setError(result, command.StatusInvalid, "key, value or version floor exceeds its limit")
	case request.Kind == command.Restore:
		s.applyRestoreStep(&request, result)
	case request.Kind.IsWrite() && request.BackupID != s.restore.getActiveID():
		s.refuseForRestore(result)
	case request.Kind.IsWrite():
		s.applyWriteOnce(&request, keyHash, index+s.versionOffset, result)
	default: // Expire, which has no VersionFloor, or Fence.
		if request.VersionFloor > index+s.versionOffset {
			s.versionOffset = request.VersionFloor - index
		}
		s.horizonMs = max(s.horizonMs, request.HorizonMs)
		s.outcomes.dropExpiredBuckets(s.horizonMs)
	}
}

// Read executes a Get or a Scan, with the same conventions as Apply.
func (s *Store) Read(encoded []byte, keyHash uint64, result *command.Result) {
	*result = command.Result{}
	var request command.Command
	switch {
	case request.Decode(encoded) != nil || !request.Kind.IsRead():
		setError(result, command.StatusInvalid, "request is not a well-formed read command")
	case s.restore.getActiveID() != 0:
		s.refuseForRestore(result)
	case request.Kind == command.Scan:
		result.Value = s.keys.scanKeys(request.Key, request.Cursor, int(request.Limit))
	default:
		if current := s.keys.findKey(keyHash, request.Key).record; current != nil {
			result.Value, result.Version = current.value(), current.version()
		} else {
			result.Status = command.StatusNotFound
		}
	}
}

// HasOutcomesBefore reports whether an Expire at horizonMs would free memory.
func (s *Store) HasOutcomesBefore(horizonMs int64) bool {
	return len(s.outcomes.buckets) > 0 && s.outcomes.buckets[0].number < horizonMs/bucketWidthMs
}

// CountDataBytes returns the size of the keys, values and outcomes. Unlike Stats, it is equal on equal replicas.
func (s *Store) CountDataBytes() int64 {
	return s.keys.recordBytes + s.outcomes.dataBytes + 8*int64(len(s.tombstones.hashes))
}

// Stats returns the size of s in constant time.
func (s *Store) Stats() Stats {
	return Stats{
		KeyCount:     s.keys.keyCount,
		OutcomeCount: s.outcomes.outcomeCount,
		KeyBytes:     s.keys.getMemoryBytes() + s.tombstones.getMemoryBytes(),
		OutcomeBytes: s.outcomes.getMemoryBytes(),
		IsRestoring:  s.restore.getActiveID() != 0,
	}
}

func setError(result *command.Result, status command.Status, message string) {
	*result = command.Result{Status: status, Message: message}
}
