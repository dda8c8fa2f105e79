package shard

import (
	"time"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/quorum"
)

// Ticket identifies a client request. A shard only hands it back.
type Ticket uint64

// request is an admitted client request that has not been answered.
type request struct {
	ticket     Ticket
	keyHash    uint64
	sizeBytes  int
	receivedAt time.Duration
}

// Submit starts a validated, encoded command. Host.Respond is called exactly once for ticket.
func (s *Shard) Submit(ticket Ticket, keyHash uint64, body []byte) {
	s.env.PendingRequests++
	s.env.PendingBytes += len(body)
	admitted := request{ticket: ticket, keyHash: keyHash, sizeBytes: len(body), receivedAt: s.env.Now}
	switch {
	case !s.IsAvailable():
		s.redirect(admitted, 0)
	case command.PeekKind(body) == command.Turn:
		s.submitTurn(admitted, body)
	case command.PeekKind(body).IsRead():
		s.submitRead(admitted, body)
	default:
		s.submitWrite(admitted, body)
	}
}

// respond answers with env.result.
func (s *Shard) respond(answered request) {
	s.env.PendingRequests--
	s.env.PendingBytes -= answered.sizeBytes
	s.env.Host.Respond(answered.ticket, &s.env.result)
}

func (s *Shard) redirect(answered request, target quorum.NodeID) {
	s.env.result = command.Result{Status: command.StatusRedirect, Leader: target, Successor: s.GetSuccessor(), Members: s.ListMembers()}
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
