package health_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/health/healthtest"
	"bunting.example/wqkv/internal/core/quorum"
)

func TestFlappingNodesMakeNoOtherNodeFaulty(t *testing.T) {
	for name, setFault := range map[string]func(node *healthtest.Node, isFaulty bool){
		"20 ms":  func(node *healthtest.Node, isFaulty bool) { node.SendDelay = selectDelay(isFaulty, 20*ms) },
		"100 ms": func(node *healthtest.Node, isFaulty bool) { node.SendDelay = selectDelay(isFaulty, 100*ms) },
		"800 ms": func(node *healthtest.Node, isFaulty bool) { node.SendDelay = selectDelay(isFaulty, 800*ms) },
		"disk":   func(node *healthtest.Node, isFaulty bool) { node.DiskDelay = selectDelay(isFaulty, 100*ms) },
		"pause":  func(node *healthtest.Node, isFaulty bool) { node.Paused = isFaulty },
	} {
		for flappingCount := 1; flappingCount <= 3; flappingCount++ {
			for _, meanPhase := range []time.Duration{100 * ms, 400 * ms, 2 * time.Second} {
				t.Run(fmt.Sprint(name, " on ", flappingCount, " for ", meanPhase), func(t *testing.T) {
					r, random := startCluster(t), rand.New(rand.NewPCG(1, 1))
					r.FrameInterval = loadedFrameInterval
					isFaulty := make([]bool, flappingCount)
					for range time.Minute / (10 * ms) {
						for index := range isFaulty {
							isFaulty[index] = isFaulty[index] != (random.Int64N(int64(meanPhase/(10*ms))) == 0)
							setFault(r.Nodes[index], isFaulty[index])
						}
						r.AdvanceTime(10 * ms)
					}
					for key, states := range r.states {
						if observer, node := int(key[0]), int(key[1]); node > flappingCount && (observer > flappingCount || slices.Contains(states, health.Slow)) {
							t.Fatalf("observer %d saw node %d as %v, expected no fault", observer, node, states)
						}
					}
				})
			}
		}
	}
}

func selectDelay(isFaulty bool, delay time.Duration) time.Duration {
	if isFaulty {
		return delay
	}
	return 0
}

// measureExcusedLateness returns the range of what observer excuses for node during duration.
func (r *recorder) measureExcusedLateness(observer, node quorum.NodeID, duration time.Duration) (lowest, highest time.Duration) {
	var values []time.Duration
	for range duration / (10 * ms) {
		r.AdvanceTime(10 * ms)
		values = append(values, r.FindNode(observer).Monitor.GetExcusedLateness(node))
	}
	return slices.Min(values), slices.Max(values)
}

func TestFaultyNodesDoNotExcuseThemselves(t *testing.T) {
	for cause, getDisturbance := range disturbances {
		t.Run(cause, func(t *testing.T) {
			r := startCluster(t)
			r.FrameInterval = 2 * ms
			for _, node := range r.Nodes[:3] {
				*getDisturbance(node) = healthtest.Disturbance{Percent: 30, Duration: 50 * ms}
			}
			if _, highest := r.measureExcusedLateness(7, 1, 10*time.Second); highest != 0 {
				t.Errorf("node 7 excuses %v for node 1, expected 0", highest)
			}
		})
	}
}

func TestEqualNoiseIsExcusedWhileItLasts(t *testing.T) {
	// The longest stall or delay is 15 ms, and one may follow another.
	noise := healthtest.Disturbance{Percent: 10, Duration: 10 * ms}
	for _, cause := range []string{"repeated stalls", "late or lost packets"} {
		t.Run(cause, func(t *testing.T) {
			r := startCluster(t)
			r.FrameInterval = loadedFrameInterval
			for _, node := range r.Nodes {
				*disturbances[cause](node) = noise
			}
			r.AdvanceTime(2 * time.Second)
			if lowest, highest := r.measureExcusedLateness(2, 1, 30*time.Second); lowest < 15*ms || highest > 100*ms {
				t.Errorf("node 2 excuses %v to %v, expected 15ms to 100ms", lowest, highest)
			}
			for _, node := range r.Nodes {
				*disturbances[cause](node) = healthtest.Disturbance{}
			}
			r.AdvanceTime(8 * time.Second)
			if _, highest := r.measureExcusedLateness(2, 1, time.Second); highest != 0 {
				t.Errorf("node 2 excuses %v after the noise, expected 0", highest)
			}
		})
	}
}

