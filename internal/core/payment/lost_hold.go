package payment

// A hold that opened after a backup is lost in its restore, and its caller resends it. The new cluster has no record of the
// expires_at that the old one returned, and cannot tell the resend from a new hold. It knows only bounds: the timeout started
// after the backup, and at most command.MaxRequestIDLead before the hold's timestamp. So from the earliest expires_at
// that those allow, a Capture must carry the one that its caller has received.

import (
	"fmt"

	"bunting.example/wqkv/internal/core/command"
)

// maxFreshSkewMs is the difference between a hold's timestamp and its arrival up to which it counts as a first send.
const maxFreshSkewMs = 1000

// SetHoldExpiry sets the wall times with which a leader proposes request, a hold, at the wall time nowMs.
func (s *State) SetHoldExpiry(request *command.Command, nowMs int64) {
	startUnixMs := nowMs
	firstSentMs := request.GetIdentityMs()
	mayBeLost := firstSentMs < s.outcomes.GetLostHorizonMs()
	if mayBeLost && firstSentMs > 0 {
		startUnixMs = min(nowMs, firstSentMs)
	}
	arguments := &request.Transfer
	arguments.ExpiresAtMs = startUnixMs + arguments.HoldTimeoutMs
	arguments.AmbiguousFromMs = 0
	backupTimeMs := s.outcomes.GetBackupTimeMs()
	if !mayBeLost || backupTimeMs == 0 || s.isFreshSend(firstSentMs, nowMs) {
		return
	}
	minStartUnixMs := max(backupTimeMs, firstSentMs-command.MaxRequestIDLead.Milliseconds())
	if minStartUnixMs < startUnixMs {
		arguments.AmbiguousFromMs = minStartUnixMs + arguments.HoldTimeoutMs
	}
}

// isFreshSend reports whether a hold is dated after the restore, and arrives at that date. So does every new hold from a
// synchronized clock. A lost one does only if its clock was ahead by the whole time from its first send to this resend.
func (s *State) isFreshSend(firstSentMs, nowMs int64) bool {
	restoredAtMs := s.outcomes.GetLostHorizonMs() - command.MaxRequestIDLead.Milliseconds()
	return firstSentMs >= restoredAtMs && max(nowMs-firstSentMs, firstSentMs-nowMs) <= maxFreshSkewMs
}

// refuseAmbiguousCapture reports whether a Capture without expires_at may be after one that a restore has lost, and then
// sets *result. maxRemainingMs is the rest of the timeout by the shard's clock.
func (h *hold) refuseAmbiguousCapture(now WallTime, maxRemainingMs int64, result *command.Result) bool {
	if h.ambiguousFromMs == 0 || (captureLimit{h.ambiguousFromMs, true}).measureCaptureTimeMs(now, maxRemainingMs) > 0 {
		return false
	}
	result.SetError(command.StatusInvalid, fmt.Sprintf("expires_at is missing, and the hold may be the resend of one that a restore has lost, whose expires_at "+
		"may have been as early as %s: pass the first expires_at that Hold has returned, or void the hold. "+
		"A new hold with the present time as first_sent_at needs none", formatUnixMs(h.ambiguousFromMs)))
	return true
}
