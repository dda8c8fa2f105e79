package payment

// A hold is a debit that stays in the source's shard until a Capture, a Void or its deadline closes it.
// The closing has a record of its own, under the hold's identity with closingMark.
//
// No write to a key is refused because of its holds, so money may have to return to a key that has
// changed. A deleted key is recreated. If the key is no balance, or would overflow, the amount
// becomes a deferred refund: a hold that only a Release closes, and that is retried until it fits.

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/outcome"
)

// The fingerprint of a closing says what closed the hold. That of a Capture covers its amount, and is odd.
// From protocol version 3, that of a Capture of the whole hold covers the hold's amount, is even and has wholeCaptureMark.
const (
	voidFingerprint   = outcome.VoidFingerprint
	expiryFingerprint = outcome.ExpiryFingerprint
	wholeCaptureMark  = 4
)

func markWholeCapture(fingerprint uint64) uint64 { return fingerprint&^1 | wholeCaptureMark }

// Relation says how a request relates to the one whose outcome decides its answer.
type Relation uint8

const (
	// RelationSame is that of the request itself, of a repeat and of a Resolve.
	RelationSame Relation = iota
	// RelationVoid is that of a Void to a Capture.
	RelationVoid
	// RelationOtherAmount is that of a Capture to one with another amount.
	RelationOtherAmount
)

// fillRelatedResult says that a hold is captured only if the money has arrived. Otherwise every closing gets the Capture's rejection.
func fillRelatedResult(o outcome.First, relation Relation, result *command.Result) {
	switch {
	case relation == RelationSame || o.Reason != command.ReasonNone:
		o.FillResult(result)
	case relation == RelationVoid:
		outcome.First{Reason: command.ReasonHoldCaptured}.FillResult(result)
	default:
		result.SetError(command.StatusReused, "the hold was already captured with another amount")
	}
}

// relateToCapture compares a Capture or a Void, whose fingerprint is own, with the Capture that has the fingerprint first.
func relateToCapture(request *command.Command, own, first uint64) Relation {
	switch isWhole := first == markWholeCapture(first); {
	case request.Kind == command.Void:
		return RelationVoid
	case own == first || isWhole && (request.CapturesAll() || markWholeCapture(own) == first):
		return RelationSame
	}
	return RelationOtherAmount
}

// The interval between the attempts of a deferred refund doubles within these bounds.
const (
	minRefundRetryMs = 250
	maxRefundRetryMs = 10_000
)

func (s *State) openHold(debited debit, legs []byte, request *command.TransferArguments, result *command.Result) {
	opened := &hold{debit: debited, timeoutMs: request.HoldTimeoutMs, expiresAtMs: request.ExpiresAtMs, epoch: s.clock.epoch, legs: legs}
	opened.ambiguousFromMs = request.AmbiguousFromMs
	if request.ClockMs != 0 {
		opened.deadlineMs = s.clock.delayStartMs(request.ClockMs) + opened.timeoutMs
	}
	s.holds.addHold(opened)
	if debited.RequestMs != outcome.Retained {
		s.outcomes.RecordOutcome(&debited.Digest, s.buildHoldOutcome(opened), nil)
	}
	debited.getOutcome().FillResult(result)
	result.ExpiresAtMs = opened.expiresAtMs
}

