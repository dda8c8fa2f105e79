package shard

// A leader refuses new writes at a limit, and new transfers to a stalled destination. Within tail_reserve.go, it admits every
// command that frees space or settles a recorded write: a refusal would otherwise keep a caller from learning an outcome.
// That record may be in the archive, so these functions take a write with its check.

import (
	"fmt"

	"bunting.example/wqkv/internal/core/command"
)

// maxCancellationsAtLimit bounds the records, of about 30 bytes each, that one leader adds for unknown identities at a limit.
const maxCancellationsAtLimit = 1024

// refuseNewWrite answers a command that the leader must not log now, and reports whether it has.
// It runs at each attempt to route the command.
func (s *Shard) refuseNewWrite(admitted request, body []byte) bool {
	switch {
	// A write with votes has reserved its keys, so it finishes.
	case admitted.deadline != 0 && s.env.Now >= admitted.deadline && len(s.decodeWrite(body).Votes) == 0:
		s.env.result = command.Result{Status: command.StatusExhausted, Refusal: command.RefusalQueueFull, Message: command.DeadlineMessage}
	case s.isRefusedBySettings(body):
	case !s.hasRoom() && s.needsRoom(body):
		s.env.result = s.buildLimitRefusal()
	case s.exceedsTailReserve(body):
		s.env.result = s.buildReserveRefusal()
	case command.PeekKind(body) == command.Transfer && s.findStalledDestination(body) != 0:
		const format = "shard %d, which has the key `to`, is not answering, so this attempt did not debit `from`"
		message := fmt.Sprintf(format, s.findStalledDestination(body))
		s.env.result = command.Result{Status: command.StatusUnavailable, Refusal: command.RefusalDestinationUnavailable, Message: message}
	default:
		return false
	}
	s.env.Refusals++
	s.respond(admitted)
	return true
}

func (s *Shard) needsRoom(body []byte) bool {
	request := s.decodeWrite(body)
	switch store := s.machine.getStore(); request.Kind {
	case command.Put, command.Add, command.Import, command.Transfer, command.CreateAccount:
		return !store.GetOutcomes().HasRecord(&request, command.PeekCheck(body))
	case command.Credit, command.Prepare:
		// Credits alone can fill a merchant's shard with history. A refused one is resent, and its source soon refuses new transfers.
		return store.GetHistory().IsEnabled() && (s.isOversized || store.GetHistory().GetTailBytes() > s.env.MaxTailBytes)
	case command.Restore:
		return len(request.GetRestore().Records) > 0
	case command.Resolve, command.Capture, command.Void:
		return s.cancellationsAtLimit >= maxCancellationsAtLimit && store.WouldCancel(&request, command.PeekCheck(body))
	}
	return false
}

// countCancellation precedes the proposal of each write.
func (s *Shard) countCancellation(body []byte) {
	if s.cancellationsAtLimit > 0 && s.hasRoom() {
		s.cancellationsAtLimit = 0
	}
	if command.PeekKind(body).NamesEarlierWrite() && !s.hasRoom() {
		request := s.decodeWrite(body)
		if s.machine.getStore().WouldCancel(&request, command.PeekCheck(body)) {
			s.cancellationsAtLimit++
		}
	}
}
