package sim

// A limit case is an overload or a fault with many clients and shards, as in the cases limit-* of bench/scenario.

import (
	"fmt"
	"math"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/onset"
)

const (
	// normalMultiple of the capacity is offered before and after an overload.
	normalMultiple = 0.5
	// accountsPerShard leaves few shards without an account.
	accountsPerShard = 4
	// faultyNodeIndex is the node that a LimitFault affects.
	faultyNodeIndex = 3
	normalInterval  = 500 * millisecond
)

// LimitFault affects one node for OverloadConfig.Duration, except that a killed node stays down.
type LimitFault string

// With a fault, the load is the same before, during and after it.
const (
	NoFault    LimitFault = ""
	PauseFault LimitFault = "pause"
	KillFault  LimitFault = "kill"
	DelayFault LimitFault = "delay"
)

// LimitConfig describes a limit case. It has no light client, and measures a zero Saturation with two clients.
type LimitConfig struct {
	OverloadConfig
	Fault LimitFault
}

// NewLimitConfig returns a case with 64 clients and 128 shards. Windows and probes are counts per client and shard that
// do not shrink with CostScale, so a higher one also acts like more clients. At 2.5, transfers cost as much as real ones.
func NewLimitConfig(pattern Pattern, multiple float64) LimitConfig {
	config := NewOverloadConfig(pattern, multiple)
	config.CostScale, config.ShardCount, config.ClientCount, config.isLimitCase = 5, 128, 64, true
	config.After = 3 * time.Second
	return LimitConfig{OverloadConfig: config}
}

// LimitReport is the result of RunLimit. Light is empty.
type LimitReport struct {
	OverloadReport
	Fault LimitFault
}

func (g *loadGroup) prepareLimitCase() {
	for _, client := range g.routers {
		client.home = &node{cluster: g.cluster}
	}
	g.createAccounts("limit", accountsPerShard*g.cluster.dataShardCount)
	g.hasIdempotencyKeys = true
}

// RunLimit returns an error for a wrong answer, or if the cluster does not recover after the load.
func RunLimit(config LimitConfig) (report LimitReport, err error) {
	if !slices.Contains([]LimitFault{NoFault, PauseFault, KillFault, DelayFault}, config.Fault) {
		return report, fmt.Errorf("the fault is %q, expected pause, kill or delay", config.Fault)
	}
	if config.Saturation == 0 {
		twoClients := config.OverloadConfig
		twoClients.ClientCount, twoClients.Timeout = 2, settleTimeout
		if config.Saturation, err = MeasureSaturation(twoClients); err != nil {
			return report, err
		}
	}
	report.Config, report.Fault = config.OverloadConfig, config.Fault
	otherMultiple := normalMultiple
	if config.Fault != NoFault {
		otherMultiple = config.Multiple
	}
	err = config.runCluster(func(c *cluster, heavy *loadGroup) {
		watcher := changeWatcher{cluster: c, faultStarts: map[[2]int]time.Duration{}}
		runPhase := func(multiple float64, duration time.Duration) Changes {
			heavy.startOpenLoop(multiple*config.Saturation, duration)
			return watcher.runFor(duration)
		}
		runPhase(otherMultiple/4, 2*normalInterval) // opens the connections
		report.Before = runPhase(otherMultiple, config.Before)
		origin := c.now
		c.nodes[faultyNodeIndex].injectLimitFault(config.Fault, config.Duration)
		report.During = runPhase(config.Multiple, config.Duration)
		report.After = runPhase(otherMultiple, config.After)
		heavy.verifyBalances()
		report.Heavy = CallLog{heavy.calls, origin}
	})
	return report, err
}

func (n *node) injectLimitFault(fault LimitFault, duration time.Duration) {
	switch fault {
	case PauseFault:
		n.pauseFor(duration)
	case KillFault:
		n.stop(processKill)
	case DelayFault:
		n.sendDelay = onset.Delay
		n.cluster.schedule(duration, func() { n.sendDelay = 0 })
	}
}

// CountFailures divides the failed calls. One that fails in the last tenth of its timeout is a timeout, whatever its status.
func (r *LimitReport) CountFailures() (refusalCount, timeoutCount, errorCount int) {
	timeout := r.Config.Timeout
	for _, finished := range r.Heavy.calls {
		switch {
		case finished.status == command.StatusOK:
		case finished.endedAt-finished.startedAt >= timeout-timeout/10:
			timeoutCount++
		case finished.status == command.StatusExhausted:
			refusalCount++
		default:
			errorCount++
		}
	}
	return refusalCount, timeoutCount, errorCount
}

// FindNormalSeconds returns the longest time from the end of an overload, or the start or end of a fault, until every
// normalInterval has no failure and a median within 1.5 times the earlier p99. It is infinite if the last has not.
func (r *LimitReport) FindNormalSeconds() float64 {
	config := &r.Config
	maxMedian := r.Heavy.Summarize(-config.Before, -config.Before/2).P99 * 3 / 2
	findSeconds := func(from, to time.Duration) (seconds float64) {
		for start := from; start < to; start += normalInterval {
			summary := r.Heavy.Summarize(start, min(start+normalInterval, to))
			switch {
			case summary.RefusalCount+summary.FailureCount == 0 && summary.P50 <= maxMedian:
			case start+normalInterval >= to:
				return math.Inf(1)
			default:
				seconds = (start + normalInterval - from).Seconds()
			}
		}
		return seconds
	}
	seconds := findSeconds(config.Duration, config.Duration+config.After)
	if r.Fault != NoFault {
		return max(seconds, findSeconds(0, config.Duration))
	}
	return seconds
}

func (r *LimitReport) String() string {
	config := &r.Config
	name := string(config.Pattern)
	if r.Fault != NoFault {
		name += " with a " + string(r.Fault)
	}
	refusalCount, timeoutCount, errorCount := r.CountFailures()
	return fmt.Sprintf("%s at %vx of %.0f/s, %d clients, %d shards, timeout %v, seed %d: goodput per second %.0f%%, refused %d, timeouts %d, errors %d, elections %d, normal after %.1f s\n"+
		"  before  %v; %+v\n  during  %v; %+v\n  after   %v; %+v",
		name, config.Multiple, config.Saturation, config.ClientCount, config.ShardCount, config.Timeout, config.Seed, r.ListGoodputPercents(time.Second),
		refusalCount, timeoutCount, errorCount, r.During.Elections+r.After.Elections, r.FindNormalSeconds(),
		r.Heavy.Summarize(-config.Before, 0), r.Before, r.Heavy.Summarize(0, config.Duration), r.During,
		r.Heavy.Summarize(config.Duration, config.Duration+config.After), r.After)
}
