package sim

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

func TestLivenessCheckAddsNoBacklog(t *testing.T) {
	c := newCluster(1, nil)
	err := c.catchViolation(func() {
		c.start(buildProductionScenario(9, 7, 1))
		c.runFor(time.Second)
		for _, n := range c.nodes {
			n.pauseFor(2 * time.Second)
		}
		initialCount := len(c.operations)
		isDone := c.startLivenessCheck(c.addKey(c.shards[1]), quorum.Read, ^nodeSet(0))
		c.runFor(time.Second)
		probeCount := len(c.operations) - initialCount
		if probeCount != len(c.nodes) {
			failf("%d paused nodes got %d probes, expected one each", len(c.nodes), probeCount)
		}
		c.runFor(3 * time.Second)
		if !*isDone {
			failf("no probe has a definite answer 2 s after the pause")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// Nine nodes share one CPU at 300 times the cost. One set of probes, which ignores every answer, needs about all of it.
func TestRoutedCallsProgressBesideOpenLoopProbes(t *testing.T) {
	const costScale, keyCount, routerCount = 300, 5, 3
	for _, multiple := range []int{1, 2, 4} {
		c, s := newCluster(uint64(multiple), nil), buildProductionScenario(9, 7, 1)
		s.costs, s.sharedCPUCount, s.keyCount = buildCPUCosts(costScale), 1, keyCount
		s.options.MaxIterationWeight = max(s.options.MaxIterationWeight/costScale, 1)
		err := c.catchViolation(func() {
			c.start(s)
			c.runFor(time.Second)
			for _, target := range slices.Repeat(c.keys[:keyCount], multiple) {
				c.sendOpenLoopProbes(target)
			}
			c.runFor(5 * time.Second)
			if multiple > 1 && c.counts[answerCountNames[command.StatusExhausted]] == 0 {
				failf("no probe was refused, expected an overload")
			}
			var checks []*bool
			for index := range routerCount {
				r := c.newRouter(c.nodes[index], nil, time.Minute)
				for _, target := range c.keys[:keyCount] {
					for _, request := range livenessCommands {
						checks = append(checks, c.startRouterLivenessCheck(r, target, request))
					}
				}
			}
			startedAt := c.now
			c.runUntil(progressTimeout, func() string {
				if slices.ContainsFunc(checks, func(isDone *bool) bool { return !*isDone }) {
					return "a routed call has no definite answer"
				}
				return ""
			})
			t.Logf("at %d sets of probes, %d routed calls took %v", multiple, len(checks), c.now-startedAt)
			c.checkLinearizability()
		})
		if err != nil {
			t.Errorf("at %d sets of probes: %v", multiple, err)
		}
	}
}

// sendOpenLoopProbes sends a read of target to every node and a write to its leader, in each livenessRetryInterval.
func (c *cluster) sendOpenLoopProbes(target *key) {
	for _, n := range c.nodes {
		c.sendAttempt(c.newOperation(target, livenessCommands[quorum.Read]), n, func(*command.Result) {})
		if n.process.replicas[target.shard.id].IsLeader {
			c.sendAttempt(c.newOperation(target, livenessCommands[quorum.Write]), n, func(*command.Result) {})
		}
	}
	c.schedule(livenessRetryInterval, func() { c.sendOpenLoopProbes(target) })
}
