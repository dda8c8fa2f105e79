package health_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/health/healthtest"
	"bunting.example/wqkv/internal/core/quorum"
)

func (r *recorder) pauseNode(node *healthtest.Node, duration time.Duration) {
	node.Paused = true
	r.AdvanceTime(duration)
	node.Paused = false
	r.AdvanceTime(time.Second)
}

// startNoise stalls nodes for 10 to 30 ms at a time.
func (r *recorder) startNoise(nodes []*healthtest.Node) {
	r.FrameInterval = 2 * ms
	for _, node := range nodes {
		node.Stalls = healthtest.Disturbance{Percent: 5, Duration: 20 * ms}
	}
	r.AdvanceTime(5 * time.Second)
}

func (r *recorder) expectExcusedPause(lowest, highest time.Duration) {
	r.t.Helper()
	if actual := r.FindNode(7).Monitor.GetExcusedPause(1); actual < lowest || actual > highest {
		r.t.Fatalf("node 7 excuses a pause of %v for node 1, expected %v to %v", actual, lowest, highest)
	}
}

func TestPausesAreExcusedOnlyWhileMostNodesHaveABacklog(t *testing.T) {
	r := startCluster(t)
	r.startNoise(r.Nodes)
	r.pauseNode(r.Nodes[2], 250*ms)
	if pause := r.FindNode(7).Monitor.GetOrdinaryPause(); pause != 500*ms {
		t.Fatalf("the ordinary pause is %v, expected 500ms", pause)
	}
	r.expectExcusedPause(0, 0)
	for _, id := range []quorum.NodeID{1, 2, 7} {
		r.FindNode(id).HasBacklog = true
	}
	r.AdvanceTime(time.Second)
	r.expectExcusedPause(0, 0)
	r.setBacklogs(true)
	r.AdvanceTime(150 * ms)
	r.expectExcusedPause(500*ms, 500*ms)
	r.setBacklogs(false)
	r.AdvanceTime(1500 * ms)
	r.expectExcusedPause(500*ms, 500*ms)
	r.AdvanceTime(1500 * ms)
	r.expectExcusedPause(0, 0)
}

func TestMinorityCausesNoOrdinaryPause(t *testing.T) {
	r := startCluster(t)
	r.startNoise(r.Nodes[:3])
	for _, node := range r.Nodes[:3] {
		r.pauseNode(node, 300*ms)
	}
	if pause := r.FindNode(7).Monitor.GetOrdinaryPause(); pause != 0 {
		t.Errorf("the ordinary pause is %v, expected 0", pause)
	}
}

func TestPausesAreExcusedOnlyAfterALongOneAndWhileTheNoiseLasts(t *testing.T) {
	r := startCluster(t)
	r.setBacklogs(true)
	r.startNoise(r.Nodes)
	r.expectExcusedPause(0, 120*ms)
	r.pauseNode(r.Nodes[1], 2*time.Second) // a fault, and no sample of the noise
	r.expectExcusedPause(0, 120*ms)
	r.pauseNode(r.Nodes[2], 250*ms)
	r.expectExcusedPause(500*ms, 500*ms)
	for _, node := range r.Nodes {
		node.Stalls = healthtest.Disturbance{}
	}
	r.AdvanceTime(8 * time.Second)
	r.expectExcusedPause(0, 0)
}

func TestRepeatedStallsMoveNoVotesWherePausesAreOrdinary(t *testing.T) {
	r := startCluster(t)
	r.startNoise(r.Nodes)
	r.pauseNode(r.Nodes[2], 150*ms)
	r.Nodes[0].Stalls = healthtest.Disturbance{Percent: 40, Duration: 120 * ms}
	r.AdvanceTime(10 * time.Second)
	if verdict := r.getVerdict(7, 1); verdict.State != health.Slow || r.sustained {
		t.Errorf("the verdict is %+v and any was sustained: %v; expected Slow and false", verdict, r.sustained)
	}
}

func TestPauseDuringAFlushIsNoSlowDisk(t *testing.T) {
	r := startCluster(t)
	monitor := r.Nodes[0].Monitor
	monitor.NoteFlushStart(r.Now)
	monitor.NoteIteration(r.Now+400*ms, r.Now+4*ms)
	monitor.NoteFlushEnd(r.Now + 400*ms)
	monitor.Evaluate(r.Now + 400*ms)
	if verdict := monitor.GetVerdict(1); verdict.Flush != 4*ms {
		t.Errorf("the verdict is %+v, expected a flush of 4ms", verdict)
	}
}

func TestStallsThatStealExplainsAreNoFault(t *testing.T) {
	r := startCluster(t)
	r.FrameInterval = 2 * ms
	r.runWithSteal(6*time.Second, 0.6)
	for _, node := range r.Nodes[:2] {
		node.Stalls = healthtest.Disturbance{Percent: 20, Duration: 40 * ms}
	}
	r.runWithSteal(10*time.Second, 0.6)
	if verdict := r.getVerdict(7, 1); verdict.State != health.Healthy || !verdict.IsStarved {
		t.Errorf("the verdict on the node with steal time is %+v, expected Healthy and starved", verdict)
	}
	if verdict := r.getVerdict(7, 2); verdict.State != health.Slow || !verdict.Sustained {
		t.Errorf("the verdict on the other stalling node is %+v, expected Slow and sustained", verdict)
	}
}
