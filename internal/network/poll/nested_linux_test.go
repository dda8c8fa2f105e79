package poll

import (
	"runtime"
	"testing"
	"time"
)

func newNestedPoller(t *testing.T) *NestedPoller {
	poller, err := NewNested()
	requireNoError(t, err)
	t.Cleanup(poller.Close)
	return poller
}

func TestNestedPollerLosesNoWake(t *testing.T) {
	poller := newNestedPoller(t)
	requests := make(chan struct{})
	defer close(requests)
	go func() {
		for range requests {
			poller.Wake() // before, while or after Wait blocks
		}
	}()
	for range 20_000 {
		requests <- struct{}{}
		startTime := time.Now()
		poller.Wait(testTimeout)
		if time.Since(startTime) >= testTimeout {
			t.Fatal("Wait returned at its timeout, expected at the Wake")
		}
	}
}

func TestNestedPollerWaitsForDataAndLeavesMaxProcs(t *testing.T) {
	maxProcs := runtime.GOMAXPROCS(0)
	poller := newNestedPoller(t)
	if actual := runtime.GOMAXPROCS(0); actual != maxProcs {
		t.Errorf("GOMAXPROCS is %d, expected %d", actual, maxProcs)
	}
	local, remote := connectPair(t)
	socket := poller.Attach(local, Prompt)
	var received []byte
	socket.Watch(func() {
		var buffer [8]byte
		count, _ := socket.Read(buffer[:])
		received = append(received, buffer[:count]...)
	}, 0)
	poller.Wait(0) // Watch causes one event

	const delay = 20 * time.Millisecond
	startTime := time.Now()
	poller.Wait(delay)
	if elapsed := time.Since(startTime); elapsed < delay {
		t.Errorf("an idle Wait took %v, expected %v", elapsed, delay)
	}
	time.AfterFunc(delay, func() { _, _ = remote.Write([]byte("data")) })
	poller.Wait(testTimeout)
	if string(received) != "data" {
		t.Errorf("one Wait received %q, expected %q", received, "data")
	}
}
