package health_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/health/healthtest"
	"bunting.example/wqkv/internal/core/quorum"
)

// loadedFrameInterval is the interval of the least used links under load.
const loadedFrameInterval = 20 * ms

var disturbances = map[string]func(*healthtest.Node) *healthtest.Disturbance{
	"repeated stalls":      func(node *healthtest.Node) *healthtest.Disturbance { return &node.Stalls },
	"late flushes":         func(node *healthtest.Node) *healthtest.Disturbance { return &node.LateFlushes },
	"late or lost packets": func(node *healthtest.Node) *healthtest.Disturbance { return &node.LateFrames },
}

// advanceUntilSlow returns the time until node 2 judges node 1 Slow, or timeout.
func (r *recorder) advanceUntilSlow(timeout time.Duration) time.Duration {
	start := r.Now
	for r.getVerdict(2, 1).State != health.Slow && r.Now-start < timeout {
		r.AdvanceTime(10 * ms)
	}
	return r.Now - start
}

func TestTailFaultIsFoundAndBlamedOnItsNode(t *testing.T) {
	for _, test := range []struct {
		cause    string
		percent  float64
		duration time.Duration
	}{
		{"repeated stalls", 5, 10 * ms}, {"repeated stalls", 60, 10 * ms}, {"repeated stalls", 5, 30 * ms},
		{"repeated stalls", 16, 80 * ms}, {"repeated stalls", 60, 100 * ms}, {"repeated stalls", 5, 100 * ms},
		{"late flushes", 5, 20 * ms}, {"late flushes", 30, 100 * ms},
		{"late or lost packets", 1, 200 * ms}, {"late or lost packets", 1, 30 * ms}, {"late or lost packets", 5, 20 * ms}, {"late or lost packets", 30, 50 * ms},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			var delays []time.Duration
			for seed := range uint64(21) {
				r := startSeededCluster(t, seed)
				r.FrameInterval = loadedFrameInterval
				*disturbances[test.cause](r.Nodes[0]) = healthtest.Disturbance{Percent: test.percent, Duration: test.duration}
				delays = append(delays, r.advanceUntilSlow(time.Minute))
				if verdict := r.getVerdict(2, 1); verdict.Cause != test.cause {
					t.Errorf("seed %d: verdict %+v, expected the cause %q", seed, verdict, test.cause)
				}
				r.AdvanceTime(10 * time.Second)
				if verdict := r.getVerdict(2, 1); verdict.IsPromotable() {
					t.Errorf("seed %d: promotable while the fault lasts", seed)
				}
				for node := quorum.NodeID(2); node <= 7; node++ {
					r.expectStates(node, nil, 1)
				}
			}
			slices.Sort(delays)
			t.Logf("Slow after %v in the median, %v at most", delays[len(delays)/2], slices.Max(delays))
			// Stalls of 100 ms in 5% of the time are 2 s apart, and a fault needs three.
			if limit := max(4*time.Second, time.Duration(400/test.percent*float64(test.duration))); delays[len(delays)/2] > limit {
				t.Errorf("Slow after %v in the median, expected at most %v", delays[len(delays)/2], limit)
			}
		})
	}
}

func TestEqualTailsMakeNoNodeSlow(t *testing.T) {
	for cause, getDisturbance := range disturbances {
		for _, noise := range []healthtest.Disturbance{
			{Percent: 0.05, Duration: 50 * ms}, {Percent: 0.3, Duration: 50 * ms}, {Percent: 1, Duration: 50 * ms},
			{Percent: 1, Duration: 10 * ms}, {Percent: 5, Duration: 30 * ms}, {Percent: 30, Duration: 10 * ms},
		} {
			t.Run(fmt.Sprint(cause, noise), func(t *testing.T) {
				r := startCluster(t)
				r.FrameInterval = loadedFrameInterval
				for _, node := range r.Nodes {
					*getDisturbance(node) = noise
				}
				r.AdvanceTime(10 * time.Minute)
				r.expectNoNodeWasSlow()
			})
		}
	}
}

