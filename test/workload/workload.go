// Package workload drives concurrent clients through every public interface and records their history.
//
// Registers take every single-key method. Accounts take only pairs of Adds, and wallets only transfers
// and holds, so each kind sums to zero, the wallets also in every snapshot. A write
// with an unknown outcome is resent under its identity until it is answered, or settled by Resolve,
// which bounds its interval for the checker. A refused write is never resent, so it must never appear.
package workload

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/tools/rpcclient"
	"bunting.example/wqkv/test/history"
)

// Config describes a workload. Zero values select the defaults.
type Config struct {
	Endpoints []string
	TLS       *tls.Config
	Seed      uint64
	// ClientCount is 12 by default.
	ClientCount int
	// Rate limits the steps per second of all clients, 500 by default. A step is one to five operations.
	Rate int
	// Timeout limits an attempt, 2 s by default.
	Timeout time.Duration
	// SnapshotInterval separates the snapshots of the wallets, 200 ms by default.
	SnapshotInterval time.Duration
}

// Workload is a running set of clients.
type Workload struct {
	config Config
	// keyPrefix is random, so that runs on one cluster do not share keys.
	keyPrefix string
	startTime time.Time
	drivers   []driver
	goClient  *client.Client
	channels  []rpcclient.Channel
	stepCount atomic.Int64
	putCount  atomic.Int64

	// stopSteps lets each client complete its step; abortSteps ends its attempts and resends too.
	stopSteps, abortSteps context.CancelFunc
	attemptContext        context.Context
	clients               sync.WaitGroup

	mutex      sync.Mutex
	operations history.History
	// lastWriteCalls contains, per interface, the latest call time of an answered write.
	lastWriteCalls map[string]time.Duration
	// openHolds holds the Capture of each hold without an answered closing.
	openHolds []history.Request
	err       error
}

// Start connects and starts the clients. ctx limits only the connection.
func Start(ctx context.Context, config Config) (*Workload, error) {
	config.ClientCount, config.Rate, config.Timeout = cmp.Or(config.ClientCount, 12), cmp.Or(config.Rate, 500), cmp.Or(config.Timeout, 2*time.Second)
	config.SnapshotInterval = cmp.Or(config.SnapshotInterval, 200*time.Millisecond)
	goClient, err := client.New(ctx, client.Config{Endpoints: config.Endpoints, TLS: config.TLS})
	if err != nil {
		return nil, err
	}
	w := &Workload{
		config: config, keyPrefix: "faultrun/" + rand.Text()[:8], startTime: time.Now(), goClient: goClient,
		lastWriteCalls: map[string]time.Duration{},
	}
	grpcDriver, jsonDriver := &rpcDriver{name: "grpc"}, &rpcDriver{name: "json"}
	for _, endpoint := range config.Endpoints {
		grpcDriver.channels = append(grpcDriver.channels, rpcclient.NewGRPCChannel([]string{endpoint}, config.TLS, false))
		jsonDriver.channels = append(jsonDriver.channels, rpcclient.NewJSONChannel(endpoint, config.TLS))
	}
	streamDriver := &rpcDriver{name: "stream", channels: grpcDriver.channels, usesStream: true}
	w.drivers, w.channels = []driver{goDriver{goClient}, grpcDriver, jsonDriver, streamDriver}, slices.Concat(grpcDriver.channels, jsonDriver.channels)
	attemptContext, abortSteps := context.WithCancel(context.Background())
	stepContext, stopSteps := context.WithCancel(attemptContext)
	w.stopSteps, w.abortSteps, w.attemptContext = stopSteps, abortSteps, attemptContext
	for index := range config.ClientCount {
		w.clients.Go(func() { w.newSession(index).runSteps(stepContext, attemptContext) })
	}
	w.clients.Go(func() { w.newSession(config.ClientCount).runSnapshots(stepContext) })
	return w, nil
}

func (w *Workload) getElapsed() time.Duration { return time.Since(w.startTime) }

func (w *Workload) recordOperation(operation history.Operation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.operations = append(w.operations, operation)
	if operation.Request.IsWrite() && operation.Outcome == history.Answered {
		w.lastWriteCalls[operation.Interface] = max(w.lastWriteCalls[operation.Interface], operation.Call)
	}
}

// CountOperations returns the number of operations that have ended.
func (w *Workload) CountOperations() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.operations)
}

func (w *Workload) recordError(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.err = cmp.Or(w.err, err)
}

