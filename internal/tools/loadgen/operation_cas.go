package loadgen

// The steps of a compare-and-set after its first read.

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// handleConflict backs off from the second conflict on. Immediate retries slow each other,
// so that a key with a backlog would never catch up. Turns already order their callers.
func (o *operation) handleConflict() {
	g := o.generator
	g.conflictCount.Add(1)
	o.isUnknown = false
	backoff := o.drawBackoff()
	if o.retryCount == 1 || g.config.UsesTurns && o.class == classWrite {
		o.continueWith(command.Get)
		return
	}
	now := g.ledger.getTime()
	o.longestStep = max(o.longestStep, now-o.call.time)
	time.AfterFunc(min(backoff, o.getDeadline()-now), func() {
		o.call.time = g.ledger.getTime() // the backoff is no step
		o.continueWith(command.Get)
	})
}

// handleBase accepts a stale value, which only makes the Put fail.
func (o *operation) handleBase(result *command.Result) {
	balance, isOwned := o.generator.config.parseValue(o.call.index, result.Value)
	if !isOwned {
		o.continueWith(command.Get) // a replica that lags may lack the key
		return
	}
	o.request.SetBase(result.Value, true)
	o.putBalance(balance + o.delta)
}

func (o *operation) putBalance(balance int64) {
	o.balance, o.request.Value = balance, o.generator.config.appendValue(o.request.Value[:0], o.call.index, balance)
	o.continueWith(command.Put)
}

// continueWith starts the next request of a compare-and-set, unless the timeout has elapsed.
func (o *operation) continueWith(kind command.Kind) {
	now := o.generator.ledger.getTime()
	if now >= o.getDeadline() {
		o.finish(failureTimeout)
		return
	}
	o.longestStep = max(o.longestStep, now-o.call.time)
	o.call = o.generator.ledger.beginInvocation(o.call.index, now)
	o.submit(kind)
}
