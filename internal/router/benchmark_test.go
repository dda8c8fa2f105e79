package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// fillWalletRequest makes request a read of a random key, or one time in five an Add.
func fillWalletRequest(request *command.Command, keys [][]byte) {
	*request = command.Command{Kind: command.Get, Key: keys[rand.N(len(keys))]}
	if rand.N(5) == 0 {
		request.Kind, request.Add.Create, request.RequestID = command.Add, true, command.NewRequestID()
	}
}

func buildKeys() [][]byte {
	keys := make([][]byte, 10000)
	for index := range keys {
		keys[index] = fmt.Appendf(nil, "account/%08d", index)
	}
	return keys
}

// BenchmarkSubmit keeps 2,048 operations in flight. Its cost includes the fake nodes.
func BenchmarkSubmit(b *testing.B) {
	f, keys := newFixture(b, Config{}), buildKeys()
	var callers sync.WaitGroup
	const callerCount = 2048
	b.ReportAllocs()
	b.ResetTimer()
	for range callerCount {
		callers.Add(1)
		remaining := b.N/callerCount + 1
		var submitNext Callback
		submitNext = func(result *command.Result) {
			if !result.Status.IsDefinite() {
				b.Errorf("operation failed: %s", result.Message)
				remaining = 0
			}
			if remaining--; remaining < 0 {
				callers.Done()
				return
			}
			var request command.Command
			fillWalletRequest(&request, keys)
			f.router.Submit(f.router.FindShard(request.Key), &request, time.Time{}, submitNext)
		}
		submitNext(&command.Result{})
	}
	callers.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
}

// BenchmarkFaultOnset measures the first second after one node of seven fails, in
// open loop at 100,000 ops/s with 1 ms responses. Its leaders move after 150 ms.
func BenchmarkFaultOnset(b *testing.B) {
	for name, injectFault := range nodeFaults {
		for _, isHedgingDisabled := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/hedging=%t", name, !isHedgingDisabled), func(b *testing.B) {
				f := newFixture(b, Config{DisableHedging: isHedgingDisabled, Timeout: DefaultTimeout})
				for _, node := range f.cluster.ListNodes() {
					node.SetDelay(time.Millisecond)
				}
				runOpenLoop(f, 700*time.Millisecond)
				go injectFault(f.replicas[0])
				time.AfterFunc(150*time.Millisecond, func() { f.cluster.MoveLeaders(f.replicas[0]) })
				reads, writes, failedCount := runOpenLoop(f, time.Second)
				b.ReportMetric(getQuantileMs(reads, 0.99), "read-p99-ms")
				b.ReportMetric(getQuantileMs(reads, 0.999), "read-p999-ms")
				b.ReportMetric(getQuantileMs(writes, 1), "write-max-ms")
				b.ReportMetric(float64(failedCount), "failed")
			})
		}
	}
}

func runOpenLoop(f *fixture, duration time.Duration) (reads, writes []time.Duration, failedCount int64) {
	const interval = 10 * time.Microsecond
	keys := buildKeys()
	var mutex sync.Mutex
	var pending sync.WaitGroup
	var failures atomic.Int64
	startTime := time.Now()
	for offset := time.Duration(0); offset < duration; offset += interval {
		time.Sleep(offset - time.Since(startTime))
		var request command.Command
		fillWalletRequest(&request, keys)
		latencies := &writes
		if request.Kind.IsRead() {
			latencies = &reads
		}
		pending.Add(1)
		f.router.Submit(f.router.FindShard(request.Key), &request, time.Time{}, func(result *command.Result) {
			defer pending.Done()
			if !result.Status.IsDefinite() {
				failures.Add(1)
			}
			mutex.Lock()
			defer mutex.Unlock()
			*latencies = append(*latencies, time.Since(startTime)-offset)
		})
	}
	pending.Wait()
	return reads, writes, failures.Load()
}

func getQuantileMs(latencies []time.Duration, quantile float64) float64 {
	slices.Sort(latencies)
	return latencies[int(quantile*float64(len(latencies)-1))].Seconds() * 1000
}

// BenchmarkRefusal submits to a router that is at its limit, because no node answers.
func BenchmarkRefusal(b *testing.B) {
	f, keys := newFixture(b, Config{MaxInFlight: 64, Timeout: time.Hour}), buildKeys()
	for _, node := range f.cluster.ListNodes() {
		node.SetDelay(time.Hour)
	}
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for request := new(command.Command); iterations.Next(); {
			fillWalletRequest(request, keys)
			f.router.Submit(f.router.FindShard(request.Key), request, time.Time{}, func(*command.Result) {})
		}
	})
}
