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

const ms = time.Millisecond

// recorder is a settled cluster of nodes 1..7 that records each observer's sequence of states for each node.
type recorder struct {
	*healthtest.Cluster
	t         *testing.T
	states    map[[2]quorum.NodeID][]health.State
	changedAt time.Duration
	sustained bool
}

func startCluster(t *testing.T) *recorder {
	t.Parallel()
	return startSeededCluster(t, 1)
}

func startSeededCluster(t *testing.T, seed uint64) *recorder {
	ids := []quorum.NodeID{1, 2, 3, 4, 5, 6, 7}
	r := &recorder{Cluster: healthtest.NewCluster(ids, seed), t: t, states: map[[2]quorum.NodeID][]health.State{}}
	r.ConnectNodes(ids...)
	r.AfterEvaluate = func(observer *healthtest.Node) {
		for _, id := range ids {
			key, verdict := [2]quorum.NodeID{observer.ID, id}, observer.Monitor.GetVerdict(id)
			states, previous := r.states[key], health.Healthy
			if len(states) > 0 {
				previous = states[len(states)-1]
			}
			if verdict.State != previous {
				r.states[key], r.changedAt = append(states, verdict.State), r.Now
			}
			r.sustained = r.sustained || verdict.Sustained
		}
	}
	r.AdvanceTime(2 * time.Second)
	return r
}

// expectStates checks the state changes of node at every other observer that is not excluded.
func (r *recorder) expectStates(node quorum.NodeID, expected []health.State, excluded ...quorum.NodeID) {
	r.t.Helper()
	for _, observer := range r.Nodes {
		actual := r.states[[2]quorum.NodeID{observer.ID, node}]
		if observer.ID != node && !slices.Contains(excluded, observer.ID) && !slices.Equal(actual, expected) {
			r.t.Errorf("observer %d saw node %d as %v, expected %v", observer.ID, node, actual, expected)
		}
	}
}

func (r *recorder) expectNoChanges() {
	r.t.Helper()
	if len(r.states) > 0 {
		r.t.Errorf("state changes by (observer, node): %v, expected none", r.states)
	}
}

func (r *recorder) getVerdict(observer, node quorum.NodeID) health.Verdict {
	return r.FindNode(observer).Monitor.GetVerdict(node)
}

func TestSlowNodeIsSlowEverywhere(t *testing.T) {
	slow, downThenSlow := []health.State{health.Slow}, []health.State{health.Down, health.Slow}
	for _, test := range []struct {
		name                 string
		sendDelay, diskDelay time.Duration
		expected             []health.State
		deadline             time.Duration
	}{
		{"network 20ms", 20 * ms, 0, slow, 800 * ms},
		{"network 60ms", 60 * ms, 0, slow, 900 * ms},
		{"network 200ms", 200 * ms, 0, downThenSlow, 1200 * ms},
		{"network 800ms", 800 * ms, 0, downThenSlow, 2500 * ms},
		{"disk 20ms", 0, 20 * ms, slow, 800 * ms},
		{"disk 100ms", 0, 100 * ms, slow, 800 * ms},
		{"disk 800ms", 0, 800 * ms, slow, 350 * ms},
		{"stalled disk", 0, time.Hour, slow, 350 * ms},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := startCluster(t)
			onset := r.Now
			r.Nodes[0].SendDelay, r.Nodes[0].DiskDelay = test.sendDelay, test.diskDelay
			r.AdvanceTime(10 * time.Second)
			r.expectStates(1, test.expected)
			r.expectStates(2, nil, 1)
			t.Logf("Slow at node 2 after %v, at itself after %v", r.getVerdict(2, 1).Since-onset, r.getVerdict(1, 1).Since-onset)
			if own := r.getVerdict(1, 1); own.State != health.Slow || r.changedAt-onset > test.deadline {
				t.Errorf("own verdict %+v, last change after %v, expected Slow within %v", own, r.changedAt-onset, test.deadline)
			}
			r.Nodes[0].SendDelay, r.Nodes[0].DiskDelay = 0, 0
			r.AdvanceTime(15 * time.Second)
			if verdict := r.getVerdict(2, 1); !verdict.Probation {
				t.Errorf("15 s after recovery: %+v, expected probation", verdict)
			}
			r.AdvanceTime(3 * time.Second)
			if verdict := r.getVerdict(2, 1); !verdict.IsPromotable() {
				t.Errorf("18 s after recovery: %+v, expected promotable", verdict)
			}
		})
	}
}

