package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router/routertest"
)

func increment(value []byte, _ bool) ([]byte, error) {
	balance, _ := strconv.Atoi(string(value))
	return strconv.AppendInt(nil, int64(balance+1), 10), nil
}

// interceptWrites makes the leader of testKey pass its writes to the returned channel.
func interceptWrites(cluster *routertest.Cluster) <-chan *routertest.Call {
	writes := make(chan *routertest.Call, 16)
	cluster.ListReplicas(testKey)[0].SetScript(func(call *routertest.Call) {
		if call.IsRead() {
			call.Reply(call.Execute())
		} else {
			writes <- call
		}
	})
	return writes
}

func startUpdate(ctx context.Context, c *client.Client, update client.UpdateFunc) <-chan error {
	errs := make(chan error, 1)
	go func() {
		_, err := c.Update(ctx, testKey, update)
		errs <- err
	}()
	return errs
}

func addDirectly(cluster *routertest.Cluster, delta int64) {
	cluster.Apply(command.Command{
		Kind: command.Add, Key: []byte(testKey), RequestID: command.NewRequestID(),
		Add: command.AddArguments{Delta: delta, Create: true, MaxBalance: command.NoMaxBalance},
	})
}

func TestUpdateIsExactlyOnceUnderContentionAndLostResponses(t *testing.T) {
	cluster := routertest.NewCluster(t, 7, 16)
	leader := cluster.ListReplicas(testKey)[0]
	var requestCount atomic.Int64
	leader.SetScript(func(call *routertest.Call) {
		result := call.Execute()
		switch count := requestCount.Add(1); {
		case count%41 == 0:
			call.Disconnect()
		case count%5 == 0:
			call.Reply(command.Result{Status: command.StatusUnknown, Message: "leadership lost"})
		default:
			call.Reply(result)
		}
	})
	const clientCount, callerCount, updateCount = 4, 32, 10
	var callers sync.WaitGroup
	var results sync.Map
	for range clientCount {
		c := openClient(t, cluster)
		for range callerCount {
			callers.Go(func() {
				for range updateCount {
					entry, err := c.Update(t.Context(), testKey, increment)
					if _, isDuplicate := results.LoadOrStore(string(entry.Value), true); err != nil || isDuplicate {
						t.Errorf("Update returned %q, %v; expected a unique value", entry.Value, err)
					}
				}
			})
		}
	}
	callers.Wait()
	const total = clientCount * callerCount * updateCount
	expectValue(t, openClient(t, cluster), fmt.Sprint(total))
	if count := leader.WriteCount.Load(); count >= total {
		t.Errorf("%d updates took %d writes; expected merging", total, count)
	}
}

func TestUpdateCanceledInFlightIsUnknownAndNotReapplied(t *testing.T) {
	cluster, c := startCluster(t)
	writes := interceptWrites(cluster)
	ctx, cancel := context.WithCancel(t.Context())
	canceled := startUpdate(ctx, c, increment)
	write := <-writes
	cancel()
	err := <-canceled
	expectError(t, err, client.ErrUnknown)
	expectError(t, err, context.Canceled)

	addDirectly(cluster, 100)
	cluster.ListReplicas(testKey)[0].SetScript(nil)
	write.Reply(write.Execute())
	expectError(t, <-startUpdate(t.Context(), c, increment), nil)
	expectValue(t, c, "101")
}

func TestUpdateThatTimesOutInQueueNeverRuns(t *testing.T) {
	cluster, c := startCluster(t)
	writes := interceptWrites(cluster)
	first := startUpdate(t.Context(), c, increment)
	write := <-writes
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	expectError(t, <-startUpdate(ctx, c, func([]byte, bool) ([]byte, error) {
		t.Error("the function ran after its Update had returned")
		return nil, nil
	}), client.ErrUnavailable)

	cluster.ListReplicas(testKey)[0].SetScript(nil)
	write.Reply(write.Execute())
	expectError(t, <-first, nil)
	expectError(t, <-startUpdate(t.Context(), c, increment), nil)
	expectValue(t, c, "2")
}

func TestUpdateOutlivesAnotherCallersTimeout(t *testing.T) {
	// The timeout must end after the set-up, whose duration depends on the machine's load.
	for timeout := time.Second; timeout <= 16*time.Second; timeout *= 4 {
		if checkUpdateOutlivesTimeout(t, timeout) {
			return
		}
	}
	t.Fatal("the set-up outlasted every timeout")
}

