package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"bunting.example/wqkv/internal/core/feedcursor"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/tools/devcluster"
)

// resumeIntoFile runs an interrupted watch with a standard output that appends to path, and returns the file's content.
func resumeIntoFile(t *testing.T, expectedExitCode int, path string, arguments ...string) string {
	t.Helper()
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	failOnError(t, err)
	defer output.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var stderr strings.Builder
	if exitCode := Run(ctx, append([]string{"watch", "--endpoints=127.0.0.1:1"}, arguments...), nil, output, &stderr); exitCode != expectedExitCode {
		t.Fatalf("watch exited with %d, expected %d: %s", exitCode, expectedExitCode, &stderr)
	}
	content, err := os.ReadFile(path)
	failOnError(t, err)
	return string(content)
}

func TestWatchRepairsTheFileThatItContinues(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems cannot open a write-only descriptor for reading")
	}
	cursor := feedcursor.FormatSnapshot(1, []feedcursor.Point{{Position: 1}})
	cursorLine := fmt.Sprintf("{\"cursor\":%q}\n", cursor)
	const changeLine = `{"key":"a","version":2}` + "\n"
	path := filepath.Join(t.TempDir(), "feed.jsonl")
	complete := changeLine + cursorLine
	tail := changeLine + cursorLine
	for length := range len(tail) - 1 {
		failOnError(t, os.WriteFile(path, []byte(complete+tail[:length]), 0o600))
		if content := resumeIntoFile(t, exitSuccess, path, "--cursor-file", path); content != complete {
			t.Fatalf("--cursor-file left %q, expected %q", content, complete)
		}
		content := complete + tail[:length]
		failOnError(t, os.WriteFile(path, []byte(content), 0o600))
		expected := content[:strings.LastIndexByte(content, '\n')+1]
		if content := resumeIntoFile(t, exitSuccess, path, "--cursor", cursor); content != expected {
			t.Fatalf("--cursor left %q, expected %q", content, expected)
		}
	}
	for _, test := range []struct {
		content, expected string
		exitCode          int
	}{
		{strings.TrimSpace(complete), complete, exitSuccess},
		{complete + "\x00\x00\n" + changeLine, complete, exitSuccess},
		{changeLine + cursorLine[:20], changeLine + cursorLine[:20], exitUsage},
	} {
		failOnError(t, os.WriteFile(path, []byte(test.content), 0o600))
		if content := resumeIntoFile(t, test.exitCode, path, "--cursor-file", path); content != test.expected {
			t.Errorf("--cursor-file left %q of %q, expected %q", content, test.content, test.expected)
		}
	}

	inUse := complete + changeLine[:5]
	failOnError(t, os.WriteFile(path, []byte(inUse), 0o600))
	otherWatch := flock.New(path)
	failOnError(t, otherWatch.RLock())
	defer otherWatch.Close()
	resumeIntoFile(t, exitUsage, path, "--cursor-file", path)
	if content := resumeIntoFile(t, exitSuccess, path, "--cursor", cursor); content != inUse {
		t.Errorf("the file of a running watch has %q, expected %q", content, inUse)
	}
}

func TestCursorFileTakesTheLargestCursor(t *testing.T) {
	points := make([]feedcursor.Point, placement.MaxShardCount)
	for index := range points {
		points[index].Position = 1 << 62
	}
	expected := feedcursor.FormatSnapshot(1, points)
	for _, content := range []string{expected, expected + "\n", fmt.Sprintf("{\"cursor\":%q,\"in_snapshot\":true}\n{\"key\":", expected)} {
		path := filepath.Join(t.TempDir(), "cursor")
		failOnError(t, os.WriteFile(path, []byte(content), 0o600))
		if cursor, err := readCursorFile(path, nil); err != nil || cursor != expected {
			t.Errorf("the cursor has %d characters and the error %v, expected %d", len(cursor), err, len(expected))
		}
	}
}

func TestWatchWithACursorWaitsOutAnOutageAndLearnsOfARestore(t *testing.T) {
	restored := startTestCluster(t, 5) // to a client, a restored cluster is another one
	cluster := startTestCluster(t, 5)
	cursor := runWatch(t, func(line jsonWatchLine) bool { return line.Cursor != "" })[0].Cursor
	var target atomic.Value
	target.Store("")
	setTarget := func(c *devcluster.Cluster) { target.Store(strings.TrimPrefix(c.ListEndpoints()[0], "http://")) }
	endpoint := startForwarder(t, func() string { return target.Load().(string) })
	stderr := &hookWriter{hook: sync.OnceFunc(func() { setTarget(cluster) })}
	stdout := &hookWriter{hook: sync.OnceFunc(func() {
		setTarget(restored)
		failOnError(t, cluster.Stop())
	})}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	// The command retries after each timeout, so a short one cannot fail it.
	exitCode := Run(ctx, []string{"watch", "--endpoints", endpoint, "--timeout=3s", "--cursor", cursor}, nil, stdout, stderr)
	if exitCode != exitFailedPrecondition || stdout.output.Len() == 0 {
		t.Errorf("watch exited with %d after %q, expected a cursor and then its expiry: %s", exitCode, &stdout.output, &stderr.output)
	}
}
