package loadgen

import (
	"context"
	"math"
	"runtime"

	"bunting.example/wqkv/internal/core/command"
)

// A Go client handles each node's responses on one goroutine, and here that includes checking
// and recording them. Above these loads the busiest such goroutine, not the cluster, is the limit.
const (
	ratePerClient        = 375_000
	concurrencyPerClient = 2048
	coresPerClient       = 4
	// warmUpReadCount reads of different keys open a new client's connections.
	warmUpReadCount = 64
)

// cloner is a Store that can open another like itself, with connections of its own.
type cloner interface {
	clone(ctx context.Context) (Store, error)
}

// openExtraClients returns the clients that share the load with store. The caller closes them, even on an error.
func openExtraClients(ctx context.Context, config *Config, store Store) (extra []Store, err error) {
	original, isCloner := store.(cloner)
	clientCount := int(math.Ceil(config.Rate / float64(config.GeneratorCount) / ratePerClient))
	if config.Rate == 0 {
		clientCount = config.Concurrency / concurrencyPerClient
	}
	for isCloner && len(extra)+1 < min(clientCount, runtime.GOMAXPROCS(0)/coresPerClient) {
		opened, err := original.clone(ctx)
		if err != nil {
			return extra, err
		}
		extra = append(extra, opened)
		for index := range min(warmUpReadCount, config.KeyCount) {
			execute(opened, &command.Command{Kind: command.Get, Key: config.appendKey(nil, index)})
		}
	}
	return extra, nil
}
