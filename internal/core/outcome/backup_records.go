package outcome

import (
	"encoding/binary"
	"math"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/stateformat"
)

// Record is the decoded backup record of an outcome in the idempotency table.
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

// YieldRecords yields the records of the idempotency table, and returns false once yield has. Each is valid until the next one.
// isInTransit finds the closings that have no record yet.
func (s *View) YieldRecords(isInTransit func(Identity) bool, yield func(stateformat.Record) bool) bool {
	var encoded []byte
	generations := &s.generations
	for _, data := range s.segments {
		for current := range iterateRetained(data) {
			generation := current.getGeneration()
			if generations.isExpired(generation) && !generations.hasUnexpiredPartner(current, data, isInTransit) {
				continue
			}
			id, first := current.decode()
			encoded = binary.AppendUvarint(append(encoded[:0], byte(stateformat.AgedOutcomeRecord)), uint64(generations.getAgeMs(generation, s.clockMs)))
			encoded = appendOutcomeRecord(encoded, id, first)
			if !yield(stateformat.Record{Encoded: encoded, KeyHash: id.KeyHash}) {
				return false
			}
		}
	}
	return true
}

// RestoreOutcome adds restored with the rest of retentionMs, unless the state has it.
func (s *State) RestoreOutcome(restored Record, retentionMs int64) {
	s.CheckRestoredFingerprint(restored.First.Fingerprint)
	first, found := s.idempotency.findOutcome(restored.Identity)
	if !found || first != restored.First {
		s.idempotency.addToGeneration(restored.Identity, restored.First, s.idempotency.findRestoredGeneration(restored.AgeMs, retentionMs))
	}
}
