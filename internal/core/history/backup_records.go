package history

// A backup has the files of a shard's catalog, and the records of its tails. A restore sends both to the new shards as
// backup records, oldest first, and those give them new positions.

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/stateformat"
)

// BuildChangeRecord returns the backup record of stored, which it encodes into buffer.
func BuildChangeRecord(buffer []byte, stored historyfile.Record) stateformat.Record {
	buffer = binary.AppendUvarint(append(buffer, byte(stateformat.ChangeRecord)), uint64(stored.TimeMs))
	return stateformat.Record{Encoded: codec.AppendBytes(codec.AppendBytes(buffer, stored.Key), stored.Body), KeyHash: command.HashKey(stored.Key)}
}

// ReadChangeRecord reads the fields that follow stateformat.ChangeRecord. The result has no position.
func ReadChangeRecord(reader *codec.Reader) historyfile.Record {
	return historyfile.Record{TimeMs: readTimeMs(reader), Key: reader.Bytes(), Body: reader.Bytes()}
}

// BuildStartRecord returns the backup record that sets retained_since in the shard of keyHash. It must precede the
// shard's changes: if history is turned off and on during the restore, that discards some, and raises the time again.
func BuildStartRecord(keyHash uint64, retainedSinceMs int64) stateformat.Record {
	encoded := codec.AppendUint64([]byte{byte(stateformat.HistoryStartRecord)}, keyHash)
	return stateformat.Record{Encoded: binary.AppendUvarint(encoded, uint64(retainedSinceMs)), KeyHash: keyHash}
}

// ReadStartRecord reads the fields that follow stateformat.HistoryStartRecord.
func ReadStartRecord(reader *codec.Reader) (keyHash uint64, retainedSinceMs int64) {
	return reader.Uint64(), readTimeMs(reader)
}

// YieldTailRecords yields the backup records of both tails, oldest first. Each is valid until the next one.
func (s *Snapshot) YieldTailRecords(yield func(stateformat.Record) bool) {
	var record stateformat.Record
	// The tails start at the catalog's end, so the only error is that history is off.
	_ = s.VisitAfter(s.catalog.GetEnd(), func(stored historyfile.Record) bool {
		record = BuildChangeRecord(record.Encoded[:0], stored)
		return yield(record)
	})
}
