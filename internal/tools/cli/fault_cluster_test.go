package cli

import (
	"runtime"
	"testing"
	"time"
)

func TestFaultCommand(t *testing.T) {
	cluster := startTestCluster(t, 5)
	for _, arguments := range [][]string{
		{"n1", "--stall=100"}, {"n1", "--loss=-1"}, {"n1", "--loss=NaN"}, {"n1", "--stall=5", "--cpu=50"}, {"n1", "--bandwidth=1MB"},
		{"n1", "--stall=5", "--stall-duration=9ms-2ms"}, {"n1", "--zone=z1", "--clear"}, {"--zone=z9", "--clear"}, {"n1", "--zone-delay=z9=1ms"},
	} {
		runCommand(t, exitUsage, append([]string{"fault"}, arguments...)...)
	}
	requireSubstring(t, runCommand(t, exitSuccess, "fault", "--zone=z1", "--zone-delay=z1=1ms", "--loss=1", "--bandwidth=100Mbit", "--late-flushes=5").stdout, "--loss 1")
	runCommand(t, exitSuccess, "put", "a", "1", "--overwrite")
	if runtime.GOOS != "linux" {
		return
	}
	// A process that stalls almost without a gap delays some answer by most of a stall, and still accepts --clear.
	runCommand(t, exitSuccess, "fault", "n1", "--stall=90", "--stall-duration=300ms")
	for deadline, longest := time.Now().Add(time.Minute), time.Duration(0); longest < 200*time.Millisecond; {
		start := time.Now()
		getStatusCode(t, cluster.ListEndpoints()[0]+"/healthz")
		if longest = max(longest, time.Since(start)); time.Now().After(deadline) {
			t.Fatalf("the slowest answer of the stalling node took %v, expected 200ms or more", longest)
		}
	}
	runCommand(t, exitSuccess, "fault", "--zone=z1", "--clear")
}
