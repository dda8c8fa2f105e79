package test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// Current leaders set the idempotency horizon themselves, so only older nodes show whether the command sends it.
func TestRestoreIntoPreviousReleaseCancelsNoIdempotencyKey(t *testing.T) {
	c := startClusterOf(t, releases[len(releases)-1], 5, 5)
	backupDirectory, firstSentAt := filepath.Join(c.directory, "backup"), "--first-sent-at="+time.Now().Format(time.RFC3339)
	lostWrite := []string{"add", "account/1", "7", "--idempotency-key=lost"}
	requireNoError(t, c.runCommand("add", "account/1", "100", "--create", "--idempotency-key=saved"))
	requireNoError(t, c.runCommand("backup", backupDirectory))
	requireNoError(t, c.runCommand(lostWrite...))
	config := c.Config
	requireNoError(t, c.Close())
	config.DataDirectory = filepath.Join(c.directory, "restored")
	c.startNodes(config)
	requireNoError(t, c.runCommand("restore", backupDirectory))

	for _, step := range []struct {
		arguments []string
		expected  string
	}{
		{[]string{"resolve", "account/1", "--idempotency-key=saved", firstSentAt}, "applied"},
		{[]string{"resolve", "account/1", "--idempotency-key=lost", firstSentAt}, "expired"},
		{lostWrite, "balance:  107\n"},
	} {
		if output, _ := c.runBinary(append(step.arguments, "--endpoints", strings.Join(c.Endpoints, ","))...); !strings.Contains(output, step.expected) {
			t.Errorf("%q printed %q, expected %q", step.arguments, output, step.expected)
		}
	}
}
