package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// All cases fail before any connection is opened.
func TestBenchRefusesInvalidInput(t *testing.T) {
	existingPath := filepath.Join(t.TempDir(), "existing")
	if err := os.WriteFile(existingPath, []byte("content"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		arguments        []string
		expectedExitCode int
		expectedMessage  string
	}{
		{[]string{"--workload", "other"}, exitUsage, "--workload"},
		{[]string{"--keys", "0"}, exitUsage, "--keys"},
		{[]string{"--rate", "NaN"}, exitUsage, "--rate"},
		{[]string{"--value-size", "65537"}, exitUsage, "--value-size"},
		{[]string{"--workload", "payments", "--payment-pattern", "other"}, exitUsage, "--payment-pattern"},
		{[]string{"--workload", "payments", "--keys", "1"}, exitUsage, "--keys"},
		{[]string{"--workload", "payments", "--hold-percent", "101"}, exitUsage, "--hold-percent"},
		{[]string{"--hold-percent", "10"}, exitUsage, "--workload payments"},
		{[]string{"--interface", "other"}, exitUsage, "--interface"},
		{[]string{"--proxy", "127.0.0.1:1"}, exitUsage, "--interface"},
		{[]string{"--window", "5-11"}, exitUsage, "--window"},
		{[]string{"--start-at", "other"}, exitUsage, "--start-at"},
		{[]string{"--generator-count", "2", "--start-at", "1"}, exitUsage, "--result-file"},
		{[]string{"--result-file", existingPath}, exitFailure, "file exists"},
		{[]string{"--outcome-file", existingPath}, exitUsage, "--idempotency-keys"},
		{[]string{"--outcome-file", existingPath, "--idempotency-keys"}, exitFailure, "file exists"},
		{[]string{"--workload", "merchant", "--hot-operation", "update", "--idempotency-keys"}, exitUsage, "--hot-operation"},
		{[]string{"resend", existingPath, "--interface", "other"}, exitUsage, "--interface"},
		{[]string{"merge", existingPath}, exitFailure, "not a valid result file"},
	} {
		var stdout, stderr bytes.Buffer
		exitCode := Run(t.Context(), append([]string{"bench"}, test.arguments...), nil, &stdout, &stderr)
		if exitCode != test.expectedExitCode || !strings.Contains(stderr.String(), test.expectedMessage) {
			t.Errorf("bench %v: exit code %d, stderr %q", test.arguments, exitCode, stderr.String())
		}
	}
	if content, err := os.ReadFile(existingPath); string(content) != "content" {
		t.Errorf("the existing file now contains %q, error %v", content, err)
	}
}

func TestBenchResendsThroughAnotherInterface(t *testing.T) {
	startTestCluster(t, 5)
	for first, second := range map[string]string{"go": "json", "stream": "go"} {
		path := filepath.Join(t.TempDir(), "outcomes")
		runCommand(t, exitSuccess, "bench", "--keys", "100", "--rate", "500", "--duration", "500ms",
			"--interface", first, "--idempotency-keys", "--outcome-file", path)
		output := runCommand(t, exitSuccess, "bench", "resend", path, "--interface", second).stdout
		requireSubstring(t, output, " 0 another answer, 0 expired, 0 failed")
	}
}
