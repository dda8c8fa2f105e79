package loadgen

import (
	"sync/atomic"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func TestSurgeMultipliesTheOperationsOfItsInterval(t *testing.T) {
	config := newTestConfig()
	config.Rate, config.WarmUp, config.Duration = 1000, 0, 300*time.Millisecond
	config.Surges = []Surge{{From: 100 * time.Millisecond, To: 200 * time.Millisecond, Factor: 5}, {From: 200 * time.Millisecond, To: 250 * time.Millisecond, Factor: 3}}
	var successCount atomic.Int64
	config.OnOutcome = func(outcome Outcome) {
		if outcome.Failure == "" {
			successCount.Add(1)
		}
	}
	report, err := Run(t.Context(), config, newMemoryStore(t))
	if err != nil || !report.Verified || successCount.Load() != 800 {
		t.Errorf("%d operations succeeded, verified %t, error %v; expected 800, verified", successCount.Load(), report.Verified, err)
	}
}

func TestLateOperationsAreSkippedOnlyWithMaxSendDelay(t *testing.T) {
	for maxSendDelay, expected := range map[time.Duration]int64{0: 1000, time.Second: 0} {
		config := newTestConfig()
		config.Rate, config.WarmUp, config.Duration, config.Timeout, config.MaxSendDelay = 1000, 0, time.Second, time.Hour, maxSendDelay
		var startedCount atomic.Int64
		config.OnOutcome = func(Outcome) { startedCount.Add(1) }
		config.WaitForStart = func() (time.Time, error) { return time.Now().Add(-time.Minute), nil }
		if _, err := Generate(t.Context(), config, newMemoryStore(t)); err != nil || startedCount.Load() != expected {
			t.Errorf("with MaxSendDelay %v, %d operations started, error %v; expected %d", maxSendDelay, startedCount.Load(), err, expected)
		}
	}
}

func TestCompareAndSetBacksOff(t *testing.T) {
	config := newTestConfig()
	config.Rate, config.WarmUp, config.Duration, config.Timeout = 1, 0, time.Millisecond, 500*time.Millisecond
	config.WritePercent, config.AddPercent = 100, 0
	store := newMemoryStore(t)
	store.intercept = func(request *command.Command, result *command.Result) {
		result.Status = command.StatusRejected
		if request.Kind != command.Put || request.Condition.ExpectedVersion == 0 {
			*result = command.Result{}
			store.apply(request, result)
		}
	}
	// Immediate retries make tens of thousands of attempts.
	if report, err := Run(t.Context(), config, store); err != nil || report.Conflicts == 0 || report.Conflicts > 30 {
		t.Errorf("one operation had %d conflicts, error %v; expected 1 to 30", report.Conflicts, err)
	}
}
