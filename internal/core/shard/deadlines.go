package shard

import (
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
)

// A write on an idle cluster takes up to this many times Env.BaseLatency, including the margin before a DeadlineWindow takes it for late.
// Each commit may wait for an earlier flush, and a payment has up to five.
const (
	commitLatencyFactor  = 3
	paymentLatencyFactor = 10
)

// isQuorumTooSlow reports that the network or the disks alone can make a write of kind late for timeout. Refusals would not help it.
func (e *Env) isQuorumTooSlow(kind command.Kind, timeout time.Duration) bool {
	if kind == command.Transfer || kind == command.Capture {
		return timeout < paymentLatencyFactor*e.BaseLatency
	}
	return timeout < commitLatencyFactor*e.BaseLatency
}

// admitByDeadline refuses a leader's write that would finish after its caller's deadline, and reports whether it may start.
// Writes that settle earlier ones only count.
func (s *Shard) admitByDeadline(admitted *request, kind command.Kind) bool {
	timeout := admitted.deadline - s.env.Now
	if admitted.deadline == 0 || timeout > admission.MaxShortTimeout || !kind.IsWrite() || !s.IsLeader() || s.env.isQuorumTooSlow(kind, timeout) {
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
