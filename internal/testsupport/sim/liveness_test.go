package sim

import "testing"

// Nine nodes share one CPU at 300 times the cost, so probes at a fixed rate would use all of it.
func TestLivenessCheckAddsNoBacklog(t *testing.T) {
	if _, err := Run(3423676, nil); err != nil {
		t.Fatal(err)
	}
}
