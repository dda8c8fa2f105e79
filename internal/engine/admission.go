package engine

import (
	"fmt"
	"time"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/quorum"
)

const (
	// maxOpenBatchBytes bounds what a leader accepts while its own disk is stalled.
	maxOpenBatchBytes = 64 << 20
	// maxRequestIDLead bounds how long a client's fast clock can keep an outcome in memory.
	maxRequestIDLead = 10 * time.Minute
)

// Submit starts a validated, encoded command. Host.Respond is called exactly once for ticket.
func (e *Engine) Submit(ticket Ticket, id quorum.ShardID, keyHash uint64, body []byte) {
	target, kind := e.findShard(id), command.PeekKind(body)
	if target == nil || !target.HasData() {
		e.redirectToMembers(ticket, id, target)
		return
	}
	if status, message := e.checkAdmission(target, kind, body); status != command.StatusOK {
		e.counters.Refusals++
		e.scratch.result = command.Result{Status: status, Message: message}
		e.host.Respond(ticket, &e.scratch.result)
		return
	}
	if kind.IsRead() {
		e.counters.Reads++
	} else {
		e.counters.Writes++
	}
	target.Submit(ticket, keyHash, body)
	e.markDirty(target)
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
	e.host.Respond(ticket, result)
}

func (e *Engine) checkAdmission(target *hostedShard, kind command.Kind, body []byte) (command.Status, string) {
	if e.env.PendingRequests >= e.options.MaxPendingRequests || e.env.PendingBytes >= e.options.MaxPendingBytes {
		return command.StatusExhausted, "the node is overloaded: too many requests are in flight"
	}
	if !kind.IsWrite() {
		return command.StatusOK, ""
	}
	if len(e.env.Batch) > maxOpenBatchBytes && target.IsLeader() {
		return command.StatusExhausted, "the node is overloaded: its disk is behind"
	}
	if target.CheckBackpressure(len(body)) {
		return command.StatusExhausted, "the key's shard is overloaded: a replica must first catch up from a snapshot"
	}
	// Deletes free space, and the system shard must accept the new nodes that end a shortage.
	if kind != command.Delete && target.IsLeader() && target.GetShard() != quorum.SystemShard {
		if e.resourceLimit != "" && !target.HasCapacity() {
			return command.StatusExhausted, e.resourceLimit
		} else if !target.HasCapacity() {
			return command.StatusExhausted, "too many replicas of the key are near their memory or disk limit"
		}
	}
	// Without agreement on the time, the horizon in the log decides alone.
	if e.clock.isAgreed && e.clusterMap != nil {
		age := e.getClusterTimeMs() - command.PeekRequestID(body).UnixMilli()
		if retention := e.clusterMap.RequestRetention; age > retention.Milliseconds() {
			return command.StatusExpired, fmt.Sprintf("request_id is %d ms old, and request_retention is %v", age, retention)
		} else if -age > maxRequestIDLead.Milliseconds() {
			return command.StatusInvalid, fmt.Sprintf("request_id is %d ms ahead of the cluster's time, and the limit is %v: check the client's clock", -age, maxRequestIDLead)
		}
	}
	return command.StatusOK, ""
}
