package fault

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"
)

// The stalls run in a child, because a shell suspends a job whose process stops.
func TestProcessResumesItselfAfterStall(t *testing.T) {
	const childVariable, duration = "WQKV_TEST_STALL", 30 * time.Millisecond
	if os.Getenv(childVariable) == "" {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	timer, err := newResumeTimer()
	if err != nil {
		t.Fatal(err)
	}
	defer timer.deleteTimer()
	// With 0 the timer first expires before the process stops.
	for _, duration := range []time.Duration{0, 0, duration} {
		start := time.Now()
		if err := timer.stallProcess(duration); err != nil || time.Since(start) < duration {
			t.Fatalf("a stall of %v ended after %v with error %v", duration, time.Since(start), err)
		}
	}
}
