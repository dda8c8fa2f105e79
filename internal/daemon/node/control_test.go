package node

import (
	"errors"
	"sync"
	"testing"
	"time"
)

func TestConcurrentStatusCallsDoNotShareAnIteration(t *testing.T) {
	const callerCount = 100
	running := startNode(t, "n1")
	// No loop reads this inbox, and no background work writes to it, so it has only the test's calls.
	n := &Node{inbox: &inbox{poller: running.inbox.poller}, loop: running.loop, statusLimit: running.statusLimit}
	countCalls := func() int {
		n.inbox.mutex.Lock()
		defer n.inbox.mutex.Unlock()
		return len(n.inbox.pending.calls)
	}
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			if _, err := n.GetStatus(t.Context()); !errors.Is(err, ErrClosed) {
				t.Errorf("GetStatus returned %v, expected ErrClosed", err)
			}
		})
	}
	for countCalls() == 0 {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(100 * time.Millisecond) // a longer delay only gives further callers more time to pass
	if callCount := countCalls(); callCount != 1 {
		t.Errorf("%d callers queued %d calls for one iteration, expected 1", callerCount, callCount)
	}
	running.Close()
	callers.Wait()
}
