package shard

import "bunting.example/wqkv/internal/core/command"

// maxCancellationsAtLimit bounds the records, of about 30 bytes each, that one leader adds for unknown identities at a limit.
const maxCancellationsAtLimit = 1024

// ReserveCapacity reports whether the memory and disk limits admit a command. They admit every one that frees space or
// settles a recorded write: a limit would otherwise keep a caller from learning an outcome until it has expired.
func (s *Shard) ReserveCapacity(body []byte) bool {
	if s.HasCapacity() {
		s.cancellationsAtLimit = 0
		return true
	}
	request := s.decodeWrite(body)
	switch store := s.machine.getStore(); request.Kind {
	case command.Put, command.Add, command.Import, command.Transfer:
		return store.GetOutcomes().HasRecord(&request, command.Check{})
	case command.Restore:
		return len(request.GetRestore().Records) == 0
	case command.Resolve, command.Capture, command.Void:
		if store.WouldCancel(&request, command.Check{}) {
			s.cancellationsAtLimit++
			return s.cancellationsAtLimit <= maxCancellationsAtLimit
		}
	}
	return true
}
