package shard

import (
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// isRefusedBySettings reports whether body is a new write that the settings exclude, and then sets the result.
// The resend of a recorded write passes, so that its caller learns the outcome.
func (s *Shard) isRefusedBySettings(body []byte) bool {
	settings := s.getSettings()
	if !settings.IsReadOnly && !settings.RequiresFirstSend || !command.PeekKind(body).HasOwnIdentity() {
		return false
	}
	switch {
	// The system shard must accept the map that ends read_only.
	case settings.IsReadOnly && s.GetShard() != quorum.SystemShard:
		s.env.result = command.Result{
			Status: command.StatusUnavailable, Refusal: command.RefusalReadOnly,
			Message: "the cluster refuses new writes, because its setting read_only is true",
		}
	// Safety does not depend on this: a shard's state has the same requirement before the shard forgets a key.
	case settings.RequiresFirstSend && command.PeekFlags(body)&command.FlagIdempotencyKey != 0 && command.PeekIdentityMs(body) == 0:
		s.env.result = command.Result{
			Status: command.StatusInvalid,
			Message: "first_sent_at is required with idempotency_key, because this cluster can forget keys (require_first_sent_at is true): " +
				"store the time of the write's first send, and pass it with every attempt",
		}
	default:
		return false
	}
	request := s.decodeWrite(body)
	return !s.machine.getOutcomes().HasRecord(&request, command.PeekCheck(body))
}
