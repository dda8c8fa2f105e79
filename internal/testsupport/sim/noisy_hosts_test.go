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

// recordLongPause shows the cell a pause of 250 ms, and returns a leader other than the paused node.
func (c *cluster) recordLongPause() (victim *node) {
	victim = c.findFirstLeader()
	c.nodes[(victim.index+1)%len(c.nodes)].pauseFor(250 * millisecond)
	c.runFor(time.Second)
	return victim
}

// runOnPausingHosts runs script with a leader, in a cell that has regular pauses and has seen a longer one of another node.
func runOnPausingHosts(t *testing.T, name string, script func(c *cluster, victim *node)) {
	runLoadedCluster(t, name, buildLoadedScenario(7, 6), func(c *cluster) {
		c.startRegularPauses()
		script(c, c.recordLongPause())
		c.checkLinearizability()
	})
}

// runInOverloadedCell is runOnPausingHosts with an overload, which lasts for 2 s of script.
func runInOverloadedCell(t *testing.T, name string, script func(c *cluster, victim *node)) {
	const operationsPerSecond = 6000
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		// With a CPU each and short iterations, a node sends soon after its pause.
		config := NewOverloadConfig(Spread, 0)
		config.SharedCPUCount, config.CostScale, config.Options.MaxIterationWeight = 0, 100, 400
		err := config.runCluster(func(c *cluster, heavy *loadGroup) {
			c.startRegularPauses()
			heavy.startOpenLoop(operationsPerSecond, 4*time.Second)
			c.runFor(time.Second)
			script(c, c.recordLongPause())
		})
		if err != nil {
			t.Fatal(err)
		}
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

func TestNoisyHostsDelayNoMasking(t *testing.T) {
	for name, injectFault := range map[string]func(*node){
		"pause": func(n *node) { n.pauseFor(2 * time.Second) },
		"delay": func(n *node) { n.sendDelay = grayDelay },
	} {
		runOnPausingHosts(t, name, func(c *cluster, victim *node) {
			injectFault(victim)
			c.waitForReplacement(victim, 250*millisecond)
		})
	}
}

func TestOrdinaryPauseInAnOverloadCausesNoElection(t *testing.T) {
	runInOverloadedCell(t, "350 ms", func(c *cluster, victim *node) {
		victim.pauseFor(350 * millisecond)
		if changes := c.watchChanges(1500 * millisecond); changes.Elections+changes.VoteChanges+changes.Verdicts != 0 {
			failf("the pause caused %+v, expected no election, vote change or verdict", changes)
		}
	})
}

func TestFaultsAreMaskedInAnOverload(t *testing.T) {
	runInOverloadedCell(t, "long pause", func(c *cluster, victim *node) {
		victim.pauseFor(2 * time.Second)
		c.waitForReplacement(victim, 650*millisecond)
	})
	runInOverloadedCell(t, "delay", func(c *cluster, victim *node) {
		victim.sendDelay = grayDelay
		c.waitForReplacement(victim, 650*millisecond)
	})
	runInOverloadedCell(t, "kill", func(c *cluster, victim *node) {
		c.killAndDisconnect(victim)
		c.waitForReplacement(victim, 400*millisecond)
	})
	runInOverloadedCell(t, "three nodes", func(c *cluster, _ *node) {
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

func TestShardReturnsLateAfterASecondTakeover(t *testing.T) {
	runOnPausingHosts(t, "800 ms twice", func(c *cluster, victim *node) {
		for range 2 {
			c.findFirstLeader().pauseFor(800 * millisecond)
			c.runFor(time.Second)
		}
		c.runFor(25 * time.Second)
		if count := c.countLedShards(victim); count != 0 {
			failf("%s leads %d shards 25 s after the pauses, expected 0", victim.name, count)
		}
	})
}

// The seed fixes the pauses. Waiting out the longest of them would delay the slow node's writes by 500 ms.
func TestNoisyHostsKeepASlowNodeMasked(t *testing.T) {
	t.Parallel()
	report, err := RunNoisyHosts(NoisyHostsConfig{Seed: 5, NodeCount: 9, MeanSteal: 0.1, RatePerNode: 100, Duration: 30 * time.Second, Fault: NoisyDelay})
	if err != nil {
		t.Fatal(err)
	}
	if report.FaultWriteP99 > 300*millisecond || report.FailedCount > 0 || report.EchoP999 < 100*millisecond {
		t.Errorf("the report is %+v, expected a FaultWriteP99 of at most 300 ms, no failed call and an EchoP999 of at least 100 ms", report)
	}
}
