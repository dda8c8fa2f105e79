package payment

// A hold has two deadlines, because no one clock is safe for both of its ends.
//   - deadlineMs is on the shard's clock, which never runs ahead, but omits an outage that no replica measured.
//     It alone expires the hold, so no wall clock can make that early.
//   - expiresAtMs is a wall time. It only refuses a Capture, which a correction of the clocks can undo.
//
// A Capture must precede both. The leader checks expiresAtMs before it proposes one, so Apply reads no wall time for it.

import (
	"fmt"
	"math"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
)

const (
	// maxWallClockLagMs is the difference up to which the clocks of two nodes agree.
	maxWallClockLagMs = 60_000
	// maxUncorrectedErrorMs keeps the jitter of clock readings from changing an expires_at.
	maxUncorrectedErrorMs = 100
	// overdueTimeoutMs is the timeout with which a backup has a hold that is due.
	overdueTimeoutMs = 1
	// overdueExpiresAtMs is before every wall time.
	overdueExpiresAtMs = 1
)

// clockEpoch counts the times at which the shard's clock may have omitted an outage.
// Only its equality matters, so a view stores one flag for each hold, and a loaded state starts at 0.
type clockEpoch uint32

// earlierEpoch differs from that of every state.
const earlierEpoch clockEpoch = math.MaxUint32

// WallTime bounds the present Unix time by the nodes' wall clocks. The bounds hold while most of those are right.
type WallTime struct {
	EarliestMs, LatestMs int64
	// CaptureMs is like LatestMs, but no delay of the peers' readings puts it behind. A fast node can put it ahead just after its start.
	CaptureMs int64
	// LatestAfterOutageMs is at least CaptureMs, and holds while any two of the clocks that answer are right.
	// It is for the holds that only wall clocks protect, since a wrong minority can raise it.
	LatestAfterOutageMs int64
	// OwnMs is this node's clock, the only one that is read without a delay.
	OwnMs int64
}

// captureLimit ends the time in which a hold can be captured.
type captureLimit struct {
	// expiresAtMs is 0 if the shard has yet to log a wall time for the hold.
	expiresAtMs int64
	// spansOutage means that the shard's clock may have omitted a part of the hold's time.
	spansOutage bool
}

// getCaptureLimit derives the limit of a hold without expiresAtMs from the wall times that the shard has logged.
func (c *holdClock) getCaptureLimit(open *hold) captureLimit {
	if open.expiresAtMs != 0 {
		return captureLimit{open.expiresAtMs, open.epoch != c.epoch}
	}
	offsetMs, spansGap, found := c.legacyWallClock.FindOffsetMs(open.getStartMs(), c.getLegacyClock())
	if !found || open.deadlineMs == 0 {
		return captureLimit{}
	}
	return captureLimit{open.computeExpiresAtMs(open.getStartMs() + offsetMs), spansGap}
}

// computeExpiresAtMs returns expiresAtMs for a hold that lacks it, if its timeout started at the wall time startUnixMs.
func (h *hold) computeExpiresAtMs(startUnixMs int64) int64 {
	if h.legacyMarginMs >= h.timeoutMs {
		return overdueExpiresAtMs
	}
	return max(startUnixMs+h.timeoutMs-h.legacyMarginMs, overdueExpiresAtMs)
}

// dateHolds gives expiresAtMs to each hold that lacks it: one from before protocol version 5, or
// one that an earlier release's command has restored. Every timeout has started.
// offsetMs converts the shard's clock to the present wall time, and serves where the shard has logged no earlier one.
func (s *State) dateHolds(offsetMs int64) {
	for index := 0; index < len(s.holds.byDeadline) && s.holds.undatedCount > 0; index++ {
		open := s.holds.byDeadline[index]
		if !open.isUndated() {
			continue
		}
		limit := s.clock.getCaptureLimit(open)
		if limit.expiresAtMs == 0 {
			limit = captureLimit{open.computeExpiresAtMs(open.getStartMs() + offsetMs), true}
		}
		dated := *open
		dated.setCaptureLimit(limit, s.clock.epoch)
		s.holds.replaceHold(open, &dated)
	}
}

// correctLateHolds ends an epoch, and gives each hold the result of boundExpiresAtMs.
// Without an outage the shard's clock bounds the Capture, so clocks that are slow for a while shorten no hold.
func (s *State) correctLateHolds() {
	for _, open := range s.holds.byDeadline {
		expiresAtMs := s.clock.boundExpiresAtMs(open)
		if expiresAtMs != open.expiresAtMs {
			corrected := *open
			corrected.expiresAtMs = expiresAtMs
			s.holds.replaceHold(open, &corrected)
		}
	}
}

