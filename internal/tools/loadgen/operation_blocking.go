package loadgen

import (
	"context"
	"errors"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
)

// The operations in this file use blocking client calls, each on its own goroutine.

func (o *operation) newContext() (context.Context, context.CancelFunc) {
	return context.WithDeadline(o.generator.ctx, o.generator.ledger.origin.Add(o.getDeadline()))
}

func (o *operation) runUpdate() {
	g := o.generator
	ctx, cancel := o.newContext()
	defer cancel()
	err := o.store.(Updater).Update(ctx, g.config.HotKey, func(value []byte) ([]byte, error) {
		balance, isOwned := g.config.parseValue(g.config.KeyCount, value)
		if !isOwned {
			return nil, errors.New("the hot key does not contain a decimal balance")
		}
		return g.config.appendValue(nil, g.config.KeyCount, balance+1), nil
	})
	failure, isClientError := errors.AsType[*client.Error](err)
	switch {
	case err == nil:
		g.ledger.keys[o.call.index].offset.Add(1)
		o.finish("")
	case errors.Is(err, client.ErrResourceExhausted):
		o.finish(command.StatusExhausted.String())
	case isClientError && errors.Is(err, client.ErrUnknown):
		o.record(g.ledger.getTime(), failureUpdate)
		o.resolveUpdate(failure.Request)
		o.finish(failureUpdate)
	default:
		o.finish(failureUpdate)
	}
}

// resolveUpdate adds an update to the ledger if write, whose outcome is unknown, was applied.
func (o *operation) resolveUpdate(write client.Write) {
	g := o.generator
	g.resentCount.Add(1)
	if g.config.DefersResends {
		_ = g.sleepUntil(g.recorder.end) // the loop below ends with g.ctx too
	}
	ctx, cancel := context.WithTimeout(g.ctx, resolveTimeout)
	defer cancel()
	for timeutil.Sleep(ctx, retryDelay+o.drawBackoff()) {
		resolved, err := o.store.(Updater).Resolve(ctx, write)
		if err != nil {
			continue
		}
		switch resolved.Outcome {
		case client.OutcomeApplied:
			g.ledger.keys[o.call.index].offset.Add(1)
			return
		case client.OutcomeRejected, client.OutcomeCanceled:
			return
		}
	}
	o.noteUnresolved()
}

func (o *operation) runBatchGet() {
	g := o.generator
	calls, keys := make([]invocation, g.config.BatchSize), make([]string, g.config.BatchSize)
	for position := range calls {
		calls[position] = g.ledger.beginInvocation(o.drawAccount(g.readRanks), o.call.time)
		keys[position] = g.config.formatKey(calls[position].index)
	}
	ctx, cancel := o.newContext()
	defer cancel()
	results, err := o.store.(BatchReader).BatchGet(ctx, keys)
	if err != nil || len(results) != len(calls) {
		o.finish(failureBatchRead)
		return
	}
	failure := ""
	for position, call := range calls {
		if _, isValid := g.ledger.checkRead(call, &results[position]); !isValid {
			failure = failureWrongAnswer
		}
	}
	o.finish(failure)
}

// runScan reads the next page of this operation's own pass over the accounts.
// The keys of a page are not known beforehand, so only histories detect a stale entry.
func (o *operation) runScan() {
	g := o.generator
	ctx, cancel := o.newContext()
	defer cancel()
	entries, nextCursor, err := o.store.(BatchReader).Scan(ctx, g.config.KeyPrefix, o.scanCursor, g.config.BatchSize)
	if err != nil {
		o.finish(failureBatchRead)
		return
	}
	o.scanCursor = nextCursor
	failure := ""
	for _, entry := range entries {
		index, found := g.config.findAccount(string(entry.Key))
		if !found || g.ledger.excluded[index] {
			continue
		}
		result := command.Result{Version: entry.Version, Value: entry.Value}
		if _, isValid := g.ledger.checkRead(invocation{index: index, time: o.call.time}, &result); !isValid {
			failure = failureWrongAnswer
		}
	}
	o.finish(failure)
}
