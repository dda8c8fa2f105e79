package main

// The limit cases offer more than the capacity, or lose a node near it. docs/benchmarking.md defines their figures.

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"bunting.example/wqkv/internal/tools/loadgen"
)

const (
	// drainTimeout bounds the resolution of unknown writes and the final reads, which a collapse prolongs for minutes.
	drainTimeout = 20 * time.Second
	// faultMultiple of the capacity is offered throughout a case with a fault.
	faultMultiple = 0.8
	pauseSeconds  = 3
	// minCapacityShare of the capacity with two clients is the least that counts as the capacity with more.
	minCapacityShare = 0.5
	// maxPaymentKeyCount shortens each load and verification. Unlike compare-and-sets, payments on one key do not conflict.
	maxPaymentKeyCount = 20_000
	// Above manyShardsCount, the clients need longer to learn the leaders, and the nodes' timers need more CPUs.
	manyShardsCount = 1000
)

var limitWorkloads = []struct {
	name, description string
	pattern           loadPattern
}{
	{"wallet", "wallet", spreadPattern},
	{"transfers", "transfers between random keys", buildTransferPattern(loadgen.AmongAccounts)},
	{"holds", "holds, each with its capture or void", func(config *loadgen.Config, rate float64) {
		buildTransferPattern(loadgen.AmongAccounts)(config, rate)
		config.HoldPercent = 100
	}},
	{"payments", "payments with two legs between accounts", func(config *loadgen.Config, rate float64) {
		buildTransferPattern(loadgen.AmongAccounts)(config, rate)
		config.Asset, config.LegCount = "EUR", 2
	}},
	{"updates", "Updates of one key", func(config *loadgen.Config, rate float64) {
		oneKeyPattern(config, rate)
		config.HotOperation = loadgen.HotUpdate
	}},
}

var limitFaults = []struct {
	name, description string
	inject            injector
	// seconds is the length of the fault, or 0 if it lasts.
	seconds int
}{
	{"pause", "paused for 3 s", func(r *run, _ float64) error { return r.pauseNode(victim, pauseSeconds*time.Second) }, pauseSeconds},
	{"kill", "killed", signalVictim(syscall.SIGKILL), 0},
	{"delay", "delayed by 800 ms", injectFault(delayOutbound(grayDelay, victim)), 0},
}

func listLimitScenarios() (listed []scenario) {
	for _, workload := range limitWorkloads {
		overload := scenario{
			name: "limit-" + workload.name, description: workload.description + ", at multiples of the capacity",
			measure: measureOverloadLimit, measureCapacity: measureLimitCapacity, pattern: workload.pattern,
		}
		listed = append(listed, overload)
		for _, fault := range limitFaults {
			faulty := overload
			faulty.name += "-" + fault.name
			faulty.description = "the same at 80% of the capacity, with one node " + fault.description
			faulty.measure, faulty.onlyMultiple = measureFaultLimit(fault.inject, fault.seconds), faultMultiple
			listed = append(listed, faulty)
		}
	}
	return listed
}

func (r *run) buildLimitConfig(rate float64, seconds int) loadgen.Config {
	config := r.buildHeavyConfig(r.selected.pattern, rate, seconds)
	// Update takes no idempotency key.
	config.UsesIdempotencyKeys = config.HotOperation != loadgen.HotUpdate
	config.DefersResends, config.HasClosingTimeout = true, true
	if config.Workload == loadgen.Payments {
		config.KeyCount = min(config.KeyCount, maxPaymentKeyCount)
	}
	if len(r.clusterMap.Shards) > manyShardsCount {
		config.WarmUp *= 3
	}
	return config
}

// errNotDrained means that a load's outcomes were measured, but could not be verified.
var errNotDrained = fmt.Errorf("operations were unresolved %v after the load", drainTimeout)

// runLimitLoad calls onStart once second 0 is chosen, and returns the load after it has verified the answers.
func (r *run) runLimitLoad(config loadgen.Config, clientCount int, onStart func()) (*heavyLoad, error) {
	ctx, cancel := context.WithCancelCause(r.ctx)
	defer cancel(nil)
	heavy := r.startHeavyClients(ctx, config, clientCount, 0)
	timer := time.AfterFunc(time.Until(r.origin)+config.Duration+drainTimeout, func() { cancel(errNotDrained) })
	defer timer.Stop()
	onStart()
	if err := r.tasks.Wait(); ctx.Err() != nil {
		return heavy, context.Cause(ctx)
	} else if err != nil {
		return heavy, err
	}
	return heavy, heavy.verifyAnswers(r.ctx)
}

// probeCapacity returns the goodput of a closed loop, or of an open one if rate is not 0.
func (r *run) probeCapacity(clientCount, concurrency int, rate float64) (goodput float64, err error) {
	const seconds = 2
	config := r.buildLimitConfig(rate, seconds)
	// The capacity is a property of the cluster and the clients, so --timeout must not lower it.
	config.Timeout, config.WarmUp = 5*time.Second, config.WarmUp/4
	config.GeneratorCount = min(clientCount, maxGeneratorCount)
	config.Concurrency = max(concurrency/config.GeneratorCount, 1)
	probe, err := r.runLimitLoad(config, clientCount, func() {})
	counts := probe.sumOutcomes(0, seconds)
	goodput = float64(counts.completedCount) / seconds
	fmt.Printf("%d clients, concurrency %d, rate %.0f/s: goodput %.0f/s, %s, %d failed\n", clientCount, concurrency, rate, goodput, counts.formatLatency(), counts.countFailures())
	return goodput, err
}

// measureLimitCapacity takes the best goodput of two closed loops and of open ones that rise while it keeps up. More load
// after a fall would only measure a collapse. Two clients are the reference, since they do not collapse.
func measureLimitCapacity(r *run) (err error) {
	const lowConcurrency, highConcurrency, maxOpenLoopCount = 1024, 4096, 6
	capacity := &r.saturation
	if r.buildLimitConfig(0, 1).HotOperation == loadgen.HotUpdate {
		return r.measureUpdateCapacity()
	}
	if capacity.twoClientRate, err = r.probeCapacity(2, highConcurrency, 0); err != nil {
		return err
	}
	capacity.ownRate, err = r.probeCapacity(r.clientCount, lowConcurrency, 0)
	goodput := capacity.twoClientRate
	if err == nil && r.clientCount != 2 {
		goodput, err = r.probeCapacity(r.clientCount, highConcurrency, 0)
	}
	isRising := goodput > capacity.ownRate
	capacity.ownRate = max(capacity.ownRate, goodput)
	for count := 0; err == nil && isRising && count < maxOpenLoopCount; count++ {
		goodput, err = r.probeCapacity(r.clientCount, 0, 1.3*capacity.ownRate)
		isRising = goodput > 1.2*capacity.ownRate
		capacity.ownRate = max(capacity.ownRate, goodput)
	}
	if err != nil && !errors.Is(err, errNotDrained) {
		return err
	}
	capacity.rate = max(capacity.ownRate, minCapacityShare*capacity.twoClientRate)
	if capacity.rate == 0 {
		return errors.New("no operation succeeded")
	}
	return nil
}

// measureUpdateCapacity has one caller per client. A client merges concurrent Updates into one write, so more would measure only its CPU.
func (r *run) measureUpdateCapacity() (err error) {
	capacity := &r.saturation
	if capacity.twoClientRate, err = r.probeCapacity(2, 2, 0); err != nil {
		return err
	}
	capacity.ownRate, err = r.probeCapacity(r.clientCount, r.clientCount, 0)
	capacity.rate = max(capacity.ownRate, minCapacityShare*capacity.twoClientRate)
	return err
}