// ApplyClosing executes a Capture or a Void.
func (s *State) ApplyClosing(request *command.Command, keyHash, version uint64, result *command.Result) {
	digest := s.digestClosing(request, keyHash)
	if s.IsAmbiguous(&digest, request.Key) {
		outcome.RefuseAmbiguous(result)
		return
	}
	closing := outcome.Digest{Identity: digest.DeriveClosing(), Fingerprint: voidFingerprint, RequestMs: outcome.Retained}
	if request.Kind == command.Capture {
		closing.Fingerprint = digest.Fingerprint | 1
	}
	open := s.holds.byIdentity[digest.Identity]
	// The leader has checked the scope only if the hold was applied before the proposal.
	if open != nil && open.refuseOutsideScope(request, result) {
		return
	}
	if open != nil && open.isDue(s.clock.logged.Ms) {
		s.expireHold(open, version)
		open = nil
	}
	first, isPending, isClosed := s.outcomes.FindFirstOutcome(&closing)
	switch {
	case open != nil && !isPending && open.isCanceled(request.Kind):
		outcome.First{Reason: command.ReasonCanceled}.FillResult(result)
	case open != nil && !isPending && request.Kind == command.Capture:
		s.captureHold(open, request, closing, version, result)
	case open != nil && !isPending:
		s.returnHold(open, outcome.First{Fingerprint: voidFingerprint}, version, new(open.buildClosingCause(history.KindVoid, request))).FillResult(result)
	case !isClosed && s.legacy != nil:
		*result = s.legacy.CloseMissingHold(*request, digest)
	case !isClosed:
		s.closeMissingHold(request, digest, result)
	case first.Fingerprint == voidFingerprint && request.Kind == command.Void:
		first.FillResult(result)
	case first.Fingerprint == voidFingerprint:
		outcome.First{Reason: command.ReasonHoldVoided}.FillResult(result)
	case first.Fingerprint == expiryFingerprint:
		outcome.First{Reason: command.ReasonHoldExpired}.FillResult(result)
	case isPending:
		s.ReportTransfer(closing.Identity, relateToCapture(request, closing.Fingerprint, first.Fingerprint), result)
	default:
		fillRelatedResult(first, relateToCapture(request, closing.Fingerprint, first.Fingerprint), result)
	}
}

// GetHoldFirstSentMs returns the first send of the hold that closing names. Without one, the hold may be of any age.
func (s *State) GetHoldFirstSentMs(closing *command.Command) int64 {
	if s.legacy != nil {
		return s.legacy.GetHoldFirstSentMs(closing.FirstSentMs)
	}
	return closing.FirstSentMs
}

// closeMissingHold answers a closing whose hold is neither open nor closed. A rejection is final, so it cancels a hold
// that is still on its way. A hold that may have been lost must stay open to its resend, so its closing gets no outcome.
func (s *State) closeMissingHold(closing *command.Command, digest outcome.Digest, result *command.Result) {
	first, isPending, found, isForgettable := s.outcomes.FindEarlierWrite(digest, closing.FirstSentMs)
	// The record of an applied write may be that of a hold whose closing was in a file that is lost.
	mayHaveClosed := found && !isPending && first.Reason == command.ReasonNone && s.outcomes.IsBelowSentHorizon(closing.FirstSentMs)
	switch {
	case !closing.HasIdempotencyKey() && s.mayHaveLostClosing(digest):
		refuseLostClosing(result)
		return
	case (!found || first.IsPresumedCancellation() || mayHaveClosed) && isForgettable && closing.HasIdempotencyKey():
		result.SetError(command.StatusExpired, "idempotency_key has no hold, and a restore or idempotency_retention may have removed one: "+
			"if it is recent, resend it first or pass its first_sent_at; otherwise reconcile it by reading")
		return
	case !found && !isForgettable:
		s.outcomes.RecordUndatedCancellation(&digest, s.outcomes.BuildCancellation(&digest))
	}
	outcome.First{Reason: command.ReasonHoldNotFound}.FillResult(result)
}

