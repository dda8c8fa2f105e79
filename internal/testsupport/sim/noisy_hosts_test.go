package sim

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/health"
)

// startRegularPauses pauses every node for 25 ms twice a second, in turn.
func (c *cluster) startRegularPauses() {
	const period = 500 * millisecond
	for _, n := range c.nodes {
		var pause func()
		pause = func() {
			n.pauseCount++
			c.schedule(25*millisecond, func() { n.pauseCount-- })
			c.schedule(period, pause)
		}
		c.schedule(time.Duration(n.index)*period/time.Duration(len(c.nodes)), pause)
	}
	c.runFor(4 * time.Second)
}

// runOnPausingHosts runs script with a leader, in a cell that has regular pauses and has seen a longer one of another node.
func runOnPausingHosts(t *testing.T, name string, script func(c *cluster, victim *node)) {
	runLoadedCluster(t, name, buildLoadedScenario(7, 6), func(c *cluster) {
		c.startRegularPauses()
		victim := c.findFirstLeader()
		c.nodes[(victim.index+1)%len(c.nodes)].pauseFor(250 * millisecond)
		c.runFor(time.Second)
		script(c, victim)
		c.checkLinearizability()
	})
}

func (c *cluster) watchChanges(duration time.Duration) Changes {
	watcher := changeWatcher{cluster: c, faultStarts: map[[2]int]time.Duration{}}
	watcher.countNewVerdicts()
	return watcher.runFor(duration)
}

// waitForReplacement waits until other nodes lead all shards. The victim may not know yet that it is deposed.
func (c *cluster) waitForReplacement(victim *node, timeout time.Duration) {
	c.runUntil(timeout, func() string {
		for _, shard := range c.shards {
			if leader := c.findLeader(shard); leader == nil || leader.node == victim {
				return "a shard has no other leader than " + victim.name
			}
		}
		return ""
	})
}

func TestOrdinaryPauseOfAHostCausesNoElection(t *testing.T) {
	runOnPausingHosts(t, "400 ms", func(c *cluster, victim *node) {
		victim.pauseFor(400 * millisecond)
		if changes := c.watchChanges(3 * time.Second); changes.Elections+changes.VoteChanges+changes.Verdicts != 0 {
			failf("the pause caused %+v, expected no election, vote change or verdict", changes)
		}
	})
}

func TestFaultsAreMaskedOnPausingHosts(t *testing.T) {
	runOnPausingHosts(t, "long pause", func(c *cluster, victim *node) {
		victim.pauseFor(2 * time.Second)
		c.waitForReplacement(victim, 650*millisecond)
	})
	runOnPausingHosts(t, "delay", func(c *cluster, victim *node) {
		victim.sendDelay = grayDelay
		c.waitForReplacement(victim, 650*millisecond)
	})
	runOnPausingHosts(t, "kill", func(c *cluster, victim *node) {
		c.killAndDisconnect(victim)
		c.waitForReplacement(victim, 400*millisecond)
	})
	runOnPausingHosts(t, "three nodes", func(c *cluster, _ *node) {
		for _, n := range c.nodes[:3] {
			n.sendDelay = grayDelay
		}
		c.runFor(350 * millisecond)
		observer := c.nodes[3].process.engine
		_, verdicts := observer.GetVerdicts()
		for index, id := range observer.GetPeerIDs() {
			if peer := c.findNode(id); (verdicts[index].State == health.Down) != (peer.sendDelay > 0) {
				failf("%s is %s with a delay of %v", peer.name, verdicts[index].Describe(), peer.sendDelay)
			}
		}
	})
}

func TestShardsReturnLateToAPausedHost(t *testing.T) {
	runOnPausingHosts(t, "800 ms", func(c *cluster, victim *node) {
		initialCount := c.countLedShards(victim)
		victim.pauseFor(800 * millisecond)
		c.runFor(30 * time.Second)
		if count := c.countLedShards(victim); count != 0 {
			failf("%s leads %d shards 30 s after its pause, expected 0", victim.name, count)
		}
		c.waitForShare(victim, 100*time.Second, func(s share) bool { return s.leaderCount == initialCount })
	})
}

// The seed fixes the pauses. Verdicts on the tail depend on the schedule too, so their handovers are not counted.
func TestNoisyHostsCauseNoTakeovers(t *testing.T) {
	t.Parallel()
	report, err := RunNoisyHosts(NoisyHostsConfig{Seed: 5, NodeCount: 9, MeanSteal: 0.1, RatePerNode: 100, Duration: 30 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	if report.Takeovers > 0 || report.FailedCount > 0 || report.Reasons["own_pauses_over_250ms"] == 0 {
		t.Errorf("the report is %+v, expected pauses above 250 ms, no takeover and no failed call", report)
	}
}
