package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/tools/loadgen"
)

const (
	resultExtension = ".result"
	// verifyTimeout, plus a second for every verifiedKeysPerSecond keys of a generator, follows a step.
	verifyTimeout         = 20 * time.Second
	verifiedKeysPerSecond = 5000
	operationTimeout      = 5 * time.Second
	// timeoutPerGenerator extends the timeouts of the barriers, in which each generator reads a key of every other.
	timeoutPerGenerator = 100 * time.Millisecond
	// maxHistoryEntries, per key over all generators of a tenant, keeps the result files small.
	maxHistoryEntries = 400_000
	// gcPercent applies to bench's ballast too; the default would touch gigabytes of new pages.
	gcPercent = 10
)

// generator is a machine's share of the load. Its routers are shared by all steps, so that connections stay open.
type generator struct {
	schedule
	extraRouters []*router.Router
	// verifyTimeout and fenceTimeout are fields so that tests can shorten them.
	verifyTimeout, fenceTimeout time.Duration
	// hasUnresolvedWrites means that a write of this generator has no definite outcome, and may be applied at any time.
	hasUnresolvedWrites bool
}

func (m *machine) runGenerator(ctx context.Context) error {
	debug.SetGCPercent(gcPercent)
	extraTimeout := time.Duration(m.countGenerators()) * timeoutPerGenerator
	g := &generator{schedule: schedule{m, m.newRouter()}, verifyTimeout: verifyTimeout + extraTimeout, fenceTimeout: generatorJoinTimeout + extraTimeout}
	defer func() {
		for _, opened := range append(g.extraRouters, g.router) {
			opened.Close()
		}
	}()
	startedAt := time.Now()
	if m.getGeneratorIndex() == 0 {
		if err := m.formCluster(ctx); err != nil {
			return err
		}
	}
	if err := pollUntil(ctx, func() bool { _, err := g.router.LoadMap(ctx); return err == nil }); err != nil {
		return fmt.Errorf("wait for the cluster map: %w", err)
	}
	m.recordTask("form the cluster", startedAt)
	stepsErr := g.runSteps(ctx)
	end, err := g.joinStep(ctx, &step{Name: endStepName})
	sleepUntil(ctx, end) // a next run must not find these nodes
	return errors.Join(stepsErr, err)
}

// runSteps continues after a step that failed.
func (g *generator) runSteps(ctx context.Context) error {
	var stepErrors []error
	for index := range g.plan.Steps {
		current, run := &g.plan.Steps[index], g.runBench
		if current.Interface == "echo" {
			run = g.runEcho
		}
		if err := run(ctx, current); err != nil {
			log.Printf("step %s failed: %v", current.Name, err)
			stepErrors = append(stepErrors, fmt.Errorf("step %s: %w", current.Name, err))
			g.skipStep(ctx, current)
		}
		if g.getGeneratorIndex() == 0 && current.Interface != "echo" {
			g.logCommand(ctx, "status")
		}
	}
	return errors.Join(stepErrors...)
}

// skipStep lets the others start a step that this generator failed to join, and waits for its end.
func (g *generator) skipStep(ctx context.Context, skipped *step) {
	wait := func() (time.Time, error) { return g.waitForStart(ctx, skipped.Name) }
	if g.readNumber(ctx, skipped.Name, "start") == 0 {
		wait = func() (time.Time, error) { return g.joinStep(ctx, skipped) }
	}
	if start, err := wait(); err == nil {
		sleepUntil(ctx, skipped.getTime(start, skipped.countSeconds()))
	}
}

// countTenants is also the difference between the indexes of a tenant's consecutive generators.
func (g *generator) countTenants(current *step) int {
	return max(g.countGenerators()/cmp.Or(current.TenantSize, g.countGenerators()), 1)
}

// buildConfig returns this generator's part of its tenant's run.
func (g *generator) buildConfig(current *step) (config loadgen.Config, tenant int) {
	index, generatorCount := g.getGeneratorIndex(), g.countGenerators()
	tenantCount := g.countTenants(current)
	config, tenant = loadgen.DefaultConfig(), index%tenantCount
	config.GeneratorIndex, config.GeneratorCount = index/tenantCount, (generatorCount-tenant+tenantCount-1)/tenantCount
	machineShare := float64(g.storageCount*config.GeneratorCount) / float64(generatorCount)
	config.KeyCount, config.Rate = int(float64(current.KeyCount)*machineShare), current.Rate*machineShare
	config.KeyPrefix = current.KeySet + "/"
	if tenantCount > 1 {
		config.KeyPrefix += fmt.Sprint(tenant, "/")
	}
	config.Concurrency, config.Timeout = cmp.Or(current.Concurrency, config.Concurrency), operationTimeout
	config.WarmUp, config.Duration = time.Duration(current.WarmUpSeconds)*time.Second, time.Duration(current.countSeconds())*time.Second
	config.UsesTurns, config.UsesIdempotencyKeys = current.UsesTurns, current.UsesIdempotencyKeys
	config.RecordDeltas = current.RecordsDeltas
	if current.SendsTransfers {
		config.Workload, config.WritePercent = loadgen.Payments, 100
	}
	config.WritePercent, config.Surges = cmp.Or(current.WritePercent, config.WritePercent), current.listSurges()
	config.HistoryKeyCount, config.HistoryLimit = 2, maxHistoryEntries/config.GeneratorCount
	if current.HotRate > 0 {
		config.Workload, config.HotKey, config.HotOperation, config.HotRate = loadgen.Merchant, current.HotKey, current.HotOperation, current.HotRate
	}
	return config, tenant
}

