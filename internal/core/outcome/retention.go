package outcome

// What the archive forgets is bounded by the identities' own timestamps: that of a request ID, or the first_sent_at of
// an idempotency key. A record's time is at least that timestamp.
//
// Invariant: the timestamp of every removed record is below sentHorizonMs, which only rises. So an identity without
// a record is new if its timestamp is at least sentHorizonMs, and is refused otherwise. No clock enters that rule.
//
// Clocks decide only when the horizon rises. A seal notes one instant on both the shard's clock and the wall clock.
// The records before it expire once the shard's clock has measured a whole retention since, and later records get a
// later time whatever the wall clock says. So no wall clock can shorten the retention.
//
// A write without first_sent_at is undated, and its caller may name a time for it later. The horizon covers that time
// too, because a seal counts only if the wall clock at its end confirms it. journal/archive-state.md has the reasons.

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
)

// UnlimitedRetentionMs is the RetentionMs of an Advance that expires nothing.
const UnlimitedRetentionMs = math.MaxInt64 / int64(time.Millisecond)

// These are part of the state machine: replicas with other values would diverge.
const (
	// A tick of the retention asks for a Freeze, and seals the tails that are frozen.
	ticksPerRetention = 32
	minTickIntervalMs = 200
	// timeUnitMs is the precision of an archive.Time.
	timeUnitMs = 1000
	// maxSenderClockLead is how far the clock that timed a write's first send may be ahead.
	maxSenderClockLead = 10 * time.Minute
	// maxSealErrorDivisor lets the wall clock gain a quarter of the retention on the shard's clock, which omits outages.
	maxSealErrorDivisor = 4
)

// seal is one instant on the shard's clock and on the wall clock.
type seal struct{ clockMs, unixMs int64 }

// getHorizon returns a time after the records that were frozen before the seal, if the wall clock was right.
func (s seal) getHorizon() archive.Time { return min(archive.ConvertTime(s.unixMs)+1, archive.MaxTime) }

// getEndMs returns the shard's clock at which the records before the seal expire. The horizon then stays a whole retention behind the wall time.
func (s seal) getEndMs(retentionMs int64) int64 {
	return s.clockMs + retentionMs + max(getSenderLeadMs(retentionMs), timeUnitMs)
}

// retentionState says what the archive may have forgotten, and times its expiry. Below protocol version 5 it has only idempotencyHorizonMs.
type retentionState struct {
	// idempotencyHorizonMs stops cancellations: a write that was first sent before it may have been applied without a trace.
	idempotencyHorizonMs int64
	// sentHorizonMs also stops the writes themselves.
	sentHorizonMs int64
	// earlierHoldHorizonMs is above the request ID of every hold that was closed below protocol version 5.
	earlierHoldHorizonMs int64
	// restoredSentMs is the highest first_sent_at among the records of a backup that lack their own time.
	restoredSentMs int64
	// requiresFirstSend refuses undated writes, for good, even before the shard has forgotten a key.
	requiresFirstSend bool
	// hasUndatedRecords is false only if every record that the archive has ever had has its identity's timestamp.
	hasUndatedRecords bool

	// seals are oldest first, on both clocks. The slice is replaced and never modified, so views share it.
	seals []seal
	// latestTime is at least that of every record that was ever frozen.
	latestTime archive.Time
	// expiredTime is the horizon of the last seal that has expired.
	expiredTime archive.Time
	// tickedAtMs is the shard's clock at the last tick.
	tickedAtMs int64
	// isFreezeRequested lasts from a tick that finds records in the tail until their Freeze.
	isFreezeRequested bool

	forgettingState
}

func getSenderLeadMs(retentionMs int64) int64 {
	return min(maxSenderClockLead.Milliseconds(), retentionMs/4)
}

// ComputeIdempotencyHorizonMs returns the horizon for keys that were sent until unixMs and whose records may be missing.
func ComputeIdempotencyHorizonMs(unixMs, retentionMs int64) int64 {
	return unixMs + getSenderLeadMs(retentionMs)
}

// convertHorizonMs returns the lowest timestamp that no record before horizon can have.
func convertHorizonMs(horizon archive.Time) int64 { return (int64(horizon)-1)*timeUnitMs + 1 }