func TestRampBecomesSlowOnce(t *testing.T) {
	r := startCluster(t)
	for range 100 {
		r.Nodes[0].SendDelay += ms
		r.AdvanceTime(300 * ms)
	}
	r.expectStates(1, []health.State{health.Slow})
}

func TestSlowMajorityIsRecognized(t *testing.T) {
	for _, fault := range []string{"network", "disk"} {
		t.Run(fault, func(t *testing.T) {
			r := startCluster(t)
			for _, node := range r.Nodes[:4] {
				if node.SendDelay = 50 * ms; fault == "disk" {
					node.SendDelay, node.DiskDelay = 0, 50*ms
				}
			}
			r.AdvanceTime(5 * time.Second)
			r.expectStates(4, []health.State{health.Slow})
			r.expectStates(5, nil)
		})
	}
}

func buildSiteDelays(sites string) func(from, to quorum.NodeID) time.Duration {
	oneWay := map[string]time.Duration{"ab": 15 * ms, "bc": 40 * ms, "ac": 40 * ms}
	return func(from, to quorum.NodeID) time.Duration {
		first, second := sites[from-1], sites[to-1]
		return oneWay[string([]byte{min(first, second), max(first, second)})]
	}
}

func TestNoNodeIsSlow(t *testing.T) {
	delayAll := func(sendDelay, diskDelay time.Duration) func(*recorder) {
		return func(r *recorder) {
			for _, node := range r.Nodes {
				node.SendDelay, node.DiskDelay = sendDelay, diskDelay
				r.AdvanceTime(10 * ms)
			}
		}
	}
	for name, inject := range map[string]func(*recorder){
		"one slow link": func(r *recorder) {
			r.LinkDelay = func(from, to quorum.NodeID) time.Duration { return 60 * ms * time.Duration(1/max(from+to-2, 1)) }
		},
		"three sites":            func(r *recorder) { r.LinkDelay = buildSiteDelays("aaabbcc") },
		"one distant zone":       func(r *recorder) { r.separateLastTwoNodes("b", 12*ms) },
		"site with one node":     func(r *recorder) { r.LinkDelay = buildSiteDelays("aaabbbc") },
		"all networks delayed":   delayAll(50*ms, 0),
		"all disks delayed":      delayAll(0, 50*ms),
		"all disks at 800ms":     delayAll(0, 800*ms),
		"noise on 30% of events": func(r *recorder) { r.NoisePercent = 30 },
		"noise on all events":    func(r *recorder) { r.NoisePercent = 100 },
		"noise on rare flushes":  func(r *recorder) { r.NoisePercent, r.FlushInterval = 30, time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			r := startCluster(t)
			inject(r)
			r.AdvanceTime(2 * time.Minute)
			r.expectNoChanges()
		})
	}
}

func TestLocalPauseMakesNoPeerDown(t *testing.T) {
	for _, pause := range []time.Duration{200 * ms, 3 * time.Second} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			r := startCluster(t)
			r.Nodes[0].Paused = true
			r.AdvanceTime(pause)
			r.Nodes[0].Paused = false
			r.AdvanceTime(3 * time.Second)
			r.expectStates(2, nil)
			r.expectStates(1, []health.State{health.Down, health.Healthy})
			if isLong := pause > time.Second; r.sustained != isLong || r.getVerdict(2, 1).Probation != isLong {
				t.Errorf("sustained=%v, verdict %+v, expected Sustained and probation only after a long pause", r.sustained, r.getVerdict(2, 1))
			}
		})
	}
}

