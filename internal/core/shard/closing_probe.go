package shard

// At protocol version 2 a closing has no first_sent_at, and the store rejects one for a forgotten idempotency key as
// hold_not_found. So the leader logs a probe instead: a Resolve without a time, which cancels nothing once a key is forgotten.
// An answer from the leader's state alone could refuse a hold that is in an unapplied entry, or in a successor's log.

import (
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

func (s *Shard) isUndatedClosing(closing *command.Command) bool {
	return s.env.ProtocolVersion < protocol.Version3 && closing.HasIdempotencyKey() && closing.UnixMs == 0
}

// routeUndatedClosing returns false if closing must wait.
func (s *Shard) routeUndatedClosing(admitted request, closing *command.Command) bool {
	s.observeClock()
	store, clockMs := s.machine.getStore(), (s.env.Now + s.clock.offset).Milliseconds()
	retentionMs := s.env.Host.GetIdempotencyRetention().Milliseconds()
	if s.GetAppliedIndex() < s.clock.lastIndex && s.clock.retentionMs != 0 {
		retentionMs = min(retentionMs, s.clock.retentionMs) // the host's is unlimited if the clocks have disagreed since that Advance
	}
	switch {
	case store.MayForgetClosing(closing, clockMs, retentionMs):
		return false // the Advance that expires its record could precede it in the log
	case store.MayHaveForgottenHold(closing):
		probe := command.Command{Kind: command.Resolve, Key: closing.Key, RequestID: closing.RequestID, Flags: command.FlagIdempotencyKey}
		s.proposeWrite(admitted, probe.AppendTo(nil))
		s.proposals[len(s.proposals)-1].isClosingProbe = true
		return true
	}
	return s.proposeChange(admitted, closing, closing.AppendTo(nil))
}

// convertProbeResult returns the answer to the closing for which a probe had the result probed.
func convertProbeResult(probed *command.Result) command.Result {
	if probed.Reason != command.ReasonExpired {
		return command.Result{Status: command.StatusUnavailable, Message: "a concurrent request has used idempotency_key, and this attempt had no effect: retry"}
	}
	return command.Result{Status: command.StatusExpired, Message: "idempotency_key has no hold, and a restore or idempotency_retention may have removed one: " +
		"if it is recent, resend it first or cancel it by a Resolve with its first_sent_at; an older one would apply again, so reconcile it by reading"}
}
