package router

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router/routertest"
)

const (
	noQuorumMessage = "reached 2 of the 4 votes needed"
	// refusalTimeout leaves a loaded machine time to deliver the last refusal.
	refusalTimeout = 2 * time.Second
)

func TestRetryAfterLostResponseAppliesOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	redirectRelays(f.replicas[1:])
	var attemptCount atomic.Int64
	f.replicas[0].SetScript(func(call *routertest.Call) {
		if result := call.Execute(); attemptCount.Add(1) > 3 {
			call.Reply(result)
		} else {
			call.Disconnect()
		}
	})
	if result := f.mustDo(buildAdd(testKey)); result.Balance != 1 || attemptCount.Load() < 4 {
		t.Fatalf("balance is %d after %d attempts; expected 1 after at least 4", result.Balance, attemptCount.Load())
	}
	f.expectBalance("1")
}

func TestRetryOnAnotherNodeReturnsFirstOutcome(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	calls := interceptCalls(f.replicas[0])
	statuses := f.submit(&command.Command{Kind: command.Put, Key: []byte(testKey), Value: []byte("5"), RequestID: command.NewRequestID()})
	(<-calls).Execute()
	f.cluster.Apply(*buildAdd(testKey))
	f.setLeader(f.replicas[1])
	f.expectStatus(statuses, command.StatusOK)
	f.expectBalance("6")
}

func TestRefusedWriteIsUnavailable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	setScripts(f.replicas, replyWith(command.StatusUnavailable, noQuorumMessage))
	failure := f.expectFailure(buildAdd(testKey), refusalTimeout, command.StatusUnavailable)
	if !strings.Contains(failure.Message, noQuorumMessage) {
		t.Errorf("message is %q; expected it to contain %q", failure.Message, noQuorumMessage)
	}
	if count := countWrites(f.replicas); count < 2 || count > 200 {
		t.Errorf("the nodes received %d attempts; expected retries with backoff", count)
	}
}

func TestUncertainAttemptMakesEveryRefusalUnknown(t *testing.T) {
	t.Parallel()
	firstAttempts := map[string]routertest.Script{
		"unanswered":   func(*routertest.Call) {},
		"disconnected": (*routertest.Call).Disconnect,
		"unknown":      replyWith(command.StatusUnknown, "leadership lost"),
	}
	refusals := []command.Status{command.StatusUnavailable, command.StatusExhausted, command.StatusInvalid, command.StatusDenied, command.StatusExpired}
	for name, firstAttempt := range firstAttempts {
		for _, refusal := range refusals {
			t.Run(name+"/"+refusal.String(), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, Config{})
				var hasReceived atomic.Bool
				setScripts(f.replicas, func(call *routertest.Call) {
					if hasReceived.Swap(true) {
						replyWith(refusal, "refused")(call)
					} else {
						firstAttempt(call)
					}
				})
				request := buildAdd(testKey)
				failure := f.expectFailure(request, 400*time.Millisecond, command.StatusUnknown)
				if failure.RequestID != request.RequestID || !strings.Contains(failure.Error(), request.RequestID.String()) {
					t.Errorf("error %q does not carry request ID %s", failure.Error(), request.RequestID)
				}
			})
		}
	}
}

func TestRefusalWaitsForOutstandingAttempt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	calls := interceptCalls(f.replicas[0])
	setScripts(f.replicas[1:], replyWith(command.StatusDenied, "read-only credential"))
	statuses := f.submit(buildAdd(testKey))
	call := <-calls
	routertest.WaitUntil(t, "a follower has refused", func() bool { return countWrites(f.replicas[1:]) > 0 })
	time.Sleep(20 * time.Millisecond)
	call.Reply(call.Execute())
	f.expectStatus(statuses, command.StatusOK)
}

func TestResendOfUnknownWriteStaysUnknown(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	request := buildAdd(testKey)
	setScripts(f.replicas, replyWith(command.StatusUnknown, "leadership lost"))
	f.expectFailure(request, 400*time.Millisecond, command.StatusUnknown)
	setScripts(f.replicas, replyWith(command.StatusExhausted, "queue is full"))
	f.expectFailure(request, refusalTimeout, command.StatusUnknown)
	f.expectFailure(buildAdd(testKey), refusalTimeout, command.StatusExhausted)
	setScripts(f.replicas, replyWith(command.StatusExpired, "older than request_retention"))
	f.expectFailure(request, refusalTimeout, command.StatusExpired)
}

func TestReadIsNeverUnknown(t *testing.T) {
	t.Parallel()
	for _, script := range []routertest.Script{func(*routertest.Call) {}, replyWith(command.StatusUnknown, "timeout")} {
		f := newFixture(t, Config{})
		setScripts(f.replicas, script)
		f.expectFailure(buildGet(), 100*time.Millisecond, command.StatusUnavailable)
	}
}

func TestMinoritySideIsUnavailable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	majority, minority := f.replicas[:4], f.replicas[4:]
	setScripts(minority, replyWith(command.StatusUnavailable, noQuorumMessage))
	for _, node := range majority {
		node.IsSilent.Store(true)
	}
	// The first write enters a connection that is not yet known to be unresponsive.
	f.expectFailure(buildAdd(testKey), time.Second, command.StatusUnknown)
	f.expectFailure(buildAdd(testKey), refusalTimeout, command.StatusUnavailable)
}

func TestUnsentWriteIsUnavailable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	for _, node := range f.replicas {
		node.Kill()
		routertest.WaitUntil(t, "the router has seen the disconnection", func() bool { return !f.router.core.GetSession(node.ID).IsConnected() })
	}
	failure := f.expectFailure(buildAdd(testKey), 250*time.Millisecond, command.StatusUnavailable)
	if !strings.Contains(failure.Message, "0 attempts") {
		t.Errorf("message is %q; expected no attempts", failure.Message)
	}
}

func TestExhaustedIsNotRetried(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	f.replicas[0].SetScript(replyWith(command.StatusExhausted, "queue is full"))
	f.expectFailure(buildAdd(testKey), 20*time.Second, command.StatusExhausted)
}

func TestInFlightLimitAndClose(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{MaxInFlight: 2})
	calls := interceptCalls(f.replicas[0])
	setScripts(f.replicas[1:], func(*routertest.Call) {})
	write, read := f.submit(buildAdd(testKey)), f.submit(buildGet())
	f.expectStatus(f.submit(buildAdd(testKey)), command.StatusExhausted)
	for (<-calls).IsRead() {
	}
	f.router.Close()
	f.expectStatus(write, command.StatusUnknown)
	f.expectStatus(read, command.StatusUnavailable)
	f.expectStatus(f.submit(buildAdd(testKey)), command.StatusUnavailable)
}

func TestCancellation(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.replicas[0].SetScript(func(*routertest.Call) { cancel() })
	// The first call is canceled after it was sent, the second before.
	for _, expected := range []command.Status{command.StatusUnknown, command.StatusUnavailable} {
		if result, err := f.router.Do(ctx, buildAdd(testKey)); result.Status != expected || !errors.Is(err, context.Canceled) {
			t.Fatalf("status is %s and error is %v; expected %s and context.Canceled", result.Status, err, expected)
		}
	}
}