// getSealedTime returns the time from which neither a past expiry nor a present seal covers a record.
func (s *State) getSealedTime() archive.Time {
	if len(s.seals) == 0 {
		return s.expiredTime
	}
	return max(s.expiredTime, s.seals[len(s.seals)-1].getHorizon())
}

func (s *State) needsSeal() bool {
	return (s.frozen != nil || s.archivedCount > 0) && s.latestTime >= s.getSealedTime()
}

// getTickDeadlineMs returns the shard's clock at the next tick, or math.MaxInt64 if that would change nothing.
func (s *State) getTickDeadlineMs(retentionMs int64) int64 {
	needsFreeze := s.GetTailBytes() > 0 && !s.isFreezeRequested
	if !needsFreeze && !s.needsSeal() {
		return math.MaxInt64
	}
	return s.tickedAtMs + max(retentionMs/ticksPerRetention, minTickIntervalMs)
}

// RestartRetention discards the seals, so that every record has a whole retention before it. It is for protocol version 6.
func (s *State) RestartRetention() { s.seals = nil }

// GetRetentionDeadlineMs returns the lowest clock at which AdvanceRetention has an effect, or math.MaxInt64.
func (s *State) GetRetentionDeadlineMs(retentionMs int64) int64 {
	switch {
	case s.legacy != nil && s.table != nil:
		return s.legacy.GetRetentionDeadlineMs(retentionMs)
	case retentionMs >= UnlimitedRetentionMs:
		return math.MaxInt64
	}
	return min(s.getTickDeadlineMs(retentionMs), s.GetRetentionEndMs(retentionMs))
}

// GetRetentionEndMs returns the clock at which the oldest records expire, or math.MaxInt64.
func (s *State) GetRetentionEndMs(retentionMs int64) int64 {
	switch {
	case s.legacy != nil && s.table != nil:
		return s.legacy.GetRetentionEndMs(retentionMs)
	case retentionMs >= UnlimitedRetentionMs || len(s.seals) == 0:
		return math.MaxInt64
	}
	return s.seals[0].getEndMs(retentionMs)
}

// AdvanceRetention executes the part of advance that ages the retained outcomes. clockMs is the shard's clock after it.
func (s *State) AdvanceRetention(advance *command.AdvanceArguments, clockMs, uncertaintyMs int64) {
	if s.legacy != nil {
		s.legacy.AdvanceRetention(*advance, clockMs, uncertaintyMs)
		return
	}
	s.requiresFirstSend = s.requiresFirstSend || advance.GetWallTime().RequiresFirstSend
	if advance.RetentionMs >= UnlimitedRetentionMs || advance.UnixMs == 0 {
		return
	}
	now := seal{clockMs: clockMs + uncertaintyMs, unixMs: advance.UnixMs}
	s.correctSeals(now)
	for clockMs >= s.GetRetentionEndMs(advance.RetentionMs) {
		s.expireOldestSeal(now, advance.RetentionMs)
	}
	if clockMs < s.getTickDeadlineMs(advance.RetentionMs) {
		return
	}
	s.tickedAtMs = clockMs
	s.isFreezeRequested = s.GetTailBytes() > 0
	if s.needsSeal() && now.getHorizon() > s.getSealedTime() {
		s.seals = append(slices.Clip(s.seals), now)
	}
}

// computeLatestUnixMs returns the latest wall time of earlier if the wall clock is right at s. The shard's clock never gains time.
func (s seal) computeLatestUnixMs(earlier seal) int64 {
	return s.unixMs - (s.clockMs - earlier.clockMs)
}

// correctSeals lowers the wall times that fast clocks have left. They would put the horizon above the timestamps of new writes.
func (r *retentionState) correctSeals(now seal) {
	isAhead := func(earlier seal) bool { return earlier.unixMs > now.computeLatestUnixMs(earlier) }
	if !slices.ContainsFunc(r.seals, isAhead) {
		return
	}
	r.seals = slices.Clone(r.seals)
	for index, earlier := range r.seals {
		r.seals[index].unixMs = min(earlier.unixMs, now.computeLatestUnixMs(earlier))
	}
}