// checkUpdateOutlivesTimeout returns false, and checks nothing further, if the timeout ended before its call's write arrived.
func checkUpdateOutlivesTimeout(t *testing.T, timeout time.Duration) (isChecked bool) {
	cluster, c := startCluster(t)
	writes := interceptWrites(cluster)
	first := startUpdate(t.Context(), c, increment)
	write := <-writes
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	short, long := startUpdate(ctx, c, increment), startUpdate(t.Context(), c, increment)
	routertest.WaitUntil(t, "both calls are queued", func() bool { return c.CountQueuedUpdates(testKey) == 2 || ctx.Err() != nil })
	write.Reply(write.Execute())
	expectError(t, <-first, nil)

	(<-writes).Execute() // applied, and never answered
	cluster.ListReplicas(testKey)[0].SetScript(nil)
	if ctx.Err() != nil {
		return false
	}
	expectError(t, <-short, client.ErrUnknown)
	expectError(t, <-long, nil)
	expectValue(t, c, "3")
	return true
}

// After a pause, open-loop callers have a backlog whose oldest deadline is always nearer than one commit.
func TestUpdateRecoversFromBacklog(t *testing.T) {
	const commitLatency, callTimeout, callInterval = 100 * time.Millisecond, 500 * time.Millisecond, 5 * time.Millisecond
	cluster, c := startCluster(t)
	pauseEnd := time.Now().Add(callTimeout + commitLatency)
	cluster.ListReplicas(testKey)[0].SetScript(func(call *routertest.Call) {
		if call.IsRead() {
			call.Reply(call.Execute())
		} else {
			time.AfterFunc(max(time.Until(pauseEnd), 0)+commitLatency, func() { call.Reply(call.Execute()) })
		}
	})
	var callers sync.WaitGroup
	defer callers.Wait()
	var successCount atomic.Int64
	for deadline := time.Now().Add(20 * time.Second); successCount.Load() < 200; time.Sleep(callInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("%d updates succeeded after the pause, expected 200", successCount.Load())
		}
		callers.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			if _, err := c.Update(ctx, testKey, increment); err == nil {
				successCount.Add(1)
			}
		})
	}
}

func TestResolveSettlesUnknownUpdate(t *testing.T) {
	for expected, expectedValue := range map[client.Outcome]string{client.OutcomeApplied: "6", client.OutcomeCanceled: "5"} {
		cluster, c := startCluster(t)
		addDirectly(cluster, 5)
		writes := interceptWrites(cluster)
		ctx, cancel := context.WithCancel(t.Context())
		abandoned := startUpdate(ctx, c, increment)
		write := <-writes
		cancel()
		failure, _ := errors.AsType[*client.Error](<-abandoned)
		cluster.ListReplicas(testKey)[0].SetScript(nil)
		if expected == client.OutcomeApplied {
			write.Execute()
		}
		// As in another process.
		var request client.UpdateRequest
		if stored, err := json.Marshal(failure.Request); err != nil || json.Unmarshal(stored, &request) != nil {
			t.Fatalf("the request %v was stored as %s, error %v", failure.Request, stored, err)
		}
		result, err := c.Resolve(t.Context(), request)
		if err != nil || result.Outcome != expected {
			t.Errorf("Resolve returned %+v, %v; expected %s", result, err, expected)
		}
		write.Reply(write.Execute()) // the delayed copy
		expectValue(t, c, expectedValue)
	}
}

func TestUpdateErrorIsNotBasedOnStaleValue(t *testing.T) {
	cluster, c := startCluster(t)
	writes := interceptWrites(cluster)
	first := startUpdate(t.Context(), c, increment)
	write := <-writes
	result := write.Execute()
	addDirectly(cluster, 100)
	errInsufficient := errors.New("insufficient funds")
	withdraw := func(value []byte, _ bool) ([]byte, error) {
		if string(value) != "101" {
			return nil, errInsufficient
		}
		return []byte("0"), nil
	}
	second := startUpdate(t.Context(), c, withdraw)
	routertest.WaitUntil(t, "the call is queued", func() bool { return c.CountQueuedUpdates(testKey) == 1 })
	cluster.ListReplicas(testKey)[0].SetScript(nil)
	write.Reply(result)
	expectError(t, <-first, nil)
	expectError(t, <-second, nil)
	expectError(t, <-startUpdate(t.Context(), c, withdraw), errInsufficient)
	expectValue(t, c, "0")
}

func TestUpdatePanicReachesOnlyItsCaller(t *testing.T) {
	_, c := startCluster(t)
	defer func() {
		if value := recover(); value != "bug" {
			t.Errorf("recovered %v; expected the function's panic", value)
		}
		expectError(t, <-startUpdate(t.Context(), c, increment), nil)
		expectValue(t, c, "1")
	}()
	_, err := c.Update(t.Context(), testKey, func([]byte, bool) ([]byte, error) { panic("bug") })
	t.Errorf("Update returned %v; expected a panic", err)
}

