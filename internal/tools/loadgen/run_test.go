package loadgen

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// newTestConfig schedules exactly 1000 operations, and a timeout that a loaded machine does not reach.
func newTestConfig() Config {
	config := DefaultConfig()
	config.KeyCount, config.Rate, config.HotRate, config.Concurrency = 200, 10_000, 2000, 16
	config.Duration, config.Timeout, config.BatchSize = 100*time.Millisecond, time.Minute, 5
	return config
}

func runBenchmark(t *testing.T, config Config, store Store) Report {
	t.Helper()
	report, err := Run(t.Context(), config, store)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func requireVerified(t *testing.T, report Report) {
	t.Helper()
	if !report.Verified || report.HistoryOperations == 0 {
		t.Fatalf("not verified: %q %q, %d history operations", report.Violations, report.Inconclusive, report.HistoryOperations)
	}
}

func TestWorkloadsVerifyOnAUsedStore(t *testing.T) {
	store := newMemoryStore(t)
	for name, modify := range map[string]func(*Config){
		"wallet":              func(*Config) {},
		"merchant":            func(c *Config) { c.Workload = Merchant },
		"hot account":         func(c *Config) { c.Workload, c.HotKey = Merchant, "account/00000007" },
		"hot compare-and-set": func(c *Config) { c.Workload, c.HotOperation = Merchant, HotCompareAndSet },
		"batch-get":           func(c *Config) { c.Workload = BatchGet },
		"scan":                func(c *Config) { c.Workload = Scan },
		"large values":        func(c *Config) { c.ValueSize = 1024 },
		"more keys":           func(c *Config) { c.KeyCount = 20_000 },
		"warm-up":             func(c *Config) { c.WarmUp = 50 * time.Millisecond },
		"truncated history":   func(c *Config) { c.Workload, c.HistoryLimit = Merchant, 10 },
	} {
		t.Run(name, func(t *testing.T) {
			config := newTestConfig()
			modify(&config)
			report := runBenchmark(t, config, store)
			requireVerified(t, report)
			if count := report.Read.Succeeded + report.Write.Succeeded; count != 1000 || report.Failed != 0 {
				t.Errorf("%d operations succeeded and %d failed, expected 1000 and 0", count, report.Failed)
			}
			if config.Workload == Merchant && report.Hot.Succeeded != 200 {
				t.Errorf("%d hot updates succeeded, expected 200", report.Hot.Succeeded)
			}
		})
	}
}

func TestClosedLoopRetriesConflicts(t *testing.T) {
	config := newTestConfig()
	config.Rate, config.KeyCount, config.WritePercent, config.Concurrency = 0, 1, 100, 256
	report := runBenchmark(t, config, newMemoryStore(t))
	requireVerified(t, report)
	if report.Conflicts == 0 || report.Failed != 0 || report.Read.Succeeded != 0 {
		t.Errorf("%d conflicts, %d failures, %d reads; expected conflicts only", report.Conflicts, report.Failed, report.Read.Succeeded)
	}
}

// injectFault applies fault to every fifth request of kind, and apply to all other requests.
func injectFault(store *memoryStore, kind command.Kind, fault func(*command.Command, *command.Result)) {
	requestCount := 0
	store.intercept = func(request *command.Command, result *command.Result) {
		if request.Kind == kind {
			if requestCount++; requestCount%5 == 0 {
				fault(request, result)
				return
			}
		}
		store.apply(request, result)
	}
}

func TestFaultyWrites(t *testing.T) {
	for _, test := range []struct {
		name                    string
		applyCount              int
		status                  command.Status
		isVerified, hasFailures bool
	}{
		{"lost reply", 1, command.StatusUnknown, true, false},
		{"lost request", 0, command.StatusUnknown, true, false},
		{"refusal", 0, command.StatusUnavailable, true, true},
		{"rejection", 0, command.StatusRejected, true, true},
		{"refused write applied", 1, command.StatusUnavailable, false, true},
		{"acknowledged write lost", 0, command.StatusOK, false, false},
		{"write applied twice", 2, command.StatusOK, false, false},
		{"outcome expired", 1, command.StatusExpired, false, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			store := newMemoryStore(t)
			injectFault(store, command.Add, func(request *command.Command, result *command.Result) {
				duplicate := *request
				for range test.applyCount {
					store.apply(&duplicate, result)
					duplicate.RequestID = command.NewRequestID()
				}
				if test.applyCount == 0 && test.status == command.StatusOK {
					duplicate.Add.Delta = 0 // a new version, so that only the balance reveals the loss
					store.apply(&duplicate, result)
				}
				result.Status = test.status
			})
			config := newTestConfig()
			config.HistoryKeyCount = 0
			report := runBenchmark(t, config, store)
			if report.Verified != test.isVerified || (report.Failed > 0) != test.hasFailures {
				t.Errorf("verified %v with %d failures: %q", report.Verified, report.Failed, report.Violations)
			}
			if isInconclusive := test.status == command.StatusExpired; (report.ViolationCount == 0) != (test.isVerified || isInconclusive) {
				t.Errorf("violations %q, inconclusive %q", report.Violations, report.Inconclusive)
			}
			if test.hasFailures && report.Write.P99Ms < float64(config.Timeout.Milliseconds()) {
				t.Errorf("write p99 is %v ms although %d writes failed", report.Write.P99Ms, report.Failed)
			}
		})
	}
}

