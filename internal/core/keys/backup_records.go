package keys

import (
	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/stateformat"
)

// YieldRecords yields the backup records of the keyed tombstones, and returns false once yield has. Each is valid until the next one.
func (s *View) YieldRecords(yield func(stateformat.Record) bool) bool {
	var encoded []byte
	for tombstone := range s.iterateKeyedTombstones {
		encoded = tombstone.appendTo(append(encoded[:0], byte(stateformat.KeyedTombstoneRecord)))
		if !yield(stateformat.Record{Encoded: encoded, KeyHash: tombstone.keyHash}) {
			return false
		}
	}
	return true
}

// TombstoneRecord is a decoded stateformat.KeyedTombstoneRecord.
type TombstoneRecord struct{ tombstone keyedTombstone }

// ReadTombstoneRecord reads the fields that follow the record's kind.
func ReadTombstoneRecord(reader *codec.Reader) TombstoneRecord {
	return TombstoneRecord{readKeyedTombstone(reader)}
}

// GetKeyHash returns the hash by which a restore finds the shard of r.
func (r TombstoneRecord) GetKeyHash() uint64 { return r.tombstone.keyHash }

// RestoreTombstone adds the tombstone of restored, unless the state has it.
func (s *State) RestoreTombstone(restored TombstoneRecord) {
	s.keyedTombstones.addHash(restored.tombstone)
}
