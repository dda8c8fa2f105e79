package replica

import (
	"slices"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/quorum"
)

// A write that is not in the log may be refused; once it is there, only its result or "unknown" is true.
type writes struct {
	// proposals are in the leader's log, in index order.
	proposals []proposal
	// heldWrites wait for a leader or a reachable quorum, and are in no log.
	heldWrites []heldWrite
}

type proposal struct {
	request
	index uint64
}

type heldWrite struct {
	request
	body []byte
}

func (r *Replica) submitWrite(admitted request, body []byte) {
	if !r.routeWrite(admitted, body) {
		r.heldWrites = append(r.heldWrites, heldWrite{admitted, slices.Clone(body)})
	}
}

// routeWrite proposes or redirects a write, and returns false if it can do neither yet.
func (r *Replica) routeWrite(admitted request, body []byte) bool {
	switch {
	case r.canPropose():
		r.propose(commandEntry, body)
		r.proposals = append(r.proposals, proposal{admitted, r.log.last.Index})
	case r.IsLeader():
		return false
	case r.env.DiskFailed || !r.HasData():
		r.redirect(admitted, 0)
	case r.leader == 0 || r.campaignAt != 0 && r.env.Node.GetHealth(r.leader).Down && r.env.Now-admitted.receivedAt < holdTimeout/3:
		return false
	case r.env.Node.GetHealth(r.leader).Down:
		// Other members may still reach the leader, but a client sent there would get no answer.
		r.env.result = command.Result{Status: command.StatusUnavailable, Members: r.voters.Nodes, Message: r.describeWriteShortfall()}
		r.respond(admitted)
	default:
		r.verifyLeader()
		r.redirect(admitted, r.leader)
	}
	return true
}

func (r *Replica) canPropose() bool {
	return r.IsLeader() && r.transferTarget == 0 && r.canCommit()
}

// canCommit is false also when the reachable members hold a quorum only with some that recover or cannot flush.
func (r *Replica) canCommit() bool {
	return r.reachesWriteQuorum() && !r.isCommitLate(roundTimeout+4*r.getLatency(quorum.Write))
}

func (r *Replica) releaseHeldWrites() {
	count := 0
	for count < len(r.heldWrites) && r.routeWrite(r.heldWrites[count].request, r.heldWrites[count].body) {
		count++
	}
	r.heldWrites = slices.Delete(r.heldWrites, 0, count)
}

func (r *Replica) describeWriteShortfall() string {
	if r.IsLeader() && r.reachesWriteQuorum() {
		return r.describeShortfall(quorum.Write, r.collectAcknowledgements(r.commitIndex+1).Accepted)
	}
	return r.describeShortfall(quorum.Write, r.getSelection().reachable)
}

func (r *Replica) expireWrites() {
	if len(r.heldWrites) == 0 && len(r.proposals) == 0 {
		return
	}
	allowance := 4 * r.getLatency(quorum.Write)
	count := 0
	for ; count < len(r.heldWrites) && r.env.Now-r.heldWrites[count].receivedAt > holdTimeout+allowance; count++ {
		r.fail(r.heldWrites[count].request, command.StatusUnavailable, r.describeWriteShortfall())
	}
	r.heldWrites = slices.Delete(r.heldWrites, 0, count)
	for count = 0; count < len(r.proposals) && r.env.Now-r.proposals[count].receivedAt > 2*roundTimeout+allowance; count++ {
		r.fail(r.proposals[count].request, command.StatusUnknown, r.describeWriteShortfall())
	}
	r.proposals = slices.Delete(r.proposals, 0, count)
}

// abandonProposals answers at once, so that clients resend to the next leader, which may commit the entries too.
func (r *Replica) abandonProposals() {
	for _, abandoned := range r.proposals {
		r.fail(abandoned.request, command.StatusUnknown, "the leader stepped down before the write committed")
	}
	r.proposals = r.proposals[:0]
}

// ExpireOutcomes proposes to forget the request outcomes before horizonMs, if there are any.
func (r *Replica) ExpireOutcomes(horizonMs int64) {
	if r.canPropose() && r.machine.getStore().HasOutcomesBefore(horizonMs) {
		expire := command.Command{Kind: command.Expire, HorizonMs: horizonMs}
		r.propose(commandEntry, expire.AppendTo(nil))
	}
}