func TestStaleReadIsDetected(t *testing.T) {
	store := newMemoryStore(t)
	store.intercept = func(request *command.Command, result *command.Result) {
		if store.apply(request, result); request.Kind == command.Get && result.Version > 0 {
			result.Version--
		}
	}
	config := newTestConfig()
	config.WritePercent = 0
	if report := runBenchmark(t, config, store); report.Verified || !strings.Contains(report.Violations[0], "stale read") {
		t.Errorf("verified %v, violations %q", report.Verified, report.Violations)
	}
}

func TestLatencyIncludesQueueing(t *testing.T) {
	store := newMemoryStore(t)
	hasStalled := false
	injectFault(store, command.Add, func(request *command.Command, result *command.Result) {
		if !hasStalled {
			hasStalled = true
			time.Sleep(300 * time.Millisecond)
		}
		store.apply(request, result)
	})
	if report := runBenchmark(t, newTestConfig(), store); report.Read.P50Ms < 200 {
		t.Errorf("read p50 is %v ms, expected most reads to wait for the 300 ms stall", report.Read.P50Ms)
	}
}

func TestForeignDataIsPreserved(t *testing.T) {
	store, config := newMemoryStore(t), newTestConfig()
	store.putValue("account/00000001", "100")
	store.putValue("account/00000002", "text")
	requireVerified(t, runBenchmark(t, config, store))
	if first, second := store.getValue("account/00000001"), store.getValue("account/00000002"); first != "100" || second != "text" {
		t.Fatalf("foreign values became %q and %q", first, second)
	}

	for index := range config.KeyCount {
		store.putValue(config.formatKey(index), strconv.Itoa(index))
	}
	if _, err := Run(t.Context(), config, store); err == nil || !strings.Contains(err.Error(), "--overwrite") {
		t.Fatalf("error %v, expected a refusal that names --overwrite", err)
	}
	if value := store.getValue("account/00000150"); value != "150" {
		t.Fatalf("a foreign value became %q", value)
	}
	config.Overwrite = true
	requireVerified(t, runBenchmark(t, config, store))
}

func TestHotKeyKeepsItsBalance(t *testing.T) {
	store, config := newMemoryStore(t), newTestConfig()
	config.Workload = Merchant
	store.putValue(config.HotKey, "50")
	requireVerified(t, runBenchmark(t, config, store))
	if value := store.getValue(config.HotKey); value != "250" {
		t.Errorf("hot balance is %q, expected 250", value)
	}
}

func TestSkipLoadCreatesNoKey(t *testing.T) {
	store, config := newMemoryStore(t), newTestConfig()
	config.SkipLoad = true
	if _, err := Run(t.Context(), config, store); err == nil || store.index != 0 {
		t.Fatalf("error %v after %d writes, expected an error and no write", err, store.index)
	}
	runBenchmark(t, newTestConfig(), store)
	requireVerified(t, runBenchmark(t, config, store))
}
