package router

import (
	"bytes"
	"context"
	"errors"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/router/core"
)

// Callback receives the final result of an operation, on one of the router's goroutines or inside Submit.
type Callback = core.Callback

// Submit starts request on shard and returns without blocking or retaining
// request. A zero deadline means Config.Timeout from now. A write needs a
// RequestID, and the router needs a map: see LoadMap.
func (r *Router) Submit(shard quorum.ShardID, request *command.Command, deadline time.Time, callback Callback) {
	r.SubmitAs(0, shard, request, deadline, callback)
}

// SubmitAs is Submit for one of several callers.
func (r *Router) SubmitAs(caller CallerID, shard quorum.ShardID, request *command.Command, deadline time.Time, callback Callback) {
	r.submit(shard, request, deadline, core.Options{Caller: caller, CanRelay: true}, callback)
}

// SubmitCredit is Submit with the default timeout. For isOverdue, see core.Options.
func (r *Router) SubmitCredit(shard quorum.ShardID, credit *command.Command, isOverdue bool, callback Callback) {
	r.submit(shard, credit, time.Time{}, core.Options{CanRelay: true, IsOverdue: isOverdue}, callback)
}

// GetRoundTrip returns the estimate for the node of the presumed leader of shard, or 0 without a connection.
func (r *Router) GetRoundTrip(shard quorum.ShardID) time.Duration { return r.core.GetRoundTrip(shard) }

// SubmitOrDefer is SubmitAs. But if canDefer is set and the shard's queue is full, it returns false and never calls callback.
func (r *Router) SubmitOrDefer(caller CallerID, shard quorum.ShardID, request *command.Command, deadline time.Time, canDefer bool, callback Callback) bool {
	return r.submit(shard, request, deadline, core.Options{Caller: caller, CanRelay: true, CanDefer: canDefer}, callback) != core.DeferredHandle
}

// SubmitRelayed is SubmitAs for a request that arrived with wire.FlagRelay. It is
// never relayed again, so relays cannot form a loop.
func (r *Router) SubmitRelayed(caller CallerID, shard quorum.ShardID, request *command.Command, deadline time.Time, callback Callback) {
	r.submit(shard, request, deadline, core.Options{Caller: caller}, callback)
}

// RefuseRequest returns the result of a request that its caller does not submit: status, or unknown if an earlier call of it may take effect.
func (r *Router) RefuseRequest(request *command.Command, status command.Status, refusal command.Refusal, message string) command.Result {
	return r.core.Refuse(request, status, refusal, message)
}

// HasUnknownWrite is false if RefuseRequest would return its status for every write of key.
func (r *Router) HasUnknownWrite(key []byte) bool {
	return r.core.HasUnknownWrite(command.HashKey(key))
}

// FindShard returns the shard that owns key. Without a map it returns a shard
// on which operations fail as unavailable.
func (r *Router) FindShard(key []byte) quorum.ShardID {
	clusterMap := r.GetMap()
	if clusterMap == nil {
		return core.UnknownShard
	}
	return clusterMap.FindShard(command.HashKey(key))
}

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
	return r.do(ctx, shard, request, core.Options{CanRelay: true})
}

func (r *Router) do(ctx context.Context, shard quorum.ShardID, request *command.Command, options core.Options) (command.Result, error) {
	var result command.Result
	if ctx.Err() != nil {
		result = r.core.Refuse(request, command.StatusUnavailable, command.RefusalTimeout, ctx.Err().Error())
	} else {
		done := make(chan struct{})
		deadline, _ := ctx.Deadline()
		options.Caller = GetCaller(ctx)
		handle := r.submit(shard, request, deadline, options, func(final *command.Result) {
			result = cloneResult(final)
			close(done)
		})
		select {
		case <-done:
		case <-ctx.Done():
			r.core.Abort(handle, ctx.Err().Error())
			<-done
		}
	}
	if !result.Status.IsDefinite() {
		return result, &Error{Status: result.Status, Refusal: result.Refusal, Message: result.Message, RequestID: request.GetResolvableID(), Cause: ctx.Err()}
	}
	return result, nil
}

func cloneResult(result *command.Result) command.Result {
	clone := *result
	clone.Value = bytes.Clone(result.Value)
	return clone
}

func (r *Router) submit(shard quorum.ShardID, request *command.Command, deadline time.Time, options core.Options, callback Callback) core.Handle {
	options.Timeout = r.config.Timeout
	if !deadline.IsZero() {
		options.Timeout = time.Until(deadline)
	}
	return r.core.Submit(shard, request, options, r.now(), callback)
}
