package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
)

// generator issues the operations of one run. All its times are ledger times.
type generator struct {
	ctx context.Context
	// abort ends ctx, and the run with its cause.
	abort  context.CancelCauseFunc
	config *Config
	// store is a client of the system under test. If there are loopStores, they carry the load instead.
	store      Store
	loopStores []loopStore
	ledger     *ledger
	// start is the beginning of the warm-up.
	start    time.Duration
	recorder recorder

	readRanks, writeRanks *zipfSampler
	permutation           rankPermutation
	// pools has one element for each of loopStores, or for store and each of Config.ExtraStores.
	pools    []operationPool
	deferred deferredResends

	conflictCount, resentCount, unresolvedCount atomic.Int64
	hotSuccessCounts                            []atomic.Int64
	// hasErrors asks watchCredential for a check.
	hasErrors atomic.Bool
}

func newGenerator(ctx context.Context, config *Config, store Store, loopStores []loopStore, ledger *ledger, start time.Duration) *generator {
	g := &generator{
		config: config, store: store, loopStores: loopStores, ledger: ledger, start: start,
		readRanks:        newZipfSampler(config.KeyCount, readExponent),
		writeRanks:       newZipfSampler(config.KeyCount, writeExponent),
		permutation:      newRankPermutation(config.KeyCount),
		hotSuccessCounts: make([]atomic.Int64, len(config.HotStores)),
	}
	g.ctx, g.abort = context.WithCancelCause(ctx)
	g.recorder.failureCounts = map[string]int64{}
	g.recorder.start = start + config.WarmUp
	g.recorder.end = g.recorder.start + config.Duration
	g.pools = make([]operationPool, max(len(loopStores), 1+len(config.ExtraStores)))
	g.pools[0].store = store
	for index, extra := range config.ExtraStores {
		g.pools[1+index].store = extra
	}
	for index, opened := range loopStores {
		g.pools[index].store = opened
	}
	return g
}

// generateLoad returns when every operation has a definite outcome or has exceeded resolveTimeout.
func (g *generator) generateLoad() error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer g.abort(nil)
	if err := g.sleepUntil(g.start); err != nil {
		return err
	}
	watcher.Go(g.watchCredential)
	var group errgroup.Group
	group.Go(g.reportSeconds)
	g.startStream(&group, g.config.Rate, false)
	if g.config.Workload == Merchant {
		g.startStream(&group, g.config.HotRate, true)
	}
	err := group.Wait()
	for err == nil && g.countInFlight() > 0 {
		for _, o := range g.deferred.takeOperations(int(g.countInFlight())) {
			o.resend()
		}
		err = g.sleepUntil(g.ledger.getTime() + 5*time.Millisecond)
	}
	g.recorder.collect(countSeconds(g.config.Duration))
	return cmp.Or(context.Cause(g.ctx), err)
}

// watchCredential reads a key after errors that can hide a revoked credential,
// such as the resends of an unknown write, which stay unknown.
func (g *generator) watchCredential() {
	for timeutil.Sleep(g.ctx, time.Second) {
		if g.hasErrors.Swap(false) {
			result := execute(g.store, &command.Command{Kind: command.Get, Key: g.config.appendKey(nil, 0)})
			g.abortIfDenied(&result)
		}
	}
}

func (g *generator) abortIfDenied(result *command.Result) {
	if result.Status == command.StatusDenied {
		g.abort(&client.Error{Class: client.ErrPermissionDenied, Message: result.Message})
	}
}

func (g *generator) sleepUntil(wakeTime time.Duration) error {
	timeutil.Sleep(g.ctx, wakeTime-g.ledger.getTime())
	return g.ctx.Err()
}

// drawAccount returns the index of an account that the workload may use.
func (o *operation) drawAccount(ranks *zipfSampler) int {
	for {
		if index := o.generator.permutation.mapRank(ranks.drawRank(&o.random)); !o.generator.ledger.excluded[index] {
			return index
		}
	}
}

// reportSeconds reports each second as it ends. Operations still in flight appear only in the final timeline.
func (g *generator) reportSeconds() error {
	var reportedFailureCount int64
	for second := range countSeconds(g.config.Duration) {
		if err := g.sleepUntil(min(g.recorder.start+time.Duration(second+1)*time.Second, g.recorder.end) + g.config.ReportDelay); err != nil {
			return err
		}
		g.recorder.collect(second + 1)
		if g.config.OnTimeline != nil {
			g.config.OnTimeline(second, g.buildUnfinishedResult())
		}
		report := buildSecondReport(&g.config.Plan, g.recorder.timeline, second)
		// A timeout belongs to a second that was already reported, so each report counts the failures since the previous one.
		report.Failed = g.countFailures() - reportedFailureCount
		reportedFailureCount += report.Failed
		if g.config.OnSecond != nil {
			g.config.OnSecond(report)
		} else {
			fmt.Fprintf(g.config.Progress, "%4ds %s  in flight %d\n", second+1, report.Summary, g.countInFlight())
		}
	}
	return nil
}

func (g *generator) countFailures() (total int64) {
	for _, count := range g.recorder.failureCounts {
		total += count
	}
	return total
}
