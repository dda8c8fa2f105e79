package storage_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/daemon/storage"
)

const (
	benchmarkNodeCount = 7
	// The warm-up is long enough for the log to start recycling segments.
	benchmarkWarmup   = 3 * time.Second
	benchmarkDuration = 4 * time.Second
	flushInterval     = time.Second / 1500
	retainedBatches   = 1500
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runEvery calls step at a fixed rate, or as fast as it can when it falls behind.
func runEvery(ctx context.Context, interval time.Duration, step func() error) error {
	for due := time.Now().Add(rand.N(interval)); ctx.Err() == nil; due = due.Add(interval) {
		select {
		case <-ctx.Done():
		case <-time.After(time.Until(due)):
			if err := step(); err != nil {
				return err
			}
		}
	}
	return nil
}

// BenchmarkSharedDisk runs 7 stores on one disk, each appending 1,500 batches/s of 1 to 20 KB.
// Run it with -benchtime 1x.
func BenchmarkSharedDisk(b *testing.B) {
	b.Run("log", func(b *testing.B) { runSharedDisk(b, 0) })
	b.Run("checkpoints", func(b *testing.B) { runSharedDisk(b, 20<<20) })
}

// runSharedDisk also writes checkpointBytes once a second on each store.
func runSharedDisk(b *testing.B, checkpointBytes int) {
	data := makeBytes(1, 20<<20)
	stores := make([]storage.Store, benchmarkNodeCount)
	for index := range stores {
		m := newModel(b)
		requireNoError(b, m.reopen(storage.Options{Directory: b.TempDir()}))
		defer m.store.Close()
		stores[index] = m.store
	}
	ctx, cancel := context.WithTimeout(b.Context(), benchmarkWarmup+benchmarkDuration)
	defer cancel()
	var group errgroup.Group
	var checkpointCount atomic.Int64
	measureFrom := time.Now().Add(benchmarkWarmup)
	latencies := make([][]time.Duration, len(stores))
	for index, store := range stores {
		var sequence atomic.Uint64
		group.Go(func() error {
			return runEvery(ctx, flushInterval, func() error {
				start := time.Now()
				err := store.Append(sequence.Add(1), data[rand.IntN(10<<20):][:1000+rand.IntN(19000)])
				if start.After(measureFrom) {
					latencies[index] = append(latencies[index], time.Since(start))
				}
				return err
			})
		})
		var checkpointID uint64
		group.Go(func() error {
			return runEvery(ctx, time.Second, func() error {
				checkpointID++
				if _, err := store.WriteCheckpoint(checkpointID, bytes.NewReader(data[:checkpointBytes])); err != nil {
					return err
				}
				checkpointCount.Add(1)
				if err := store.DeleteCheckpoint(checkpointID - 1); err != nil {
					return err
				}
				return store.Truncate(max(retainedBatches, sequence.Load()) - retainedBatches)
			})
		})
	}
	time.Sleep(time.Until(measureFrom))
	checkpointCount.Store(0)
	cpuAtStart := getCPUTime(b)
	<-ctx.Done()
	cpuTime, checkpointMegabytes := getCPUTime(b)-cpuAtStart, float64(checkpointCount.Load())*float64(checkpointBytes)/1e6
	requireNoError(b, group.Wait())

	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	if len(sorted) == 0 {
		b.Fatal("no Append started during the measurement")
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(sorted))/benchmarkDuration.Seconds(), "flushes/s")
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(len(sorted)), "cpu-µs/flush")
	b.ReportMetric(checkpointMegabytes/benchmarkDuration.Seconds(), "checkpoint-MB/s")
	for unit, quantile := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "p999-µs": 0.999} {
		b.ReportMetric(float64(sorted[int(quantile*float64(len(sorted)))].Microseconds()), unit)
	}
}

// BenchmarkAppendOverhead flushes to memory, so that the disk does not hide the cost of the marker and of the path lookup.
func BenchmarkAppendOverhead(b *testing.B) {
	directory, err := os.MkdirTemp("/dev/shm", "wqkv-test-")
	if err != nil {
		b.Skip(err)
	}
	defer os.RemoveAll(directory)
	m := newModel(b)
	requireNoError(b, m.reopen(storage.Options{Directory: directory + "/data"}))
	defer m.store.Close()
	for sequence := uint64(1); b.Loop(); sequence++ {
		requireNoError(b, m.store.Append(sequence, nil))
		if sequence%4096 == 0 {
			requireNoError(b, m.store.Truncate(sequence))
		}
	}
}
