package health_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/health"
	"bunting.example/wqkv/internal/health/healthtest"
	"bunting.example/wqkv/internal/quorum"
)

func TestTailLatenciesExcludeStallsOfEitherEnd(t *testing.T) {
	r := startCluster(t)
	r.FrameInterval = 2 * ms
	for _, node := range r.Nodes {
		node.LateFrames = healthtest.Disturbance{Percent: 2, Duration: 2 * ms}
		node.LateFlushes = healthtest.Disturbance{Percent: 10, Duration: 4 * ms}
	}
	r.Nodes[0].Stalls = healthtest.Disturbance{Percent: 30, Duration: 50 * ms}
	r.AdvanceTime(10 * time.Second)
	for _, pair := range [][2]quorum.NodeID{{2, 3}, {2, 1}, {1, 2}} {
		// The longest undisturbed round trip takes 8 ms, and the longest flush 7 ms.
		if verdict := r.getVerdict(pair[0], pair[1]); verdict.RoundTripTail < 5*ms || verdict.RoundTripTail > 16*ms || verdict.FlushTail < 5*ms || verdict.FlushTail > 14*ms {
			t.Errorf("observer and node %v: %+v, expected tails between 5 ms and twice the undisturbed ones", pair, verdict)
		}
	}
}

// separateLastTwoNodes puts nodes 6 and 7 into zone, and adds oneWayDelay between them and the others.
func (r *recorder) separateLastTwoNodes(zone string, oneWayDelay time.Duration) {
	r.Nodes[5].Zone, r.Nodes[6].Zone = zone, zone
	r.ConnectNodes(1, 2, 3, 4, 5, 6, 7)
	r.LinkDelay = func(from, to quorum.NodeID) time.Duration {
		if (from >= 6) == (to >= 6) {
			return 0
		}
		return oneWayDelay
	}
}

func TestTwoNodesSlowToAllButEachOtherAreSlow(t *testing.T) {
	for _, test := range []struct {
		zone        string
		oneWayDelay time.Duration
	}{{"", 10 * ms}, {"", 400 * ms}, {"b", 400 * ms}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			r := startCluster(t)
			r.separateLastTwoNodes(test.zone, test.oneWayDelay)
			r.AdvanceTime(3 * time.Second)
			for range 30 {
				for _, pair := range [][2]quorum.NodeID{{1, 6}, {1, 7}, {6, 6}, {6, 7}, {1, 2}, {6, 2}} {
					if verdict := r.getVerdict(pair[0], pair[1]); (verdict.State == health.Slow) != (pair[1] >= 6) {
						t.Fatalf("at %v, observer and node %v: %+v, expected only nodes 6 and 7 to be Slow", r.Now, pair, verdict)
					}
				}
				r.AdvanceTime(time.Second)
			}
		})
	}
}