func (g *generator) runBench(ctx context.Context, current *step) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config, tenant := g.buildConfig(current)
	if err := g.waitForFence(ctx, current); err != nil {
		log.Printf("step %s will be inconclusive: %v", current.Name, err)
		config.MayOverlapEarlierRun = true
	}
	direct := newTenantStore(g.router, tenant, current.CellCount)
	direct.openConnections()
	store := loadgen.Store(direct)
	if config.BulkStore = direct; current.Interface == "proxy" {
		address := "127.0.0.1:" + g.getPort(g.index, g.getProxyOffset())
		proxy := g.buildCommand(ctx, "admin", "proxy", "--listen", address, "--endpoints", g.listEndpoints()[0])
		if err := g.startLogged(proxy, "proxy"); err != nil {
			return err
		}
		defer stopProcess(proxy)
		store = loadgen.NewGRPCStore([]string{"http://" + address}, nil)
		defer store.Close()
		if err := waitUntilServing(ctx, store); err != nil {
			return fmt.Errorf("wait for the proxy: %w", err)
		}
	}
	for index := range current.ClientCount - 1 {
		if index == len(g.extraRouters) {
			g.extraRouters = append(g.extraRouters, g.newRouter())
		}
		if _, err := g.extraRouters[index].LoadMap(ctx); err != nil {
			return err
		}
		extra := newTenantStore(g.extraRouters[index], tenant, current.CellCount)
		extra.openConnections()
		config.ExtraStores = append(config.ExtraStores, extra)
	}
	for range (current.HotClientCount + g.countGenerators() - 1) / g.countGenerators() {
		hotStore, err := loadgen.OpenClientStore(ctx, client.Config{Endpoints: g.listEndpoints(), TLS: g.tls})
		if err != nil {
			return err
		}
		defer hotStore.Close()
		config.HotStores = append(config.HotStores, hotStore)
	}

	hadUnresolvedWrites := g.hasUnresolvedWrites
	loadStartedAt := time.Now()
	var stepEndsAt time.Time
	config.WaitForStart = func() (start time.Time, err error) {
		g.recordTask(current.Name+": load the keys", loadStartedAt)
		if start, err = g.joinStep(ctx, current); err == nil && time.Now().After(start) {
			err = fmt.Errorf("joined the step %v after its start", time.Since(start))
		}
		if err == nil {
			g.hasUnresolvedWrites = true // until a result proves otherwise
			verifyDuration := g.verifyTimeout + time.Duration(config.KeyCount/config.GeneratorCount/verifiedKeysPerSecond)*time.Second
			time.AfterFunc(time.Until(current.getTime(start, current.countSeconds()))+verifyDuration, cancel)
			stepEndsAt = current.getTime(start, current.countSeconds())
			if g.generatorCount > 0 {
				go g.recordSamples(ctx, current, start, nil)
			}
			if g.getGeneratorIndex() == 0 {
				go g.coordinatePhases(ctx, current, start)
			}
		}
		return start, err
	}
	config.OnTimeline = func(second int, unfinished *loadgen.Result) {
		if slices.ContainsFunc(current.listWindows(), func(window loadgen.Window) bool { return window.ToSecond == second }) {
			if err := g.saveResult(current, *unfinished); err != nil {
				log.Print(err)
			}
		}
	}
	result, err := loadgen.Generate(ctx, config, store)
	if result == nil {
		return err
	}
	g.recordTask(current.Name+": verify the balances", stepEndsAt)
	g.hasUnresolvedWrites = hadUnresolvedWrites || result.UnresolvedCount > 0
	return errors.Join(err, g.saveResult(current, *result))
}

func waitUntilServing(ctx context.Context, store loadgen.Store) error {
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	return pollUntil(ctx, func() bool {
		isDefinite := make(chan bool, 1)
		request := &command.Command{Kind: command.Get, Key: buildScheduleKey(endStepName, "start")}
		store.Submit(request, time.Now().Add(operationTimeout), func(result *command.Result) { isDefinite <- result.Status.IsDefinite() })
		return <-isDefinite
	})
}

// saveResult replaces the step's result file. Each phase is merged into its first second, which shrinks the file severalfold.
func (g *generator) saveResult(current *step, result loadgen.Result) error {
	timeline := result.Timeline
	result.Timeline = make([]loadgen.Second, len(timeline))
	for _, window := range current.listWindows() {
		for second := window.FromSecond; second < min(window.ToSecond, len(timeline)); second++ {
			result.Timeline[window.FromSecond].Merge(&timeline[second])
		}
	}
	path := filepath.Join(g.outputDirectory, current.Name+resultExtension)
	file, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	if err := errors.Join(result.Encode(file), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
