package health_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
)

// runWithSteal reports shares for the first nodes, and 10% for the others.
func (r *recorder) runWithSteal(duration time.Duration, shares ...float64) {
	for range duration / time.Second {
		for index, node := range r.Nodes {
			share := 0.1
			if index < len(shares) {
				share = shares[index]
			}
			node.Monitor.RecordSteal(share, time.Second, r.Now)
		}
		r.AdvanceTime(time.Second)
	}
}

func (r *recorder) expectStarved(node quorum.NodeID, expected bool) {
	r.t.Helper()
	for _, observer := range r.Nodes {
		if verdict := r.getVerdict(observer.ID, node); verdict.IsStarved != expected || verdict.IsPromotable() == expected {
			r.t.Errorf("at %v node %d judges node %d %+v, expected starved and on probation: %t", r.Now, observer.ID, node, verdict, expected)
		}
	}
}

func TestStarvedNodeRanksLastUntilItsProbationEnds(t *testing.T) {
	r := startCluster(t)
	r.runWithSteal(6*time.Second, 0.6)
	r.expectStarved(1, true)
	r.expectStarved(2, false)
	if ranking := r.Nodes[1].Monitor.RankPeers(true, nil); ranking[len(ranking)-1] != 1 {
		t.Errorf("the ranking is %v, expected node 1 last", ranking)
	}
	r.runWithSteal(time.Minute, 0.3)
	r.runWithSteal(10 * time.Second)
	r.expectStarved(1, true)
	r.runWithSteal(10 * time.Second)
	r.expectStarved(1, false)
	r.expectNoChanges()
}

func TestBriefOrCommonStealStarvesNoNode(t *testing.T) {
	r := startCluster(t)
	r.runWithSteal(time.Second, 1)
	r.expectStarved(1, false)
	r.runWithSteal(20*time.Second, 0.6, 0.6, 0.6, 0.6)
	r.expectStarved(1, false)
}

// The stalled node's first report has its round trips from before the delay.
func TestStaleReportEndsNoVerdictOfSlow(t *testing.T) {
	for pause := 1200 * ms; pause <= 2000*ms; pause += 100 * ms {
		r := startSeededCluster(t, 1)
		for _, node := range r.Nodes[:3] {
			node.SendDelay = 800 * ms
		}
		r.Nodes[3].Paused = true
		r.AdvanceTime(pause)
		r.Nodes[3].Paused = false
		r.AdvanceTime(3 * time.Second)
		r.expectStates(1, []health.State{health.Down, health.Slow}, 2, 3, 4)
	}
}
