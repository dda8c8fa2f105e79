package client

// One updateMerger goroutine runs per key with waiting Update calls.
//
//   - A call's change is in at most one unresolved write. Its function runs again
//     only after that write is known to be rejected or never to take effect.
//   - An unresolved write is resent under its request ID while any of its callers
//     waits. After that it is abandoned, which is safe because it is conditional
//     and its callers have been told ErrUnknown.
//   - A function's error is reported only when the batch commits, or when the
//     batch writes nothing and was evaluated on a read that began after it formed.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// failureWindow is how close to the deadline of an attempt a call's
	// deadline must be to share its timeout error.
	failureWindow = 50 * time.Millisecond
	// minAttemptTimeout doubles with each attempt in a row that times out, up to maxTimeoutDoublings times.
	minAttemptTimeout   = time.Second
	maxTimeoutDoublings = 6
)

type updateMerger struct {
	client *Client
	key    string
	queue  *updateQueue
	batch  []*updateCall
	pacer  contentionPacer

	base    Entry // the state that the next write expects
	hasBase bool
	// timeoutCount counts the attempts that have timed out since the last write with an outcome.
	timeoutCount int
}

func (m *updateMerger) run() {
	for m.collectBatch() {
		if m.client.isClosed() {
			m.failBatch(errClosed)
			continue
		}
		isFresh := !m.hasBase
		if isFresh && !m.readBase() {
			continue
		}
		request := PutRequest{Key: m.key, ExpectedVersion: m.base.Version, RequestID: NewRequestID()}
		var hasChange bool
		request.Value, hasChange = m.evaluateBatch(request.RequestID)
		if hasChange {
			m.commit(request)
			continue
		}
		if isFresh {
			m.finishBatch(m.base.Version)
		}
		m.hasBase = false
	}
}

// collectBatch adds the queued calls to the unfinished ones. If there are none, it retires the queue.
func (m *updateMerger) collectBatch() bool {
	m.removeFinished()
	m.client.updateMutex.Lock()
	defer m.client.updateMutex.Unlock()
	count := min(len(m.queue.calls), maxQueuedUpdates-len(m.batch))
	m.batch = append(m.batch, m.queue.calls[:count]...)
	m.queue.calls = slices.Delete(m.queue.calls, 0, count)
	if len(m.batch) == 0 {
		delete(m.client.updateQueues, m.key)
	}
	return len(m.batch) > 0
}

func (m *updateMerger) removeFinished() {
	m.batch = slices.DeleteFunc(m.batch, func(call *updateCall) bool { return !call.modify(func() {}) })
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

func (m *updateMerger) readBase() bool {
	ctx, cancel := m.buildContext()
	defer cancel()
	entry, err := m.client.Get(ctx, m.key)
	if failure, isFailure := errors.AsType[*Error](err); isFailure {
		m.handleFailure(ctx, failure)
		return false
	}
	m.base, m.hasBase = entry, true
	return true
}

// evaluateBatch runs the functions in order on the base. It marks each call
// that changes the value as pending on id.
func (m *updateMerger) evaluateBatch(id RequestID) (value []byte, hasChange bool) {
	value, found := m.base.Value, m.base.Found
	for _, call := range m.batch {
		call.modify(func() {
			defer func() {
				if call.panicValue = recover(); call.panicValue != nil {
					call.finishLocked()
				}
			}()
			var next []byte
			next, call.err = call.update(bytes.Clone(value), found)
			if call.err == nil && len(next) > MaxValueBytes {
				call.err = &Error{Class: ErrInvalidArgument, Message: fmt.Sprintf("value has %d bytes; the limit is %d", len(next), MaxValueBytes)}
			}
			if call.err == nil {
				call.entry, call.pendingID = Entry{Key: m.key, Found: true, Value: next}, id
				value, found, hasChange = bytes.Clone(next), true, true
			}
		})
	}
	return value, hasChange
}

// commit sends request until its outcome is known or no caller waits for it.
func (m *updateMerger) commit(request PutRequest) {
	m.hasBase = false
	isUncertain := false
	for len(m.batch) > 0 {
		ctx, cancel := m.buildContext()
		startTime := time.Now()
		result, err := m.client.Put(ctx, request)
		failure, isFailure := errors.AsType[*Error](err)
		if !isFailure {
			cancel()
			m.handleOutcome(request, result, time.Since(startTime))
			return
		}
		if isUncertain = isUncertain || errors.Is(err, ErrUnknown); !isUncertain {
			m.clearPending()
		}
		m.handleFailure(ctx, failure)
		cancel()
		if !isUncertain {
			return
		}
		m.removeFinished()
	}
}

func (m *updateMerger) handleOutcome(request PutRequest, result WriteResult, roundTrip time.Duration) {
	m.timeoutCount = 0
	m.base, m.hasBase = Entry{Found: result.Version != 0, Value: result.Value, Version: result.Version}, true
	if !result.Applied {
		m.clearPending()
		m.pacer.noteConflict()
		return
	}
	m.base.Value = request.Value
	m.finishBatch(result.Version)
	if pause := m.pacer.noteCommit(roundTrip); pause > 0 {
		select {
		case <-time.After(pause):
		case <-m.client.closed:
		}
		m.hasBase = false
	}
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
