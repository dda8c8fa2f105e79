package loadgen

import (
	"math"
	"math/rand/v2"
	"time"

	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/core/command"
)

// operation is one logical read or update: a pooled state machine driven by the store's callbacks.
//
// Invariants:
//   - It is recorded exactly once, and as a success only if it took effect within the timeout.
//   - A write whose outcome is unknown is resent unchanged until the outcome is
//     definite, even after the operation has been recorded as failed.
//   - The ledger receives a delta if and only if the store acknowledged it.
type operation struct {
	generator *generator
	pool      *operationPool
	// The state of random is inline, which saves two cache misses per operation.
	source   rand.PCG
	random   rand.Rand
	callback func(*command.Result)

	isHot, isClosedLoop bool
	// sequence selects the hot key's client.
	sequence int
	// store is that of pool, unless the operation is on the hot key.
	store             Store
	class             latencyClass
	intended, started time.Duration
	// longestStep is the longest delay of the start or of a finished request.
	longestStep time.Duration
	call        invocation
	request     command.Command
	// keyBuffer keeps a short key beside the request.
	keyBuffer [32]byte
	// delta is 0 for a read; balance is the value of the Put in flight.
	delta, balance        int64
	isUnknown, isRecorded bool
	// retryCount counts conflicts and resends.
	retryCount int
	scanCursor string
	payment    payment
}

func newOperation(g *generator, pool *operationPool) *operation {
	o := &operation{generator: g, pool: pool}
	o.source.Seed(rand.Uint64(), rand.Uint64())
	o.random = *rand.New(&o.source)
	o.callback = o.handleResult
	o.request.Key = o.keyBuffer[:0]
	return o
}

// begin draws the next operation of the workload and starts it.
func (o *operation) begin(intended, now time.Duration) {
	g, config := o.generator, o.generator.config
	o.intended, o.longestStep, o.isUnknown, o.isRecorded = intended, now-intended, false, false
	o.started, o.retryCount = now, 0
	var index int
	var isAdd bool
	isWrite := o.random.IntN(100) < config.WritePercent
	o.request.Flags = 0
	o.payment.amount = 0
	switch {
	case o.isHot:
		o.store, o.class, o.delta = config.HotStores[o.sequence%len(config.HotStores)], classHot, 1
		index, isAdd = config.KeyCount, config.HotOperation == HotAdd
		if config.HotOperation == HotGet {
			o.delta = 0
		}
	case isWrite && config.Workload == Payments:
		o.store, o.class = o.pool.store, classWrite
		index = o.drawPayment(now)
	case isWrite:
		o.store, o.class, o.delta = o.pool.store, classWrite, (1+o.random.Int64N(maxAccountDelta))*(2*o.random.Int64N(2)-1)
		index, isAdd = o.drawAccount(g.writeRanks), config.ValueSize == 0 && o.random.IntN(100) < config.AddPercent
	default:
		o.store, o.class, o.delta = o.pool.store, classRead, 0
		index = o.drawAccount(g.readRanks)
	}
	o.call = g.ledger.beginInvocation(index, now)
	o.request.Key = config.appendKey(o.request.Key[:0], index)
	switch {
	case now >= o.getDeadline() || o.isPoolFull():
		o.finish(FailureOverflow)
	case o.isHot && config.HotOperation == HotUpdate:
		go o.runUpdate()
	case o.class == classRead && config.Workload == BatchGet:
		go o.runBatchGet()
	case o.class == classRead && config.Workload == Scan:
		go o.runScan()
	case o.payment.amount != 0:
		o.submit(command.Transfer)
	case isAdd:
		o.request.Add.Delta, o.request.Add.MinBalance, o.request.Add.MaxBalance = o.delta, minBalance, maxBalance
		if o.isHot {
			o.request.Add.MinBalance, o.request.Add.MaxBalance = math.MinInt64, command.NoMaxBalance
		}
		o.submit(command.Add)
	default:
		o.submit(command.Get)
	}
}

func (o *operation) getDeadline() time.Duration { return o.intended + o.generator.config.Timeout }

func (o *operation) submit(kind command.Kind) {
	if kind == command.Get && o.class == classWrite && o.generator.config.UsesTurns {
		kind, o.request.Turn.Step = command.Turn, command.TurnTry
	}
	o.request.Kind = kind
	if kind.IsRead() {
		o.request.Flags = 0
	}
	if !kind.IsRead() && !kind.NamesEarlierWrite() {
		o.setIdentity()
	}
	o.store.Submit(&o.request, o.generator.ledger.origin.Add(o.getDeadline()), o.callback)
}