func TestCloseEndsUpdates(t *testing.T) {
	cluster, c := startCluster(t)
	writes := interceptWrites(cluster)
	inFlight := startUpdate(t.Context(), c, increment)
	<-writes
	queued := startUpdate(t.Context(), c, increment)
	c.Close()
	expectError(t, <-inFlight, client.ErrUnknown)
	expectError(t, <-queued, client.ErrUnavailable)
}

// BenchmarkHotKeyUpdate runs clients in closed loop on one key for 3 s. A round
// trip takes two timers of 1.25 ms, and for the first client slowFactor times as long.
func BenchmarkHotKeyUpdate(b *testing.B) {
	for _, load := range []struct{ clientCount, callerCount, slowFactor int }{{1, 1, 1}, {2, 1, 1}, {2, 1, 3}, {8, 32, 1}, {8, 64, 1}, {8, 64, 3}, {2, 64, 3}} {
		b.Run(fmt.Sprintf("clients=%d/callers=%d/slow=%d", load.clientCount, load.callerCount, load.slowFactor), func(b *testing.B) {
			cluster := routertest.NewCluster(b, 7, 16)
			var firstSession atomic.Value
			cluster.ListReplicas(testKey)[0].SetScript(func(call *routertest.Call) {
				delay := 1250 * time.Microsecond
				if firstSession.CompareAndSwap(nil, call.GetSession()); firstSession.Load() == call.GetSession() {
					delay *= time.Duration(load.slowFactor)
				}
				time.AfterFunc(delay, func() {
					result := call.Execute()
					time.AfterFunc(delay, func() { call.Reply(result) })
				})
			})
			const duration = 3 * time.Second
			var mutex sync.Mutex
			var callers sync.WaitGroup
			var maxLatency time.Duration
			counts, total := make([]int, load.clientCount), 0
			clients := make([]*client.Client, load.clientCount)
			for index := range clients {
				clients[index] = openClient(b, cluster)
				expectValue(b, clients[index], "")
			}
			endTime := time.Now().Add(duration)
			for caller := range load.clientCount * load.callerCount {
				callers.Go(func() {
					for startTime := time.Now(); startTime.Before(endTime); startTime = time.Now() {
						if _, err := clients[caller%load.clientCount].Update(b.Context(), testKey, increment); err != nil {
							b.Error(err)
						}
						mutex.Lock()
						counts[caller%load.clientCount]++
						total, maxLatency = total+1, max(maxLatency, time.Since(startTime))
						mutex.Unlock()
					}
				})
			}
			callers.Wait()
			expectValue(b, clients[0], fmt.Sprint(total))
			b.ReportMetric(float64(total)/duration.Seconds(), "updates/s")
			b.ReportMetric(float64(slices.Min(counts))/duration.Seconds(), "slowest-client/s")
			b.ReportMetric(maxLatency.Seconds()*1000, "max-ms")
		})
	}
}

func TestUpdatesShareOnlyAWriteWithTheirMetadata(t *testing.T) {
	cluster := routertest.NewCluster(t, 7, 16)
	var metadataByVersion sync.Map
	cluster.ListReplicas(testKey)[0].SetScript(func(call *routertest.Call) {
		result := call.Execute()
		var request command.Command
		if request.Decode(call.Request.Body) == nil && request.Kind == command.Put && result.Status == command.StatusOK {
			metadataByVersion.Store(result.Version, string(request.Metadata))
		}
		call.Reply(result)
	})
	c := openClient(t, cluster)
	const callerCount = 60
	var callers sync.WaitGroup
	for index := range callerCount {
		callers.Go(func() {
			expected := strings.Repeat("x", index%3)
			entry, err := c.UpdateWithMetadata(t.Context(), testKey, expected, increment)
			if actual, _ := metadataByVersion.Load(entry.Version); err != nil || actual != expected {
				t.Errorf("the write has the metadata %q and the error %v, expected %q", actual, err, expected)
			}
		})
	}
	callers.Wait()
	if _, err := c.UpdateWithMetadata(t.Context(), testKey, "\xff", increment); !errors.Is(err, client.ErrInvalidArgument) {
		t.Errorf("malformed metadata returned %v, expected ErrInvalidArgument", err)
	}
	if entry, err := c.Get(t.Context(), testKey); err != nil || string(entry.Value) != strconv.Itoa(callerCount) {
		t.Errorf("the key is %q with the error %v, expected %d", entry.Value, err, callerCount)
	}
}