// FindKey returns a key with prefix that clusterMap assigns to a data shard.
func FindKey(clusterMap *placement.Map, prefix string, shard quorum.ShardID) string {
	for suffix := 0; ; suffix++ {
		if key := fmt.Sprint(prefix, suffix); clusterMap.FindShard(command.HashKey([]byte(key))) == shard {
			return key
		}
	}
}

// exemptionDelay is the interval at which WaitForProgress asks whether a stall is allowed.
const exemptionDelay = 5 * time.Second

// WaitForProgress returns once each data shard has answered a new write and a new read, and each
// interface a new write. It skips and returns the stalled shards that listBlockedShards names.
// The clients step together, so such a shard exempts the interfaces too.
func (w *Workload) WaitForProgress(ctx context.Context, clusterMap *placement.Map, listBlockedShards func(context.Context) []quorum.ShardID) (skipped []quorum.ShardID, err error) {
	startTime := w.getElapsed()
	var blocked []quorum.ShardID
	checks := time.Tick(exemptionDelay)
	for shard := quorum.ShardID(1); int(shard) <= clusterMap.CountDataShards(); shard++ {
		key := FindKey(clusterMap, w.keyPrefix+"/probe/", shard)
		results := w.startLivenessCheck(key)
		for isPending := true; isPending; {
			if slices.Contains(blocked, shard) {
				skipped = append(skipped, shard)
				break
			}
			select {
			case err := <-results:
				if isPending = false; err != nil {
					return skipped, err
				}
			case <-checks:
				blocked = listBlockedShards(ctx)
			case <-ctx.Done():
				return skipped, fmt.Errorf("shard %d did not answer a write and a read of %s: %w", shard, key, context.Cause(ctx))
			}
		}
	}
	for _, driver := range w.drivers {
		for len(skipped) == 0 && !w.hasWriteAfter(driver.getName(), startTime) {
			select {
			case <-time.After(retryDelay):
			case <-checks:
				skipped = listBlockedShards(ctx)
			case <-ctx.Done():
				return nil, fmt.Errorf("no write was answered over %s: %w", driver.getName(), context.Cause(ctx))
			}
		}
	}
	return skipped, nil
}

// startLivenessCheck writes and reads key. It outlives its caller, because its write must be resolved for the checker.
func (w *Workload) startLivenessCheck(key string) <-chan error {
	results := make(chan error, 1)
	w.clients.Go(func() {
		probe := w.newSession(w.config.ClientCount)
		results <- errors.Join(
			probe.repeatUntilAnswered(w.attemptContext, history.Request{Kind: history.Add, Key: key, Delta: 1, Create: true}),
			probe.repeatUntilAnswered(w.attemptContext, history.Request{Kind: history.Get, Key: key}))
	})
	return results
}

func (w *Workload) hasWriteAfter(interfaceName string, startTime time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.lastWriteCalls[interfaceName] > startTime
}

// ErrFinalRead reports that the history from Finish lacks final reads and may have unresolved writes.
var ErrFinalRead = errors.New("a final read failed")

// Finish resolves the writes in flight, closes the holds, reads every key and closes the workload. The cluster must
// become available before ctx ends. The history is returned even with an error.
func (w *Workload) Finish(ctx context.Context) (history.History, error) {
	defer w.Close()
	defer context.AfterFunc(ctx, w.abortSteps)()
	w.stopSteps()
	w.clients.Wait()
	keys, reader := map[string]bool{}, w.newSession(w.config.ClientCount)
	for len(w.openHolds) > 0 && timeutil.Sleep(ctx, retryDelay) {
		reader.closeHold(ctx, w.openHolds[0])
	}
	for _, operation := range w.operations {
		if request := operation.Request; request.Kind != history.Snapshot {
			keys[request.Key], keys[cmp.Or(request.To, request.Key)] = true, true
		}
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if err := reader.repeatUntilAnswered(ctx, history.Request{Kind: history.Get, Key: key}); err != nil {
			return w.operations, errors.Join(w.err, fmt.Errorf("%w: %w", ErrFinalRead, err))
		}
	}
	return w.operations, w.err
}

// Close ends the clients at once. A repeat does nothing.
func (w *Workload) Close() {
	w.abortSteps()
	w.clients.Wait()
	_ = w.goClient.Close() // always nil
	for _, channel := range w.channels {
		_ = channel.Close() // It fails only on a repeat.
	}
}
