package loadgen

import (
	"context"
	"math"
	"runtime"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// A high load is divided among Go clients with one loop each, which submit, check and record their operations on one core.
const (
	// ratePerClient leaves a loop idle for a third of the time. A busier one adds to the tail latency.
	ratePerClient        = 150_000
	concurrencyPerClient = 2048
	coresPerClient       = 2
	// warmUpReadCount reads of different keys open a new client's connections.
	warmUpReadCount = 64
)

// loopStore is a Store with one loop.
type loopStore interface {
	Store
	// RunOnLoop calls task like a callback, and again after each delay, until it is done.
	RunOnLoop(task func() (delay time.Duration, isDone bool)) error
}

// loopStoreOpener is a Store that can open others like itself, each with one loop and connections of its own.
type loopStoreOpener interface {
	openLoopStore(ctx context.Context) (loopStore, error)
}

// countLoopStores returns 0 if the caller's clients carry the load.
func countLoopStores(config *Config) int {
	peakFactor := 1.0
	for _, surge := range config.Surges {
		peakFactor = max(peakFactor, surge.Factor)
	}
	peakRate := config.Rate * peakFactor / float64(config.GeneratorCount)
	clientCount := int(math.Ceil(peakRate / ratePerClient))
	if config.Rate == 0 {
		clientCount = config.Concurrency / concurrencyPerClient
	}
	clientCount = min(clientCount, runtime.GOMAXPROCS(0)/coresPerClient)
	if clientCount < 2 || len(config.ExtraStores) > 0 {
		return 0
	}
	return clientCount
}

// openLoopStores returns the clients that carry the load instead of store, if any. The caller closes them, even on an error.
func openLoopStores(ctx context.Context, config *Config, store Store) (opened []loopStore, err error) {
	opener, ok := store.(loopStoreOpener)
	if !ok {
		return nil, nil
	}
	for range countLoopStores(config) {
		added, err := opener.openLoopStore(ctx)
		if err != nil {
			return opened, err
		}
		opened = append(opened, added)
		for index := range min(warmUpReadCount, config.KeyCount) {
			execute(added, &command.Command{Kind: command.Get, Key: config.appendKey(nil, index)})
		}
	}
	return opened, nil
}
