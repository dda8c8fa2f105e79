package kv

// command/restore_batch.go has the protocol.

import (
	"encoding/binary"
	"maps"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/stateformat"
)

// restoreCursors has the cursor of each stream that has delivered a batch. It is empty unless a restore is in progress.
type restoreCursors map[command.RestoreStream]command.RestoreCursor

// restoreBatch adds the records of request if they are the next of their stream, and reports whether they are well formed.
func (s *Store) restoreBatch(request *command.RestoreArguments, shardCount uint32, version uint64, result *command.Result) bool {
	batch, err := command.DecodeRestoreBatch(request.Records)
	if err != nil {
		return false
	}
	if batch.Previous == s.restoreCursors[batch.Stream] {
		if !s.restoreRecords(batch.Records, request, shardCount, version) {
			return false
		}
		s.restoreCursors[batch.Stream] = batch.ComputeCursor()
	}
	s.scratch = s.restoreCursors[batch.Stream].AppendTo(s.scratch[:0])
	result.Value = s.scratch
	return true
}

func (c restoreCursors) yieldSection(yield stateformat.YieldSection) bool {
	var encoded []byte
	for _, stream := range slices.Sorted(maps.Keys(c)) {
		encoded = c[stream].AppendTo(binary.AppendUvarint(encoded, uint64(stream)))
	}
	return len(encoded) == 0 || yield(stateformat.RestoreCursorSection, encoded)
}

func (c restoreCursors) loadSection(fields *codec.Reader) {
	for fields.Len() > 0 {
		stream := command.ReadRestoreStream(fields)
		c[stream] = command.RestoreCursor(fields.Uint64())
	}
}
