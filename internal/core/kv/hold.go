package kv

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
	"bunting.example/wqkv/internal/core/command"
)

// The fingerprint of a closing says what closed the hold. That of a Capture covers its amount, and is odd.
// From protocol version 3, that of a Capture of the whole hold covers the hold's amount, is even and has wholeCaptureMark.
const (
	voidFingerprint   = 0
	expiryFingerprint = 2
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
func (o firstOutcome) fillRelatedResult(relation Relation, result *command.Result) {
	switch {
	case relation == RelationSame || o.reason != command.ReasonNone:
		o.fillResult(result)
	case relation == RelationVoid:
		firstOutcome{reason: command.ReasonHoldCaptured}.fillResult(result)
	default:
		setError(result, command.StatusReused, "the hold was already captured with another amount")
	}
}

// relateToCapture compares a Capture or a Void, whose fingerprint is own, with the Capture that has the fingerprint first.
func relateToCapture(request *command.Command, own, first uint64) Relation {
	switch isWhole := first == markWholeCapture(first); {
	case request.Kind == command.Void:
		return RelationVoid
	case own == first || isWhole && (request.Capture.Amount == 0 || markWholeCapture(own) == first):
		return RelationSame
	}
	return RelationOtherAmount
}

// The interval between the attempts of a deferred refund doubles within these bounds.
const (
	minRefundRetryMs = 250
	maxRefundRetryMs = 10_000
)

func (s *Store) openHold(debited debit, startMs, timeoutMs int64, result *command.Result) {
	opened := &hold{debit: debited, timeoutMs: timeoutMs}
	if startMs != 0 {
		opened.deadlineMs = s.wallClock.delayStartMs(startMs) + timeoutMs
	}
	s.holds.addHold(opened)
	if debited.requestMs != retained {
		s.recordOutcome(&debited.requestDigest, debited.getOutcome(), nil)
	}
	debited.getOutcome().fillResult(result)
}

// applyClosing executes a Capture or a Void.
func (s *Store) applyClosing(request *command.Command, keyHash, version uint64, result *command.Result) {
	digest := s.digestRequest(request, keyHash)
	closing := requestDigest{digest.deriveClosing(), voidFingerprint, retained}
	if request.Kind == command.Capture {
		closing.fingerprint = digest.fingerprint | 1
	}
	open := s.holds.byIdentity[digest.identity]
	if open != nil && open.isDue(s.clockMs) {
		s.returnHold(open, expiryFingerprint, version)
		open = nil
	}
	first, pending, isClosed := s.findFirstOutcome(&closing)
	switch {
	case open != nil && pending == nil && request.Kind == command.Capture:
		s.captureHold(open, request, closing, version, result)
	case open != nil && pending == nil:
		s.returnHold(open, voidFingerprint, version).fillResult(result)
	case !isClosed:
		s.closeMissingHold(request, digest, result)
	case first.fingerprint == voidFingerprint && request.Kind == command.Void:
		first.fillResult(result)
	case first.fingerprint == voidFingerprint:
		firstOutcome{reason: command.ReasonHoldVoided}.fillResult(result)
	case first.fingerprint == expiryFingerprint:
		firstOutcome{reason: command.ReasonHoldExpired}.fillResult(result)
	case pending != nil:
		s.reportPending(pending, relateToCapture(request, closing.fingerprint, first.fingerprint), result)
	default:
		first.fillRelatedResult(relateToCapture(request, closing.fingerprint, first.fingerprint), result)
	}
}

// getHoldFirstSentMs returns the first send of the hold that closing names. Without one, the hold is presumed to be
// recent, as in protocol version 2, except in a restored shard, which can lack a hold of any age.
func (s *Store) getHoldFirstSentMs(closing *command.Command) int64 {
	if closing.FirstSentMs == 0 && (s.transit.stampMs == 0 || !s.IsRestored()) {
		return noDeadline
	}
	return closing.FirstSentMs
}

// closeMissingHold answers a closing whose hold is neither open nor closed. A rejection is final, so it cancels a hold
// that is still on its way. A hold that may have been lost must stay open to its resend, so its closing gets no outcome.
func (s *Store) closeMissingHold(closing *command.Command, digest requestDigest, result *command.Result) {
	first, _, found, isForgettable := s.findEarlierWrite(digest, s.getHoldFirstSentMs(closing))
	switch {
	case s.hasSecrets() && !closing.HasIdempotencyKey() && s.mayHaveLostClosing(digest):
		refuseLostClosing(result)
		return
	case (!found || s.hasSecrets() && first.isPresumedCancellation()) && isForgettable && closing.HasIdempotencyKey():
		setError(result, command.StatusExpired, "idempotency_key has no hold, and a restore or idempotency_retention may have removed one: "+
			"if it is recent, resend it first or pass its first_sent_at; an older one would apply again, so reconcile it by reading")
		return
	case !found && !isForgettable:
		cancellation := firstOutcome{reason: command.ReasonCanceled}
		if closing.HasIdempotencyKey() && closing.FirstSentMs == 0 && s.idempotency.horizonMs > 0 && s.transit.stampMs != 0 {
			cancellation.fingerprint = presumedCancellation
		}
		s.recordOutcome(&digest, cancellation, nil)
	}
	firstOutcome{reason: command.ReasonHoldNotFound}.fillResult(result)
}

func (s *Store) captureHold(open *hold, request *command.Command, closing requestDigest, version uint64, result *command.Result) {
	captured, destination := open.debit, findDestination(open.To, request.ShardCount)
	if request.Capture.Amount > open.Amount {
		firstOutcome{reason: command.ReasonAmountExceedsHold}.fillResult(result)
		return
	} else if !s.admitTransfer(destination, result) {
		return
	}
	if captured.requestDigest = closing; request.Capture.Amount > 0 {
		captured.Amount = request.Capture.Amount
	}
	if captured.Amount == open.Amount && s.transit.stampMs != 0 {
		explicit := *request
		explicit.Capture.Amount = open.Amount
		captured.fingerprint = markWholeCapture(s.digestRequest(&explicit, open.keyHash).fingerprint)
	}
	s.closeHold(open)
	captured.version, captured.balance = s.returnAmount(&open.debit, open.Amount-captured.Amount, version, 0)
	s.reportPending(s.transit.addTransfer(captured, destination), RelationSame, result)
}

// closeHold starts the retention of the outcome of the Transfer that opened the hold.
func (s *Store) closeHold(open *hold) {
	if s.holds.byIdentity[open.identity] != open {
		invariant.Failf("a hold of %d is closed twice", open.Amount)
	}
	s.holds.removeHold(open)
	s.idempotency.addOutcome(open.identity, open.getOutcome())
}

// returnHold closes a hold in favor of its source, and returns the outcome of that.
func (s *Store) returnHold(open *hold, fingerprint uint64, version uint64) firstOutcome {
	s.closeHold(open)
	first := firstOutcome{fingerprint: fingerprint}
	first.version, first.balance = s.returnAmount(&open.debit, open.Amount, version, 0)
	s.idempotency.addOutcome(open.deriveClosing(), first)
	return first
}

// returnAmount credits amount to the source of debited, or defers that. It returns the key's version and balance.
func (s *Store) returnAmount(debited *debit, amount int64, version uint64, lastRetryMs int64) (uint64, int64) {
	if amount < 0 || amount > debited.Amount {
		invariant.Failf("%d returns from a debit of %d", amount, debited.Amount)
	}
	location := s.keys.findKey(debited.keyHash, debited.From)
	balance, reason := buildCredit(amount, true).evaluate(location.record)
	switch {
	case amount == 0:
	case reason == command.ReasonNone && location.isWritable():
		s.putBalance(&location, debited.From, balance, version)
		return version, balance
	default:
		digest := requestDigest{identity: identity{version, debited.keyHash, refundMark}, requestMs: retained}
		retryMs := min(max(2*lastRetryMs, minRefundRetryMs), maxRefundRetryMs)
		s.holds.addHold(&hold{debit: debit{requestDigest: digest, From: debited.From, Amount: amount}, timeoutMs: retryMs})
	}
	return location.getVersion(), location.getBalance()
}

func (s *Store) applyRelease(request *command.Command, keyHash, version uint64) {
	reader := codec.NewReader(request.Value)
	switch open := s.holds.byIdentity[readIdentity(&reader)]; {
	case open == nil || open.keyHash != keyHash || !open.isDue(s.clockMs):
	case open.isRefund():
		s.holds.removeHold(open)
		s.returnAmount(&open.debit, open.Amount, version, open.timeoutMs)
	default:
		s.returnHold(open, expiryFingerprint, version)
	}
}

// ListReleases returns the Release commands of up to limit holds whose deadline has passed.
func (s *Store) ListReleases(limit int) (releases []command.Command) {
	for _, due := range s.holds.listDue(s.clockMs, limit) {
		releases = append(releases, command.Command{Kind: command.Release, Key: due.From, Value: due.identity.appendTo(nil)})
	}
	return releases
}

// hold is immutable, except for heapIndex, which no view reads.
type hold struct {
	debit
	timeoutMs int64
	// deadlineMs is on the shard's clock. If the hold's entry has no start, it is 0 until the next Advance, since the clock may be old when the hold opens.
	deadlineMs int64
	// marginMs is the end of the timeout that may have passed before the hold's backup, in an outage that only wall clocks
	// measured. The hold neither expires nor is captured in it. It is 0 unless the hold was restored.
	marginMs  int64
	heapIndex int
}

func (h *hold) isRefund() bool { return h.check&refundMark != 0 }

func (h *hold) isDue(clockMs int64) bool { return h.deadlineMs != 0 && h.deadlineMs <= clockMs }

// getCaptureDeadlineMs returns the start of the margin of a hold whose timeout has started. The timeout
// starts at an upper bound on the clock, so it returns 0, and not that bound, if the margin covers it all.
func (h *hold) getCaptureDeadlineMs() int64 {
	if h.marginMs >= h.timeoutMs {
		return 0
	}
	return h.deadlineMs - h.marginMs
}

func (h *hold) appendTo(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(h.debit.appendTo(dst), uint64(h.timeoutMs)), uint64(h.deadlineMs))
}

func (h *hold) appendWithMargin(dst []byte) []byte {
	return binary.AppendUvarint(h.appendTo(dst), uint64(h.marginMs))
}

const maxHoldTimeMs = 1 << 60

func readHold(reader *codec.Reader) *hold {
	return &hold{debit: readDebit(reader), timeoutMs: max(int64(reader.Count(maxHoldTimeMs)), 1), deadlineMs: int64(reader.Count(maxHoldTimeMs))}
}

func readHoldWithMargin(reader *codec.Reader) *hold {
	decoded := readHold(reader)
	decoded.marginMs = int64(reader.Count(maxHoldTimeMs))
	return decoded
}
