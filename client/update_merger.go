package client

// One updateMerger goroutine runs per key with waiting Update calls.
//
//   - A call's change is in at most one unresolved write. Its function runs again
//     only after that write is known to be rejected or never to take effect.
//   - An unresolved write is resent under its request ID while any of its callers
//     waits. After that it is abandoned, which is safe because it is conditional
//     and its callers have been told ErrUnknown.
//   - A function's error is reported only when the batch commits, or when the
//     batch writes nothing on a base that a read confirmed after the batch formed.
//   - A request for a turn outlives its callers, so a Client has one position in the leader's queue. Later
//     calls use the turn, and without any the merger ends it at once: an unused turn would delay all others.
//
// The base comes from one replica, with no quorum, in a turn that the leader grants: the write checks it.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

const (
	// failureWindow is how close to the deadline of an attempt a call's
	// deadline must be to share its timeout error.
	failureWindow = 50 * time.Millisecond
	// minAttemptTimeout doubles with each attempt in a row that times out, up to maxTimeoutDoublings times.
	minAttemptTimeout   = time.Second
	maxTimeoutDoublings = 6
	// A batch's functions run for about maxEvaluationTime, so that its write arrives within a turn. That halves
	// with each rejection, up to maxEvaluationHalvings times, and doubles with each success.
	maxEvaluationTime     = 64 * time.Millisecond
	maxEvaluationHalvings = 4
	// The time also halves with each turnWaitPerHalving that the turn was awaited, so that many clients all get one soon.
	turnWaitPerHalving = 125 * time.Millisecond
	// turnWaitTimeout exceeds the time within which a leader answers a TurnWait.
	turnWaitTimeout = 6 * time.Second
)

type updateMerger struct {
	client *Client
	key    string
	queue  *updateQueue
	// The calls of batch all have metadata.
	batch    []*updateCall
	metadata string

	// base is the state that the next write expects. isRejectionBase means that the last rejection returned it.
	base            Entry
	isRejectionBase bool
	// timeoutCount counts the attempts that have timed out since the last write with an outcome.
	timeoutCount           int
	evaluationHalvingCount int
	// turnWait is how long the latest turn was awaited.
	turnWait time.Duration
	backlog  updateBacklog
	// hasDeferredCalls means that the batch leaves out a call that was waiting when it formed.
	hasDeferredCalls bool
	// needsReplacementID means that the request ID of the last write was expired; see expired_id.go.
	needsReplacementID bool
}

// run continues on a new goroutine if an update function ends this one, as t.Fatal does.
func (m *updateMerger) run() {
	hasReturned := false
	defer func() {
		if !hasReturned {
			m.clearPending()
			m.client.updaters.Go(m.run)
		}
	}()
	m.commitBatches()
	hasReturned = true
}

func (m *updateMerger) commitBatches() {
	for m.collectBatch() {
		if m.client.isClosed() {
			m.failBatch(errClosed)
			continue
		}
		if !m.takeTurn() {
			continue
		}
		if !m.collectBatch() { // callers may have come and gone during the wait
			m.releaseTurn()
			return
		}
		if m.commitChanges() {
			continue
		}
		declined := m.base
		if _, isRead := m.readBase(command.TurnEnd); isRead && (m.base.Found == declined.Found && bytes.Equal(m.base.Value, declined.Value) || !m.commitChanges()) {
			m.finishBatch(m.base.Version)
		}
	}
}

// collectBatch adds the queued calls to the unfinished ones, up to the first with other metadata.
// If there are none, it retires the queue.
func (m *updateMerger) collectBatch() bool {
	m.batch = m.dropOverdueCalls(m.batch)
	m.client.updateMutex.Lock()
	defer m.client.updateMutex.Unlock()
	m.queue.calls = m.dropOverdueCalls(m.queue.calls)
	if len(m.batch) == 0 && len(m.queue.calls) > 0 {
		m.metadata = m.queue.calls[0].metadata
	}
	count := 0
	for count < min(len(m.queue.calls), maxQueuedUpdates-len(m.batch)) && m.queue.calls[count].metadata == m.metadata {
		count++
	}
	m.batch = append(m.batch, m.queue.calls[:count]...)
	m.queue.calls = slices.Delete(m.queue.calls, 0, count)
	m.hasDeferredCalls = len(m.queue.calls) > 0
	if len(m.batch) == 0 {
		delete(m.client.updateQueues, m.key)
	}
	return len(m.batch) > 0
}

// dropOverdueCalls refuses those of calls that have waited too long behind others, and returns the unfinished ones.
func (m *updateMerger) dropOverdueCalls(calls []*updateCall) []*updateCall {
	isContended, now := m.queue.isContended.Load(), time.Now()
	return slices.DeleteFunc(calls, func(call *updateCall) bool {
		if isContended && m.backlog.mustRefuse(call, now) {
			call.refuse()
		}
		return call.hasEnded()
	})
}

