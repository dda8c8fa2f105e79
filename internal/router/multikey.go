package router

// A BatchGet reads its keys in rounds. Under overload it is refused by the batchQueue, or as one read would be, at its first key.
// Later refusals are retried until the deadline, because failing then would waste the other reads.
// Each round starts its first read outside the batchWindow, so an active call never waits for another, and
// Config.MaxInFlight also bounds those calls.

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router/core"
)

// MaxBatchKeys bounds the keys of one BatchGet call.
const MaxBatchKeys = 10000

const (
	// maxChunkBytes bounds the expected size of one round's results.
	maxChunkBytes = 4 << 20
	// Each round waits for its slowest shard, so ten equal ones can exceed the timeout on a loaded cluster.
	roundGrowthFactor = 4
)

// ErrNotReserved reports that BatchLimits.ReserveBytes refused a value.
var ErrNotReserved = errors.New("a value exceeds the caller's memory limit")

// BatchLimits bound the memory of one BatchGetWithin.
type BatchLimits struct {
	// ReserveBytes accepts the size of a value before it is copied. It is called concurrently and must not block.
	ReserveBytes func(sizeBytes int) bool
	// FirstRoundKeys bounds the reads that are wasted if ReserveBytes refuses early. Later rounds grow by roundGrowthFactor.
	FirstRoundKeys int
}

// BatchGet returns one result per key, with status OK or NotFound. It fails
// with an *Error if any read fails.
func (r *Router) BatchGet(ctx context.Context, keys []string) ([]command.Result, error) {
	return r.BatchGetWithin(ctx, keys, BatchLimits{ReserveBytes: func(int) bool { return true }, FirstRoundKeys: MaxBatchKeys})
}

// BatchGetWithin is BatchGet that can also fail with ErrNotReserved.
func (r *Router) BatchGetWithin(ctx context.Context, keys []string, limits BatchLimits) ([]command.Result, error) {
	if len(keys) > MaxBatchKeys {
		return nil, &Error{Status: command.StatusInvalid, Message: fmt.Sprintf("keys has %d entries; the limit is %d", len(keys), MaxBatchKeys)}
	}
	if len(keys) == 0 {
		return nil, nil
	}
	if _, err := r.LoadMap(ctx); err != nil {
		return nil, err
	}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.config.Timeout)
		defer cancel()
	}
	call := batchCall{router: r, limits: limits, keys: keys}
	if err := call.runRounds(ctx); err != nil {
		return nil, err
	}
	return call.results, nil
}

type batchCall struct {
	router *Router
	limits BatchLimits
	keys   []string
	// results is nil until the first round, so that a waiting call costs little.
	results []command.Result
	// unread has the indexes of the keys without a definite result.
	unread []int
	ticket *batchTicket
	// hasReadBlockedKey lets a call return a new ticket only once for a blocked or stopped key, which may have been answered since.
	hasReadBlockedKey bool
	// stall is nil unless the latest round has stalled.
	stall *batchStall
}

func (c *batchCall) countUnreadKeys() int {
	if c.results == nil {
		return len(c.keys)
	}
	return len(c.unread)
}

func (c *batchCall) runRounds(ctx context.Context) error {
	defer c.releaseTicket()
	queue := c.router.batchQueue
	var class *batchClass
	var activatedAt time.Time
	for c.countUnreadKeys() > 0 {
		if err := c.waitForTicket(ctx); err != nil {
			return err
		}
		if c.results == nil {
			class, activatedAt = c.ticket.class, time.Now()
			c.results, c.unread = make([]command.Result, len(c.keys)), make([]int, len(c.keys))
			for index := range c.keys {
				c.unread[index] = index
			}
		}
		if err := c.runRound(ctx); err != nil {
			if failure, _ := errors.AsType[*Error](err); c.ticket != nil && failure != nil && failure.Refusal == command.RefusalTimeout && !errors.Is(err, context.Canceled) {
				queue.adjustKeyLimit(-c.countTimedOutKeys())
			}
			return err
		}
		if c.ticket != nil {
			queue.resizeTicket(c.ticket, len(c.unread))
		}
	}
	if c.stall == nil {
		queue.recordDuration(class, time.Since(activatedAt))
	}
	queue.adjustKeyLimit(1 + len(c.keys)/limitIncreaseDivisor)
	return nil
}

