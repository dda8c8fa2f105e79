package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func runOverloadOrFail(t *testing.T, config OverloadConfig) *OverloadReport {
	t.Helper()
	report, err := RunOverload(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(&report)
	return &report
}

// A leader's cost per Add bounds one key's rate with separate CPUs, and all replicas' cost with one shared CPU.
func TestSaturationFollowsFromTheCPUCosts(t *testing.T) {
	t.Parallel()
	config := NewOverloadConfig(OneKey, 1)
	costs := buildCPUCosts(config.CostScale)
	replicaCost := costs.appendedEntry + costs.appliedEntry
	requestCost := costs.receivedRequest + costs.request
	for sharedCPUCount, cost := range []time.Duration{requestCost + replicaCost, requestCost + 6*replicaCost} {
		config.SharedCPUCount = sharedCPUCount
		saturation, err := MeasureSaturation(config)
		// A batch may end just inside the measured second.
		if limit := float64(time.Second / cost); err != nil || saturation < 0.6*limit || saturation > 1.2*limit {
			t.Errorf("with SharedCPUCount %d, saturation is %.0f/s, error %v; expected about %.0f/s", sharedCPUCount, saturation, err, limit)
		}
	}
}

func TestLoadBelowSaturationIsServedWhole(t *testing.T) {
	for _, pattern := range Patterns {
		t.Run(string(pattern), func(t *testing.T) {
			t.Parallel()
			config := NewOverloadConfig(pattern, 0.5)
			config.Before, config.Duration, config.After = 0, time.Second, 0
			report := runOverloadOrFail(t, config)
			summary, offeredRate := report.Heavy.Summarize(0, config.Duration), config.Multiple*report.Config.Saturation
			if summary.RefusalCount+summary.FailureCount > 0 || summary.Goodput < 0.9*offeredRate || summary.P99 > 50*millisecond {
				t.Errorf("%v; expected %.0f/s without a failure, and a p99 of at most 50 ms", summary, offeredRate)
			}
		})
	}
}

func TestOverloadKeepsItsGoodputAndEnds(t *testing.T) {
	for _, pattern := range Patterns {
		for _, multiple := range []float64{2.5, 10} {
			t.Run(fmt.Sprint(pattern, "/", multiple), func(t *testing.T) {
				t.Parallel()
				config := NewOverloadConfig(pattern, multiple)
				// Limits in counts, such as the burst of hedges, are per shard and do not shrink with CostScale.
				config.CostScale, config.ShardCount, config.Timeout = 10, 7, 5*time.Second
				report := runOverloadOrFail(t, config)
				end := config.Duration + config.After
				heavy, light := report.Heavy.Summarize(-config.Before, end), report.Light.Summarize(-config.Before, end)
				if percents := report.ListGoodputPercents(time.Second); slices.Min(percents) < 90 {
					t.Errorf("the goodput per second is %.0f%% of saturation, expected at least 90%%", percents)
				}
				if heavy.FailureCount > 0 || heavy.RefusalP99 > 100*millisecond || light.FailureCount+light.RefusalCount > 0 {
					t.Errorf("heavy clients: %v; light client: %v; expected only prompt refusals of the heavy ones", heavy, light)
				}
				if changes := report.During; changes.Verdicts+changes.VoteChanges+changes.Takeovers > 0 {
					t.Errorf("the overload caused %+v; expected no verdict, vote change or takeover", changes)
				}
				if last := report.Heavy.Summarize(end-500*millisecond, end); last.RefusalCount > 0 || last.P50 > 2*report.Heavy.Summarize(-config.Before, 0).P99 {
					t.Errorf("at the end: %v; expected the latency from before the overload", last)
				}
			})
		}
	}
}

// RunOverload itself checks every answer and the final balances.
func TestOverloadWithAPauseKeepsBalancesAndReplaysFromItsSeed(t *testing.T) {
	t.Parallel()
	config := NewOverloadConfig(FromOneAccount, 2.5)
	config.Saturation, config.Before, config.Duration, config.After = 2800, 200*millisecond, 500*millisecond, 200*millisecond
	config.onOverload = func(c *cluster) { c.nodes[3].pauseFor(200 * millisecond) }
	if first, second := runOverloadOrFail(t, config), runOverloadOrFail(t, config); first.String() != second.String() {
		t.Error("two runs of one config gave different reports")
	}
}

func TestSomeSeedCrashesANodeDuringAnIteration(t *testing.T) {
	t.Parallel()
	for seed := uint64(cpuSeedInterval); seed < 200; seed += cpuSeedInterval {
		if result, _ := Run(seed, nil); result.Counts["crash during an iteration"] > 0 {
			return
		}
	}
	t.Error("no seed below 200 did")
}
