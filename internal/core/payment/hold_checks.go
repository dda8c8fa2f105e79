package payment

// Apply must keep its effect for the entries of earlier releases. So a leader answers the holds and
// closings that their rules would get wrong from its applied state, and does not log them.

import (
	"bytes"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
)

// AnswerClosedHold reports whether the identity of hold has a closing, but no open hold and no outcome, and then sets *result.
// Below protocol version 5, such a request would open a second hold if it were logged.
func (s *State) AnswerClosedHold(hold *command.Command, check command.Check, result *command.Result) bool {
	s.outcomes.BeginCheck(check)
	defer s.outcomes.EndCheck()
	digest := s.outcomes.DigestRequest(hold, command.HashKey(hold.Key))
	if !s.outcomes.HasClosing(digest.Identity) {
		return false
	}
	_, _, found, _ := s.outcomes.FindEarlierWrite(digest, 0)
	if !found {
		RefuseClosedHold(result)
	}
	return !found
}

// RefuseClosedHold answers a hold whose identity has a closing, and no record of its own.
func RefuseClosedHold(result *command.Result) {
	result.SetError(command.StatusExpired, "the hold with this identity is closed, and its first outcome is forgotten: repeat its Capture or Void")
}

// RefuseClosing reports whether closing names the hold of another key, by an unkeyed identity, or one outside its scope, and then sets *result.
func (s *State) RefuseClosing(closing *command.Command, result *command.Result) bool {
	open := s.findHold(closing)
	if open == nil {
		return false
	}
	if bytes.Equal(open.From, closing.Key) {
		return open.refuseOutsideScope(closing, result)
	}
	result.SetError(command.StatusReused, "the identity was already used for a hold on another key with the same hash as `from`")
	return true
}

// FindCapturableDestination returns the key that capture would credit, or nil if its hold is not open or is due.
func (s *State) FindCapturableDestination(capture *command.Command) []byte {
	if open := s.holds.byIdentity[s.outcomes.DigestRequest(capture, command.HashKey(capture.Key)).Identity]; open != nil && !open.IsRefund() && !open.isDue(s.GetClock().Ms) {
		return open.To
	}
	return nil
}

// mayHaveLostClosing reports whether the request ID of digest, which has no hold and no closing, may have had both.
func (s *State) mayHaveLostClosing(digest outcome.Digest) bool {
	first, isPending, found, isForgettable := s.outcomes.FindEarlierWrite(digest, 0)
	mayHaveOpened := (!found || first.IsPresumedCancellation()) && isForgettable || found && !isPending && first.Reason == command.ReasonNone
	// A closing is kept for idempotency_retention, whatever its identity. A backup can have the outcome of a future request ID without its closing.
	return mayHaveOpened && (s.outcomes.MayHaveForgottenClosing(digest.RequestMs) || s.restore.IsRestored())
}

func refuseLostClosing(result *command.Result) {
	result.SetError(command.StatusExpired, "request_id has no hold, and a restore or idempotency_retention may have removed one that was captured or voided")
}
