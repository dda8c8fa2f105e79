package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/nodedeadline"
)

// pollInterval is the period at which operator commands check the engine for their effect.
const pollInterval = 2 * time.Millisecond

// queryLoop runs query on the event loop and returns its result. If ctx ends first, query may still run.
func queryLoop[T any](ctx context.Context, n *Node, query func(*engine.Engine) (T, error)) (T, error) {
	var value, zero T
	done := make(chan error, 1)
	n.inbox.pushCall(func(e *engine.Engine) {
		var err error
		value, err = query(e)
		done <- err
	})
	select {
	case err := <-done:
		return value, err
	case <-n.loop.stopped:
		return zero, ErrClosed
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

func (n *Node) runOnLoop(ctx context.Context, call func(*engine.Engine)) error {
	_, err := queryLoop(ctx, n, func(e *engine.Engine) (struct{}, error) {
		call(e)
		return struct{}{}, nil
	})
	return err
}

// runBeforeDeadline is runOnLoop for an operator's declaration. It does not run call once ctx has ended.
func (n *Node) runBeforeDeadline(ctx context.Context, call func(*engine.Engine)) error {
	_, err := queryLoop(ctx, n, func(e *engine.Engine) (struct{}, error) {
		if err := nodedeadline.CheckDeadline(ctx); err != nil {
			return struct{}{}, err
		}
		call(e)
		return struct{}{}, nil
	})
	return err
}

// waitUntil polls isDone on the event loop until it returns true or an error.
func (n *Node) waitUntil(ctx context.Context, isDone func(*engine.Engine) (bool, error)) error {
	for {
		if done, err := queryLoop(ctx, n, isDone); done || err != nil {
			return err
		}
		if !timeutil.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}

// NewRequestID returns an ID with the cluster's time, which a leader admits even if this node's clock is wrong.
func (n *Node) NewRequestID(ctx context.Context) (command.RequestID, error) {
	return queryLoop(ctx, n, func(e *engine.Engine) (command.RequestID, error) {
		return e.BuildRequestID(rand.Uint64(), rand.Uint64()), nil
	})
}

// ReadTimeBounds returns the present time by the clocks of the nodes that answer.
func (n *Node) ReadTimeBounds(ctx context.Context) (engine.TimeBounds, error) {
	return queryLoop(ctx, n, func(e *engine.Engine) (engine.TimeBounds, error) { return e.ReadTimeBounds(), nil })
}

// ErrNoPeerClock is an error of WaitForTimeBounds.
var ErrNoPeerClock = errors.New("this node has no reading of another node's clock")

// WaitForTimeBounds is ReadTimeBounds for a time that is stored. It waits until another node's clock answers.
func (n *Node) WaitForTimeBounds(ctx context.Context) (engine.TimeBounds, error) {
	for {
		bounds, err := n.ReadTimeBounds(ctx)
		if bounds.HasPeerClock {
			return bounds, nil
		}
		if err != nil || !timeutil.Sleep(ctx, pollInterval) {
			return bounds, ErrNoPeerClock
		}
	}
}

// GetStatus returns the state of the engine. It visits every shard, and a readiness check needs no
// credential, so an iteration of the event loop serves only one call.
func (n *Node) GetStatus(ctx context.Context) (engine.Status, error) {
	if err := n.statusLimit.Acquire(ctx, 1); err != nil {
		return engine.Status{}, err
	}
	defer n.statusLimit.Release(1)
	// An abandoned call would still run, outside the limit.
	return queryLoop(context.WithoutCancel(ctx), n, func(e *engine.Engine) (engine.Status, error) {
		n.noteWitnessedRollback(e)
		return e.GetStatus(), nil
	})
}

// GetShardStatus returns the state of the local replica, or engine.ErrNoReplica.
func (n *Node) GetShardStatus(ctx context.Context, shard quorum.ShardID) (engine.ShardStatus, error) {
	return queryLoop(ctx, n, func(e *engine.Engine) (engine.ShardStatus, error) {
		status, found := e.GetShardStatus(shard)
		if !found {
			return status, engine.ErrNoReplica
		}
		return status, nil
	})
}

// FindSupersedingSettings is that of the engine. The result's Revision is 0 if there are none.
func (n *Node) FindSupersedingSettings(ctx context.Context) (command.Settings, error) {
	return queryLoop(ctx, n, func(e *engine.Engine) (command.Settings, error) {
		settings, _ := e.FindSupersedingSettings()
		return settings, nil
	})
}

// Reweight changes the votes of a shard that this node leads, and waits until the change
// is committed. It returns the errors of engine.Reweight, ErrBusy included.
func (n *Node) Reweight(ctx context.Context, shard quorum.ShardID, members []quorum.Member) error {
	proposed, err := queryLoop(ctx, n, func(e *engine.Engine) (engine.ShardStatus, error) {
		_, err := e.Reweight(shard, members)
		status, _ := e.GetShardStatus(shard)
		return status, err
	})
	if err != nil {
		return err
	}
	epoch := proposed.Table.Epoch
	err = n.waitUntil(ctx, func(e *engine.Engine) (bool, error) {
		status, found := e.GetShardStatus(shard)
		switch {
		case !found:
			return false, engine.ErrNoReplica
		case status.Term == proposed.Term && status.Table.Epoch > epoch:
			// Only a committed change lets its leader begin another. A later leader may have discarded it and reused its epoch.
			return true, nil
		case status.Table.Epoch != epoch || !status.Manual || !slices.Equal(status.Table.Members, members):
			return false, engine.ErrNotLeader
		}
		return !status.Changing, nil
	})
	if err != nil {
		return fmt.Errorf("wait for epoch %d of shard %d to commit: %w", epoch, shard, err)
	}
	return nil
}

// OpenView returns the applied state of the local replica. The caller releases view.
func (n *Node) OpenView(ctx context.Context, shard quorum.ShardID) (appliedIndex uint64, view *kv.View, err error) {
	return n.queryView(ctx, func(e *engine.Engine) (uint64, *kv.View, error) { return e.OpenView(shard) })
}

// OpenSavepoint returns the local replica's part of snapshot number, which the caller releases, or nil if it has none.
func (n *Node) OpenSavepoint(ctx context.Context, shard quorum.ShardID, number uint64) (index uint64, view *kv.View, err error) {
	return n.queryView(ctx, func(e *engine.Engine) (uint64, *kv.View, error) {
		index, view := e.OpenSavepoint(shard, number)
		return index, view, nil
	})
}

// BuildRecordOptions returns the present time for the holds of view.
func (n *Node) BuildRecordOptions(ctx context.Context, view *kv.View) (payment.RecordOptions, error) {
	logged := view.Payments.GetClock()
	return queryLoop(ctx, n, func(e *engine.Engine) (payment.RecordOptions, error) { return e.BuildRecordOptions(logged), nil })
}

func (n *Node) queryView(ctx context.Context, query func(*engine.Engine) (uint64, *kv.View, error)) (index uint64, view *kv.View, err error) {
	// An abandoned call would leave a view that nobody releases.
	view, err = queryLoop(context.WithoutCancel(ctx), n, func(e *engine.Engine) (opened *kv.View, err error) {
		index, opened, err = query(e)
		return opened, err
	})
	return index, view, err
}

// HandOverLeadership begins a graceful shutdown and waits until the node leads no shard that a peer could take over.
func (n *Node) HandOverLeadership(ctx context.Context) error {
	if err := n.runOnLoop(ctx, func(e *engine.Engine) { e.BeginShutdown() }); err != nil {
		return err
	}
	return n.waitUntil(ctx, func(e *engine.Engine) (bool, error) { return e.IsHandoverDone(), nil })
}

// RecordShutdown ends a graceful shutdown. It halts the replicas whose shards would wait for dead voters after a reboot, and flushes their shutdown records.
func (n *Node) RecordShutdown(ctx context.Context) error {
	recordCount, err := queryLoop(ctx, n, func(e *engine.Engine) (int, error) { return e.RecordShutdown(), nil })
	if err != nil || recordCount == 0 {
		return err
	}
	n.logger.Info("writing shutdown records, since other voters are down", "shards", recordCount)
	return n.waitUntil(ctx, func(e *engine.Engine) (bool, error) { return e.IsShutdownFlushed(), nil })
}
