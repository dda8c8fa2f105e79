package payment

// The backup records of holds. A restored hold starts again with the rest of its timeout by the source's monotonic
// clocks, so it never expires early. Its expires_at never rises, so the time until the restore admits no late Capture.

import (
	"cmp"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/stateformat"
)

// RecordOptions select the records of holds.
type RecordOptions struct {
	// MinClockMs is a lower bound on the present reading of the shard's clock, or 0. The logged one omits an outage that lasts.
	MinClockMs int64
	// OmitsExpiresAt selects the records of format version 4. They have a margin instead, by the wall time Now, and no first_sent_at or origin.
	OmitsExpiresAt bool
	Now            WallTime
	// MaxRestoredVersion is at least the version of every hold that a restore has loaded. The store sets it.
	MaxRestoredVersion uint64
}

// YieldHoldRecords yields the backup record of each hold. Each is valid until the next one.
func (s *View) YieldHoldRecords(yield func(stateformat.Record) bool, options RecordOptions) {
	s.yieldRestartedHolds(yield, options.MinClockMs, func(open, restarted *hold) {
		if options.OmitsExpiresAt {
			restarted.FirstSentMs = 0
			restarted.creditOrigin = nil
		}
		limit := s.clock.getCaptureLimit(open)
		if open.version > options.MaxRestoredVersion {
			limit = s.keepAmbiguity(open, restarted, limit)
		}
		switch {
		case open.IsRefund():
		case limit.expiresAtMs == 0:
			restarted.legacyMarginMs = open.legacyMarginMs
		case options.OmitsExpiresAt:
			restarted.legacyMarginMs = s.computeMarginMs(open, limit, restarted.timeoutMs, options)
		default:
			restarted.expiresAtMs = min(cmp.Or(s.clock.boundExpiresAtMs(open), limit.expiresAtMs), limit.expiresAtMs)
		}
	})
}

// IsUndatedHold reports whether r is a client's hold without expires_at.
func (r *Record) IsUndatedHold() bool { return !r.isTransfer && r.isUndated() }

// computeMarginMs returns the end of remainingMs, the rest of the timeout of open, that is after limit.
func (s *View) computeMarginMs(open *hold, limit captureLimit, remainingMs int64, options RecordOptions) int64 {
	maxMarginMs := remainingMs
	if options.MinClockMs == 0 {
		limit.spansOutage = true // a salvage can follow an outage that the log lacks
	} else if !limit.spansOutage {
		// Monotonic clocks have measured all of the time, except for the allowance for drift.
		maxMarginMs = min(maxMarginMs, open.legacyMarginMs+(options.MinClockMs-s.clock.logged.Ms)/DriftDivisor)
	}
	return max(min(remainingMs-limit.measureCaptureTimeMs(options.Now, remainingMs), maxMarginMs), 0)
}

// YieldExportedHolds is YieldHoldRecords for an export, which needs only the keys and the amounts.
func (s *View) YieldExportedHolds(yield func(stateformat.Record) bool) {
	s.yieldRestartedHolds(yield, 0, func(_, restarted *hold) {
		restarted.Fingerprint = 0
		restarted.FirstSentMs = 0
		restarted.creditOrigin = nil
	})
}

// yieldRestartedHolds yields each hold with the rest of its timeout, after complete has changed that copy.
func (s *View) yieldRestartedHolds(yield func(stateformat.Record) bool, minClockMs int64, complete func(open, restarted *hold)) {
	var encoded []byte
	var restarted hold
	for _, open := range s.holds {
		restarted = hold{debit: open.debit, legs: open.legs, timeoutMs: open.timeoutMs}
		restarted.RequestMs = outcome.Retained
		if open.deadlineMs != 0 {
			restarted.timeoutMs = max(open.deadlineMs-max(s.clock.logged.Ms, minClockMs), overdueTimeoutMs)
		}
		complete(open, &restarted)
		encoded = restarted.appendRecord(encoded[:0])
		if !yield(stateformat.Record{Encoded: encoded, KeyHash: open.KeyHash, Amount: open.Amount, From: open.From}) {
			return
		}
	}
}

func (h *hold) appendRecord(dst []byte) []byte {
	switch {
	case h.legs != nil:
		return h.appendWithLegs(append(dst, byte(stateformat.LegHoldRecord)))
	case h.expiresAtMs != 0:
		return h.appendWithExpiresAt(append(dst, byte(stateformat.DatedHoldRecord)))
	case h.legacyMarginMs != 0:
		return h.appendWithMargin(append(dst, byte(stateformat.MarginHoldRecord)))
	}
	return h.appendTo(append(dst, byte(stateformat.HoldRecord)))
}

// EncodeDated returns the record of a hold without expires_at, with the one that it has if the record was
// read at the wall time readAtMs or later. That of a deferred refund stays the same.
func (r *Record) EncodeDated(readAtMs int64) []byte {
	dated := r.hold
	if dated.isUndated() {
		dated.expiresAtMs = dated.computeExpiresAtMs(readAtMs)
	}
	return dated.appendRecord(nil)
}

// EncodeWithMaxExpiresAt returns the record of a hold with an expires_at of at most maxExpiresAtMs.
func (r *Record) EncodeWithMaxExpiresAt(maxExpiresAtMs int64) []byte {
	lowered := r.hold
	lowered.expiresAtMs = min(lowered.expiresAtMs, maxExpiresAtMs)
	return lowered.appendRecord(nil)
}

// OpenHold is what relates a hold to the changes of its payees.
type OpenHold struct {
	Identity outcome.Identity
	Origin   command.Origin
	Legs     []command.Leg
}

// DescribeHold requires the record of a hold.
func (r *Record) DescribeHold() OpenHold {
	first, further, _ := r.decodeLegs()
	legs, _ := command.DecodeLegs(nil, first, further) // ReadRecord has validated them
	return OpenHold{Identity: r.Identity, Origin: r.getOrigin(), Legs: legs}
}
