package main

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/prometheus/procfs"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/loadgen"
)

const (
	overloadFactor = 5
	// immediateRetryCount retries follow a refusal without any delay.
	immediateRetryCount = 3
	overloadClientCount = 8
	maxRefusalMs        = 100
	// maxMemoryGrowth is the ratio of the peak resident memory in the overload to that at saturation.
	maxMemoryGrowth = 2
)

// retryingStore resends a refused request at once, and times the refusals.
type retryingStore struct {
	loadgen.Store
	mutex         sync.Mutex
	refusalMicros *hdrhistogram.Histogram
}

func newRefusalHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, time.Minute.Microseconds(), 2)
}

func (s *retryingStore) Submit(request *command.Command, deadline time.Time, done func(*command.Result)) {
	sentAt, retryCount := time.Now(), 0
	var handleResult func(*command.Result)
	handleResult = func(result *command.Result) {
		if result.Status == command.StatusExhausted {
			now := time.Now()
			s.mutex.Lock()
			_ = s.refusalMicros.RecordValue(now.Sub(sentAt).Microseconds())
			s.mutex.Unlock()
			if sentAt = now; retryCount < immediateRetryCount {
				retryCount++
				s.Store.Submit(request, deadline, handleResult)
				return
			}
		}
		done(result)
	}
	s.Store.Submit(request, deadline, handleResult)
}

// startSurge runs retrying clients from fromSecond, on their own keys.
func (r *run) startSurge(keyPrefix string, rate float64, fromSecond, seconds int) (*load, []*retryingStore, error) {
	surge := &load{results: make([]*loadgen.Result, overloadClientCount)}
	var stores []*retryingStore
	for index := range overloadClientCount {
		inner, err := r.openStore()
		if err != nil {
			return nil, nil, err
		}
		store, config := &retryingStore{Store: inner, refusalMicros: newRefusalHistogram()}, loadgen.DefaultConfig()
		config.KeyPrefix, config.KeyCount, config.Rate, config.BulkStore = keyPrefix, r.keyCount, rate, inner
		config.GeneratorCount, config.GeneratorIndex = overloadClientCount, index
		config.StartAt, config.Duration = r.getTime(float64(fromSecond)), time.Duration(seconds)*time.Second
		config.Timeout = time.Second
		stores = append(stores, store)
		r.tasks.Go(func() (err error) {
			defer inner.Close()
			surge.results[index], err = loadgen.Generate(r.ctx, config, store)
			return err
		})
	}
	return surge, stores, nil
}

// readPeakMemoryMiB returns the highest peak resident memory of any node.
func (r *run) readPeakMemoryMiB() (peakMiB float64, err error) {
	for _, node := range r.cluster.Describe().Nodes {
		process, err := procfs.NewProc(node.PID)
		if err != nil {
			return 0, err
		}
		status, err := process.NewStatus()
		if err != nil {
			return 0, err
		}
		peakMiB = max(peakMiB, float64(status.VmHWM>>20))
	}
	return peakMiB, nil
}

// measurePeak returns the highest goodput of all operations and of writes. A closed loop
// understates both, because its batches are small, so an open loop at twice its rate follows.
func (r *run) measurePeak(closedLoopRate float64) (peak, writePeak float64, err error) {
	const seconds = 3
	r.chooseOrigin(overloadClientCount)
	probe, _, err := r.startSurge("peak/", 2*closedLoopRate, 0, seconds)
	if err = errors.Join(err, r.tasks.Wait()); err != nil {
		return 0, 0, err
	}
	summary, writeShare := probe.summarize(0, seconds), float64(loadgen.DefaultConfig().WritePercent)/100
	return max(closedLoopRate, summary.OpsPerSecond), max(closedLoopRate*writeShare, summary.Write.OpsPerSecond), nil
}

func measureOverload(r *run) error {
	const surgeSeconds, surgeEnd, lastSecond = 8, faultSecond + 8, faultSecond + 16
	closedLoopRate, err := r.measureSaturation()
	if err != nil {
		return err
	}
	peak, writePeak, err := r.measurePeak(closedLoopRate)
	if err != nil {
		return err
	}
	peakMemoryMiB, err := r.readPeakMemoryMiB()
	if err != nil {
		return err
	}
	r.chooseOrigin(overloadClientCount)
	steadyRate := closedLoopRate * defaultLoadFraction
	wallet := r.startWalletAt(steadyRate, lastSecond)
	surge, stores, err := r.startSurge("surge/", peak*overloadFactor-steadyRate, faultSecond, surgeSeconds)
	if err != nil {
		return err
	}
	if err := r.finishRun(wallet, surge); err != nil {
		return err
	}
	surgeMemoryMiB, err := r.readPeakMemoryMiB()
	if err != nil {
		return err
	}
	refusals := newRefusalHistogram()
	for _, store := range stores {
		refusals.Merge(store.refusalMicros)
	}
	surging, steady := surge.summarize(0, surgeSeconds), wallet.summarize(faultSecond, surgeEnd)
	goodput, writeGoodput := surging.OpsPerSecond+steady.OpsPerSecond, surging.Write.OpsPerSecond+steady.Write.OpsPerSecond
	changes := r.countChanges(0, lastSecond)
	fmt.Printf("closed loop %.0f/s, peak %.0f/s, goodput %.0f/s, refusals %d/s, send delay p99 %.0f ms, failures %v\n",
		closedLoopRate, peak, goodput, refusals.TotalCount()/surgeSeconds, surge.report.SendDelay.P99Ms, surge.report.FailureCounts)
	healthy := printInterval("healthy", wallet, 0, healthySeconds)
	after := printInterval("after", wallet, surgeEnd+2, lastSecond)
	r.observer.printCauses()
	checkAtLeast("goodput, % of peak", 100*goodput/peak, 80)
	// A compare-and-set must be admitted twice, so cheap reads could hide a loss of writes.
	checkAtLeast("write goodput, % of peak", 100*writeGoodput/writePeak, 80)
	checkAtMost("refusal p99, ms", float64(refusals.ValueAtPercentile(99))/1000, maxRefusalMs)
	checkAtMost("peak memory of a node, MiB", surgeMemoryMiB, maxMemoryGrowth*peakMemoryMiB)
	checkRatio("write p99 from 2 s after", after.Write.P99Ms, 1.5, healthy.Write.P99Ms)
	checkAtMost("reweights", float64(changes.reweights), 0)
	checkAtMost("elections", float64(changes.elections), 0)
	return nil
}
