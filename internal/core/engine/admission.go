package engine

import (
	"math"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
)

// begunWorkPendingFactor multiplies the limits on unanswered requests for credits and the steps of payments, so that new work cannot use them up.
const begunWorkPendingFactor = 2

func (e *Engine) startRequest(request *Request) {
	ticket, id, body := request.Ticket, request.Shard, request.Body
	target, kind := e.findShard(id), command.PeekKind(body)
	if target == nil || !target.HasData() {
		e.redirectToMembers(ticket, id, target)
		return
	}
	if request.Deadline != 0 && e.now.Monotonic >= request.Deadline {
		e.scratch.result = buildExhausted(command.RefusalQueueFull, command.DeadlineMessage)
		e.respond(ticket, &e.scratch.result)
		return
	}
	if !e.checkAdmission(target, kind, body, &e.scratch.result) {
		e.env.Refusals++
		e.respond(ticket, &e.scratch.result)
		return
	}
	if kind.IsRead() {
		e.counters.Reads++
		target.work += planner.ReadWork
	} else {
		e.counters.Writes++
		target.work += planner.WriteWork
	}
	// The flag is set here, not by the client, so that it bounds the outcomes of every client.
	if kind == command.Put {
		flags := command.PeekFlags(body)
		command.SetEncodedFlags(body, flags|command.FlagSmallOutcome)
		defer command.SetEncodedFlags(body, flags)
	}
	if kind == command.Turn {
		target.SubmitTurn(ticket, request.KeyHash, request.Deadline, body, request.Client)
	} else {
		target.Submit(ticket, request.KeyHash, request.Deadline, body)
	}
	if kind.IsRead() && kind != command.Turn {
		e.noteRead(target)
	} else {
		e.markDirty(target)
	}
}

// DropTurnWaiters follows the end of the connection of client, whose callers can no longer use a turn.
func (e *Engine) DropTurnWaiters(client ClientID) {
	for _, hosted := range e.shardList {
		hosted.DropTurnWaiters(client)
	}
}

func (e *Engine) redirectToMembers(ticket Ticket, id quorum.ShardID, removed *hostedShard) {
	result := &e.scratch.result
	*result = command.Result{Status: command.StatusRedirect}
	if removed != nil {
		result.Members = removed.ListMembers()
	}
	if len(result.Members) == 0 && e.clusterMap != nil && int(id) < len(e.clusterMap.Shards) {
		result.Members = e.clusterMap.Shards[id].Members
	}
	e.respond(ticket, result)
}

func buildExhausted(refusal command.Refusal, message string) command.Result {
	return command.Result{Status: command.StatusExhausted, Refusal: refusal, Message: message}
}

// checkAdmission reports whether a request may start, and otherwise sets *refusal.
func (e *Engine) checkAdmission(target *hostedShard, kind command.Kind, body []byte, refusal *command.Result) bool {
	switch {
	case !e.hasPendingShare(target, kind):
		*refusal = buildExhausted(command.RefusalOverload, "the node is overloaded: too many requests are in flight")
	case kind.IsRead():
		return true
	case kind.IsShardWide():
		return true
	case target.IsDiskBehind() && target.IsLeader():
		*refusal = buildExhausted(command.RefusalDiskBehind, "the node is overloaded: its disk is behind")
	default:
		return kind.IsBegunWork() || e.checkIdentityTime(kind, body, refusal)
	}
	return false
}

// hasPendingShare applies the node's limits on unanswered requests.
func (e *Engine) hasPendingShare(target *hostedShard, kind command.Kind) bool {
	var weight, sizeBytes int
	if !kind.IsSettling() { // the shard's pending requests may be transfers that wait for this one
		weight, sizeBytes = target.MeasurePending()
	}
	factor := 1
	if kind.IsBegunWork() {
		factor = begunWorkPendingFactor
	}
	maxWeight := min(e.options.MaxPendingRequests, math.MaxInt32) * shard.RequestWeight
	return admission.HasShare(weight, e.env.PendingWeight/factor, maxWeight) &&
		admission.HasShare(sizeBytes, e.env.PendingBytes/factor, e.options.MaxPendingBytes)
}
