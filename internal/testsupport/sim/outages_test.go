package sim

import (
	"runtime"
	"testing"
)

func TestHealthyQuorumServesDuringOutages(t *testing.T) {
	summary := RunOutageSeeds(1, 100, min(runtime.GOMAXPROCS(0), 4), 1)
	if len(summary.Failures) > 0 {
		t.Fatal(summary.Failures[0])
	}
	for _, expected := range outages {
		if summary.Totals["progress: "+expected.name].SeedCount == 0 {
			t.Errorf("no seed required progress after %q", expected.name)
		}
	}
}