// boundExpiresAtMs returns the expiresAtMs that open must have during unmeasured time, which is an outage or the time in a backup.
// That is at most the end of its timeout by the wall clocks of the last Advance. If those were fast when the hold opened
// and were corrected since, the unmeasured time could hide the error from every later check.
func (c *holdClock) boundExpiresAtMs(open *hold) int64 {
	// After an earlier outage deadlineMs is late, and a lower expiresAtMs would hide that the clocks were set back.
	if c.wallOffsetMs == 0 || open.epoch != c.epoch {
		return open.expiresAtMs
	}
	timeoutEndMs := max(open.deadlineMs+c.wallOffsetMs, overdueExpiresAtMs)
	if open.expiresAtMs > timeoutEndMs+maxUncorrectedErrorMs {
		return timeoutEndMs
	}
	return open.expiresAtMs
}

func (h *hold) setCaptureLimit(limit captureLimit, epoch clockEpoch) {
	h.expiresAtMs = limit.expiresAtMs
	h.legacyMarginMs = 0
	h.epoch = epoch
	if limit.spansOutage {
		h.epoch = earlierEpoch
	}
}

// measureCaptureTimeMs returns the time for which a hold can still be captured by the wall clocks, which is not positive
// if it cannot. maxRemainingMs is the rest of its timeout by the shard's clock.
func (l captureLimit) measureCaptureTimeMs(now WallTime, maxRemainingMs int64) int64 {
	switch {
	case l.expiresAtMs == 0:
		return maxRemainingMs
	case !l.spansOutage:
		return l.expiresAtMs - now.CaptureMs
	case l.expiresAtMs-now.LatestAfterOutageMs > maxRemainingMs+maxWallClockLagMs:
		return 0 // less has passed than the shard has measured, so the clocks were set back, and bound nothing
	}
	return l.expiresAtMs - now.LatestAfterOutageMs
}

// RefuseLateCapture reports whether closing captures a hold that is not due, and whose timeout may have passed
// all the same, and then sets *result. isOutagePending means that an outage may have followed the last Advance.
// The hold's timeout must have started.
func (s *State) RefuseLateCapture(closing *command.Command, now WallTime, isOutagePending bool, result *command.Result) bool {
	if closing.Kind != command.Capture {
		return false
	}
	open := s.findHold(closing)
	if open == nil || open.isDue(s.clock.logged.Ms) {
		return false
	}
	limit := s.clock.getCaptureLimit(open)
	limit.spansOutage = limit.spansOutage || isOutagePending
	if s.restore.IsRestored() && open.timeoutMs == overdueTimeoutMs {
		limit.expiresAtMs = overdueExpiresAtMs
	}
	if !s.restore.IsRestored() && open.Fingerprint <= math.MaxUint32 {
		// The fingerprint is that of a hold from before protocol version 4, so its shard may have lost time without a trace.
		firstSentMs := closing.FirstSentMs
		if !closing.HasIdempotencyKey() {
			firstSentMs = closing.RequestID.UnixMilli()
		}
		if firstSentMs > 0 {
			limit = limit.lowerTo(firstSentMs + open.timeoutMs)
		} else if s.legacy == nil {
			result.SetError(command.StatusInvalid, "first_sent_at is missing, and the hold is from before protocol version 4, "+
				"so only that time shows whether its hold_timeout has passed: pass it, or void the hold")
			return true
		}
	}
	firstExpiresAtMs := closing.Capture.ExpiresAtMs
	if firstExpiresAtMs != 0 && firstExpiresAtMs < limit.expiresAtMs {
		limit = limit.lowerTo(firstExpiresAtMs)
	}
	remainingMs := open.deadlineMs - s.clock.logged.Ms
	if limit.measureCaptureTimeMs(now, remainingMs) > 0 {
		return firstExpiresAtMs == 0 && s.refuseAmbiguousCapture(open, closing, now, remainingMs, result)
	}
	result.SetError(command.StatusUnavailable, fmt.Sprintf("the hold's expires_at is %s, and the wall clocks of the nodes and the caller, which read up to %s, "+
		"do not show that time to be ahead: void the hold, let it expire, or correct the clocks if they are wrong",
		formatUnixMs(limit.expiresAtMs), formatUnixMs(now.LatestAfterOutageMs)))
	return true
}

// lowerTo returns a limit that is not after expiresAtMs, for a hold that spans an outage.
func (l captureLimit) lowerTo(expiresAtMs int64) captureLimit {
	if l.expiresAtMs != 0 {
		expiresAtMs = min(expiresAtMs, l.expiresAtMs)
	}
	return captureLimit{expiresAtMs, true}
}

func formatUnixMs(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.RFC3339Nano) }

// FindExpiresAtMs returns the expires_at of the open hold with the identity id, or 0.
func (s *State) FindExpiresAtMs(id outcome.Identity) int64 {
	open := s.holds.byIdentity[id]
	if open == nil {
		return 0
	}
	return open.expiresAtMs
}
