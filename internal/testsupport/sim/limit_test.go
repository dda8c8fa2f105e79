package sim

import (
	"slices"
	"testing"
	"time"
)

// limitCapacities are the operations per second that MeasureSaturation finds with two clients and a CostScale of 20, at 128 shards.
// Measuring them would double the tests' time, and would hide a lower capacity.
var limitCapacities = map[Pattern]float64{SpreadTransfers: 3200, SpreadHolds: 1950, SpreadPayments: 1500}

func newQuickLimitConfig(pattern Pattern, multiple float64, clientCount int) LimitConfig {
	config := NewLimitConfig(pattern, multiple)
	config.CostScale, config.Saturation, config.ClientCount = 20, limitCapacities[pattern], clientCount
	config.ShardCount = 64
	config.Before, config.Duration, config.After = 500*millisecond, 2*time.Second, 2500*millisecond
	return config
}

func runLimitOrFail(t *testing.T, config LimitConfig) *LimitReport {
	t.Helper()
	report, err := RunLimit(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(&report)
	return &report
}

// The limits are about ten points below the results, which a changed schedule moves by a few. bench/scenario has the targets.
func TestOverloadByManyClientsDoesNotCollapse(t *testing.T) {
	const minLaterPercent = 90
	shortTimeout := newQuickLimitConfig(SpreadTransfers, 2.5, 16)
	shortTimeout.Timeout, shortTimeout.After = 150*millisecond, 1500*millisecond
	manyClients := newQuickLimitConfig(SpreadTransfers, 2.5, 256)
	manyClients.CostScale, manyClients.Saturation = 10, 2*manyClients.Saturation
	manyShards := newQuickLimitConfig(SpreadTransfers, 2.5, 16)
	manyShards.ShardCount, manyShards.SharedCPUCount, manyShards.CostScale = 1024, 0, 40
	for name, test := range map[string]struct {
		config                             LimitConfig
		minFirstPercent, maxTimeoutPercent int
	}{
		"holds":         {newQuickLimitConfig(SpreadHolds, 2.5, 32), 75, 1},
		"payments":      {newQuickLimitConfig(SpreadPayments, 2.5, 32), 75, 1},
		"short timeout": {shortTimeout, 65, 7},
		"many clients":  {manyClients, 75, 1},
		"many shards":   {manyShards, 75, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := runLimitOrFail(t, test.config)
			percents := report.ListGoodputPercents(time.Second)
			if percents[0] < float64(test.minFirstPercent) || slices.Min(percents[1:]) < minLaterPercent {
				t.Errorf("the goodput per second is %.0f%% of the capacity, expected at least %d%% and then %d%%", percents, test.minFirstPercent, minLaterPercent)
			}
			_, timeoutCount, errorCount := report.CountFailures()
			offeredCount := report.Heavy.Summarize(0, test.config.Duration).OfferedCount
			if errorCount > 0 || 100*timeoutCount > test.maxTimeoutPercent*offeredCount {
				t.Errorf("%d errors and %d timeouts in %d operations, expected none and at most %d%%", errorCount, timeoutCount, offeredCount, test.maxTimeoutPercent)
			}
			seconds := report.FindNormalSeconds()
			if seconds > 2 {
				t.Errorf("the latency is normal %v s after the overload, expected at most 2 s", seconds)
			}
		})
	}
}

func TestPauseNearTheCapacityStartsNoCollapse(t *testing.T) {
	t.Parallel()
	config := newQuickLimitConfig(SpreadTransfers, 0.8, 128)
	config.Fault, config.ShardCount, config.Duration, config.After = PauseFault, 128, time.Second, time.Second
	report := runLimitOrFail(t, config)
	refusalCount, timeoutCount, errorCount := report.CountFailures()
	goodput := report.Heavy.Summarize(0, config.Duration+config.After).Goodput
	if timeoutCount+errorCount > 0 || goodput < 0.7*config.Saturation {
		t.Errorf("%d refusals, %d timeouts, %d errors and %.0f/s; expected no timeout or error, and at least 70%% of %.0f/s", refusalCount, timeoutCount, errorCount, goodput, config.Saturation)
	}
}
