package health_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/health/healthtest"
	"bunting.example/wqkv/internal/core/quorum"
)

// startClusterWithFalseStalls returns a cluster whose node 1 measures stalls as commit 8f30b3f does. Its peers are told that it has version.
func startClusterWithFalseStalls(t *testing.T, seed uint64, version protocol.Version) *recorder {
	r := startSeededCluster(t, seed)
	recordStates, wasSuspect := r.AfterEvaluate, map[[2]quorum.NodeID]bool{}
	r.AfterEvaluate = func(observer *healthtest.Node) {
		recordStates(observer)
		observer.Monitor.SetPeerVersion(1, version)
		for _, node := range r.Nodes {
			key, isSuspect := [2]quorum.NodeID{observer.ID, node.ID}, observer.Monitor.GetVerdict(node.ID).IsSuspect()
			switch {
			case isSuspect == wasSuspect[key]:
			case observer.ID == 1:
				observer.Monitor.NoteIteration(r.Now, 0)
			default:
				observer.Monitor.NoteSuspicionChange()
			}
			wasSuspect[key] = isSuspect
		}
	}
	return r
}

func TestRollingRestartMakesNoVersion2NodeSlow(t *testing.T) {
	for version, expectsSlow := range map[protocol.Version]bool{protocol.Version2: false, protocol.Latest: true} {
		for seed := range uint64(5) {
			r := startClusterWithFalseStalls(t, seed, version)
			for _, node := range r.Nodes[1:] {
				node.Dead = true
				r.AdvanceTime(400 * ms)
				r.RestartNode(node)
				r.AdvanceTime(400 * ms)
			}
			r.AdvanceTime(10 * time.Second)
			if states := r.states[[2]quorum.NodeID{1, 1}]; slices.Contains(states, health.Slow) != expectsSlow {
				t.Errorf("version %d, seed %d: node 1 judged itself %v, expected Slow to occur: %t", version, seed, states, expectsSlow)
			}
		}
	}
}

func TestRealStallsOfVersion2NodeAreFoundAndEnd(t *testing.T) {
	for seed := range uint64(5) {
		r := startClusterWithFalseStalls(t, seed, protocol.Version2)
		r.Nodes[0].Stalls = healthtest.Disturbance{Percent: 30, Duration: 50 * ms}
		if r.advanceUntilSlow(4 * time.Second); r.getVerdict(2, 1).State != health.Slow {
			t.Errorf("seed %d: the verdict after 4 s is %+v, expected Slow", seed, r.getVerdict(2, 1))
		}
		r.AdvanceTime(5 * time.Second)
		r.Nodes[0].Stalls = healthtest.Disturbance{}
		r.AdvanceTime(15 * time.Second)
		changedAt := r.changedAt
		if r.AdvanceTime(30 * time.Second); r.changedAt != changedAt || r.getVerdict(1, 1).State != health.Healthy {
			t.Errorf("seed %d: node 1 judged itself %v, expected it to stay Healthy", seed, r.states[[2]quorum.NodeID{1, 1}])
		}
	}
}