// buildContext returns a context that ends at the batch's earliest deadline, so
// that this caller gets the cluster's explanation rather than a bare timeout. If later
// callers wait too, it lasts at least minAttemptTimeout: in a backlog the earliest deadline
// is always imminent, and no attempt would ever last until its commit.
func (m *updateMerger) buildContext() (context.Context, context.CancelFunc) {
	compareDeadlines := func(a, b *updateCall) int { return a.deadline.Compare(b.deadline) }
	earliest, latest := slices.MinFunc(m.batch, compareDeadlines), slices.MaxFunc(m.batch, compareDeadlines)
	timeout := max(time.Until(earliest.deadline), minAttemptTimeout<<min(m.timeoutCount, maxTimeoutDoublings))
	return context.WithTimeout(context.Background(), min(timeout, time.Until(latest.deadline)))
}

// takeTurn sets the base, and reports whether it could.
func (m *updateMerger) takeTurn() bool {
	isBusy, isRead := m.readBase(command.TurnTry)
	m.turnWait = 0
	if isBusy {
		m.queue.isContended.Store(true)
		startTime := time.Now()
		_, isRead = m.readBase(command.TurnWait)
		m.turnWait = time.Since(startTime)
	}
	if !isRead {
		m.queue.isContended.Store(false)
	}
	return isRead
}

// releaseTurn ends a turn that no call is left to use. If that fails, the turn times out.
func (m *updateMerger) releaseTurn() {
	request := m.buildTurnRequest(command.TurnEnd)
	m.client.router.Submit(m.client.router.FindShard(request.Key), request, time.Now().Add(minAttemptTimeout), func(*command.Result) {})
}

func (m *updateMerger) buildTurnRequest(step command.TurnStep) *command.Command {
	return &command.Command{Kind: command.Turn, Key: []byte(m.key), Turn: command.TurnArguments{Step: step}}
}

func (m *updateMerger) buildTurnContext(step command.TurnStep) (context.Context, context.CancelFunc) {
	if step == command.TurnWait {
		return context.WithTimeout(context.Background(), turnWaitTimeout)
	}
	return m.buildContext()
}

func (m *updateMerger) readBase(step command.TurnStep) (isBusy, isRead bool) {
	ctx, cancel := m.buildTurnContext(step)
	defer cancel()
	result, err := m.client.router.Do(ctx, m.buildTurnRequest(step))
	if failure, isFailure := errors.AsType[*Error](convertError(err)); isFailure {
		m.handleFailure(ctx, failure)
		return false, false
	}
	if result.Status == command.StatusRejected {
		return true, false
	}
	// A follower may return the value that was just rejected for as long as it lags.
	if isFollower := result.Leader != 0; !isFollower || !m.isRejectionBase || step == command.TurnEnd {
		m.base = buildEntry(m.key, &result)
	}
	m.isRejectionBase = false
	return false, true
}

// commitChanges evaluates the batch on the base. It returns false, and writes nothing, if every function declines.
func (m *updateMerger) commitChanges() bool {
	request := command.Command{
		Kind: command.Put, Key: []byte(m.key), RequestID: command.RequestID(m.client.NewRequestID()),
		Condition: command.Condition{ExpectedVersion: m.base.Version}, Metadata: []byte(m.metadata),
	}
	if m.needsReplacementID {
		request.RequestID = m.client.newReplacementID()
	}
	request.SetBase(m.base.Value, m.base.Found)
	var hasChange bool
	if request.Value, hasChange = m.evaluateBatch(RequestID(request.RequestID)); hasChange {
		m.commit(&request)
	}
	return hasChange
}

// evaluateBatch runs the functions in order on the base. It marks each call
// that changes the value as pending on id. The calls that it has no time for return to the queue.
func (m *updateMerger) evaluateBatch(id RequestID) (value []byte, hasChange bool) {
	value, found := m.base.Value, m.base.Found
	defer m.recordBacklog()
	halvingCount := min(max(m.evaluationHalvingCount, int(m.turnWait/turnWaitPerHalving)), maxEvaluationHalvings)
	deadline := time.Now().Add(min(maxEvaluationTime>>halvingCount, m.batch[0].getCommitMargin()/2))
	for index, call := range m.batch {
		if index > 0 && time.Now().After(deadline) {
			m.requeueFrom(index)
			break
		}
		call.modify(func() {
			hasReturned := false
			defer func() {
				if recovered := recover(); recovered != nil {
					call.err = updatePanic{recovered}
				} else if !hasReturned {
					call.err = &Error{Class: ErrInvalidArgument, Message: "the update function called runtime.Goexit"}
					call.finishLocked()
				}
			}()
			var next []byte
			startTime := time.Now()
			next, call.err = call.update(bytes.Clone(value), found)
			call.functionDuration = time.Since(startTime)
			hasReturned = true
			if call.err == nil && len(next) > MaxValueBytes {
				call.err = &Error{Class: ErrInvalidArgument, Message: fmt.Sprintf("value has %d bytes; the limit is %d", len(next), MaxValueBytes)}
			} else if call.err == nil && next == nil && len(value) > 0 {
				call.err = &Error{Class: ErrInvalidArgument, Message: "the update function returned a nil value and no error; return []byte{} to erase the value"}
			}
			if call.err == nil {
				call.entry, call.pendingID = Entry{Key: m.key, Found: true, Value: normalizeValue(next, true)}, id
				value, found, hasChange = bytes.Clone(next), true, true
			}
		})
	}
	return value, hasChange
}

