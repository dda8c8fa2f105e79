package node

import (
	"sync"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/engine"
)

func TestConcurrentStatusCallsDoNotShareAnIteration(t *testing.T) {
	const callerCount = 100
	n := startNode(t, "n1")
	blocked := make(chan struct{})
	n.inbox.pushCall(func(*engine.Engine) {
		blocked <- struct{}{}
		<-blocked
	})
	<-blocked
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			if _, err := n.GetStatus(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	time.Sleep(100 * time.Millisecond)
	n.inbox.mutex.Lock()
	callCount := len(n.inbox.pending.calls)
	n.inbox.mutex.Unlock()
	close(blocked)
	callers.Wait()
	// The flusher and the resource check may each add one.
	if callCount > 3 {
		t.Errorf("%d callers queued %d calls for one iteration, expected at most 3", callerCount, callCount)
	}
}
