package loadgen

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// recordOutcomes runs config with idempotency keys on store, and returns its OutcomeLog.
func recordOutcomes(t *testing.T, config Config, store Store) []byte {
	t.Helper()
	var recorded bytes.Buffer
	config.UsesIdempotencyKeys = true
	config.OutcomeLog = NewOutcomeLog(&recorded)
	report := runBenchmark(t, config, store)
	if err := config.OutcomeLog.Flush(); err != nil || !report.Verified {
		t.Fatalf("Flush returned %v, and the run had the violations %q", err, report.Violations)
	}
	return recorded.Bytes()
}

func TestEveryWorkloadResendsDatedIdempotencyKeys(t *testing.T) {
	for _, workload := range []Workload{Wallet, Merchant, BatchGet, Scan, Payments} {
		config := newTestConfig()
		if workload == Payments {
			config = newPaymentsConfig()
		}
		config.Workload = workload
		store := newMemoryStore(t)
		recorded := recordOutcomes(t, config, store)
		store.intercept = func(request *command.Command, result *command.Result) {
			if request.FirstSentMs == 0 {
				t.Errorf("%s: a %v has no first_sent_at", workload, request.Kind)
			}
			store.apply(request, result)
		}
		report, err := Resend(t.Context(), store, bytes.NewReader(recorded), time.Minute)
		if err != nil || report.SameCount < 100 || report.SameCount != report.ResentCount {
			t.Errorf("%s: Resend returned %+v and the error %v, expected only first outcomes", workload, report, err)
		}
	}
}

func TestResendClassifiesOtherAnswers(t *testing.T) {
	store := newMemoryStore(t)
	recorded := recordOutcomes(t, newTestConfig(), store)
	for status, getCount := range map[command.Status]func(ResendReport) int64{
		command.StatusOK:          func(report ResendReport) int64 { return report.DifferentCount },
		command.StatusExpired:     func(report ResendReport) int64 { return report.ExpiredCount },
		command.StatusUnavailable: func(report ResendReport) int64 { return report.FailedCount },
	} {
		injectFault(store, command.Add, func(request *command.Command, result *command.Result) {
			request.RequestID = command.NewRequestID() // the store has forgotten the key
			store.apply(request, result)
			result.Status = status
		})
		report, err := Resend(t.Context(), store, bytes.NewReader(recorded), 0)
		if err != nil || getCount(report) == 0 || getCount(report)+report.SameCount != report.ResentCount {
			t.Errorf("with %v, Resend returned %+v and the error %v", status, report, err)
		}
	}
}

func TestResendRefusesOtherFiles(t *testing.T) {
	for _, content := range []string{"text", "{}", `{"command":"AQ=="}`} {
		_, err := Resend(t.Context(), newMemoryStore(t), strings.NewReader(content), 0)
		if err == nil || !strings.Contains(err.Error(), "line 1") {
			t.Errorf("%q gave the error %v, expected one for line 1", content, err)
		}
	}
}
