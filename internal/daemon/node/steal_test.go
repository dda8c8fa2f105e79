package node

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func TestStealShareIsOfTheDemand(t *testing.T) {
	previous := stealSample{time.Second, procfs.CPUStat{User: 100, Steal: 50}}
	for name, test := range map[string]struct {
		cpu      procfs.CPUStat
		expected float64
	}{
		"busy":          {procfs.CPUStat{User: 100.9, Steal: 51, Idle: 30}, 0.5},
		"idle":          {procfs.CPUStat{User: 100, Steal: 50.025, Idle: 1}, 0.2},
		"counter reset": {procfs.CPUStat{User: 101}, 0},
		"read error":    {procfs.CPUStat{}, 0},
	} {
		next := stealSample{2 * time.Second, test.cpu}
		if share := next.computeStealShare(&previous); math.Abs(share-test.expected) > 0.001 {
			t.Errorf("%s: the share is %v, expected %v", name, share, test.expected)
		}
	}
}