// setIdentity makes the request a new write.
func (o *operation) setIdentity() {
	config := o.generator.config
	o.request.RequestID = command.NewRequestID()
	if !config.UsesIdempotencyKeys {
		return
	}
	o.request.Flags = command.FlagIdempotencyKey
	if versioned, ok := config.BulkStore.(versionedStore); !ok || versioned.acceptsFirstSend() {
		o.request.FirstSentMs = o.request.RequestID.UnixMilli()
	}
}

func (o *operation) handleResult(result *command.Result) {
	prefetch.Value(o)
	ledger, kind := o.generator.ledger, o.request.Kind
	outcomeLog := o.generator.config.OutcomeLog
	if outcomeLog != nil && o.request.HasIdempotencyKey() && result.Status.IsDefinite() {
		outcomeLog.recordOutcome(&o.request, result)
	}
	switch {
	case !result.Status.IsDefinite():
		o.generator.abortIfDenied(result)
		o.handleError(result.Status)
	case kind == command.Turn && result.Status == command.StatusRejected:
		o.request.Turn.Step = command.TurnWait
		o.continueWith(command.Turn)
	case kind == command.Turn:
		o.handleBase(result)
	case kind == command.Get:
		o.handleRead(result)
	case o.payment.amount != 0:
		o.handlePayment(result)
	case result.Status == command.StatusOK:
		if kind == command.Add {
			o.balance = result.Balance
		}
		ledger.recordWrite(o.call, result.Version, o.balance, o.delta)
		o.finish("")
	case kind == command.Add:
		o.finish(result.Status.String())
	default:
		o.handleConflict()
	}
}

// drawBackoff returns a random delay below a limit that doubles with each call, from 1 ms to about 1 s.
func (o *operation) drawBackoff() time.Duration {
	limit := time.Millisecond << min(o.retryCount, 10)
	o.retryCount++
	return time.Duration(o.random.Int64N(int64(limit)))
}

func (o *operation) handleRead(result *command.Result) {
	balance, isValid := o.generator.ledger.checkRead(o.call, result)
	switch {
	case !isValid:
		o.finish(failureWrongAnswer)
	case o.delta == 0:
		o.finish("")
	default:
		o.request.Condition.ExpectedVersion, o.request.Condition.ExpectedDigest = result.Version, command.ValueDigest{}
		o.putBalance(balance + o.delta)
	}
}

func (o *operation) handleError(status command.Status) {
	g := o.generator
	if !o.isUnknown {
		// An open hold must be closed whatever the error, or its amount would be missing from the final balances.
		isRefused := status != command.StatusUnknown && status != command.StatusExpired && !o.request.Kind.NamesEarlierWrite()
		if isRefused || o.request.Kind.IsRead() {
			o.finish(status.String())
			return
		}
		o.isUnknown = true
		g.resentCount.Add(1)
	}
	now := g.ledger.getTime()
	if !isRetriable(status) || now > o.getDeadline()+resolveTimeout || g.ctx.Err() != nil {
		o.noteUnresolved()
		o.finish(command.StatusUnknown.String())
		return
	}
	if now >= o.getDeadline() {
		// What remains is only for the verification, and must not keep a slower interface overloaded.
		isDeferred := g.config.DefersResends && !o.isRecorded
		o.record(now, failureTimeout)
		o.store = g.config.BulkStore
		if isDeferred {
			g.deferred.appendOperation(o)
			return
		}
	}
	g.hasErrors.Store(true)
	time.AfterFunc(retryDelay+o.drawBackoff(), o.resend)
}

func (o *operation) resend() {
	o.store.Submit(&o.request, time.Now().Add(attemptTimeout), o.callback)
}

func (o *operation) noteUnresolved() {
	o.generator.unresolvedCount.Add(1)
	o.generator.ledger.unresolvedIndexes.Store(o.call.index, nil)
	if o.payment.amount != 0 {
		for _, payee := range o.payment.payees {
			o.generator.ledger.unresolvedIndexes.Store(payee.index, nil)
		}
	}
}

// finish ends the operation; failure is its cause, or empty for a success.
func (o *operation) finish(failure string) {
	now := o.generator.ledger.getTime()
	o.record(now, failure)
	if o.isClosedLoop && failure != "" {
		// A store that refuses synchronously would otherwise recurse without bound.
		time.AfterFunc(time.Millisecond, func() { o.restartOrRelease(o.generator.ledger.getTime()) })
		return
	}
	o.restartOrRelease(now)
}

func (o *operation) restartOrRelease(now time.Duration) {
	g := o.generator
	if o.isClosedLoop && now < g.recorder.end && g.ctx.Err() == nil {
		o.begin(now, now)
		return
	}
	o.release()
}
