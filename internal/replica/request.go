package replica

import (
	"fmt"
	"time"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/quorum"
)

// request is an admitted client request that has not been answered.
type request struct {
	ticket     Ticket
	sizeBytes  int
	receivedAt time.Duration
}

// Submit starts an encoded command. Env.Node.Respond is called exactly once for ticket.
func (r *Replica) Submit(ticket Ticket, keyHash uint64, body []byte) {
	r.env.PendingRequests++
	r.env.PendingBytes += len(body)
	admitted := request{ticket: ticket, sizeBytes: len(body), receivedAt: r.env.Now}
	switch {
	case !r.HasData():
		r.redirect(admitted, 0)
	case command.PeekKind(body).IsRead():
		r.submitRead(admitted, keyHash, body)
	default:
		r.submitWrite(admitted, body)
	}
}

// respond answers with env.result.
func (r *Replica) respond(answered request) {
	r.env.PendingRequests--
	r.env.PendingBytes -= answered.sizeBytes
	r.env.Node.Respond(answered.ticket, &r.env.result)
}

func (r *Replica) redirect(answered request, target quorum.NodeID) {
	r.env.result = command.Result{Status: command.StatusRedirect, Leader: target, Members: r.voters.Nodes}
	r.respond(answered)
}

func (r *Replica) fail(answered request, status command.Status, message string) {
	r.env.result = command.Result{Status: status, Message: message, Members: r.voters.Nodes}
	if !r.IsLeader() {
		r.env.result.Leader = r.leader
	}
	r.respond(answered)
}

// describeShortfall names the votes that the members in set hold and the votes needed.
func (r *Replica) describeShortfall(kind quorum.Kind, set quorum.Set) string {
	reached, needed := r.voters.CountVotes(kind, set)
	operation := [...]string{quorum.Read: "read", quorum.Write: "write"}[kind]
	message := fmt.Sprintf("shard %d has no %s quorum: reached %d votes, needed %d", r.shard, operation, reached, needed)
	if reached >= needed {
		message += ", but an election, a recovery or a flush has not finished"
	}
	if r.state.Lost {
		message += "; this replica has lost state (if all data directories were moved by copy, run `wqkv recover clear-lost-state`)"
	}
	return message
}
