package outcome

import (
	"encoding/binary"
	"math"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/stateformat"
)

// Record is the decoded backup record of a retained outcome.
type Record struct {
	Identity Identity
	First    First
	// AgeMs is how much of its retention the outcome has used.
	AgeMs int64
}

// BuildRecord returns the backup record of an outcome whose retention has not started.
func BuildRecord(id Identity, first First) stateformat.Record {
	return stateformat.Record{Encoded: appendOutcomeRecord(nil, id, first), KeyHash: id.KeyHash}
}

func appendOutcomeRecord(dst []byte, id Identity, first First) []byte {
	return first.AppendTo(id.AppendTo(append(dst, byte(stateformat.OutcomeRecord))))
}

// ReadRecord reads the fields that follow kind, which is stateformat.OutcomeRecord or stateformat.AgedOutcomeRecord.
func ReadRecord(kind stateformat.RecordKind, reader *codec.Reader) (decoded Record) {
	if kind == stateformat.AgedOutcomeRecord {
		decoded.AgeMs = int64(reader.Count(math.MaxInt64))
		if stateformat.RecordKind(reader.Byte()) != stateformat.OutcomeRecord {
			reader.Fail()
		}
	}
	decoded.Identity = ReadIdentity(reader)
	decoded.First = ReadFirst(reader)
	return decoded
}

// YieldRecords yields the records of the EarlierTable, and returns false once yield has. Each is valid until the next one.
// isInTransit finds the closings that have no record yet.
func (s *View) YieldRecords(isInTransit func(Identity) bool, yield func(stateformat.Record) bool) bool {
	var encoded []byte
	yieldAged := func(record Record) bool {
		encoded = binary.AppendUvarint(append(encoded[:0], byte(stateformat.AgedOutcomeRecord)), uint64(record.AgeMs))
		encoded = appendOutcomeRecord(encoded, record.Identity, record.First)
		return yield(stateformat.Record{Encoded: encoded, KeyHash: record.Identity.KeyHash})
	}
	return s.table == nil || s.table.YieldRecords(isInTransit, yieldAged)
}

// RestoreOutcome adds restored, unless the state has it. Below protocol version 5 it gets the rest of retentionMs, and otherwise a new retention.
func (s *State) RestoreOutcome(restored Record, retentionMs int64) {
	if s.legacy != nil {
		s.legacy.RestoreOutcome(restored, retentionMs)
		return
	}
	s.restoreToTail(restored.Identity, restored.First, archive.ConvertTime(s.restoredSentMs))
}
