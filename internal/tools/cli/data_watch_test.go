package cli

import (
	"context"
	"encoding/json"
	"io"
	"strings"
	"testing"
)

type jsonWatchLine struct {
	jsonChange
	jsonCursor
}

// runWatch interrupts the command once isLast returns true, and returns all its lines.
func runWatch(t *testing.T, isLast func(jsonWatchLine) bool, arguments ...string) (lines []jsonWatchLine) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reader, writer := io.Pipe()
	var exitCode int
	var stderr strings.Builder
	go func() {
		exitCode = Run(ctx, append([]string{"watch"}, arguments...), nil, writer, &stderr)
		_ = writer.Close()
	}()
	for decoder := json.NewDecoder(reader); decoder.More(); {
		var line jsonWatchLine
		if err := decoder.Decode(&line); err != nil {
			t.Fatal(err)
		}
		lines = append(lines, line)
		if isLast(line) {
			cancel()
		}
	}
	if exitCode != exitSuccess || lines[len(lines)-1].Cursor == "" {
		t.Fatalf("watch exited with %d after %+v, expected success after a cursor\nstderr: %s", exitCode, lines, &stderr)
	}
	return lines
}

func expectWatchedChanges(t *testing.T, lines []jsonWatchLine, expected string) {
	t.Helper()
	var changes []string
	for _, line := range lines {
		if line.Cursor == "" {
			changes = append(changes, line.Key+" "+string(line.Kind))
		}
	}
	if actual := strings.Join(changes, ", "); actual != expected {
		t.Errorf("the changes are %q, expected %q", actual, expected)
	}
}

func TestWatchCommand(t *testing.T) {
	startTestCluster(t, 5)
	runCommand(t, exitSuccess, "put", "a/1", "100")
	runCommand(t, exitSuccess, "put", "b/1", "0")
	runCommand(t, exitUsage, "watch", "--cursor=")
	runCommand(t, exitUsage, "watch", "--cursor=x")
	runCommand(t, exitUsage, "watch", "--cursor=x", "--with-snapshot")
	runCommand(t, exitUsage, "watch", "--partition-index=2", "--partition-count=2")

	lines := runWatch(t, func(line jsonWatchLine) bool { return line.Cursor != "" && !line.InSnapshot }, "--prefix=a/", "--with-snapshot")
	expectWatchedChanges(t, lines, "a/1 snapshot")
	runCommand(t, exitSuccess, "transfer", "a/1", "b/1", "30")
	runCommand(t, exitSuccess, "delete", "a/1", "--overwrite")
	lines = runWatch(t, func(line jsonWatchLine) bool { return line.Kind == "delete" }, "--prefix=a/", "--cursor", lines[len(lines)-1].Cursor)
	expectWatchedChanges(t, lines, "a/1 transfer_out, a/1 delete")

	runCommand(t, exitSuccess, "settings", "set", "history_retention=off", "--confirm")
	runCommand(t, exitFailedPrecondition, "watch", "--prefix=a/", "--cursor", lines[len(lines)-1].Cursor)
}
