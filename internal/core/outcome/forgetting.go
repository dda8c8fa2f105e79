package outcome

// From protocol version 6, one rule covers every way to forget an idempotency key: an expiry, a dropped file, and the
// past of an upgraded or restored shard. Each raises sentHorizonMs above every time that a caller may name for the key.
// A write without a record is new only if its time is at least that horizon, and a write without a time has the time 0.
//
// A restore also loses writes that must stay open to their resend. A Resolve cannot cancel such a write, since the old
// cluster may have applied it. It answers "expired", and stores a presumed cancellation, so that its answer is final too.

import (
	"encoding/binary"
	"math"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/stateformat"
)

// keyedPresumedCancellation is PresumedCancellation for a keyed identity, which a fingerprint of over 32 bits shows.
const keyedPresumedCancellation = 1<<32 | PresumedCancellation

// forgettingState is zero below protocol version 6.
type forgettingState struct {
	hasVersion6Rules bool
	// latestIdentityTime is at least the identity's timestamp of every record that the archive has ever had.
	// Unlike latestTime, it does not depend on the nodes' wall clocks.
	latestIdentityTime archive.Time
	// latestUndatedTime is at least the time of the Freeze that first dated each undated record.
	latestUndatedTime archive.Time
	// hasUndatedTail means that the next Freeze dates such a record.
	hasUndatedTail bool
	// isRestoringDatedRecords means that latestIdentityTime already covers every record of the restore in progress.
	isRestoringDatedRecords bool
}

// EnableVersion6Rules follows the load of a shard's version, and converts nothing.
func (s *State) EnableVersion6Rules() { s.hasVersion6Rules = true }

// ConvertToVersion6 executes the shard's SetVersion.
func (s *State) ConvertToVersion6() {
	s.EnableVersion6Rules()
	s.latestIdentityTime = max(s.latestTime, s.tail.maxTime)
	if s.hasUndatedRecords {
		s.noteUndatedRecord(s.latestIdentityTime)
	}
	// A drop at version 5 has allowed for the clocks of undated writes only in idempotencyHorizonMs.
	lossHorizon := s.catalog.GetLossHorizon()
	if lossHorizon != 0 && s.hasUndatedRecords {
		s.sentHorizonMs = max(s.sentHorizonMs, min(s.idempotencyHorizonMs, ComputeUndatedHorizonMs(lossHorizon)))
	}
}

// ComputeUndatedHorizonMs returns a time after any that a caller may name for an undated write whose record is before horizon.
func ComputeUndatedHorizonMs(horizon archive.Time) int64 {
	return convertHorizonMs(horizon) + maxSenderClockLead.Milliseconds()
}

func (f *forgettingState) noteIdentityTime(time archive.Time) {
	if f.hasVersion6Rules {
		f.latestIdentityTime = max(f.latestIdentityTime, time)
	}
}

// noteUndatedRecord precedes the addition of a record that may lack its identity's timestamp. time is 0 unless it has had a Freeze.
func (r *retentionState) noteUndatedRecord(time archive.Time) {
	r.hasUndatedRecords = true
	if r.hasVersion6Rules {
		r.hasUndatedTail = true
		r.latestUndatedTime = max(r.latestUndatedTime, time)
	}
}

func (f *forgettingState) noteFreeze(time archive.Time) {
	if f.hasUndatedTail {
		f.latestUndatedTime = max(f.latestUndatedTime, time)
		f.hasUndatedTail = false
	}
}

// RefusesUndatedWrites reports whether a write with an idempotency key needs a first_sent_at or a record. It stays true.
func (s *State) RefusesUndatedWrites() bool {
	return s.requiresFirstSend || s.hasVersion6Rules && s.IsBelowSentHorizon(0)
}

// forgetFile raises the horizon above the writes of a lost file, whose latest record has maxTime.
func (r *retentionState) forgetFile(maxTime archive.Time, nowMs int64) {
	r.requiresFirstSend = true
	r.sentHorizonMs = max(r.sentHorizonMs, r.ComputeDropHorizonMs(maxTime, nowMs))
	if r.hasUndatedRecords && !r.hasVersion6Rules {
		r.RaiseIdempotencyHorizon(ComputeUndatedHorizonMs(maxTime + 1))
	}
}

// ComputeDropHorizonMs returns the first_sent_at from which a write is new after a drop, at nowMs, of a file with maxTime.
func (r *retentionState) ComputeDropHorizonMs(maxTime archive.Time, nowMs int64) int64 {
	horizonMs := convertHorizonMs(maxTime + 1)
	if r.hasVersion6Rules {
		// maxTime includes the wall time of a Freeze, which fast clocks can have put in the future.
		horizonMs = convertHorizonMs(min(maxTime, r.latestIdentityTime) + 1)
	}
	if r.hasVersion6Rules && r.hasUndatedRecords {
		horizonMs = max(horizonMs, ComputeUndatedHorizonMs(min(maxTime, r.latestUndatedTime)+1))
	}
	// Only one reading of the wall clock has dated such a record, and it may have been behind.
	if r.hasUndatedRecords {
		horizonMs = max(horizonMs, nowMs)
	}
	return horizonMs
}

