package outcome

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/stateformat"
)

// AppendArchivedRecord appends the backup record of an outcome in a tail or an archive file.
func AppendArchivedRecord(dst []byte, record archive.Record) []byte {
	dst = codec.AppendUint64(append(dst, byte(stateformat.ArchivedOutcomeRecord)), record.Hash)
	return codec.AppendBytes(binary.AppendUvarint(dst, uint64(record.Time)), record.Body)
}

// ReadArchivedRecord reads the fields that follow stateformat.ArchivedOutcomeRecord, in both their forms.
func ReadArchivedRecord(reader *codec.Reader) (archived archive.Record, decoded Record) {
	archived = archive.Record{Hash: reader.Uint64(), Time: archive.Time(reader.Uvarint()), Body: reader.Bytes()}
	var err error
	if decoded.Identity, decoded.First, err = DecodeArchived(archived); err != nil {
		reader.Fail()
	}
	return archived, decoded
}

// YieldTailRecords yields the records of the frozen tail and the tail, oldest first, and returns false once yield has.
// Each is valid until the next one.
func (s *View) YieldTailRecords(yield func(stateformat.Record) bool) bool {
	var encoded []byte
	for record := range s.IterateTails {
		id, _, _ := DecodeArchived(record) // a tail has only well-formed records
		encoded = AppendArchivedRecord(encoded[:0], record)
		if !yield(stateformat.Record{Encoded: encoded, KeyHash: id.KeyHash}) {
			return false
		}
	}
	return true
}
