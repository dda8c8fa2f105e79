package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"bunting.example/wqkv/client"
)

func TestCopyBelowRequestedConsistencyIsKeptAndExitsWith3(t *testing.T) {
	const maxAttemptCount = 50
	store := openBackupTestClient(t, startTestCluster(t, 5))
	ctx, stopWrites := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWrites()
	for index := range 32 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = store.Add(ctx, client.AddRequest{Key: fmt.Sprint("counter/", index), Delta: 1, Create: true}) // only background load
			}
		})
	}
	for _, name := range []string{"export", "backup"} {
		for flag, expectedExitCode := range map[string]int{"--max-pause=1ns": exitRejected, "--max-pause=0s": exitSuccess} {
			var stdout bytes.Buffer
			var path string
			var exitCode int
			for attemptCount := 0; !strings.Contains(stdout.String(), `"transfers"`); attemptCount++ {
				if attemptCount == maxAttemptCount {
					t.Fatalf("%d runs of %s %s missed no pause; the last printed %s", attemptCount, name, flag, &stdout)
				}
				stdout.Reset()
				path = filepath.Join(t.TempDir(), "copy")
				exitCode = Run(t.Context(), []string{name, path, flag, "--json"}, nil, &stdout, io.Discard)
			}
			if _, err := os.Stat(path); err != nil || exitCode != expectedExitCode {
				t.Errorf("%s %s exited with %d, and its copy gave the error %v; expected %d and a copy", name, flag, exitCode, err, expectedExitCode)
			}
		}
	}
}
