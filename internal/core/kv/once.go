package kv

// A write takes effect at most once because its identity has at most one record. The record is,
// in this order over time: a transfer in transit or an open hold, if the write is one; then its
// first outcome, in the outcome table for a request ID and in the idempotency table otherwise.
// A Resolve that finds no record writes one, so that the write can never apply.

import (
	"bunting.example/wqkv/internal/core/command"
)

// BuildExpiredRefusal returns the answer to a write whose request ID is below the horizon.
func BuildExpiredRefusal() command.Result {
	return command.Result{Status: command.StatusExpired, Message: "request_id is older than request_retention or from before a restore; an earlier attempt may have been applied"}
}

// IsExpired reports that Apply refuses an encoded write as expired, now and at every later index.
func (s *Store) IsExpired(encoded []byte) bool {
	return s.IsBelowHorizon(encoded) && s.isTimestampExpired(command.PeekRequestID(encoded).UnixMilli())
}

// IsBelowHorizon reports that an encoded write is expired, or has a request ID in a gap of the horizon.
func (s *Store) IsBelowHorizon(encoded []byte) bool {
	kind := command.PeekKind(encoded)
	return kind.IsWrite() && !kind.NamesEarlierWrite() && command.PeekFlags(encoded)&command.FlagIdempotencyKey == 0 &&
		command.PeekRequestID(encoded).UnixMilli() < s.horizonMs
}

// applyWriteOnce executes a write, unless its request ID is expired or its identity already has a record.
func (s *Store) applyWriteOnce(request *command.Command, keyHash, version uint64, result *command.Result) {
	digest := s.digestRequest(request, keyHash)
	if digest.requestMs != retained && s.isTimestampExpired(digest.requestMs) {
		*result = BuildExpiredRefusal()
		return
	}
	first, pending, found := s.findFirstOutcome(&digest)
	// A restore keeps a hold without the outcome of its request ID. Replicas of protocol version 2 would open it again.
	if !found && request.Transfer.HoldTimeoutMs > 0 && digest.requestMs != retained && s.transit.stampMs != 0 {
		first, pending, found = s.findFirstOutcome(&requestDigest{identity: digest.identity, requestMs: retained})
	}
	switch {
	case !found && request.Kind == command.Transfer:
		s.applyTransfer(request, digest, version, result)
	case !found:
		s.applyWrite(request, keyHash, version, result)
		if result.Status.IsDefinite() {
			value := result.Value
			if request.Flags&command.FlagSmallOutcome != 0 {
				value = nil
			}
			s.recordOutcome(&digest, firstOutcome{digest.fingerprint, result.Reason, result.Version, result.Balance}, value)
		}
	case first.reason != command.ReasonCanceled && first.fingerprint != digest.fingerprint:
		refuseReuse(request, result)
	case pending != nil:
		s.reportPending(pending, RelationSame, result)
	case first.reason == command.ReasonCanceled || first.reason != command.ReasonNone && request.Kind == command.Put:
		location := s.keys.findKey(keyHash, request.Key)
		result.Reason = first.reason
		if request.Kind == command.Add || request.Kind == command.Transfer {
			result.Balance = location.getBalance()
		}
		rejectWrite(request.Kind, &location, result)
	default:
		first.fillResult(result)
	}
}

func refuseReuse(request *command.Command, result *command.Result) {
	if request.HasIdempotencyKey() {
		setError(result, command.StatusReused, "idempotency_key was already used on this key with other arguments")
	} else {
		setError(result, command.StatusReused, "request_id was already used on this key with other arguments")
	}
}

// HasRecord reports whether the identity of write has a record, so that the write would not be executed again.
func (s *Store) HasRecord(write *command.Command) bool {
	digest := s.digestRequest(write, command.HashKey(write.Key))
	_, _, found := s.findFirstOutcome(&digest)
	return found
}

// findFirstOutcome returns the record of digest. If that is a transfer in transit, only the fingerprint of first is final.
func (s *Store) findFirstOutcome(digest *requestDigest) (first firstOutcome, pending *Transfer, found bool) {
	if pending = s.transit.byIdentity[digest.identity]; pending != nil {
		return pending.getOutcome(), pending, true
	}
	if digest.requestMs != retained {
		if stored := s.outcomes.findOutcome(digest); stored != nil {
			return stored.decode(), nil, true
		}
		return first, nil, false
	}
	if open := s.holds.byIdentity[digest.identity]; open != nil {
		return open.getOutcome(), nil, true
	}
	first, found = s.idempotency.findOutcome(digest.identity)
	return first, nil, found
}

// recordOutcome stores the first outcome of digest, unless its request ID has expired.
func (s *Store) recordOutcome(digest *requestDigest, first firstOutcome, value []byte) {
	if digest.requestMs == retained {
		s.idempotency.addOutcome(digest.identity, first)
	} else if !s.isTimestampExpired(digest.requestMs) {
		s.scratch = appendOutcomePrefix(s.scratch[:0], digest.hash, first, len(value))
		s.outcomes.addOutcome(digest.requestMs/bucketWidthMs, s.scratch, value)
	}
}

// presumedCancellation is the fingerprint of a cancellation that did not rule out a forgotten record.
const presumedCancellation = 1

func (o firstOutcome) isPresumedCancellation() bool {
	return o.reason == command.ReasonCanceled && o.fingerprint == presumedCancellation
}

// findEarlierWrite is findFirstOutcome for a write of any age. isForgettable reports that it may have had a
// record that is gone: that depends on the request ID's timestamp, or else on firstSentMs.
func (s *Store) findEarlierWrite(digest requestDigest, firstSentMs int64) (first firstOutcome, pending *Transfer, found, isForgettable bool) {
	first, pending, found = s.findFirstOutcome(&digest)
	isForgettable = max(firstSentMs, 0) < s.idempotency.horizonMs
	if !found && digest.requestMs != retained {
		// A hold, and a transfer whose caller got no answer, outlive their request ID.
		isForgettable = s.isTimestampExpired(digest.requestMs) || digest.requestMs < s.lostHorizonMs
		first, pending, found = s.findFirstOutcome(&requestDigest{identity: digest.identity, requestMs: retained})
	}
	return first, pending, found, isForgettable
}

// resolveWrite answers with the first outcome of digest. Without one it cancels the write, unless the record may have been forgotten.
func (s *Store) resolveWrite(digest requestDigest, firstSentMs int64, result *command.Result) {
	first, pending, found, isForgettable := s.findEarlierWrite(digest, firstSentMs)
	isPresumed := first.isPresumedCancellation()
	switch {
	case pending != nil:
		s.reportPending(pending, RelationSame, result)
	case found && first.reason != command.ReasonExpired && (!isPresumed || !isForgettable):
		first.fillResult(result)
	case found || isForgettable:
		*result = command.Result{Status: command.StatusNotFound, Reason: command.ReasonExpired}
	default:
		first = firstOutcome{reason: command.ReasonCanceled}
		s.recordOutcome(&digest, first, nil)
		first.fillResult(result)
	}
}

// WouldCancel reports whether a Resolve, Capture or Void would add the record of a cancellation.
func (s *Store) WouldCancel(request *command.Command) bool {
	digest, firstSentMs := s.digestRequest(request, command.HashKey(request.Key)), request.FirstSentMs
	if request.Kind != command.Resolve {
		if s.hasClosing(digest.identity) {
			return false
		}
		firstSentMs = s.getHoldFirstSentMs(request)
	}
	_, _, found, isForgettable := s.findEarlierWrite(digest, firstSentMs)
	return !found && !isForgettable
}
