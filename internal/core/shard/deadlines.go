package shard

import (
	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
)

// admitByDeadline refuses a leader's write that would finish after its caller's deadline, and reports whether it may start.
// Writes that settle earlier ones only count.
func (s *Shard) admitByDeadline(admitted *request, kind command.Kind) bool {
	timeout := admitted.deadline - s.env.Now
	if admitted.deadline == 0 || timeout > admission.MaxShortTimeout || !kind.IsWrite() || !s.IsLeader() {
		return true
	}
	if !s.env.deadlines.HasRoom(timeout, s.env.Now) && !kind.IsSettling() {
		s.env.result = command.Result{Status: command.StatusExhausted, Refusal: command.RefusalQueueFull, Message: command.DeadlineMessage}
		s.respond(*admitted)
		return false
	}
	s.env.deadlines.StartWrite()
	admitted.hasShortTimeout = true
	return true
}

// finishShortTimeout precedes the response, which is env.result, to a request that admitByDeadline has counted.
func (s *Shard) finishShortTimeout(answered *request) {
	s.env.deadlines.FinishWrite()
	if s.env.result.Status.IsDefinite() {
		s.env.deadlines.NoteAnswer(s.env.Now-answered.receivedAt, answered.deadline-answered.receivedAt)
	}
}
