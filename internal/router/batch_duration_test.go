package router

import (
	"testing"
	"time"
)

func TestOnlySlowCallsUseMostOfMaxInFlight(t *testing.T) {
	const callKeyCount = 1024
	for _, test := range []struct {
		callDuration     time.Duration
		keyLimit         int
		expectedKeyCount int
	}{
		{100 * time.Millisecond, maxActiveBatchKeys, maxActiveBatchKeys},
		{time.Second, maxActiveBatchKeys, DefaultMaxInFlight / 8 * 7},
		{time.Second, maxActiveBatchKeys / 2, DefaultMaxInFlight / 16 * 7},
	} {
		queue := &batchQueue{window: newBatchWindow(), maxQueuedCalls: DefaultMaxInFlight, keyLimit: test.keyLimit}
		queue.window.resultBytes.Store(resultOverheadBytes)
		queue.recordDuration(queue.takeTicket(0, callKeyCount).class, test.callDuration)
		for range DefaultMaxInFlight / callKeyCount {
			queue.takeTicket(0, callKeyCount)
		}
		if queue.activeKeyCount != test.expectedKeyCount {
			t.Errorf("%+v: %d keys are active", test, queue.activeKeyCount)
		}
	}
}

func TestQueuedBatchGetKeepsTheTimeThatItNeeds(t *testing.T) {
	const timeout = 2 * time.Second
	for callDuration, expected := range map[time.Duration]time.Duration{time.Millisecond: timeout / 2, 1200 * time.Millisecond: 500 * time.Millisecond, timeout: timeout / 8} {
		var queue batchQueue
		queue.recordDuration(&queue.classes[0], callDuration)
		if maxWait := queue.computeMaxWait(&queue.classes[0], timeout); maxWait != expected {
			t.Errorf("after a call of %v, one with a timeout of %v waits for %v, expected %v", callDuration, timeout, maxWait, expected)
		}
	}
}
