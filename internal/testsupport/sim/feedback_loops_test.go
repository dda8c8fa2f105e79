package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	injection "bunting.example/wqkv/internal/daemon/fault"
)

const (
	triggerDuration = time.Second
	// recoveryDuration is the time after a trigger in which the spare 20% of capacity serve all that was offered during it.
	recoveryDuration = 4 * time.Second
)

// findHotLeader returns the node that leads the first account of the heavy clients.
func (c *cluster) findHotLeader() *node {
	return c.findLeader(c.shards[c.clusterMap.FindShard(command.HashKey([]byte("heavy/0")))]).node
}

func setDuringTrigger[T any](c *cluster, setting *T, value T) {
	*setting = value
	c.schedule(triggerDuration, func() { *setting = *new(T) })
}

func (n *node) stopDuringTrigger() {
	n.stop(processKill)
	n.cluster.schedule(triggerDuration, n.boot)
}

func (c *cluster) repeatDuringTrigger(interval time.Duration, action func()) {
	for delay := time.Duration(0); delay < triggerDuration; delay += interval {
		c.schedule(delay, action)
	}
}

func pauseHotLeader(c *cluster) { c.findHotLeader().pauseFor(triggerDuration) }
func killHotLeader(c *cluster)  { c.findHotLeader().stopDuringTrigger() }
func delayHotLeader(c *cluster) { setDuringTrigger(c, &c.findHotLeader().sendDelay, 800*millisecond) }

// Each trigger excites the feedback loops in its name. journal/feedback-loops.md lists what bounds them.
var triggers = []struct {
	name       string
	setOptions func(*engine.Options)
	inject     func(*cluster)
}{
	{name: "retries after a pause of all nodes", inject: func(c *cluster) {
		for _, n := range c.nodes {
			n.pauseFor(triggerDuration)
		}
	}},
	{name: "retries and elections without a quorum", inject: func(c *cluster) {
		for _, n := range c.nodes[:4] {
			n.stopDuringTrigger()
		}
	}},
	{name: "hedges and discovery among stalls", inject: func(c *cluster) {
		for _, n := range c.nodes {
			c.schedule(triggerDuration, n.startStalls(injection.StallPattern{Percent: 20, Duration: injection.DefaultDurationRange}))
		}
	}},
	{name: "relays and detours around a cut", inject: func(c *cluster) {
		side := c.nodes[0].bit | c.nodes[1].bit
		others := c.nodes[5].bit | c.nodes[6].bit | c.findHotLeader().bit&^side
		changeLinks := func(delta int) {
			c.changeBlockCounts(side, others, delta)
			c.changeBlockCounts(others, side, delta)
		}
		changeLinks(1)
		c.schedule(triggerDuration, func() { changeLinks(-1) })
	}},
	{name: "credits after refusals", inject: func(c *cluster) { setDuringTrigger(c, &c.areCreditsRefused, true) }},
	{name: "elections and retransmissions among lost frames", inject: func(c *cluster) { setDuringTrigger(c, &c.lossPercent, 40) }},
	{name: "catch-up after a restart", inject: killHotLeader},
	{name: "snapshots and checkpoints after a restart", inject: killHotLeader, setOptions: func(options *engine.Options) {
		options.RetainedLogBytes, options.MinLogBytes = 16<<10, 256<<10
	}},
	{name: "flushes after a stall of all disks", inject: func(c *cluster) {
		for _, n := range c.nodes {
			setDuringTrigger(c, &n.diskDelay, 300*millisecond)
		}
	}},
	{name: "dials and map fetches after resets", inject: func(c *cluster) {
		c.repeatDuringTrigger(100*millisecond, func() {
			for _, link := range slices.Clone(c.routerLinks) {
				link.Close()
			}
		})
	}},
}

func TestLoadIsNormalSoonAfterATrigger(t *testing.T) {
	for _, pattern := range Patterns {
		t.Run(string(pattern), func(t *testing.T) {
			t.Parallel()
			config := NewOverloadConfig(pattern, baseMultiple)
			config.ShardCount, config.Timeout, config.Duration, config.After = 7, 5*time.Second, triggerDuration+recoveryDuration, time.Second
			config.Saturation = measureSaturationOrFail(t, config)
			for _, trigger := range triggers {
				t.Run(trigger.name, func(t *testing.T) {
					t.Parallel()
					config := config
					if config.onOverload = trigger.inject; trigger.setOptions != nil {
						trigger.setOptions(&config.Options)
					}
					expectNormalLoad(t, runOverloadOrFail(t, config))
				})
			}
		})
	}
}

func measureSaturationOrFail(t *testing.T, config OverloadConfig) float64 {
	t.Helper()
	saturation, err := MeasureSaturation(config)
	if err != nil {
		t.Fatal(err)
	}
	return saturation
}

// expectNormalLoad compares the last phase of a run with the first.
func expectNormalLoad(t *testing.T, report *OverloadReport) {
	t.Helper()
	config := &report.Config
	before, after := report.Heavy.Summarize(-config.Before, 0), report.Heavy.Summarize(config.Duration, config.Duration+config.After)
	if after.RefusalCount+after.FailureCount > 0 || after.P50 > 2*before.P99 {
		t.Errorf("after the trigger: %v; expected no error, and the latency from before: %v", after, before)
	}
	countRequests := func(changes Changes) int { return changes.ClientRequests + changes.NodeRequests }
	if countRequests(report.After) > countRequests(report.Before)*5/4 || report.After.Verdicts+report.After.Takeovers > 0 {
		t.Errorf("after the trigger: %+v; expected no verdict or takeover, and the requests from before: %+v", report.After, report.Before)
	}
}

func TestFaultOfOneNodeNearSaturationFailsNoOperation(t *testing.T) {
	for _, pattern := range Patterns {
		config := NewOverloadConfig(pattern, baseMultiple)
		config.SharedCPUCount, config.Timeout, config.Duration, config.After = 0, 5*time.Second, triggerDuration+recoveryDuration, time.Second
		config.CostScale = 60
		config.Saturation = measureSaturationOrFail(t, config) * 6 / 7
		for name, inject := range map[string]func(*cluster){"pause": pauseHotLeader, "kill": killHotLeader, "delay": delayHotLeader} {
			t.Run(fmt.Sprint(pattern, "/", name), func(t *testing.T) {
				t.Parallel()
				config := config
				config.onOverload = inject
				report := runOverloadOrFail(t, config)
				for _, calls := range []CallLog{report.Heavy, report.Light} {
					if summary := calls.Summarize(0, config.Duration+config.After); summary.RefusalCount+summary.FailureCount > 0 {
						t.Errorf("%v; expected no refusal and no failure", summary)
					}
				}
			})
		}
	}
}