func (s *State) captureHold(open *hold, request *command.Command, closing outcome.Digest, version uint64, result *command.Result) {
	location := s.keys.FindKey(open.KeyHash, open.From)
	if open.legs != nil || needsDecision(request, &location) {
		s.decideCapture(open, request, &closing, &location, version, result)
		return
	}
	captured, destination := open.debit, findDestination(open.To, request.ShardCount)
	if request.Capture.Amount > open.Amount {
		outcome.First{Reason: command.ReasonAmountExceedsHold}.FillResult(result)
		return
	} else if !s.admitTransfer(destination, result) {
		return
	}
	captured.Digest = closing
	captured.ambiguousFromMs = 0
	if request.Capture.Amount > 0 {
		captured.Amount = request.Capture.Amount
	}
	if captured.Amount == open.Amount && (s.legacy == nil || s.legacy.MarksWholeCapture()) {
		captured.Fingerprint = s.fingerprintWholeCapture(open, request)
	}
	s.closeHold(open)
	cause := open.buildClosingCause(history.KindCapture, request)
	cause.Amount = captured.Amount
	captured.setKeys(open.From, open.To, s.selectStoredOrigin(&cause.Origin))
	captured.version, captured.balance = s.returnAmount(&open.debit, open.Amount-captured.Amount, version, 0, &cause)
	s.reportPending(s.transit.addTransfer(captured, destination), RelationSame, result)
}

// closeHold starts the retention of the outcome of the Transfer that opened the hold.
func (s *State) closeHold(open *hold) {
	if s.holds.byIdentity[open.Identity] != open {
		invariant.Failf("a hold of %d is closed twice", open.Amount)
	}
	s.holds.removeHold(open)
	s.outcomes.RetainOutcome(&open.Digest, s.buildHoldOutcome(open))
}

// buildHoldOutcome returns the record of the opening of open. It can outlive that of the closing, which is in another table or file.
func (s *State) buildHoldOutcome(open *hold) outcome.First {
	first := open.getOutcome()
	first.IsHold = s.version >= protocol.Version6
	return first
}

func (s *State) expireHold(open *hold, version uint64) {
	s.returnHold(open, outcome.First{Fingerprint: expiryFingerprint}, version, new(open.buildCause(history.KindHoldExpired)))
}

// returnHold closes a hold in favor of its payers. It completes first, the outcome of that, with the key's version and balance.
func (s *State) returnHold(open *hold, first outcome.First, version uint64, cause *history.Cause) outcome.First {
	if open.legs != nil {
		return s.returnHoldWithLegs(open, first, version, cause)
	}
	return s.endHold(open, first, open.Amount, version, cause)
}

// endHold is returnHold for returnedAmount of the first key's part.
func (s *State) endHold(open *hold, first outcome.First, returnedAmount int64, version uint64, cause *history.Cause) outcome.First {
	s.closeHold(open)
	first.Version, first.Balance = s.returnAmount(&open.debit, returnedAmount, version, 0, cause)
	s.outcomes.RetainOutcome(&outcome.Digest{Identity: open.DeriveClosing(), RequestMs: outcome.Retained}, first)
	return first
}

// returnAmount credits amount to the source of debited, or defers that. It returns the key's version and balance.
func (s *State) returnAmount(debited *debit, amount int64, version uint64, lastRetryMs int64, cause *history.Cause) (uint64, int64) {
	if amount < 0 || amount > debited.Amount {
		invariant.Failf("%d returns from a debit of %d", amount, debited.Amount)
	}
	location := s.keys.FindKey(debited.KeyHash, debited.From)
	s.ledger.AddHeldAmount(&location, -debited.Amount) // an account has no link's transfer, so debited is a hold of it
	balance, reason := keys.BuildCredit(amount, true).Evaluate(&location)
	switch {
	case amount == 0:
	case reason == command.ReasonNone && location.IsWritable():
		s.keys.PutBalance(&location, debited.From, balance, version, cause)
		return version, balance
	default:
		digest := outcome.Digest{Identity: outcome.BuildRefundIdentity(version, debited.KeyHash), RequestMs: outcome.Retained}
		if debited.isDeferredCredit() {
			digest.Fingerprint = deferredCreditFingerprint
		}
		retryMs := min(max(2*lastRetryMs, minRefundRetryMs), maxRefundRetryMs)
		deferred := &hold{debit: debit{Digest: digest, From: debited.From, Amount: amount}, timeoutMs: retryMs}
		if s.legacy == nil {
			deferred.setKeys(debited.From, debited.To, &cause.Origin)
		}
		s.holds.addHold(deferred)
	}
	if lastRetryMs == 0 { // a retry that fails again is no step of the payment
		s.keys.RecordStep(&location, debited.From, version, cause)
	}
	return location.GetVersion(), location.GetBalance()
}

