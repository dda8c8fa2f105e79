package cli

import (
	"strings"
	"testing"
	"time"
)

func TestPaymentCommands(t *testing.T) {
	startTestCluster(t, 5)
	runCommand(t, exitSuccess, "put", "a", "100")
	runCommand(t, exitSuccess, "put", "b", "--", "-100")
	runCommand(t, exitSuccess, "add", "b", "30")
	runCommand(t, exitRejected, "add", "b", "30", "--min-balance", "0")
	for range 2 {
		if result := runJSONCommand[jsonWriteResult](t, exitSuccess, "transfer", "a", "b", "30", "--idempotency-key", "first"); *result.FromBalance != 70 {
			t.Errorf("from_balance is %d, expected 70", *result.FromBalance)
		}
	}
	runCommand(t, exitFailedPrecondition, "transfer", "a", "b", "31", "--idempotency-key", "first")
	requireSubstring(t, runCommand(t, exitRejected, "transfer", "a", "missing", "1").stderr, "destination_not_found")
	for _, arguments := range [][]string{{"a", "a", "1"}, {"a", "b", "0"}, {"a", "b", "1", "--hold-timeout", "1h"}, {"a", "b", "1", "--idempotency-key", ""}} {
		runCommand(t, exitUsage, append([]string{"transfer"}, arguments...)...)
	}

	held := runJSONCommand[jsonWriteResult](t, exitSuccess, "hold", "a", "b", "50", "--hold-timeout", "1h")
	if remaining := time.Until(held.ExpiresAt); remaining < 55*time.Minute || remaining > time.Hour {
		t.Errorf("expires_at is %v, expected it in one hour", held.ExpiresAt)
	}
	id := held.RequestID.String()
	requireSubstring(t, runCommand(t, exitSuccess, "hold", "a", "b", "20", "--hold-timeout", "1h", "--idempotency-key", "second").stdout, "expires at:")
	requireSubstring(t, runCommand(t, exitSuccess, "status").stdout, "70 in 2 holds")
	requireSubstring(t, runCommand(t, exitSuccess, "resolve", "hold", "a", "b", "50", "--hold-timeout=1h", "--request-id", id).stdout, "expires at")
	runCommand(t, exitUsage, "capture", "a", "--all")
	runCommand(t, exitUsage, "hold", "a", "b", "1")
	for _, amountFlags := range [][]string{nil, {"--all=false"}, {"--all", "--amount=50"}} {
		runCommand(t, exitUsage, append([]string{"capture", "a", "--request-id", id}, amountFlags...)...)
	}
	runCommand(t, exitSuccess, "capture", "a", "--request-id", id, "--amount", "40")
	runCommand(t, exitSuccess, "void", "a", "--idempotency-key", "second")
	requireSubstring(t, runCommand(t, exitRejected, "capture", "a", "--idempotency-key", "second", "--all").stderr, "hold_voided")

	for _, test := range []struct {
		exitCode            int
		arguments, expected string
	}{
		{exitSuccess, "transfer a b 30 --idempotency-key first", "applied"},
		{exitFailedPrecondition, "transfer a b 31 --idempotency-key first", "other arguments"},
		{exitSuccess, "hold a b 20 --hold-timeout 1h --idempotency-key second", "applied"},
		{exitSuccess, "capture a --amount 40 --request-id " + id, "applied"},
		{exitRejected, "capture a --all --idempotency-key second", "hold_voided"},
		{exitSuccess, "void a --idempotency-key second", "applied"},
		{exitRejected, "add a -1 --idempotency-key lost --first-sent-at 2020-01-01T00:00:00Z", "canceled"},
		{exitRejected, "put a 1 --overwrite --idempotency-key put", "canceled"},
		{exitRejected, "delete a --overwrite --idempotency-key delete", "canceled"},
		{exitUsage, "add a 1", "request-id"},
		{exitUsage, "b --idempotency-key first", "original command"},
	} {
		output := runCommand(t, test.exitCode, strings.Fields("resolve "+test.arguments)...)
		requireSubstring(t, output.stdout+output.stderr, test.expected)
	}
	requireSubstring(t, runCommand(t, exitRejected, "add", "a", "1", "--idempotency-key", "lost").stderr, "canceled")
	for key, expected := range map[string]string{"a": "30", "b": "0"} {
		if actual := runCommand(t, exitSuccess, "get", key, "--raw").stdout; actual != expected {
			t.Errorf("%s is %s, expected %s", key, actual, expected)
		}
	}
}
