package kv

// The execution of a write at most once. Package outcome has the records that decide it.

import (
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/payment"
)

// applyWriteOnce executes a write, unless its request ID is expired or its identity already has a record.
func (s *Store) applyWriteOnce(write *entry, version uint64, result *command.Result) {
	request := &write.request
	keyHash := write.keyHash
	digest := s.outcomes.DigestHashedRequest(request, keyHash, write.identityHash)
	// A restore can expire the timestamps of its own request IDs, and a repeat of one of its keys changes nothing.
	isRestoredKey := request.Import.BackupID != 0 && s.legacy == nil
	if !isRestoredKey && s.outcomes.RefuseExpiredRequestID(&digest, result) {
		return
	}
	first, isPending, found := s.outcomes.FindFirstOutcome(&digest)
	// A restore keeps a hold without the outcome of its request ID.
	if !found && request.Transfer.HoldTimeoutMs > 0 && digest.RequestMs != outcome.Retained && (s.legacy == nil || s.legacy.FindsRestoredHold()) {
		first, isPending, found = s.outcomes.FindFirstOutcome(&outcome.Digest{Identity: digest.Identity, RequestMs: outcome.Retained})
	}
	switch {
	case s.payments.IsAmbiguous(&digest, request.Key):
		outcome.RefuseAmbiguous(result)
	case !found && s.outcomes.RefuseForgottenKey(&digest, result):
	case !found && request.Transfer.HoldTimeoutMs > 0 && s.legacy == nil && s.outcomes.HasClosing(digest.Identity):
		payment.RefuseClosedHold(result)
	case !found && request.Kind == command.Transfer:
		s.payments.ApplyTransfer(request, digest, version, result)
	case !found:
		s.applyKeyWrite(request, keyHash, version, result)
		if result.Status.IsDefinite() {
			var value []byte
			if s.legacy != nil {
				value = s.legacy.SelectOutcomeValue(request.Flags, result.Value)
			}
			s.outcomes.RecordOutcome(&digest, outcome.First{Fingerprint: digest.Fingerprint, Reason: result.Reason, Version: result.Version, Balance: result.Balance}, value)
		}
	case s.outcomes.RefusePresumedCancellation(&digest, first, result):
	case first.Reason != command.ReasonCanceled && s.outcomes.HasOtherArguments(request, &digest, &first):
		outcome.RefuseReuse(request, result)
	case isPending:
		s.payments.ReportTransfer(digest.Identity, payment.RelationSame, result)
	case first.Reason == command.ReasonCanceled && request.Kind == command.UpdateAccount:
		// Its Version is that of the rules, so the key's would be wrong.
		*result = command.Result{Status: command.StatusRejected, Reason: first.Reason}
	case first.Reason == command.ReasonCanceled || first.Reason != command.ReasonNone && request.Kind == command.Put:
		location := s.keys.FindKey(keyHash, request.Key)
		result.Reason = first.Reason
		if request.Kind == command.Add || request.Kind == command.Transfer {
			result.Balance = location.GetBalance()
		}
		keys.RejectWrite(request.Kind, &location, result)
	default:
		first.FillResult(result)
		if request.Transfer.HoldTimeoutMs > 0 {
			result.ExpiresAtMs = s.payments.FindExpiresAtMs(digest.Identity)
		}
	}
}

// applyKeyWrite executes a write of one key whose identity has no record, and records nothing.
func (s *Store) applyKeyWrite(request *command.Command, keyHash, version uint64, result *command.Result) {
	switch {
	case request.Import.IsAccount:
		s.payments.ApplyAccountImport(request, keyHash, version, result)
	case request.Kind == command.CreateAccount:
		s.payments.ApplyCreateAccount(request, keyHash, version, result)
	case request.Kind == command.UpdateAccount:
		s.payments.GetLedger().ApplyUpdateAccount(request, keyHash, version, result)
	default:
		s.keys.ApplyWrite(request, keyHash, version, result)
	}
}

// resolveWrite answers with the first outcome of the write that request names. Without one it cancels the write,
// which is only presumed not to have applied if the record may have been forgotten.
func (s *Store) resolveWrite(request *command.Command, keyHash uint64, result *command.Result) {
	digest := s.outcomes.DigestRequest(request, keyHash)
	first, isPending, found, isForgettable := s.outcomes.FindEarlierWrite(digest, request.FirstSentMs)
	isPresumed := first.IsPresumedCancellation()
	switch {
	case s.payments.IsAmbiguous(&digest, request.Key):
		*result = command.Result{Status: command.StatusNotFound, Reason: command.ReasonExpired}
	case isPending:
		s.payments.ReportTransfer(digest.Identity, payment.RelationSame, result)
	case found && first.Reason != command.ReasonExpired && (!isPresumed || !isForgettable):
		first.FillResult(result)
	case found || isForgettable:
		if !found {
			s.outcomes.PresumeCancellation(&digest)
		}
		*result = command.Result{Status: command.StatusNotFound, Reason: command.ReasonExpired}
	default:
		first = s.outcomes.BuildCancellation(&digest)
		s.outcomes.RecordOutcome(&digest, first, nil)
		first.FillResult(result)
	}
}

// WouldCancel reports whether a Resolve, Capture or Void would add the record of a cancellation.
func (s *Store) WouldCancel(submitted *command.Command, check command.Check) bool {
	s.outcomes.BeginCheck(check)
	defer s.outcomes.EndCheck()
	request := new(submitted.GetResolvedWrite())
	digest, firstSentMs := s.outcomes.DigestRequest(request, command.HashKey(request.Key)), request.FirstSentMs
	if request.Kind.IsClosing() {
		if s.outcomes.HasClosing(digest.Identity) {
			return false
		}
		firstSentMs = s.payments.GetHoldFirstSentMs(request)
	}
	_, _, found, isForgettable := s.outcomes.FindEarlierWrite(digest, firstSentMs)
	return !found && (!isForgettable || submitted.Kind == command.Resolve && s.outcomes.NeedsPresumedCancellation(&digest))
}