// ApplyRelease returns a hold or a deferred refund to its key, unless it is closed or not due.
func (s *State) ApplyRelease(request *command.Command, keyHash, version uint64) {
	reader := codec.NewReader(request.Value)
	switch open := s.holds.byIdentity[outcome.ReadIdentity(&reader)]; {
	case open == nil || open.KeyHash != keyHash || !open.isDue(s.clock.logged.Ms):
	case open.IsRefund():
		s.holds.removeHold(open)
		s.returnAmount(&open.debit, open.Amount, version, open.timeoutMs, new(open.buildCause(history.KindRefund)))
	default:
		s.expireHold(open, version)
	}
}

// ListReleases returns the Release commands of up to limit holds whose deadline has passed.
func (s *State) ListReleases(limit int) (releases []command.Command) {
	for _, due := range s.holds.listDue(s.clock.logged.Ms, limit) {
		id := due.Identity
		releases = append(releases, command.Command{Kind: command.Release, Key: due.From, Value: id.AppendTo(nil)})
	}
	return releases
}

// hold is immutable, except for heapIndex, which no view reads.
type hold struct {
	debit
	// legs is nil for a hold with one leg; see hold_legs.go. One with several always has expiresAtMs.
	legs      []byte
	timeoutMs int64
	// deadlineMs is on the shard's clock. If the hold's entry has no start, it is 0 until the next Advance, since the clock may be old when the hold opens.
	deadlineMs int64
	// expiresAtMs is the wall time from which no Capture is proposed; see expires_at.go. It is 0 in
	// a deferred refund, and in a hold from before protocol version 5 until the first Advance of that version.
	expiresAtMs int64
	// legacyMarginMs is the end of the timeout that may have passed before a backup of format version 4. It is 0 if expiresAtMs is set.
	legacyMarginMs int64
	heapIndex      int
	// epoch is that of the shard's clock when the timeout started, or earlierEpoch.
	epoch clockEpoch
}

func (h *hold) isUndated() bool { return h.expiresAtMs == 0 && !h.IsRefund() }

func (h *hold) getStartMs() int64 { return h.deadlineMs - h.timeoutMs }

func (h *hold) isDue(clockMs int64) bool { return h.deadlineMs != 0 && h.deadlineMs <= clockMs }

func (h *hold) appendTo(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(h.debit.appendTo(dst), uint64(h.timeoutMs)), uint64(h.deadlineMs))
}

func (h *hold) appendWithMargin(dst []byte) []byte {
	return binary.AppendUvarint(h.appendTo(dst), uint64(h.legacyMarginMs))
}

func (h *hold) appendWithExpiresAt(dst []byte) []byte {
	return binary.AppendUvarint(h.appendTo(dst), uint64(h.expiresAtMs))
}

const maxHoldTimeMs = 1 << 60

func readHold(reader *codec.Reader) *hold {
	return &hold{debit: readDebit(reader), timeoutMs: max(int64(reader.Count(maxHoldTimeMs)), 1), deadlineMs: int64(reader.Count(maxHoldTimeMs))}
}

func readHoldWithMargin(reader *codec.Reader) *hold {
	decoded := readHold(reader)
	decoded.legacyMarginMs = int64(reader.Count(maxHoldTimeMs))
	return decoded
}

func readHoldWithExpiresAt(reader *codec.Reader) *hold {
	decoded := readHold(reader)
	decoded.expiresAtMs = int64(reader.Count(maxHoldTimeMs))
	return decoded
}
