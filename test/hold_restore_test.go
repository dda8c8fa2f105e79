package test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/client"
)

func TestRestoreRevivesNoHoldAfterItsExpiresAt(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"current", "released"} {
		t.Run(name+" cluster", func(t *testing.T) {
			var c *testCluster
			backupBinary := binaryPath
			if name == "released" {
				c = startReleasedCluster(t, 5, 5).testCluster
				c.Config.BinaryPath = binaryPath
				backupBinary = c.getReleasedBuild().binaryPath
			} else {
				c = startCluster(t, 5, 5)
			}
			ctx, store := t.Context(), c.openClient()
			for _, key := range []string{"payer", "payee"} {
				requireNoError(t, c.runCommand("add", key, "100", "--create"))
			}
			longHold := client.TransferRequest{From: "payer", To: "payee", Amount: 1, IdempotencyKey: "long", HoldTimeout: time.Hour}
			long, err := store.Hold(ctx, longHold)
			requireNoError(t, err)
			// The backup must have the short hold while it is open, and its duration depends on the machine's load.
			var short client.WriteResult
			var shortKey, directory string
			for timeout := 8 * time.Second; !time.Now().Before(short.ExpiresAt); timeout *= 2 {
				shortKey = "short-" + timeout.String()
				directory = filepath.Join(c.directory, "backup-"+shortKey)
				short, err = store.Hold(ctx, client.TransferRequest{From: "payer", To: "payee", Amount: 2, IdempotencyKey: shortKey, HoldTimeout: timeout})
				if err != nil || !short.Applied || short.ExpiresAt.IsZero() {
					t.Fatalf("the short Hold returned %+v, error %v; expected an expires_at", short, err)
				}
				if output, exitCode := c.runExecutable(backupBinary, "backup", directory, "--endpoints", strings.Join(c.Endpoints, ",")); exitCode != 0 {
					t.Fatalf("the backup failed: %s", output)
				}
			}

			restored := c.startRestoreTarget(c.Nodes...)
			time.Sleep(time.Until(short.ExpiresAt))
			requireNoError(t, restored.runCommand("restore", directory))
			store = restored.openClient()
			if late, _ := store.Capture(ctx, client.CaptureRequest{From: "payer", IdempotencyKey: shortKey, CaptureAll: true}); late.Applied {
				t.Errorf("the hold was captured %v after its expires_at", time.Since(short.ExpiresAt))
			}
			repeat, err := store.Hold(ctx, longHold)
			shift := repeat.ExpiresAt.Sub(long.ExpiresAt)
			if err != nil || shift != 0 {
				t.Errorf("the repeated Hold returned %+v, error %v; expected the expires_at %v", repeat, err, long.ExpiresAt)
			}
			if timely, err := store.Capture(ctx, client.CaptureRequest{From: "payer", IdempotencyKey: "long", CaptureAll: true}); err != nil || !timely.Applied {
				t.Errorf("the timely Capture returned %+v, error %v", timely, err)
			}
		})
	}
}
