package kv

import (
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
)

// applyResolve settles the write that request carries or names. It never executes that write.
func (s *Store) applyResolve(request *command.Command, keyHash, version uint64, result *command.Result) {
	write := request.GetResolvedWrite()
	switch {
	case write.Kind.IsClosing():
		s.payments.ResolveClosing(&write, keyHash, version, result)
	case request.HasResolvedWrite() && s.hasOtherArguments(&write, keyHash):
		outcome.RefuseReuse(&write, result)
	default:
		s.resolveWrite(&write, keyHash, result)
		if write.Transfer.HoldTimeoutMs > 0 && result.Status == command.StatusOK {
			result.ExpiresAtMs = s.payments.FindExpiresAtMs(s.outcomes.DigestRequest(&write, keyHash).Identity)
		}
	}
}

// hasOtherArguments reports that the identity of write has the record of another write, whose outcome is not its own.
// A cancellation applies to any arguments, a lost outcome belongs to none, and an ambiguous record may be another key's.
func (s *Store) hasOtherArguments(write *command.Command, keyHash uint64) bool {
	digest := s.outcomes.DigestRequest(write, keyHash)
	first, _, found, _ := s.outcomes.FindEarlierWrite(digest, write.FirstSentMs)
	return found && first.Reason != command.ReasonCanceled && first.Reason != command.ReasonExpired &&
		!s.payments.IsAmbiguous(&digest, write.Key) && s.outcomes.HasOtherArguments(write, &digest, &first)
}
