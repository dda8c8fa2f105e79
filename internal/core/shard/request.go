package shard

import (
	"time"

	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// Ticket identifies a client request. A shard only hands it back.
type Ticket uint64

// RequestWeight is what an unanswered request counts toward the node's limit. A Get counts 1, since it keeps only its key.
const RequestWeight = 4

// request is an admitted client request that has not been answered.
type request struct {
	ticket    Ticket
	keyHash   uint64
	sizeBytes int32
	// weight is 1 for a Get, and RequestWeight otherwise.
	weight int16
	// hasShortTimeout means that Env.deadlines counts it.
	hasShortTimeout bool
	// receivedAt starts the timeouts. For a write that needed a search, it is the end of that.
	receivedAt time.Duration
	// deadline is the time at which the caller stops waiting, or 0.
	deadline time.Duration
}

func (s *Shard) admitRequest(ticket Ticket, keyHash uint64, deadline time.Duration, body []byte) request {
	admitted := request{ticket: ticket, keyHash: keyHash, sizeBytes: int32(len(body)), weight: RequestWeight, receivedAt: s.env.Now, deadline: deadline}
	if command.PeekKind(body) == command.Get {
		admitted.weight = 1
	}
	s.addPending(1, &admitted)
	return admitted
}

// Submit starts a validated, encoded command other than a Turn. Host.Respond is called exactly once for ticket. deadline is the caller's, or 0.
func (s *Shard) Submit(ticket Ticket, keyHash uint64, deadline time.Duration, body []byte) {
	admitted := s.admitRequest(ticket, keyHash, deadline, body)
	switch {
	case !s.IsAvailable():
		s.redirect(admitted, 0)
	case command.PeekKind(body) == command.ListChanges:
		s.submitListChanges(admitted, body)
	case command.PeekKind(body).IsRead():
		s.submitRead(admitted, body)
	case s.admitByDeadline(&admitted, command.PeekKind(body)):
		s.submitWrite(admitted, body)
	}
}

// MeasurePending returns the weight and size of the shard's requests that are submitted and not answered.
func (s *Shard) MeasurePending() (weight, sizeBytes int) {
	return s.pendingWeight, s.pendingBytes
}

// addPending takes a requestCount of 1 or -1.
func (s *Shard) addPending(requestCount int, counted *request) {
	weight, sizeBytes := requestCount*int(counted.weight), requestCount*int(counted.sizeBytes)
	s.pendingWeight += weight
	s.pendingBytes += sizeBytes
	s.env.PendingRequests += requestCount
	s.env.PendingWeight += weight
	s.env.PendingBytes += sizeBytes
}

// respond answers with env.result.
func (s *Shard) respond(answered request) {
	if s.addPending(-1, &answered); s.pendingWeight < 0 || s.pendingBytes < 0 {
		invariant.Failf("shard %d: answering ticket %d leaves pending requests of weight %d and %d bytes", s.GetShard(), answered.ticket, s.pendingWeight, s.pendingBytes)
	}
	if answered.hasShortTimeout {
		s.finishShortTimeout(&answered)
	}
	s.env.Host.Respond(answered.ticket, &s.env.result)
}

func (s *Shard) redirect(answered request, target quorum.NodeID) {
	s.env.result = command.Result{Status: command.StatusRedirect, Leader: target, Successor: s.replica.GetSuccessor(), Members: s.ListMembers()}
	s.respond(answered)
}

func (s *Shard) fail(answered request, status command.Status, refusal command.Refusal, message string) {
	if refusal == command.RefusalNoQuorum && len(s.ListAwaitedVoters(quorum.Write)) > 0 {
		refusal = command.RefusalRecoveryBlocked
	}
	s.env.result = command.Result{Status: status, Refusal: refusal, Message: message, Members: s.ListMembers()}
	if !s.IsLeader() {
		s.env.result.Leader = s.GetLeader()
	}
	s.respond(answered)
}
