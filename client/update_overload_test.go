package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router/routertest"
)

// interceptTurns makes testKey busy until the first TurnWait, and leaves every later TurnTry and TurnWait without an answer.
func interceptTurns(cluster *routertest.Cluster) (waits, ends <-chan *routertest.Call) {
	waitCalls, endCalls := make(chan *routertest.Call, 1), make(chan *routertest.Call, 1024)
	var hasWaiter atomic.Bool
	for _, node := range cluster.ListNodes() {
		node.SetScript(func(call *routertest.Call) {
			switch body := call.Request.Body; {
			case command.PeekKind(body) != command.Turn:
				call.Reply(call.Execute())
			case command.PeekTurnStep(body) == command.TurnEnd:
				call.Reply(call.Execute())
				endCalls <- call
			case hasWaiter.Load():
			case command.PeekTurnStep(body) == command.TurnTry:
				call.Reply(command.Result{Status: command.StatusRejected})
			case hasWaiter.CompareAndSwap(false, true):
				waitCalls <- call
			}
		})
	}
	return waitCalls, endCalls
}

// retryWithLongerTimeouts repeats check, which is false if the machine was too slow for its timeout.
func retryWithLongerTimeouts(t *testing.T, check func(timeout time.Duration) bool) {
	t.Helper()
	for timeout := 300 * time.Millisecond; timeout < 5*time.Second; timeout *= 2 {
		if check(timeout) {
			return
		}
	}
	t.Fatal("the check failed with every timeout")
}

func TestWaitingUpdateIsRefusedAndALaterOneUsesItsTurn(t *testing.T) {
	retryWithLongerTimeouts(t, func(timeout time.Duration) bool {
		cluster, c := startCluster(t)
		waits, _ := interceptTurns(cluster)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		if err := <-startUpdate(ctx, c, increment); !errors.Is(err, client.ErrResourceExhausted) || ctx.Err() != nil {
			return false
		}
		<-ctx.Done()
		later := startUpdate(t.Context(), c, increment)
		var isEnded bool
		routertest.WaitUntil(t, "the later call is queued", func() bool {
			isEnded = len(later) > 0
			return isEnded || c.CountQueuedUpdates(testKey) == 1
		})
		if isEnded || len(waits) == 0 {
			return false
		}
		(<-waits).Reply(command.Result{Status: command.StatusNotFound})
		if <-later != nil {
			return false
		}
		expectValue(t, c, "1")
		return true
	})
}

func TestTurnWithoutACallerIsEnded(t *testing.T) {
	cluster, c := startCluster(t)
	waits, ends := interceptTurns(cluster)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	canceled := startUpdate(ctx, c, increment)
	wait := <-waits
	cancel()
	expectError(t, <-canceled, client.ErrUnavailable)
	wait.Reply(command.Result{Status: command.StatusNotFound})
	routertest.WaitUntil(t, "the turn is ended", func() bool { return len(ends) > 0 })
}
