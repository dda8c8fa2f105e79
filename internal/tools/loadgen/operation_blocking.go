package loadgen

import (
	"context"
	"errors"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// The operations in this file use blocking client calls, each on its own goroutine.

func (o *operation) newContext(extension time.Duration) (context.Context, context.CancelFunc) {
	return context.WithDeadline(o.generator.ctx, o.generator.ledger.origin.Add(o.getDeadline()+extension))
}

// runUpdate cannot resend a request, so it extends the deadline until the client has resolved the outcome.
func (o *operation) runUpdate() {
	g := o.generator
	ctx, cancel := o.newContext(resolveTimeout)
	defer cancel()
	isUnknown, err := o.store.(Updater).Update(ctx, g.config.HotKey, func(value []byte) ([]byte, error) {
		balance, isOwned := g.config.parseValue(g.config.KeyCount, value)
		if !isOwned {
			return nil, errors.New("the hot key does not contain a decimal balance")
		}
		return g.config.appendValue(nil, g.config.KeyCount, balance+1), nil
	})
	if isUnknown {
		o.noteUnresolved()
	}
	if err != nil {
		o.finish(failureUpdate)
		return
	}
	g.ledger.keys[o.call.index].offset.Add(1)
	o.finish("")
}

func (o *operation) runBatchGet() {
	g := o.generator
	calls, keys := make([]invocation, g.config.BatchSize), make([]string, g.config.BatchSize)
	for position := range calls {
		calls[position] = g.ledger.beginInvocation(o.drawAccount(g.readRanks), o.call.time)
		keys[position] = g.config.formatKey(calls[position].index)
	}
	ctx, cancel := o.newContext(0)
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
	ctx, cancel := o.newContext(0)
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