func TestOnsetOfAnEqualDelayIsNoTailFault(t *testing.T) {
	for _, delay := range []time.Duration{10 * ms, 50 * ms, 100 * ms, 200 * ms, 800 * ms} {
		for seed := range uint64(5) {
			r := startSeededCluster(t, seed)
			for _, node := range r.Nodes {
				node.SendDelay = delay
			}
			r.AdvanceTime(10 * time.Second)
			r.expectNoNodeWasSlow()
		}
	}
}

func (r *recorder) expectNoNodeWasSlow() {
	r.t.Helper()
	for key, states := range r.states {
		if slices.Contains(states, health.Slow) {
			r.t.Fatalf("observer and node %v: states %v, expected no Slow", key, states)
		}
	}
}

func TestTailFaultIsFoundAmongNoisyPeers(t *testing.T) {
	r := startCluster(t)
	for _, node := range r.Nodes {
		node.Stalls = healthtest.Disturbance{Percent: 10, Duration: 10 * ms}
	}
	r.AdvanceTime(time.Minute)
	r.Nodes[0].Stalls = healthtest.Disturbance{Percent: 16, Duration: 80 * ms}
	if delay := r.advanceUntilSlow(time.Minute); delay > 4*time.Second {
		t.Errorf("Slow after %v, expected at most 4s", delay)
	}
}

func TestThreeStallingNodesAreAllSlow(t *testing.T) {
	r := startCluster(t)
	for _, node := range r.Nodes[:3] {
		node.Stalls = healthtest.Disturbance{Percent: 16, Duration: 40 * ms}
	}
	r.AdvanceTime(5 * time.Second)
	for _, node := range r.Nodes {
		if state := r.getVerdict(7, node.ID).State; (state == health.Slow) != (node.ID <= 3) {
			t.Errorf("node %d is %v, expected only nodes 1 to 3 to be slow", node.ID, state)
		}
	}
}

func TestTwoStallsAndOneLossyLinkAreNoFault(t *testing.T) {
	r := startCluster(t)
	r.LinkDelay = func(from, to quorum.NodeID) time.Duration {
		if from == 3 && to == 4 && r.Now%(200*ms) < 40*ms {
			return 30 * ms
		}
		return 0
	}
	for range 2 {
		r.Nodes[0].Paused = true
		r.AdvanceTime(70 * ms)
		r.Nodes[0].Paused = false
		r.AdvanceTime(time.Second)
	}
	r.AdvanceTime(time.Minute)
	r.expectNoChanges()
}

func TestTailFaultEndsInProbation(t *testing.T) {
	r := startCluster(t)
	r.Nodes[0].Stalls = healthtest.Disturbance{Percent: 20, Duration: 30 * ms}
	r.AdvanceTime(10 * time.Second)
	r.Nodes[0].Stalls = healthtest.Disturbance{}
	r.AdvanceTime(5 * time.Second)
	r.expectStates(1, []health.State{health.Slow, health.Healthy})
	if verdict := r.getVerdict(2, 1); !verdict.Probation {
		t.Errorf("verdict %+v, expected probation", verdict)
	}
}

func TestQueueingOfABusyNodeIsNoFault(t *testing.T) {
	r := startCluster(t)
	r.Nodes[0].Monitor.SetOwnLoad(health.Load{BusyPercent: 95, WorkRate: 1000})
	r.Nodes[0].Stalls = healthtest.Disturbance{Percent: 30, Duration: 12 * ms}
	r.AdvanceTime(time.Minute)
	r.expectNoChanges()
	r.Nodes[0].Stalls.Duration = 80 * ms
	if delay := r.advanceUntilSlow(time.Minute); delay > 4*time.Second {
		t.Errorf("Slow after %v of long stalls, expected at most 4s", delay)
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
