package client_test

import (
	"runtime"
	"testing"

	"bunting.example/wqkv/client"
)

func TestChainOfRefusedCallsHasABoundedStack(t *testing.T) {
	const callCount = 20_000
	_, c := startCluster(t)
	c.Close()
	for name, startCall := range map[string]func(func(error)){
		"closed client": func(next func(error)) { c.GetAsync(testKey, func(_ client.Entry, err error) { next(err) }) },
		"invalid request": func(next func(error)) {
			c.HoldAsync(client.TransferRequest{}, func(_ client.WriteResult, err error) { next(err) })
		},
	} {
		frameCounts, failureCount := make(chan int, 1), 0
		var next func(error)
		next = func(err error) {
			if failureCount++; failureCount < callCount && err != nil {
				startCall(next)
			} else {
				frameCounts <- runtime.Callers(0, make([]uintptr, callCount))
			}
		}
		startCall(next)
		if frameCount := <-frameCounts; frameCount >= callCount || failureCount != callCount {
			t.Errorf("%s: callback %d of %d ran on %d stack frames", name, failureCount, callCount, frameCount)
		}
	}
}
