package health_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/health/healthtest"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	nodeCount    = 7
	seedCount    = 10
	maxProbation = 32 * time.Second
	delay        = 800 * time.Millisecond
)

// judgedCluster runs a Judge on each node's real monitor, in virtual time.
type judgedCluster struct {
	*healthtest.Cluster
	judges [nodeCount]health.ReadinessJudge
	// changeTimes lists when each node's readiness changed. It is ready at first.
	changeTimes   [nodeCount][]time.Duration
	minReadyCount int
}

func newJudgedCluster(seed uint64) *judgedCluster {
	ids := []quorum.NodeID{1, 2, 3, 4, 5, 6, 7}
	c := &judgedCluster{Cluster: healthtest.NewCluster(ids, seed), minReadyCount: nodeCount}
	c.ConnectNodes(ids...)
	c.advanceTime(10 * time.Second)
	return c
}

func (c *judgedCluster) advanceTime(duration time.Duration) {
	for endTime := c.Now + duration; c.Now < endTime; {
		c.AdvanceTime(health.ReadinessPollInterval)
		readyCount := 0
		for index, node := range c.Nodes {
			var peers []health.Verdict
			for _, peer := range c.Nodes {
				if peer != node {
					peers = append(peers, node.Monitor.GetVerdict(peer.ID))
				}
			}
			if node.IsRunning() && (c.judges[index].Observe(node.Monitor.GetReadinessVerdict(), peers, c.Now) == nil) != c.isReady(index) {
				c.changeTimes[index] = append(c.changeTimes[index], c.Now)
			}
			if c.isReady(index) {
				readyCount++
			}
		}
		c.minReadyCount = min(c.minReadyCount, readyCount)
	}
}

func (c *judgedCluster) isReady(index int) bool { return len(c.changeTimes[index])%2 == 0 }

func cutLinks(isCut func(from, to quorum.NodeID) bool) func(*judgedCluster) {
	return func(c *judgedCluster) {
		c.LinkDelay = func(from, to quorum.NodeID) time.Duration {
			if isCut(from, to) {
				return healthtest.Unreachable
			}
			return 0
		}
	}
}

func (c *judgedCluster) clearFaults() {
	c.LinkDelay = nil
	for _, node := range c.Nodes {
		node.SendDelay, node.DiskDelay, node.Stalls = 0, 0, healthtest.Disturbance{}
	}
}

func TestFaultyNodeLeavesOnceAndReturnsOnce(t *testing.T) {
	for name, test := range map[string]struct {
		inject      func(*judgedCluster)
		faultyCount int
		limit       time.Duration
	}{
		"delay of 800 ms": {func(c *judgedCluster) { c.Nodes[0].SendDelay = delay }, 1, 400 * time.Millisecond},
		"delay of 50 ms":  {func(c *judgedCluster) { c.Nodes[0].SendDelay = 50 * time.Millisecond }, 1, time.Second},
		"slow disk":       {func(c *judgedCluster) { c.Nodes[0].DiskDelay = delay }, 1, time.Second},
		"isolated":        {cutLinks(func(from, to quorum.NodeID) bool { return from == 1 || to == 1 }), 1, time.Second},
		"cannot send":     {cutLinks(func(from, _ quorum.NodeID) bool { return from == 1 }), 1, time.Second},
		"cannot receive":  {cutLinks(func(_, to quorum.NodeID) bool { return to == 1 }), 1, time.Second},
		"minority":        {cutLinks(func(from, to quorum.NodeID) bool { return (from <= 3) != (to <= 3) }), 3, time.Second},
		"stalls": {func(c *judgedCluster) {
			c.Nodes[0].Stalls = healthtest.Disturbance{Percent: 30, Duration: 80 * time.Millisecond}
			// The fault begins with the first of the random stalls.
			for c.Nodes[0].IsRunning() {
				c.AdvanceTime(time.Millisecond)
			}
		}, 1, time.Second},
	} {
		for seed := range uint64(seedCount) {
			c := newJudgedCluster(seed)
			test.inject(c)
			startTime := c.Now
			c.advanceTime(15 * time.Second)
			endTime := c.Now
			c.clearFaults()
			c.advanceTime(20 * time.Second)
			for index, times := range c.changeTimes {
				if index >= test.faultyCount && len(times) > 0 {
					t.Errorf("%s, seed %d: healthy node %d changed its readiness at %v", name, seed, index+1, times)
				} else if index < test.faultyCount && (len(times) != 2 || times[0]-startTime > test.limit || times[1] < endTime) {
					t.Errorf("%s from %v to %v, seed %d: node %d changed its readiness at %v", name, startTime, endTime, seed, index+1, times)
				}
			}
		}
	}
}

func TestFaultOfAllNodesLeavesThePoolInUse(t *testing.T) {
	for name, test := range map[string]struct {
		inject        func(*healthtest.Node)
		stagger       time.Duration
		minReadyCount int
	}{
		"delay":           {func(node *healthtest.Node) { node.SendDelay = delay }, 0, nodeCount},
		"staggered delay": {func(node *healthtest.Node) { node.SendDelay = delay }, 200 * time.Millisecond, 2},
		"spreading delay": {func(node *healthtest.Node) { node.SendDelay = delay }, 3 * time.Second, 2},
		"slow disks":      {func(node *healthtest.Node) { node.DiskDelay = 300 * time.Millisecond }, 0, nodeCount},
		"stalls": {func(node *healthtest.Node) {
			node.Stalls = healthtest.Disturbance{Percent: 20, Duration: 80 * time.Millisecond}
		}, 0, 4},
	} {
		for seed := range uint64(seedCount) {
			c := newJudgedCluster(seed)
			for _, node := range c.Nodes {
				test.inject(node)
				c.advanceTime(test.stagger)
			}
			c.advanceTime(15 * time.Second)
			lowestCount := c.minReadyCount
			c.minReadyCount = nodeCount
			if c.advanceTime(5 * time.Second); lowestCount < test.minReadyCount || c.minReadyCount < max(test.minReadyCount, nodeCount-1) {
				t.Errorf("%s, seed %d: %d nodes were ready at the onset and %d at the end; changes: %v", name, seed, lowestCount, c.minReadyCount, c.changeTimes)
			}
		}
	}
}

func TestRecurringFaultKeepsTheNodeOut(t *testing.T) {
	c := newJudgedCluster(1)
	for range 20 {
		c.Nodes[0].SendDelay = delay
		c.advanceTime(3 * time.Second)
		c.clearFaults()
		c.advanceTime(5 * time.Second)
	}
	if times := c.changeTimes[0]; len(times) > 5 || c.isReady(0) {
		t.Errorf("20 faults changed the readiness at %v, expected at most two returns", times)
	}
	if c.advanceTime(maxProbation); !c.isReady(0) {
		t.Error("the node did not return")
	}
}

func TestEqualNoiseChangesNoReadiness(t *testing.T) {
	for _, percent := range []float64{0.5, 2, 10} {
		c := newJudgedCluster(1)
		for _, node := range c.Nodes {
			node.Stalls = healthtest.Disturbance{Percent: percent, Duration: 80 * time.Millisecond}
		}
		// The first stalls of a quiet cell cannot be told from a fault.
		c.advanceTime(30 * time.Second)
		c.changeTimes = [nodeCount][]time.Duration{}
		if c.advanceTime(5 * time.Minute); len(slices.Concat(c.changeTimes[:]...)) > 0 {
			t.Errorf("with all nodes stalled for %v%% of the time, the readiness changed at %v", percent, c.changeTimes)
		}
	}
}