func (s *State) expireOldestSeal(now seal, retentionMs int64) {
	oldest := s.seals[0]
	s.seals = s.seals[1:]
	latestUnixMs := now.computeLatestUnixMs(oldest)
	// Either the clocks were behind, and the horizon would be too low for the undated records, or they are ahead now,
	// and it would refuse new writes. A later seal covers the same records.
	if latestUnixMs-oldest.unixMs > max(retentionMs/maxSealErrorDivisor, minTickIntervalMs) {
		return
	}
	s.expiredTime = max(s.expiredTime, oldest.getHorizon())
	s.sentHorizonMs = max(s.sentHorizonMs, convertHorizonMs(s.expiredTime), ComputeIdempotencyHorizonMs(latestUnixMs, retentionMs))
	s.expireFiles()
}

// GetIdempotencyHorizonMs returns the wall time before which a key's write may have been applied without a trace, or 0.
func (r *retentionState) GetIdempotencyHorizonMs() int64 { return r.idempotencyHorizonMs }

// RaiseIdempotencyHorizon records that idempotency keys that were first sent before horizonMs may lack their record.
func (r *retentionState) RaiseIdempotencyHorizon(horizonMs int64) {
	r.idempotencyHorizonMs = max(r.idempotencyHorizonMs, horizonMs)
}

// mayHaveForgottenKey reports whether an idempotency key that was first sent at firstSentMs may have had a record
// that is gone. The write itself may have been undated.
func (r *retentionState) mayHaveForgottenKey(firstSentMs int64) bool {
	return max(firstSentMs, 0) < max(r.idempotencyHorizonMs, r.sentHorizonMs)
}

// IsBelowSentHorizon reports whether the archive may have removed a record of a write that was first sent at firstSentMs.
func (s *State) IsBelowSentHorizon(firstSentMs int64) bool {
	return max(firstSentMs, 0) < s.sentHorizonMs
}

// MayHaveForgottenClosing reports whether the closing of a hold whose request ID has the timestamp requestMs may be gone.
// It is for protocol version 5.
func (s *State) MayHaveForgottenClosing(requestMs int64) bool {
	return requestMs < max(s.sentHorizonMs, s.earlierHoldHorizonMs)
}

// RefuseForgottenKey reports whether a write without a record may be the resend of a forgotten one, and then sets *result.
func (s *State) RefuseForgottenKey(digest *Digest, result *command.Result) bool {
	switch {
	case digest.isUndated() && s.RefusesUndatedWrites():
		result.SetError(command.StatusInvalid, "first_sent_at is required with idempotency_key, because the cluster may have forgotten keys: "+
			"store the time of the write's first send, and pass it with every attempt")
	case digest.FirstSentMs != 0 && s.IsBelowSentHorizon(digest.FirstSentMs):
		result.SetError(command.StatusExpired, "first_sent_at is older than idempotency_retention or in the period of a lost file, and idempotency_key has no record; "+
			"an earlier attempt may have been applied, so reconcile it by reading")
	default:
		return false
	}
	return true
}

func (r *retentionState) appendRetention(dst []byte) []byte {
	for _, field := range [...]bool{r.requiresFirstSend, r.hasUndatedRecords, r.isFreezeRequested} {
		dst = codec.AppendBool(dst, field)
	}
	for _, field := range [...]int64{
		r.idempotencyHorizonMs, r.sentHorizonMs, r.earlierHoldHorizonMs, r.restoredSentMs, r.tickedAtMs, int64(r.latestTime), int64(r.expiredTime),
	} {
		dst = binary.AppendVarint(dst, field)
	}
	for _, current := range r.seals {
		dst = binary.AppendVarint(binary.AppendVarint(dst, current.clockMs), current.unixMs)
	}
	return dst
}

func (r *retentionState) readRetention(fields *codec.Reader) {
	for _, field := range [...]*bool{&r.requiresFirstSend, &r.hasUndatedRecords, &r.isFreezeRequested} {
		*field = fields.Bool()
	}
	for _, field := range [...]*int64{&r.idempotencyHorizonMs, &r.sentHorizonMs, &r.earlierHoldHorizonMs, &r.restoredSentMs, &r.tickedAtMs} {
		*field = fields.Varint()
	}
	r.latestTime = archive.Time(fields.Varint())
	r.expiredTime = archive.Time(fields.Varint())
	for fields.Len() > 0 {
		r.seals = append(r.seals, seal{clockMs: fields.Varint(), unixMs: fields.Varint()})
	}
}
