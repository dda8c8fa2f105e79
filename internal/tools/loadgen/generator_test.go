package loadgen

import (
	"io"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bunting.example/wqkv/internal/core/command"
)

// nullStore answers at once and stores nothing. Its synchronous callbacks suit an open loop only.
type nullStore struct{ result command.Result }

func (s *nullStore) Submit(_ *command.Command, _ time.Time, done func(*command.Result)) {
	done(&s.result)
}
func (s *nullStore) Close() error { return nil }

func getProcessCPU(b *testing.B) time.Duration {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkGenerator measures the generator's own CPU cost and send delay over 40 million keys.
func BenchmarkGenerator(b *testing.B) {
	for _, rate := range []int{100, 750_000} {
		b.Run(strconv.Itoa(rate), func(b *testing.B) {
			config := DefaultConfig()
			config.KeyCount, config.Rate, config.Duration, config.Progress = 40_000_000, float64(rate), 5*time.Second, io.Discard
			// Reads only: a store without state cannot issue the versions that writes are checked against.
			config.WritePercent = 0
			ledger := newLedger(&config.Plan, config.HistoryLimit)
			clear(ledger.keys) // faults the pages in, as a load does
			store := &nullStore{command.Result{Version: 1, Value: config.appendValue(nil, 0, initialBalance)}}
			g, startCPU := newGenerator(b.Context(), &config, store, nil, ledger, ledger.getTime()), getProcessCPU(b)
			if err := g.generateLoad(); err != nil {
				b.Fatal(err)
			}
			summary := summarizeWindow(&config.Plan, g.recorder.timeline, 0, len(g.recorder.timeline))
			b.ReportMetric(float64(getProcessCPU(b)-startCPU)/float64(summary.Read.Succeeded), "cpu-ns/op")
			b.ReportMetric(summary.OpsPerSecond, "ops/s")
			b.ReportMetric(summary.SendDelay.P50Ms, "p50-delay-ms")
			b.ReportMetric(summary.SendDelay.P99Ms, "p99-delay-ms")
		})
	}
}
