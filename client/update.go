package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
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

// updateQueue holds the calls that have not yet joined a batch. It is guarded by Client.updateMutex.
type updateQueue struct{ calls []*updateCall }

// updateCall is one caller of Update.
type updateCall struct {
	key      string
	metadata string
	update   UpdateFunc
	deadline time.Time
	done     chan struct{}

	// mutex is held while update runs. The fields below are final once isFinished is set.
	mutex      sync.Mutex
	isFinished bool
	pendingID  RequestID // the unresolved write that contains this call's change, if any
	entry      Entry
	err        error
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
// error the change is never applied.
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
	call := &updateCall{key: key, metadata: metadata, update: update, done: make(chan struct{})}
	call.deadline, _ = ctx.Deadline()
	if ctx.Err() == nil {
		if err := c.enqueueUpdate(key, call); err != nil {
			return Entry{}, err
		}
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

func (c *Client) enqueueUpdate(key string, call *updateCall) error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	if c.isClosed() {
		return errClosed
	}
	queue := c.updateQueues[key]
	if queue == nil {
		queue = &updateQueue{}
		c.updateQueues[key] = queue
		merger := &updateMerger{client: c, key: key, queue: queue}
		c.updaters.Go(merger.run)
	}
	if len(queue.calls) >= maxQueuedUpdates {
		return &Error{Class: ErrResourceExhausted, Message: fmt.Sprintf("%d updates already wait on this key", maxQueuedUpdates)}
	}
	queue.calls = append(queue.calls, call)
	return nil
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

// modify runs change under the mutex and returns true, unless the call has finished.
func (u *updateCall) modify(change func()) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.isFinished {
		return false
	}
	change()
	return true
}

func (u *updateCall) finishLocked() {
	u.isFinished = true
	close(u.done)
}
