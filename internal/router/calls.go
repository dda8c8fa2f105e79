package router

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/internal/wire"
)

// Callback receives the final result of an operation, exactly once. The result
// and its Value are valid only during the call. It runs on one of the router's
// goroutines, or inside Submit if the operation is refused at once. It must not
// block; it may call Submit.
type Callback func(result *command.Result)

// Submit starts request on shard and returns without blocking or retaining
// request. A zero deadline means Config.Timeout from now. A write needs a
// RequestID, and the router needs a map: see LoadMap.
func (r *Router) Submit(shard quorum.ShardID, request *command.Command, deadline time.Time, callback Callback) {
	r.submit(shard, request, deadline, true, callback)
}

// SubmitRelayed is Submit for a request that arrived with wire.FlagRelay. It is
// never relayed again, so relays cannot form a loop.
func (r *Router) SubmitRelayed(shard quorum.ShardID, request *command.Command, deadline time.Time, callback Callback) {
	r.submit(shard, request, deadline, false, callback)
}

// FindShard returns the shard that owns key. Without a map it returns a shard
// on which operations fail as unavailable.
func (r *Router) FindShard(key []byte) quorum.ShardID {
	clusterMap := r.GetMap()
	if clusterMap == nil {
		return unknownShard
	}
	return clusterMap.FindShard(command.HashKey(key))
}

const unknownShard = ^quorum.ShardID(0)

// Do runs request on the shard of its key. The error is an *Error, and is nil
// exactly if the result's status is OK, NotFound or Rejected.
func (r *Router) Do(ctx context.Context, request *command.Command) (command.Result, error) {
	if _, err := r.LoadMap(ctx); err != nil {
		failure, _ := errors.AsType[*Error](err)
		return command.Result{Status: failure.Status, Message: failure.Message}, err
	}
	return r.DoOnShard(ctx, r.FindShard(request.Key), request)
}

// DoOnShard is Do on a given shard of the current map.
func (r *Router) DoOnShard(ctx context.Context, shard quorum.ShardID, request *command.Command) (command.Result, error) {
	var result command.Result
	if ctx.Err() != nil {
		result = r.classifyFailure(getRequestID(request), false, command.StatusUnavailable, ctx.Err().Error())
	} else {
		done := make(chan struct{})
		deadline, _ := ctx.Deadline()
		handle := r.submit(shard, request, deadline, true, func(final *command.Result) {
			result = cloneResult(final)
			close(done)
		})
		select {
		case <-done:
		case <-ctx.Done():
			r.abort(handle, ctx.Err().Error())
			<-done
		}
	}
	if !result.Status.IsDefinite() {
		return result, &Error{Status: result.Status, Message: result.Message, RequestID: getRequestID(request), Cause: ctx.Err()}
	}
	return result, nil
}

// getRequestID returns the ID of a write, and zero for other kinds.
func getRequestID(request *command.Command) command.RequestID {
	if !request.Kind.IsWrite() {
		return command.RequestID{}
	}
	return request.RequestID
}

func cloneResult(result *command.Result) command.Result {
	clone := *result
	clone.Value = bytes.Clone(result.Value)
	return clone
}

// submit returns a handle for abort, or 0 if the operation was refused at once.
func (r *Router) submit(shard quorum.ShardID, request *command.Command, deadline time.Time, canRelay bool, callback Callback) attemptID {
	maxValueBytes := command.MaxValueBytes
	if shard == 0 {
		maxValueBytes = command.MaxSystemValueBytes
	}
	refuse := func(status command.Status, message string) attemptID {
		result := r.classifyFailure(getRequestID(request), false, status, message)
		callback(&result)
		return 0
	}
	if err := request.Validate(maxValueBytes); err != nil {
		return refuse(command.StatusInvalid, err.Error())
	}
	clusterMap := r.GetMap()
	if clusterMap == nil || shard == unknownShard {
		return refuse(command.StatusUnavailable, noMapMessage)
	}
	if int(shard) >= len(clusterMap.Shards) {
		return refuse(command.StatusInvalid, fmt.Sprintf("shard is %d; expected 0 to %d", shard, len(clusterMap.Shards)-1))
	}
	weight := 1 + int64(len(request.Key)+len(request.Value))>>10
	if !r.admit(weight) {
		return refuse(command.StatusExhausted, fmt.Sprintf("the client has reached its limit of %d operations in flight", r.config.MaxInFlight))
	}
	now, timeout := r.now(), r.config.Timeout
	if !deadline.IsZero() {
		timeout = min(time.Until(deadline), 24*time.Hour)
	}

	p := &r.partitions[shard%partitionCount]
	p.mutex.Lock()
	if p.isClosed {
		p.mutex.Unlock()
		r.inFlight.Add(-weight)
		return refuse(command.StatusUnavailable, closedMessage)
	}
	shardRoute := p.getRoute(clusterMap, shard)
	if conn := shardRoute.leader.conn.Load(); conn != nil && !conn.admitRequest(now) {
		p.mutex.Unlock()
		r.inFlight.Add(-weight)
		return refuse(command.StatusExhausted, wire.OverloadMessage)
	}
	op := p.allocateOperation()
	op.body = request.AppendTo(op.body)
	op.route, op.callback, op.weight = shardRoute, callback, weight
	op.isRead, op.canRelay = request.Kind.IsRead(), canRelay
	// Ending early lets the caller see the classified error, not its own timeout.
	op.startedAt, op.deadline = now, now+timeout-min(timeout/20, 25*time.Millisecond)
	if op.isRead {
		p.hedgeCredit = min(p.hedgeCredit+1, maxHedgeCredit)
	}
	handle := p.buildAttemptID(op, 0)
	p.advance(op, now)
	p.unlockAndComplete()
	return handle
}

// abort ends the operation of handle, unless it has already ended.
func (r *Router) abort(handle attemptID, reason string) {
	p := &r.partitions[handle.getPartition()]
	p.mutex.Lock()
	if op := p.findOperation(handle); op != nil {
		p.expire(op, reason)
	}
	p.unlockAndComplete()
}
