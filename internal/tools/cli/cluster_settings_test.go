package cli

import (
	"io"
	"strings"
	"testing"
	"time"
)

func TestSettingsChangeOnEveryNode(t *testing.T) {
	cluster := startTestCluster(t, 5)
	requireSubstring(t, runCommand(t, exitSuccess, "settings").stdout, "rebuild_delay")
	for _, arguments := range []string{"", "rebuild_delay", "api_version=5 api_version=5", "api_version=4", "max_concurrent_moves=3 rebuild_delay=1", "shard_count=3"} {
		runCommand(t, exitUsage, append([]string{"settings", "set"}, strings.Fields(arguments)...)...)
	}
	runCommand(t, exitSuccess, "settings", "set", "rebuild_delay=90s", "max_concurrent_moves=0")
	for _, endpoint := range cluster.ListEndpoints() {
		values := runJSONCommand[map[string]any](t, exitSuccess, "settings", "--endpoints", endpoint)
		if values["rebuild_delay"] != "1m30s" || values["max_concurrent_moves"] != 0.0 || values["api_version"] != 5.0 {
			t.Errorf("%s has the settings %v, expected the two changes and api_version 5", endpoint, values)
		}
	}
}

func TestChangedRetentionNeverAppliesAResendAgain(t *testing.T) {
	startTestCluster(t, 5)
	values := runJSONCommand[map[string]any](t, exitSuccess, "settings")
	if values["idempotency_retention"] != "unlimited" || values["require_first_sent_at"] != false {
		t.Fatalf("a new cluster has the settings %v, expected an unlimited retention without the requirement", values)
	}
	undated := []string{"add", "account/1", "100", "--create", "--idempotency-key=order/1"}
	dated := []string{"add", "account/1", "10", "--idempotency-key=order/2", "--first-sent-at", time.Now().Format(time.RFC3339Nano)}
	runCommand(t, exitSuccess, undated...)
	runCommand(t, exitSuccess, dated...)

	requireSubstring(t, runCommand(t, exitUsage, "settings", "set", "idempotency_retention=1s").stderr, "--confirm")
	runCommand(t, exitSuccess, "settings", "set", "idempotency_retention=1s", "--confirm")
	deadline := time.Now().Add(2 * time.Minute)
	for _, resend := range [][]string{undated, dated} {
		for Run(t.Context(), resend, nil, io.Discard, io.Discard) == exitSuccess && time.Now().Before(deadline) {
			time.Sleep(pollInterval)
		}
	}
	for _, retention := range []string{"1s", "unlimited"} {
		runCommand(t, exitSuccess, "settings", "set", "idempotency_retention="+retention)
		requireSubstring(t, runCommand(t, exitUsage, undated...).stderr, "first_sent_at is required")
		runCommand(t, exitFailedPrecondition, dated...)
	}
	requireSubstring(t, runCommand(t, exitSuccess, "get", "account/1").stdout, "110")
}

func TestReadOnlyNamesItsCause(t *testing.T) {
	startTestCluster(t, 5)
	deposit := []string{"add", "account/1", "100", "--create", "--idempotency-key=order/1"}
	runCommand(t, exitSuccess, deposit...)
	runCommand(t, exitSuccess, "settings", "set", "read_only=true")
	// A router that retried the refusal would outlast the test's timeout.
	if report := runJSONCommand[jsonError](t, exitUnavailable, "add", "account/1", "1", "--timeout=1h"); report.Reason != "read_only" {
		t.Errorf("a new write failed with %+v, expected the reason read_only", report)
	}
	runCommand(t, exitSuccess, deposit...)
	requireSubstring(t, runCommand(t, exitSuccess, "status").stdout, "read_only=false")
	runCommand(t, exitSuccess, "settings", "set", "read_only=false")
	requireSubstring(t, runCommand(t, exitSuccess, "add", "account/1", "1").stdout, "101")
}
