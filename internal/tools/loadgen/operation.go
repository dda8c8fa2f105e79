package loadgen

import (
	"math"
	"math/rand/v2"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// Causes of failure, apart from the names of error statuses.
const (
	failureTimeout = "timeout"
	// FailureConflictTimeout is a compare-and-set that was answered promptly and lost every race until its timeout.
	FailureConflictTimeout = "conflict_timeout"
	// FailureOverflow is an operation that was never sent, because the generator was late or had too many in flight.
	FailureOverflow    = "generator_overflow"
	failureWrongAnswer = "wrong_answer"
	failureBatchRead   = "batch_read_error"
	failureUpdate      = "update_error"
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
	// The state of random is inline, which saves two cache misses per operation.
	source   rand.PCG
	random   rand.Rand
	callback func(*command.Result)

	isHot, isClosedLoop bool
	// sequence selects the hot key's client.
	sequence int
	// store is accountStore, unless the operation is on the hot key.
	store, accountStore Store
	class               latencyClass
	intended, started   time.Duration
	// longestStep is the longest delay of the start or of a finished request.
	longestStep time.Duration
	call        invocation
	request     command.Command
	// delta is 0 for a read; balance is the value of the Put in flight.
	delta, balance        int64
	isUnknown, isRecorded bool
	// retryCount counts conflicts and resends.
	retryCount int
	scanCursor string
	payment    payment
}

func newOperation(g *generator) *operation {
	o := &operation{generator: g}
	o.source.Seed(rand.Uint64(), rand.Uint64())
	o.random = *rand.New(&o.source)
	o.callback = o.handleResult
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
	o.request.Flags, o.payment = 0, payment{}
	switch {
	case o.isHot:
		o.store, o.class, o.delta = config.HotStores[o.sequence%len(config.HotStores)], classHot, 1
		index, isAdd = config.KeyCount, config.HotOperation == HotAdd
		if config.HotOperation == HotGet {
			o.delta = 0
		}
	case isWrite && config.Workload == Payments:
		o.store, o.class = o.accountStore, classWrite
		index = o.drawPayment(now)
	case isWrite:
		o.store, o.class, o.delta = o.accountStore, classWrite, (1+o.random.Int64N(maxAccountDelta))*(2*o.random.Int64N(2)-1)
		index, isAdd = o.drawAccount(g.writeRanks), config.ValueSize == 0 && o.random.IntN(100) < config.AddPercent
	default:
		o.store, o.class, o.delta = o.accountStore, classRead, 0
		index = o.drawAccount(g.readRanks)
	}
	o.call = g.ledger.beginInvocation(index, now)
	o.request.Key = config.appendKey(o.request.Key[:0], index)
	switch {
	case now >= o.getDeadline() || g.inFlight.Load() > maxInFlight:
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
		o.request.Delta, o.request.MinBalance, o.request.MaxBalance = o.delta, minBalance, maxBalance
		if o.isHot {
			o.request.MinBalance, o.request.MaxBalance = math.MinInt64, command.NoMaxBalance
		}
		o.submit(command.Add)
	default:
		o.submit(command.Get)
	}
}

func (o *operation) getDeadline() time.Duration { return o.intended + o.generator.config.Timeout }

func (o *operation) submit(kind command.Kind) {
	if kind == command.Get && o.class == classWrite && o.generator.config.UsesTurns {
		kind, o.request.TurnStep = command.Turn, command.TurnTry
	}
	o.request.Kind = kind
	if !kind.IsRead() && !kind.NamesEarlierWrite() {
		o.request.RequestID = command.NewRequestID()
	}
	o.store.Submit(&o.request, o.generator.ledger.origin.Add(o.getDeadline()), o.callback)
}

func (o *operation) handleResult(result *command.Result) {
	ledger, kind := o.generator.ledger, o.request.Kind
	switch {
	case !result.Status.IsDefinite():
		o.generator.abortIfDenied(result)
		o.handleError(result.Status)
	case kind == command.Turn && result.Status == command.StatusRejected:
		o.request.TurnStep = command.TurnWait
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
		o.request.ExpectedVersion, o.request.ExpectedDigest = result.Version, command.ValueDigest{}
		o.putBalance(balance + o.delta)
	}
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
		o.record(now, failureTimeout)
		o.store = g.config.BulkStore
	}
	g.hasErrors.Store(true)
	time.AfterFunc(retryDelay+o.drawBackoff(), func() { o.store.Submit(&o.request, time.Now().Add(attemptTimeout), o.callback) })
}

func (o *operation) noteUnresolved() {
	o.generator.unresolvedCount.Add(1)
	o.generator.ledger.unresolvedIndexes.Store(o.call.index, nil)
	if o.payment.amount != 0 {
		o.generator.ledger.unresolvedIndexes.Store(o.payment.destination.index, nil)
	}
}

// isStarvedByConflicts reports that the timeout was used up by requests of at most a tenth of it each,
// which only conflicts can cause. The deadline cuts the last one short, with a status that depends on the store.
func (o *operation) isStarvedByConflicts(now time.Duration) bool {
	longestStep := max(o.longestStep, now-o.call.time)
	return o.payment.amount == 0 && longestStep <= o.generator.config.Timeout/10 && now+longestStep >= o.getDeadline()
}

// record counts the operation once. A failure enters the histogram at no less
// than the timeout, so that quick refusals cannot improve a percentile.
func (o *operation) record(now time.Duration, failure string) {
	if o.isRecorded {
		return
	}
	o.isRecorded = true
	g, latency := o.generator, now-o.intended
	if failure == "" && latency > g.config.Timeout {
		failure = failureTimeout
	}
	if failure != "" {
		if !g.hasErrors.Load() { // a store for each refusal would contend for the cache line
			g.hasErrors.Store(true)
		}
		latency = max(latency, g.config.Timeout)
		if failure != failureWrongAnswer && o.isStarvedByConflicts(now) {
			failure = FailureConflictTimeout
		}
	}
	if g.config.OnOutcome != nil {
		outcome := Outcome{o.started - g.recorder.start, now - g.recorder.start, failure, o.class != classRead, -1}
		if o.isHot {
			outcome.HotClientIndex = o.sequence % len(g.config.HotStores)
		}
		g.config.OnOutcome(outcome)
		return
	}
	g.recorder.record(sample{o.class, o.intended, now, latency, failure})
	if o.isHot && failure == "" && o.intended >= g.recorder.start {
		g.hotSuccessCounts[o.sequence%len(g.hotSuccessCounts)].Add(1)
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
	g.operations.Put(o)
	g.inFlight.Add(-1)
}
