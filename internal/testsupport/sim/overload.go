package sim

import (
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/health"
)

// baseMultiple of saturation is offered before and after the overload.
const baseMultiple = 0.8

// OverloadConfig describes one run on seven nodes. The same config always gives the same report.
type OverloadConfig struct {
	Seed    uint64
	Pattern Pattern
	// Multiple of Saturation, in operations per second, is offered for Duration. A zero Saturation is measured.
	Multiple, Saturation float64
	// Before and After are the times at baseMultiple.
	Before, Duration, After time.Duration
	// CostScale is the number of real operations that one stands for: see buildCPUCosts.
	CostScale float64
	// SharedCPUCount is zero to give each node one CPU.
	SharedCPUCount, ShardCount, ClientCount int
	// LightRate is that of one more client, with the pattern Spread on other keys.
	LightRate float64
	Timeout   time.Duration
	Options   engine.Options
	// onOverload, if set, runs at the start of the overload, to inject a fault.
	onOverload func(*cluster)
	// isLimitCase selects addLimitCosts, idempotency keys, history, and clients on machines of their own.
	isLimitCase bool
}

// NewOverloadConfig returns a run on three shared CPUs, which saturates at a few thousand writes per second.
func NewOverloadConfig(pattern Pattern, multiple float64) OverloadConfig {
	return OverloadConfig{
		Seed: 1, Pattern: pattern, Multiple: multiple, Before: time.Second, Duration: 3 * time.Second, After: 2 * time.Second,
		CostScale: 30, SharedCPUCount: 3, ShardCount: 21, ClientCount: 4, LightRate: 100, Timeout: 2 * time.Second, Options: engine.DefaultOptions(),
	}
}

// runCluster calls script with settled nodes and the heavy clients.
func (config *OverloadConfig) runCluster(script func(*cluster, *loadGroup)) error {
	if !slices.Contains(Patterns, config.Pattern) && !slices.Contains(LimitPatterns, config.Pattern) {
		return fmt.Errorf("the pattern is %q, expected one of %v or %v", config.Pattern, Patterns, LimitPatterns)
	}
	c, s := newCluster(config.Seed, nil), buildProductionScenario(7, 6, config.ShardCount)
	s.networkLatency, s.diskLatency, s.wakeLatency = millisecond/5, millisecond/2, millisecond/5
	s.options, s.costs, s.sharedCPUCount, s.isOracleOff = config.Options, buildCPUCosts(config.CostScale), config.SharedCPUCount, true
	s.options.MaxIterationWeight = max(int(float64(s.options.MaxIterationWeight)/config.CostScale), 1)
	if config.isLimitCase {
		s.costs.addLimitCosts(config.CostScale)
		s.samplesReplicas = config.ShardCount > 4*sampledReplicaCount
		s.settings.HistoryRetention = longHistoryRetention
	}
	return c.catchViolation(func() {
		c.start(s)
		c.runFor(time.Second)
		heavy := c.newLoadGroup("heavy", config.Pattern, config.ClientCount, config.Timeout)
		if config.isLimitCase {
			heavy.prepareLimitCase()
		}
		script(c, heavy)
	})
}

// MeasureSaturation returns the highest goodput of several closed loops. No leader or vote moves, since that lowers it.
func MeasureSaturation(config OverloadConfig) (saturation float64, err error) {
	const warmUp, duration = 300 * millisecond, time.Second
	config.Options.Mechanisms.MoveLeaders, config.Options.Mechanisms.MoveVotes = false, false
	err = config.runCluster(func(c *cluster, heavy *loadGroup) {
		for _, concurrency := range []int{128, 512} {
			heavy.startClosedLoop(concurrency, warmUp+duration)
			c.runFor(warmUp + duration)
			saturation = max(saturation, CallLog{heavy.calls, c.now - duration}.Summarize(0, duration).Goodput)
		}
		heavy.verifyBalances()
	})
	return saturation, err
}

// RunOverload returns an error for a wrong answer, or if the cluster does not recover after the load.
func RunOverload(config OverloadConfig) (report OverloadReport, err error) {
	if config.Saturation == 0 {
		if config.Saturation, err = MeasureSaturation(config); err != nil {
			return report, err
		}
	}
	report.Config = config
	err = config.runCluster(func(c *cluster, heavy *loadGroup) {
		light := c.newLoadGroup("light", Spread, 1, config.Timeout)
		origin, watcher := c.now+config.Before, changeWatcher{cluster: c, faultStarts: map[[2]int]time.Duration{}}
		light.startOpenLoop(config.LightRate, config.Before+config.Duration+config.After)
		runPhase := func(multiple float64, duration time.Duration) Changes {
			heavy.startOpenLoop(multiple*config.Saturation, duration)
			return watcher.runFor(duration)
		}
		report.Before = runPhase(baseMultiple, config.Before)
		if config.onOverload != nil {
			config.onOverload(c)
		}
		report.During, report.After = runPhase(config.Multiple, config.Duration), runPhase(baseMultiple, config.After)
		heavy.verifyBalances()
		light.verifyBalances()
		report.Heavy, report.Light = CallLog{heavy.calls, origin}, CallLog{light.calls, origin}
	})
	return report, err
}

// Changes counts what the nodes did in one phase.
type Changes struct {
	Takeovers, Elections, VoteChanges int
	// Verdicts counts each time that a node began to judge a peer not healthy.
	Verdicts int
	// ClientRequests and NodeRequests count the attempts that arrived from clients' routers, and from nodes' (credits and relays).
	ClientRequests, NodeRequests int
}

type changeWatcher struct {
	cluster *cluster
	// faultStarts is indexed by the judging node and the index of its peer.
	faultStarts map[[2]int]time.Duration
}

// runFor misses the counters of a process that stops meanwhile.
func (w *changeWatcher) runFor(duration time.Duration) (changes Changes) {
	c := w.cluster
	initial := map[*process]engine.Counters{}
	for _, n := range c.nodes {
		if n.process != nil {
			initial[n.process] = n.process.engine.GetStatus().Counters
		}
	}
	c.clientRequestCount, c.nodeRequestCount = 0, 0
	for endAt := c.now + duration; c.now < endAt; {
		c.runFor(min(pollInterval, endAt-c.now))
		changes.Verdicts += w.countNewVerdicts()
	}
	changes.ClientRequests, changes.NodeRequests = c.clientRequestCount, c.nodeRequestCount
	for _, n := range c.nodes {
		if n.process != nil {
			before, after := initial[n.process], n.process.engine.GetStatus().Counters
			changes.Takeovers += int(after.Takeovers - before.Takeovers)
			changes.Elections += int(after.Elections - before.Elections)
			changes.VoteChanges += int(after.Reweights - before.Reweights)
		}
	}
	return changes
}

func (w *changeWatcher) countNewVerdicts() (count int) {
	for _, n := range w.cluster.nodes {
		if n.process == nil {
			continue
		}
		_, peers := n.process.engine.GetVerdicts()
		for index, verdict := range peers {
			if pair := [2]int{n.index, index}; verdict.State != health.Healthy && verdict.FaultStart != w.faultStarts[pair] {
				w.faultStarts[pair] = verdict.FaultStart
				count++
			}
		}
	}
	return count
}