// HasOnlyDatedRecords reports that the time of each record covers its identity's timestamp. It is false below protocol version 6.
func (s *View) HasOnlyDatedRecords() bool { return s.hasVersion6Rules && !s.hasUndatedRecords }

// ComputeIdentityBoundMs returns a time after the timestamp of every record, and of the transfers in unsettled, which a
// backup can turn into records. It returns 0 if one of them has no timestamp.
func (s *View) ComputeIdentityBoundMs(unsettled []Digest) int64 {
	if !s.HasOnlyDatedRecords() {
		return 0
	}
	boundMs := convertHorizonMs(s.latestIdentityTime + 1)
	for _, digest := range unsettled {
		if digest.isUndated() {
			return 0
		}
		boundMs = max(boundMs, digest.getIdentityMs()+1)
	}
	return boundMs
}

// SetRestoredIdentityBound executes command.RestoreIdentityBound.
func (s *State) SetRestoredIdentityBound(boundMs int64) {
	s.isRestoringDatedRecords = s.hasVersion6Rules && boundMs > 0
	if s.isRestoringDatedRecords {
		s.noteIdentityTime(archive.ConvertTime(boundMs - 1))
	}
}

// NeedsPresumedCancellation reports whether PresumeCancellation would add a record.
// An expired request ID needs none. A first_sent_at does, since the write itself may have a later one than its Resolve.
func (s *State) NeedsPresumedCancellation(digest *Digest) bool {
	return s.hasVersion6Rules && (digest.RequestMs == Retained || !digest.isFenced && !s.IsTimestampExpired(digest.RequestMs))
}

// PresumeCancellation keeps the write of digest, which has no record and may have had one, from applying.
func (s *State) PresumeCancellation(digest *Digest) {
	if !s.NeedsPresumedCancellation(digest) {
		return
	}
	first := First{Fingerprint: keyedPresumedCancellation, Reason: command.ReasonCanceled}
	if digest.Fingerprint <= math.MaxUint32 {
		first.Fingerprint = PresumedCancellation
	}
	s.RecordUndatedCancellation(digest, first)
}

// RecordUndatedCancellation is RecordOutcome for a cancellation whose write can have a later first_sent_at than digest.
// It counts as undated, so that the horizon covers that write once the record is gone.
func (s *State) RecordUndatedCancellation(digest *Digest, first First) {
	if s.hasVersion6Rules && digest.RequestMs == Retained {
		s.noteUndatedRecord(0)
	}
	s.RecordOutcome(digest, first, nil)
}

// RefusePresumedCancellation reports whether first, the record of digest, leaves open that the write has applied before.
// It then sets *result.
func (s *State) RefusePresumedCancellation(digest *Digest, first First, result *command.Result) bool {
	if !s.hasVersion6Rules || !first.IsPresumedCancellation() || !s.mayHaveForgotten(digest, digest.FirstSentMs) {
		return false
	}
	result.SetError(command.StatusExpired, "the write was given up after its outcome may have been forgotten or lost in a restore; "+
		"an earlier attempt may have been applied, so reconcile it by reading")
	return true
}

// mayHaveForgotten reports whether the write of digest may have had a record that is gone.
// That depends on the request ID's timestamp, or else on firstSentMs.
func (s *State) mayHaveForgotten(digest *Digest, firstSentMs int64) bool {
	if digest.RequestMs == Retained {
		return s.mayHaveForgottenKey(firstSentMs)
	}
	return digest.isFenced || s.IsTimestampExpired(digest.RequestMs) || digest.RequestMs < s.lostHorizonMs
}

func (f *forgettingState) yieldForgetting(yield stateformat.YieldSection) bool {
	payload := binary.AppendUvarint(nil, uint64(f.latestIdentityTime))
	payload = codec.AppendBool(binary.AppendUvarint(payload, uint64(f.latestUndatedTime)), f.hasUndatedTail)
	if f.isRestoringDatedRecords {
		payload = codec.AppendBool(payload, true)
	}
	return slices.Max(payload) == 0 || yield(stateformat.LatestIdentitySection, payload)
}

func (f *forgettingState) readForgetting(fields *codec.Reader) {
	f.latestIdentityTime = archive.ReadTime(fields)
	f.latestUndatedTime = archive.ReadTime(fields)
	f.hasUndatedTail = fields.Bool()
	f.isRestoringDatedRecords = fields.Len() > 0 && fields.Bool()
}
