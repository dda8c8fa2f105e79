package outcome

import (
	"fmt"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
)

// BuildExpiredRefusal returns the answer to a write whose request ID is below the horizon.
func BuildExpiredRefusal() command.Result {
	return command.Result{Status: command.StatusExpired, Message: command.BelowHorizonMessage}
}

// IsExpired reports that Apply refuses an encoded write as expired, now and at every later index.
func (s *State) IsExpired(encoded []byte) bool {
	return s.IsBelowHorizon(encoded) && s.IsTimestampExpired(command.PeekRequestID(encoded).UnixMilli())
}

// IsBelowHorizon reports that an encoded write is expired, or has a request ID in a gap of the horizon.
func (s *State) IsBelowHorizon(encoded []byte) bool {
	kind := command.PeekKind(encoded)
	return kind.IsWrite() && !kind.NamesEarlierWrite() && command.PeekFlags(encoded)&command.FlagIdempotencyKey == 0 &&
		command.PeekRequestID(encoded).UnixMilli() < s.horizonMs
}

// RefuseExpiredRequestID reports whether digest is that of a request ID whose outcome may be forgotten, and then sets *result.
func (s *State) RefuseExpiredRequestID(digest *Digest, result *command.Result) bool {
	switch {
	case digest.RequestMs == Retained:
		return false
	case s.IsTimestampExpired(digest.RequestMs):
		*result = BuildExpiredRefusal()
	case digest.isFenced:
		const format = "request_id is a UUIDv7 from before %s, like writes in the backup that the cluster was restored from; " +
			"an earlier attempt may have been applied. Give a new write a UUIDv8 or an idempotency_key"
		result.SetError(command.StatusExpired, fmt.Sprintf(format, time.UnixMilli(s.version7HorizonMs).UTC().Format(time.RFC3339)))
	default:
		return false
	}
	return true
}

// RefuseAmbiguous answers a request whose identity matches a record that may be another key's.
func RefuseAmbiguous(result *command.Result) {
	result.SetError(command.StatusExpired, "the identity matches an outcome from before protocol version 4, which does not name its key; "+
		"an earlier attempt may have been applied, so reconcile it by reading")
}

// RefuseReuse answers a write whose identity has the record of other arguments.
func RefuseReuse(request *command.Command, result *command.Result) {
	if request.HasIdempotencyKey() {
		result.SetError(command.StatusReused, "idempotency_key was already used on this key with other arguments")
	} else {
		result.SetError(command.StatusReused, "request_id was already used on this key with other arguments")
	}
}

// HasRecord reports whether the identity of write has a record, so that the write would not be executed again.
func (s *State) HasRecord(write *command.Command, check command.Check) bool {
	s.BeginCheck(check)
	defer s.EndCheck()
	digest := s.DigestRequest(write, command.HashKey(write.Key))
	_, _, found := s.FindFirstOutcome(&digest)
	return found
}

// FindFirstOutcome returns the record of digest. isPending means that it is a transfer in transit: only the fingerprint of first is then final.
func (s *State) FindFirstOutcome(digest *Digest) (first First, isPending, found bool) {
	first, isPending = s.openWrites.FindTransferOutcome(digest.Identity)
	if isPending {
		return first, true, true
	}
	if digest.RequestMs != Retained {
		if stored := s.requests.findOutcome(digest); stored != nil {
			return stored.decode(), false, true
		}
		return first, false, false
	}
	first, found = s.openWrites.FindHoldOutcome(digest.Identity)
	if !found {
		first, found = s.findRetained(digest.Identity)
	}
	return first, false, found
}

// RecordOutcome stores the first outcome of digest, unless its request ID has expired.
func (s *State) RecordOutcome(digest *Digest, first First, value []byte) {
	if digest.RequestMs == Retained {
		s.RetainOutcome(digest, first)
	} else if !s.IsTimestampExpired(digest.RequestMs) {
		s.scratch = appendOutcomePrefix(s.scratch[:0], digest.Hash, first, len(value))
		s.requests.addOutcome(digest.RequestMs/bucketWidthMs, s.scratch, value)
	}
}

// These are the fingerprints of the closings that return a whole hold.
const (
	VoidFingerprint   = 0
	ExpiryFingerprint = 2
)

// PresumedCancellation is the fingerprint of a cancellation that did not rule out a forgotten record.
const PresumedCancellation = 1

// IsPresumedCancellation reports whether o has the fingerprint PresumedCancellation, in either width.
func (o First) IsPresumedCancellation() bool {
	return o.Reason == command.ReasonCanceled && (o.Fingerprint == PresumedCancellation || o.Fingerprint == keyedPresumedCancellation)
}

// FindEarlierWrite is FindFirstOutcome for a write of any age. isForgettable reports that it may have had a
// record that is gone: that depends on the request ID's timestamp, or else on firstSentMs.
func (s *State) FindEarlierWrite(digest Digest, firstSentMs int64) (first First, isPending, found, isForgettable bool) {
	first, isPending, found = s.FindFirstOutcome(&digest)
	isForgettable = s.mayHaveForgottenKey(firstSentMs)
	if !found || s.hasVersion6Rules && first.IsPresumedCancellation() {
		isForgettable = s.mayHaveForgotten(&digest, firstSentMs)
	}
	if !found && digest.RequestMs != Retained {
		// A hold, and a transfer whose caller got no answer, outlive their request ID.
		first, isPending, found = s.FindFirstOutcome(&Digest{Identity: digest.Identity, RequestMs: Retained})
	}
	return first, isPending, found, isForgettable
}

// HasClosing reports whether the hold with the identity id has a Capture, a Void or an expiry.
func (s *State) HasClosing(id Identity) bool {
	_, _, found := s.FindFirstOutcome(&Digest{Identity: id.DeriveClosing(), RequestMs: Retained})
	return found
}

// RenewOutcome starts the retention of a retained outcome again. It needs no timestamp, since the first record has that.
// It is for protocol version 6.
func (s *State) RenewOutcome(id Identity, first First) { s.addToTail(id, first, 0) }

// RetainOutcome keeps first for idempotency_retention, whatever kind of identity digest has.
func (s *State) RetainOutcome(digest *Digest, first First) {
	if s.legacy != nil {
		s.legacy.AddOutcome(digest.Identity, first)
		return
	}
	if digest.isUndated() {
		s.noteUndatedRecord(0)
	}
	s.addToTail(digest.Identity, first, archive.ConvertTime(digest.getIdentityMs()))
}