func TestDeadNodeIsDownAndLost(t *testing.T) {
	r := startCluster(t)
	onset := r.Now
	r.Nodes[0].Dead = true
	r.AdvanceTime(time.Second)
	t.Logf("Down everywhere after %v", r.changedAt-onset)
	if r.changedAt-onset > 135*ms || !r.Nodes[1].Monitor.IsLost(1) {
		t.Errorf("Down after %v, IsLost=%v, expected at most 135 ms and true", r.changedAt-onset, r.Nodes[1].Monitor.IsLost(1))
	}
	r.RestartNode(r.Nodes[0])
	r.AdvanceTime(time.Second)
	r.expectStates(1, []health.State{health.Down, health.Healthy})
	r.expectStates(2, nil)
}

func TestOneWayCutIsDownAtBothEndsButNotLost(t *testing.T) {
	r := startCluster(t)
	r.LinkDelay = func(from, to quorum.NodeID) time.Duration {
		if from == 1 && to == 2 {
			return healthtest.Unreachable
		}
		return 0
	}
	r.AdvanceTime(time.Second)
	if len(r.states) != 2 || r.getVerdict(1, 2).State != health.Down || r.getVerdict(2, 1).State != health.Down || r.Nodes[1].Monitor.IsLost(1) {
		t.Errorf("state changes %v, expected nodes 1 and 2 to be Down to each other only, and not lost", r.states)
	}
}

func TestDiskFailureIsDownEverywhere(t *testing.T) {
	r := startCluster(t)
	r.Nodes[0].Monitor.NoteDiskFailure()
	r.AdvanceTime(100 * ms)
	r.expectStates(1, []health.State{health.Down})
	if r.getVerdict(1, 1).State != health.Down || !r.Nodes[1].Monitor.IsLost(1) {
		t.Errorf("own verdict %+v, expected Down, and lost at its peers", r.getVerdict(1, 1))
	}
}

func TestIdleDiskIsProbedOnlyWhileNeeded(t *testing.T) {
	r := startCluster(t)
	r.Nodes[0].DiskDelay = 800 * ms
	r.AdvanceTime(time.Second)
	r.FlushInterval = 0
	r.AdvanceTime(time.Minute)
	r.expectStates(1, []health.State{health.Slow})
	r.Nodes[0].DiskDelay = 0
	r.AdvanceTime(20 * time.Second)
	r.expectStates(1, []health.State{health.Slow, health.Healthy})
	flushCount := r.Nodes[0].FlushCount + r.Nodes[1].FlushCount
	r.AdvanceTime(10 * time.Second)
	if sampleCount := r.Nodes[0].FlushCount + r.Nodes[1].FlushCount - flushCount; sampleCount != 0 {
		t.Errorf("%d sample flushes in a healthy idle cell, expected 0", sampleCount)
	}
}

func TestProbationDoublesOnRelapse(t *testing.T) {
	r := startCluster(t)
	for _, expected := range []time.Duration{16 * time.Second, 32 * time.Second, 64 * time.Second} {
		r.Nodes[0].Paused = true
		r.AdvanceTime(time.Second)
		r.Nodes[0].Paused = false
		recoveredAt := r.Now
		for !r.getVerdict(2, 1).IsPromotable() {
			r.AdvanceTime(100 * ms)
		}
		if actual := (r.Now - recoveredAt).Round(time.Second); actual != expected {
			t.Errorf("probation lasted %v, expected %v", actual, expected)
		}
	}
}

func TestDecliningNodeIsNotPromotable(t *testing.T) {
	r := startCluster(t)
	for _, declines := range []bool{true, false} {
		r.Nodes[0].Monitor.SetAnnouncements(1, declines, false)
		r.AdvanceTime(100 * ms)
		if verdict := r.getVerdict(2, 1); verdict.State != health.Healthy || verdict.Probation != declines {
			t.Errorf("declines=%v: verdict %+v, expected Healthy with Probation=%v", declines, verdict, declines)
		}
	}
}

func TestLateFirstConnectionStartsNoProbation(t *testing.T) {
	r := startCluster(t)
	r.AddNode(8)
	r.Nodes[7].Paused = true
	r.ConnectNodes(1, 8)
	r.AdvanceTime(3 * time.Second)
	before := r.getVerdict(1, 8)
	r.Nodes[7].Paused = false
	r.AdvanceTime(3 * time.Second)
	if after := r.getVerdict(1, 8); before.State != health.Down || !after.IsPromotable() {
		t.Errorf("verdicts %+v then %+v, expected Down then promotable", before, after)
	}
}