func (m *updateMerger) requeueFrom(index int) {
	m.client.updateMutex.Lock()
	defer m.client.updateMutex.Unlock()
	m.queue.calls = slices.Insert(m.queue.calls, 0, m.batch[index:]...)
	m.batch = slices.Delete(m.batch, index, len(m.batch))
	m.hasDeferredCalls = true
}

// recordBacklog follows the evaluation of a batch.
func (m *updateMerger) recordBacklog() {
	m.queue.isContended.Store(m.hasDeferredCalls)
	callCount := 0
	if m.hasDeferredCalls {
		m.client.updateMutex.Lock()
		callCount = len(m.queue.calls)
		m.client.updateMutex.Unlock()
	}
	m.backlog.recordTurn(callCount, m.batch[0], time.Now())
}

// commit sends request until its outcome is known or no caller waits for it.
func (m *updateMerger) commit(request *command.Command) {
	isUncertain := false
	isReplacement := m.needsReplacementID
	m.needsReplacementID = false
	for len(m.batch) > 0 {
		ctx, cancel := m.buildContext()
		result, err := m.client.write(ctx, preparedWrite{Command: *request})
		failure, isFailure := errors.AsType[*Error](err)
		if !isFailure {
			cancel()
			m.handleOutcome(result)
			return
		}
		if isUncertain = isUncertain || errors.Is(err, ErrUnknown); !isUncertain {
			m.clearPending()
		}
		m.needsReplacementID = !isUncertain && !isReplacement && isBelowHorizon(err)
		if !m.needsReplacementID {
			m.handleFailure(ctx, failure)
		}
		cancel()
		if !isUncertain {
			return
		}
		m.batch = slices.DeleteFunc(m.batch, (*updateCall).hasEnded)
	}
}

func (m *updateMerger) handleOutcome(result WriteResult) {
	m.timeoutCount = 0
	if result.Applied {
		m.evaluationHalvingCount = max(m.evaluationHalvingCount-1, 0)
		m.finishBatch(result.Version)
		return
	}
	if result.Reason == ReasonIsAccount {
		m.clearPending()
		m.failBatch(&Error{Class: ErrInvalidArgument, Reason: string(ReasonIsAccount), Message: "the key is an account, whose balance only a payment changes"})
		return
	}
	m.evaluationHalvingCount = min(m.evaluationHalvingCount+1, maxEvaluationHalvings)
	m.base, m.isRejectionBase = Entry{Found: result.Version != 0, Value: result.Value, Version: result.Version}, true
	m.clearPending()
	m.refuseStarvedCalls()
}

// handleFailure ends the calls that failure concerns: after a timeout those that
// are at their deadline, and otherwise all of them.
func (m *updateMerger) handleFailure(ctx context.Context, failure *Error) {
	deadline, _ := ctx.Deadline()
	isTimeout := (errors.Is(failure, ErrUnavailable) || errors.Is(failure, ErrUnknown)) && time.Until(deadline) < failureWindow
	if !isTimeout {
		m.failBatch(failure)
		return
	}
	m.timeoutCount++
	for _, call := range m.batch {
		if time.Until(call.deadline) < failureWindow {
			call.fail(classifyUnwritten(failure))
		}
	}
}

func (m *updateMerger) failBatch(failure *Error) {
	for _, call := range m.batch {
		call.fail(classifyUnwritten(failure))
	}
}

// classifyUnwritten returns failure as it concerns a call whose change is not in the write.
func classifyUnwritten(failure *Error) *Error {
	if errors.Is(failure, ErrUnknown) {
		return &Error{Class: ErrUnavailable, Reason: failure.Reason, Message: failure.Message}
	}
	return failure
}

func (m *updateMerger) clearPending() {
	for _, call := range m.batch {
		call.modify(func() { call.pendingID = RequestID{} })
	}
}

func (m *updateMerger) finishBatch(version uint64) {
	for _, call := range m.batch {
		call.modify(func() {
			call.entry.Version = version
			call.finishLocked()
		})
	}
}
