package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// UpdateFunc returns the new value of a key from its current one, or an error
// to leave the key unchanged. It may run several times, on another goroutine,
// and on a value that is never committed, so it must be quick and have no side
// effects. It may modify value. It never runs after Update has returned.
// A nil result that would erase a value is refused; an empty value is []byte{}.
type UpdateFunc func(value []byte, found bool) ([]byte, error)

// maxQueuedUpdates bounds the callers that wait on one key.
const maxQueuedUpdates = 1 << 16

type updateQueue struct {
	// calls have not yet joined a batch. Client.updateMutex guards them.
	calls []*updateCall
	// isContended means that the calls wait for the turns of other clients, or behind a backlog, and not only for the cluster.
	isContended atomic.Bool
}

// updateCall is one caller of Update.
type updateCall struct {
	key       string
	metadata  string
	update    UpdateFunc
	startedAt time.Time
	deadline  time.Time
	done      chan struct{}

	// mutex is held while update runs. The fields below are final once isFinished is set.
	mutex      sync.Mutex
	isFinished bool
	pendingID  RequestID // the unresolved write that contains this call's change, if any
	entry      Entry
	err        error
	// functionDuration is that of the last run of update. Only the merger uses it.
	functionDuration time.Duration
}

// updatePanic is the error of a function that panicked. Like any other, it counts only once the function's argument is confirmed.
type updatePanic struct{ value any }

func (p updatePanic) Error() string { return fmt.Sprint("the update function panicked: ", p.value) }

// Update replaces the value of key with the result of update, atomically. It
// retries on conflicts and applies the change at most once. It returns the
// value that update produced and the version of the write that stored it.
//
// Concurrent calls on one Client and key are merged: their functions run in
// arrival order and one compare-and-set stores the last value. They all get that
// write's version, so only the last one's value is ever visible to readers.
//
// An error of update is returned as it is, once the value that caused it is known
// to be real. ErrUnknown means that the call ended while its write was
// unresolved: pass the Request of the [Error] to [Client.Resolve], and
// repeat the Update only if the outcome is rejected or canceled. With any other
// error the change is never applied. A call that waits behind others for too long
// gets ErrResourceExhausted. So does one whose function takes over 900 ms while
// others keep changing the key, with the Reason "update_too_slow".
func (c *Client) Update(ctx context.Context, key string, update UpdateFunc) (Entry, error) {
	return c.UpdateWithMetadata(ctx, key, "", update)
}

// UpdateWithMetadata is [Client.Update] with up to MaxMetadataBytes of UTF-8 for the history.
// A write has one metadata, so only consecutive calls with the same are merged.
func (c *Client) UpdateWithMetadata(ctx context.Context, key, metadata string, update UpdateFunc) (Entry, error) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.timeout)
		defer cancel()
	}
	call := &updateCall{key: key, metadata: metadata, update: update, startedAt: time.Now(), done: make(chan struct{})}
	call.deadline, _ = ctx.Deadline()
	if ctx.Err() == nil {
		queue, err := c.enqueueUpdate(key, call)
		if err != nil {
			return Entry{}, err
		}
		queue.waitUntilRefusalTime(ctx, call)
	}
	select {
	case <-call.done:
	case <-ctx.Done():
		call.fail(&Error{Class: ErrUnavailable, Reason: command.RefusalTimeout.String(), Message: "update did not finish: " + ctx.Err().Error(), Cause: ctx.Err()})
	}
	if recovered, isPanic := errors.AsType[updatePanic](call.err); isPanic {
		panic(recovered.value)
	}
	if call.err != nil {
		return Entry{}, call.err
	}
	return call.entry, nil
}

// waitUntilRefusalTime returns earlier if call or ctx ends. The merger cannot refuse call, since it may be waiting for a turn.
func (q *updateQueue) waitUntilRefusalTime(ctx context.Context, call *updateCall) {
	timer := time.NewTimer(time.Until(call.getRefusalTime()))
	defer timer.Stop()
	select {
	case <-call.done:
	case <-ctx.Done():
	case <-timer.C:
		if q.isContended.Load() {
			call.refuse()
		}
	}
}

func (c *Client) enqueueUpdate(key string, call *updateCall) (*updateQueue, error) {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	if c.isClosed() {
		return nil, errClosed
	}
	queue := c.updateQueues[key]
	if queue == nil {
		queue = &updateQueue{}
		c.updateQueues[key] = queue
		merger := &updateMerger{client: c, key: key, queue: queue}
		c.updaters.Go(merger.run)
	}
	// Calls that have ended during the wait for a turn would leave no room for those that can use it.
	for len(queue.calls) > 0 && queue.calls[0].hasEnded() {
		queue.calls[0] = nil
		queue.calls = queue.calls[1:]
	}
	if len(queue.calls) >= maxQueuedUpdates {
		return nil, &Error{Class: ErrResourceExhausted, Message: fmt.Sprintf("%d updates already wait on this key", maxQueuedUpdates)}
	}
	queue.calls = append(queue.calls, call)
	return queue, nil
}

var errClosed = &Error{Class: ErrUnavailable, Message: "the client is closed"}

// fail ends the call with failure, or with ErrUnknown if its write is unresolved.
func (u *updateCall) fail(failure *Error) {
	u.modify(func() {
		reported := *failure
		if u.pendingID != (RequestID{}) {
			reported.Class, reported.RequestID = ErrUnknown, u.pendingID
			reported.Request = UpdateRequest{u.key, u.pendingID}
		}
		u.err = &reported
		u.finishLocked()
	})
}

// modify runs change under the mutex, unless the call has finished.
func (u *updateCall) modify(change func()) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !u.isFinished {
		change()
	}
}

// hasEnded does not wait for a running function.
func (u *updateCall) hasEnded() bool {
	select {
	case <-u.done:
		return true
	default:
		return false
	}
}

func (u *updateCall) finishLocked() {
	u.isFinished = true
	close(u.done)
}
