package outcome

// A restored shard must not take the resend of a write that the backup has applied for a new write. From protocol
// version 5 a backup therefore has, for every applied identity, either its record or Horizons that cover its timestamp.
//
// An older backup has only a bound on its request IDs, which may be far in the future. Those IDs are all UUIDv7. So a
// restored shard refuses that UUID version up to the bound, and stays available for UUIDv8.

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

// Horizons says which identities may have been applied although a backup has no record of them.
type Horizons struct {
	// requests covers request IDs of either UUID version.
	requests requestHorizon
	// Version7Ms is above the timestamp of every further UUIDv7, or 0.
	Version7Ms int64
	// SentMs is the horizon of first_sent_at.
	SentMs int64
	// RequiresFirstSend means that the resend of a forgotten write would look new without first_sent_at.
	RequiresFirstSend bool
	// latestSentMs is the highest timestamp among the transfers in transit. Those that are credited become records without a time.
	latestSentMs int64
	// BackupTimeMs is State.GetBackupTimeMs of a shard that was restored itself. A write that this earlier restore
	// has lost may be resent only after the next one. It needs protocol version 6, and command.RestoreBackupTime loads it.
	BackupTimeMs int64
}

// The flags of encoded Horizons.
const (
	requiresFirstSendFlag = 1
	hasBackupTimeFlag     = 2
)

// BuildHorizons returns the horizons of a backup that has IterateRequestOutcomes(fromMs).
// unsettled are the transfers in transit, which have no outcome yet.
func (s *View) BuildHorizons(fromMs int64, unsettled []Digest) Horizons {
	horizons := Horizons{
		requests:          s.requestHorizon,
		Version7Ms:        s.version7HorizonMs,
		SentMs:            s.sentHorizonMs,
		RequiresFirstSend: s.requiresFirstSend,
		BackupTimeMs:      s.backupTimeMs,
	}
	// Up to protocol version 4, a restore could ignore future request IDs, and only stop their cancellation.
	if s.lostHorizonMs > min(s.horizonMs, fromMs)+command.MaxRequestIDLead.Milliseconds() {
		horizons.Version7Ms = max(horizons.Version7Ms, s.lostHorizonMs)
	}
	for _, omitted := range s.buckets[:s.countBucketsBefore(fromMs)] {
		horizons.requests.expireBucket(omitted.number, fromMs, minHorizonGapMs)
	}
	for _, digest := range unsettled {
		horizons.latestSentMs = max(horizons.latestSentMs, digest.FirstSentMs)
		if digest.RequestMs != Retained && !horizons.requests.IsTimestampExpired(digest.RequestMs) {
			horizons.requests.expireBucket(digest.RequestMs/bucketWidthMs, fromMs, 1)
		}
	}
	return horizons
}

// Merge makes h cover what other covers, except for BackupTimeMs. If that needs too many gaps, those nearest to nowMs remain.
func (h *Horizons) Merge(other Horizons, nowMs int64) {
	h.requests.merge(other.requests, nowMs)
	h.Version7Ms = max(h.Version7Ms, other.Version7Ms)
	h.SentMs = max(h.SentMs, other.SentMs)
	h.RequiresFirstSend = h.RequiresFirstSend || other.RequiresFirstSend
	h.latestSentMs = max(h.latestSentMs, other.latestSentMs)
}

// ExpireRequestIDs makes h cover every request ID that is dated before endMs.
func (h *Horizons) ExpireRequestIDs(endMs int64) { h.requests.expireRange(0, endMs, endMs, 1) }

// FindAdmittedMs returns the first timestamp from nowMs on that h admits in a UUIDv8.
func (h *Horizons) FindAdmittedMs(nowMs int64) int64 {
	for _, gap := range h.requests.horizonGaps {
		if nowMs < gap.endMs {
			return max(nowMs, gap.startMs)
		}
	}
	return max(nowMs, h.requests.horizonMs)
}

// AppendTo appends the encoding of h, which is never empty.
func (h *Horizons) AppendTo(dst []byte) []byte {
	for _, field := range [...]int64{h.Version7Ms, h.SentMs, h.latestSentMs, h.requests.horizonMs} {
		dst = binary.AppendVarint(dst, field)
	}
	var flags byte
	if h.RequiresFirstSend {
		flags = requiresFirstSendFlag
	}
	if h.BackupTimeMs == 0 {
		dst = append(dst, flags)
	} else {
		dst = binary.AppendVarint(append(dst, flags|hasBackupTimeFlag), h.BackupTimeMs)
	}
	for _, gap := range h.requests.horizonGaps {
		dst = gap.appendTo(dst)
	}
	return dst
}

// DecodeHorizons parses what Horizons.AppendTo wrote.
func DecodeHorizons(encoded []byte) (Horizons, error) {
	fields := codec.NewReader(encoded)
	horizons := Horizons{Version7Ms: fields.Varint(), SentMs: fields.Varint(), latestSentMs: fields.Varint()}
	horizons.requests.horizonMs = fields.Varint()
	flags := fields.Byte()
	horizons.RequiresFirstSend = flags&requiresFirstSendFlag != 0
	if flags&hasBackupTimeFlag != 0 {
		horizons.BackupTimeMs = fields.Varint()
	}
	if flags&^(requiresFirstSendFlag|hasBackupTimeFlag) != 0 {
		fields.Fail()
	}
	horizons.requests.readHorizonGaps(&fields)
	return horizons, fields.Finish()
}

// RestoreHorizons executes command.RestoreIdentityHorizons, and reports whether its Records are well formed.
func (s *State) RestoreHorizons(step *command.RestoreArguments) bool {
	horizons, err := DecodeHorizons(step.Records)
	if err != nil {
		return false
	}
	s.merge(horizons.requests, step.HorizonMs)
	s.version7HorizonMs = max(s.version7HorizonMs, horizons.Version7Ms, 1)
	s.sentHorizonMs = max(s.sentHorizonMs, horizons.SentMs)
	s.requiresFirstSend = s.requiresFirstSend || horizons.RequiresFirstSend
	s.restoredSentMs = max(s.restoredSentMs, horizons.latestSentMs)
	return true
}

// FinishRestore follows the last step of a restore. The tool of commit ef65440 sends no Horizons, so the shard
// then assumes that every first_sent_at that the old cluster could admit until the restore may be forgotten.
func (s *State) FinishRestore() {
	s.SetRestoredIdentityBound(0)
	if s.legacy == nil && s.version7HorizonMs == 0 {
		s.sentHorizonMs = max(s.sentHorizonMs, s.idempotencyHorizonMs, s.lostHorizonMs)
	}
}

// isFencedVersion7 reports whether id is a UUIDv7 that an old backup may have applied.
func (s *State) isFencedVersion7(id command.RequestID) bool {
	return id.UnixMilli() < s.version7HorizonMs && !id.IsVersion8()
}