// runRound reads some of the unread keys, and backs off if any was refused.
func (c *batchCall) runRound(ctx context.Context) error {
	isFirstRound := len(c.unread) == len(c.keys)
	startedCount, isReserved := c.readKeys(ctx, isFirstRound)
	if !isReserved {
		return ErrNotReserved
	}
	// The refused keys move to the end of the started ones, where unread then begins.
	answeredCount, valueBytes := startedCount, 0
	for position := startedCount - 1; position >= 0; position-- {
		switch index := c.unread[position]; {
		case c.results[index].Status.IsDefinite():
			valueBytes += len(c.results[index].Value)
		case c.results[index].Status == command.StatusExhausted:
			answeredCount--
			c.unread[answeredCount] = index
		default:
			return buildKeyError(ctx, index, &c.results[index])
		}
	}
	if c.unread = c.unread[answeredCount:]; answeredCount > 0 {
		c.router.batchWindow.updateEstimate(int64(valueBytes), answeredCount)
	}
	if answeredCount == startedCount {
		return nil
	}
	// A call that MaxInFlight refuses entirely must end, because nothing else would count it.
	isRefused := answeredCount == 0 && (isFirstRound || c.results[c.unread[0]].Refusal == command.RefusalClientLimit)
	if isRefused || !timeutil.Sleep(ctx, admission.TargetDelay) {
		return buildKeyError(ctx, c.unread[0], &c.results[c.unread[0]])
	}
	return nil
}

func buildKeyError(ctx context.Context, index int, result *command.Result) error {
	return &Error{Status: result.Status, Refusal: result.Refusal, Message: fmt.Sprintf("keys[%d]: %s", index, result.Message), Cause: ctx.Err()}
}

// readKeys sets the results of the first startedCount unread keys, and reports whether ReserveBytes accepted all.
func (c *batchCall) readKeys(ctx context.Context, isFirstRound bool) (startedCount int, isReserved bool) {
	r, window := c.router, c.router.batchWindow
	resultBytes := window.resultBytes.Load()
	maxKeys := c.limits.FirstRoundKeys + (roundGrowthFactor-1)*(len(c.keys)-len(c.unread))
	handles := make([]core.Handle, 0, min(len(c.unread), maxKeys, int(maxChunkBytes/resultBytes)))
	deadline, _ := ctx.Deadline()
	options, done := core.Options{Caller: GetCaller(ctx)}, make(chan struct{})
	var pendingCount atomic.Int64
	var isRefused atomic.Bool
	isAnswered := make([]atomic.Bool, cap(handles))
	finish := func() {
		if pendingCount.Add(-1) == 0 {
			close(done)
		}
	}
	pendingCount.Add(1)
	for position, index := range c.unread[:cap(handles)] {
		request := command.Command{Kind: command.Get, Key: []byte(c.keys[index])}
		shard, chargedBytes := r.FindShard(request.Key), resultBytes*int64(min(position, 1))
		if position > 0 && (isFirstRound && handles[0] == 0 || !window.hasShare(shard)) {
			break
		}
		window.addBytes(shard, chargedBytes)
		pendingCount.Add(1)
		handles = append(handles, r.submit(shard, &request, deadline, options, func(result *command.Result) {
			if window.addBytes(shard, -chargedBytes); c.limits.ReserveBytes(len(result.Value)) {
				c.results[index] = cloneResult(result)
			} else {
				isRefused.Store(true)
			}
			isAnswered[position].Store(true)
			finish()
		}))
	}
	finish()
	var detector stallDetector
	c.stall = nil
	for checks, startedAt := time.Tick(outageCheckInterval), time.Now(); ; {
		select {
		case <-checks:
			if c.ticket != nil && c.findStoppedKey() >= 0 {
				c.releaseTicket()
			}
			if c.ticket != nil && c.stall == nil && detector.detectStall(int(pendingCount.Load()), len(handles), len(c.keys)) {
				// Latency can explain a round without results, but not a few reads that are far behind the others.
				pendingKeys := c.listPendingKeys(isAnswered[:len(handles)])
				if isMostlyAnswered(len(pendingKeys), len(handles)) || r.areReadsOverdue(pendingKeys, time.Since(startedAt)) {
					c.stall = r.batchQueue.beginStall(c.ticket, pendingKeys, len(c.keys))
				}
			}
			continue
		case <-done:
		case <-ctx.Done():
			for _, handle := range handles {
				r.core.Abort(handle, ctx.Err().Error())
			}
			<-done
		}
		if c.stall != nil {
			r.batchQueue.endStall(c.stall)
		}
		return len(handles), !isRefused.Load()
	}
}
