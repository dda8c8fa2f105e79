package loadgen

import (
	"strconv"
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func newPaymentsConfig() Config {
	config := newTestConfig()
	config.Workload, config.WritePercent, config.HoldPercent = Payments, 80, 50
	return config
}

func TestPaymentPatternsVerifyAndKeepTotal(t *testing.T) {
	for pattern, expectedHotSign := range map[PaymentPattern]int64{AmongAccounts: 0, ToMerchant: 1, FromPayroll: -1} {
		store, config := newMemoryStore(t), newPaymentsConfig()
		config.PaymentPattern, config.UsesIdempotencyKeys = pattern, pattern == ToMerchant
		report := runBenchmark(t, config, store)
		if !report.Verified || report.Read.Succeeded+report.Write.Succeeded != 1000 {
			t.Errorf("%s: verified %v, failures %v, violations %q", pattern, report.Verified, report.FailureCounts, report.Violations)
		}
		var totalOffset, hotOffset int64
		for index := range config.countIndexes() {
			balance, _ := strconv.ParseInt(store.getValue(config.formatKey(index)), 10, 64)
			if totalOffset += balance - initialBalance; config.isHot(index) {
				hotOffset = balance - initialBalance
			}
		}
		if totalOffset != 0 || max(-1, min(hotOffset, 1)) != expectedHotSign {
			t.Errorf("%s: the total changed by %d and the hot key by %d", pattern, totalOffset, hotOffset)
		}
	}
}

func TestFaultyPayments(t *testing.T) {
	for _, test := range []struct {
		name                    string
		kind                    command.Kind
		applyCount              int
		status                  command.Status
		isVerified, hasFailures bool
	}{
		{"lost reply", command.Transfer, 1, command.StatusUnknown, true, false},
		{"refusal", command.Transfer, 0, command.StatusUnavailable, true, true},
		{"refused capture", command.Capture, 0, command.StatusUnavailable, true, false},
		{"lost reply to a void", command.Void, 1, command.StatusUnknown, true, false},
		{"refused transfer applied", command.Transfer, 1, command.StatusUnavailable, false, true},
		{"transfer applied twice", command.Transfer, 2, command.StatusOK, false, false},
		{"acknowledged capture lost", command.Capture, 0, command.StatusOK, false, false},
		{"acknowledged void lost", command.Void, 0, command.StatusOK, false, false},
		{"open hold not found", command.Capture, 0, command.StatusRejected, false, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			store := newMemoryStore(t)
			injectFault(store, test.kind, func(request *command.Command, result *command.Result) {
				duplicate := *request
				for range test.applyCount {
					store.apply(&duplicate, result)
					duplicate.RequestID = command.NewRequestID()
				}
				result.Status = test.status
			})
			config := newPaymentsConfig()
			config.WritePercent = 100 // A read could reveal the fault too, and would then fail.
			report := runBenchmark(t, config, store)
			if report.Verified != test.isVerified || (report.ViolationCount == 0) != test.isVerified || (report.Failed > 0) != test.hasFailures {
				t.Errorf("verified %v with %d failures: %q", report.Verified, report.Failed, report.Violations)
			}
		})
	}
}