func TestOnsetOfAConstantDelayIsNoNoise(t *testing.T) {
	r := startCluster(t)
	for _, node := range r.Nodes {
		node.SendDelay = 50 * ms
	}
	if _, highest := r.measureExcusedLateness(2, 1, 2*time.Second); highest != 0 {
		t.Errorf("node 2 excuses %v, expected 0", highest)
	}
}

func TestWeakerMachinesAreExcusedInANoisyCell(t *testing.T) {
	r := startCluster(t)
	r.FrameInterval = 2 * ms
	for _, node := range r.Nodes {
		node.Stalls = healthtest.Disturbance{Percent: 3, Duration: 5 * ms}
	}
	r.AdvanceTime(5 * time.Second)
	r.Nodes[0].Stalls = healthtest.Disturbance{Percent: 5, Duration: 20 * ms}
	r.AdvanceTime(3 * time.Second)
	if lowest, _ := r.measureExcusedLateness(2, 1, time.Minute); lowest < 30*ms {
		t.Errorf("node 2 excuses %v for stalls of up to 30 ms, expected at least that", lowest)
	}
	r.expectNoChanges()
}

func TestOnePauseOfAllNodesExcusesLittle(t *testing.T) {
	r := startCluster(t)
	for _, isPaused := range []bool{true, false} {
		for _, node := range r.Nodes {
			node.Paused = isPaused
		}
		if _, highest := r.measureExcusedLateness(2, 1, time.Second); highest > 10*ms {
			t.Errorf("node 2 excuses %v, expected at most 10ms", highest)
		}
	}
}

func TestBacklogExcusesOnlyItsNodeAndOnlyItsOwnLateness(t *testing.T) {
	r := startCluster(t)
	r.Nodes[0].HasBacklog = true
	if _, highest := r.measureExcusedLateness(2, 1, 2*time.Second); highest != 0 {
		t.Errorf("node 2 excuses %v for a backlog with short iterations, expected 0", highest)
	}
	r.Nodes[0].Stalls = healthtest.Disturbance{Percent: 80, Duration: 12 * ms}
	r.AdvanceTime(200 * ms)
	if lowest, highest := r.measureExcusedLateness(2, 1, time.Second); lowest < 18*ms || highest > 100*ms {
		t.Errorf("node 2 excuses %v to %v for iterations of up to 18 ms, expected 18ms to 100ms", lowest, highest)
	}
	if _, highest := r.measureExcusedLateness(2, 3, time.Second); highest != 0 {
		t.Errorf("node 2 excuses %v for node 3, expected 0", highest)
	}
}

func TestOverloadMakesNoNodeFaulty(t *testing.T) {
	r := startCluster(t)
	r.setBacklogs(true)
	for _, node := range r.Nodes {
		node.Stalls = healthtest.Disturbance{Percent: 50, Duration: 20 * ms}
	}
	r.AdvanceTime(time.Second)
	for range 30 {
		r.Nodes[0].Paused = true
		r.AdvanceTime(130 * ms)
		r.Nodes[0].Paused = false
		r.AdvanceTime(2 * time.Second)
	}
	r.expectNoChanges()
	r.Nodes[0].Dead = true
	if r.AdvanceTime(400 * ms); r.getVerdict(2, 1).State != health.Down {
		t.Errorf("verdict %+v 400 ms after a kill, expected Down", r.getVerdict(2, 1))
	}
}
