package sim

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	injection "bunting.example/wqkv/internal/daemon/fault"
)

// runLoadedCluster runs script on settled nodes with the production options and about 1,000 operations a second.
func runLoadedCluster(t *testing.T, name string, s scenario, script func(*cluster)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		c := newCluster(1, nil)
		err := c.catchViolation(func() {
			c.start(s)
			c.runFor(2 * time.Second)
			script(c)
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}

func buildLoadedScenario(nodeCount, replicaCount int) scenario {
	s := buildProductionScenario(nodeCount, replicaCount, 14)
	s.clientCount, s.keyCount, s.readPercent, s.requestInterval = 8, 200, 60, 10*millisecond
	return s
}

func TestTailFaultMovesLeadersAndVotesWithinFiveSeconds(t *testing.T) {
	lateness := injection.Lateness{Percent: 10, Delay: injection.DefaultDurationRange}
	for name, inject := range map[string]func(*node){
		"stalls": func(n *node) {
			n.startStalls(injection.StallPattern{Percent: 20, Duration: injection.DefaultDurationRange})
		},
		"CPU":           func(n *node) { n.startStalls(injection.BuildCPUStarvation(20)) },
		"late messages": func(n *node) { n.lateMessages = lateness },
		"late flushes":  func(n *node) { n.lateFlushes = lateness },
		// The simulator repairs a single loss in 2 ms, as on a busy link, which is no lateness. Repeated losses are.
		"packet loss": func(n *node) { n.packetLossPercent = 15 },
	} {
		for _, replicaCount := range []int{5, 6} {
			runLoadedCluster(t, fmt.Sprint(name, " ", replicaCount), buildLoadedScenario(7, replicaCount), func(c *cluster) {
				victim := c.findFirstLeader()
				inject(victim)
				c.waitForShare(victim, 5*time.Second, func(s share) bool { return s.voteCount == 0 && s.leaderCount == 0 })
				c.checkLinearizability()
			})
		}
	}
}

// Only two nodes see verdicts change, as when their peer in another cell flaps.
func TestChangingVerdictsAreNoStallsOfTheObserver(t *testing.T) {
	runLoadedCluster(t, "one link", buildLoadedScenario(7, 6), func(c *cluster) {
		for phase := range 40 {
			c.links[0][1].delay = time.Duration(phase%2) * 300 * millisecond
			c.runFor(400 * millisecond)
			for _, n := range c.nodes {
				if own, _ := n.process.engine.GetVerdicts(); own.FaultStart != 0 || own.IsSuspect() {
					failf("%s has the verdict %+v, expected no fault", n.name, own)
				}
			}
		}
	})
}

func TestOneStallMovesNoVoteAndReturnsNoLeadershipAtOnce(t *testing.T) {
	runLoadedCluster(t, "80 ms", buildLoadedScenario(7, 6), func(c *cluster) {
		victim := c.findFirstLeader()
		initial := c.measureShare(victim)
		c.limitReweights(0, func() {
			victim.pauseCount++
			// A takeover needs a write at the successor, which the random clients fail to send in a quarter of the stalls.
			add := command.Command{Kind: command.Add, Add: command.AddArguments{Create: true, Delta: 1, MaxBalance: command.NoMaxBalance}}
			for _, receiver := range c.nodes {
				c.sendWithRetries(c.newOperation(c.addKey(c.shards[1]), add), receiver)
			}
			c.runFor(80 * millisecond)
			victim.pauseCount--
			c.runFor(100 * millisecond)
			remaining := c.measureShare(victim)
			c.runFor(9 * time.Second)
			if later := c.measureShare(victim); remaining.leaderCount == initial.leaderCount || later != remaining {
				failf("%s had %+v, %+v after its stall and %+v 9 s later; expected a takeover and no return", victim.name, initial, remaining, later)
			}
			c.waitForShare(victim, 3*time.Second, func(s share) bool { return s == initial })
		})
	})
}

func TestMinorityCanFailBesideASlowMember(t *testing.T) {
	for _, replicaCount := range []int{5, 7} {
		// At 700 ms the slow node is still judged down, and at 4 s it has been replaced.
		for _, delay := range []time.Duration{700 * millisecond, 4 * time.Second} {
			runLoadedCluster(t, fmt.Sprint(replicaCount, " after ", delay), buildLoadedScenario(replicaCount+1, replicaCount), func(c *cluster) {
				c.nodes[0].sendDelay = grayDelay
				c.runFor(delay)
				for _, killed := range c.nodes[1 : 1+replicaCount/2] {
					killed.stop(processKill)
				}
				c.runFor(time.Second)
				for _, shard := range c.shards[1:] {
					committedCount := len(shard.committed)
					c.runUntil(30*time.Second, func() string {
						if len(shard.committed) == committedCount {
							return fmt.Sprintf("shard %d commits nothing", shard.id)
						}
						return ""
					})
				}
			})
		}
	}
}

func TestHotShardLeavesAWeakLeader(t *testing.T) {
	s := buildLoadedScenario(7, 6)
	s.clientCount, s.keyCount, s.readPercent, s.requestInterval = 12, 1, 90, millisecond
	runLoadedCluster(t, "one key", s, func(c *cluster) {
		hot := c.keys[0].shard
		weak := c.findLeader(hot).node
		for index := range c.clusterMap.Nodes {
			if node := &c.clusterMap.Nodes[index]; node.ID != weak.id {
				node.Capacity = 7
			}
		}
		c.runUntil(5*time.Second, func() string {
			if leader := c.findLeader(hot); leader == nil || hot.getLastCommitted().config.Table.GetVotes(leader.id) != 2 || leader.node == weak {
				return "the hot shard's leader or extra vote is on the weak node"
			}
			return ""
		})
	})
}
