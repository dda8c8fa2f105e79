package payment

// A hold that opened after a backup is lost in its restore, and its caller resends it. The new cluster has no record of the
// expires_at that the old one returned, and cannot tell the resend from a new hold. It knows only bounds: the timeout started
// after the backup, and at most command.MaxRequestIDLead before the hold's timestamp. So from the earliest expires_at
// that those allow, a Capture must carry the one that its caller has received.
//
// A restore below protocol version 6 records no time of its backup, and a hold of that version has no field for the bound.
// The leader of such a shard derives the bound from the open hold at each Capture, as for an arbitrarily old backup.

import (
	"cmp"
	"fmt"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

// maxFreshSkewMs is the difference between a hold's timestamp and its arrival up to which it counts as a first send.
const maxFreshSkewMs = 1000

// restoreTimes bounds the holds that the restores of a shard may have lost. It is zero in a shard that was never restored.
type restoreTimes struct {
	// lostHorizonMs and backupTimeMs are those of outcome.State.
	lostHorizonMs, backupTimeMs int64
}

func (s *State) getRestoreTimes() restoreTimes {
	return restoreTimes{s.outcomes.GetLostHorizonMs(), s.outcomes.GetBackupTimeMs()}
}

func (r restoreTimes) getRestoredAtMs() int64 {
	return r.lostHorizonMs - command.MaxRequestIDLead.Milliseconds()
}

// SetHoldExpiry sets the wall times with which a leader proposes request, a hold, at the wall time nowMs.
func (s *State) SetHoldExpiry(request *command.Command, nowMs int64) {
	times := s.getRestoreTimes()
	startUnixMs := nowMs
	firstSentMs := request.GetIdentityMs()
	mayBeLost := times.mayBeResend(firstSentMs, nowMs)
	if firstSentMs < times.lostHorizonMs && firstSentMs > 0 {
		startUnixMs = min(nowMs, firstSentMs)
	}
	if mayBeLost && times.backupTimeMs == 0 && times.isFreshSend(firstSentMs, startUnixMs) {
		// deriveAmbiguousFromMs has only expires_at to tell that this hold has arrived long after its timestamp.
		startUnixMs = firstSentMs - maxFreshSkewMs - 1
	}
	arguments := &request.Transfer
	arguments.ExpiresAtMs = startUnixMs + arguments.HoldTimeoutMs
	arguments.AmbiguousFromMs = 0
	if !mayBeLost || times.backupTimeMs == 0 {
		return
	}
	minStartUnixMs := times.computeMinStartMs(firstSentMs)
	if minStartUnixMs < startUnixMs {
		arguments.AmbiguousFromMs = minStartUnixMs + arguments.HoldTimeoutMs
	}
}

// mayBeResend reports whether a hold with the timestamp firstSentMs, or 0, that arrives at nowMs may be one that a restore has lost.
func (r restoreTimes) mayBeResend(firstSentMs, nowMs int64) bool {
	return firstSentMs < r.lostHorizonMs && !r.isFreshSend(firstSentMs, nowMs)
}

// isFreshSend reports whether a hold is dated after the restore, and arrives at that date. So does every new hold from a
// synchronized clock. A lost one does only if its clock was ahead by the whole time from its first send to this resend.
func (r restoreTimes) isFreshSend(firstSentMs, nowMs int64) bool {
	return firstSentMs >= r.getRestoredAtMs() && max(nowMs-firstSentMs, firstSentMs-nowMs) <= maxFreshSkewMs
}

// computeMinStartMs returns the earliest wall time at which the timeout of a lost hold can have started.
func (r restoreTimes) computeMinStartMs(firstSentMs int64) int64 {
	return max(r.backupTimeMs, firstSentMs-command.MaxRequestIDLead.Milliseconds())
}

// deriveAmbiguousFromMs returns the bound that SetHoldExpiry could not log with open, a hold from after the restore, or 0.
// expiresAtMs is the hold's, and closingSentMs is the timestamp in its Capture, which dates a hold that has none.
func (r restoreTimes) deriveAmbiguousFromMs(open *hold, expiresAtMs, closingSentMs int64) int64 {
	firstSentMs := cmp.Or(max(open.RequestMs, open.FirstSentMs), closingSentMs)
	if r.backupTimeMs != 0 || !r.mayBeResend(firstSentMs, expiresAtMs-open.timeoutMs) {
		return 0
	}
	return r.computeMinStartMs(firstSentMs) + open.timeoutMs
}

// refuseAmbiguousCapture reports whether capture, which has no expires_at, may be after one that a restore has lost, and then
// sets *result. maxRemainingMs is the rest of the timeout by the shard's clock.
func (s *State) refuseAmbiguousCapture(open *hold, capture *command.Command, now WallTime, maxRemainingMs int64, result *command.Result) bool {
	ambiguousFromMs := open.ambiguousFromMs
	if ambiguousFromMs == 0 && !s.restore.MayPrecedeRestore(open.version) {
		expiresAtMs := cmp.Or(s.clock.getCaptureLimit(open).expiresAtMs, now.CaptureMs+maxRemainingMs)
		ambiguousFromMs = s.getRestoreTimes().deriveAmbiguousFromMs(open, expiresAtMs, capture.GetIdentityMs())
	}
	if ambiguousFromMs == 0 || (captureLimit{ambiguousFromMs, true}).measureCaptureTimeMs(now, maxRemainingMs) > 0 {
		return false
	}
	bound := "may have passed"
	if ambiguousFromMs > open.timeoutMs+1 { // an arbitrarily old backup has the time 0 or 1
		bound = "may have been as early as " + formatUnixMs(ambiguousFromMs)
	}
	remedy := "pass the first expires_at that Hold has returned"
	if s.version < protocol.Version6 {
		remedy += " once the cluster has protocol version 6"
	}
	result.SetError(command.StatusInvalid, fmt.Sprintf("expires_at is missing, and the hold may be the resend of one that a restore has lost, "+
		"whose expires_at %s: %s, or void the hold. A new hold with the present time as first_sent_at needs none", bound, remedy))
	return true
}

// keepAmbiguity gives restarted, the copy of open in a backup, the bound that the next restore could no longer derive.
// A record below protocol version 6 has no field for it, so there it lowers the limit, which is returned.
func (s *View) keepAmbiguity(open, restarted *hold, limit captureLimit) captureLimit {
	if open.IsRefund() || open.ambiguousFromMs != 0 || limit.expiresAtMs == 0 {
		return limit
	}
	ambiguousFromMs := s.restoreTimes.deriveAmbiguousFromMs(open, limit.expiresAtMs, 0)
	if s.version >= protocol.Version6 || ambiguousFromMs == 0 {
		restarted.ambiguousFromMs = ambiguousFromMs
		return limit
	}
	return limit.lowerTo(ambiguousFromMs)
}