func TestRankPeers(t *testing.T) {
	r := startCluster(t)
	monitor := r.Nodes[0].Monitor
	expectRanking := func(forWrites bool, expected ...quorum.NodeID) {
		t.Helper()
		if actual := monitor.RankPeers(forWrites, nil); !slices.Equal(actual, expected) {
			t.Errorf("RankPeers(forWrites=%v) = %v, expected %v", forWrites, actual, expected)
		}
	}
	expectRanking(true, 2, 7, 3, 6, 4, 5)
	r.Nodes[1].DiskDelay = 800 * ms
	r.AdvanceTime(time.Second)
	expectRanking(true, 7, 3, 6, 4, 5, 2)
	expectRanking(false, 2, 7, 3, 6, 4, 5)
	r.Nodes[6].Paused = true
	r.AdvanceTime(2 * ms)
	for range 3 {
		monitor.AppendHeader(nil, 7, r.Now)
	}
	monitor.Evaluate(r.Now + 10*ms)
	expectRanking(false, 2, 3, 6, 4, 5, 7)
}

func (r *recorder) setBacklogs(hasBacklog bool) {
	for _, node := range r.Nodes {
		node.HasBacklog = hasBacklog
	}
}

func TestOverloadWidensTheMarginsForSlow(t *testing.T) {
	r := startCluster(t)
	r.setBacklogs(true)
	r.FindNode(2).DiskDelay, r.FindNode(3).SendDelay = 100*ms, 50*ms
	r.AdvanceTime(3 * time.Second)
	r.expectNoChanges()

	r.FindNode(4).DiskDelay = 800 * ms
	r.AdvanceTime(700 * ms)
	r.expectStates(4, []health.State{health.Slow})

	r.setBacklogs(false)
	r.AdvanceTime(3 * time.Second)
	r.expectStates(2, []health.State{health.Slow})
	r.expectStates(3, []health.State{health.Slow})
}

func TestLocalPausesWidenTheMarginsForSlow(t *testing.T) {
	r := startCluster(t)
	r.FindNode(2).DiskDelay = 40 * ms
	for range 10 {
		r.FindNode(1).Paused = true
		r.AdvanceTime(60 * ms)
		r.FindNode(1).Paused = false
		r.AdvanceTime(240 * ms)
	}
	r.expectStates(2, []health.State{health.Slow}, 1)
	if state := r.FindNode(1).Monitor.GetVerdict(2).State; state != health.Healthy {
		t.Errorf("node 1 pauses for 60 ms and sees a 40 ms disk as %v, expected healthy", state)
	}
}

// The peers' frames are absent for one delay, and their echoes for a second one.
func TestUniformDelaySettlesWithinTwoSeconds(t *testing.T) {
	r := startCluster(t)
	for _, node := range r.Nodes {
		node.SendDelay = 800 * ms
	}
	r.AdvanceTime(2 * time.Second)
	for _, observer := range r.Nodes {
		for _, node := range r.Nodes {
			if verdict := r.getVerdict(observer.ID, node.ID); verdict.State != health.Healthy {
				t.Errorf("observer %d sees node %d as %s after 2 s, expected healthy", observer.ID, node.ID, verdict.Describe())
			}
		}
	}
}

// Without the quiet peer the median lateness is higher, and so is the margin by which that peer is judged.
func TestSilentPeerStaysDownAmongNoisyPeers(t *testing.T) {
	for seed := range uint64(8) {
		r := startSeededCluster(t, seed)
		r.Nodes[6].Dead = true
		for _, node := range r.Nodes[1:4] {
			node.Stalls = healthtest.Disturbance{Percent: 10, Duration: 40 * ms}
		}
		r.AdvanceTime(10 * time.Second)
		clear(r.states)
		r.Nodes[0].Dead = true
		r.AdvanceTime(time.Second)
		r.expectStates(1, []health.State{health.Down}, 7)
	}
}
