package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/damping"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

const (
	grayDelay    = 800 * millisecond
	settlingTime = 5 * time.Second
)

// runProductionCluster runs script on seven settled nodes with the production options, under light load.
func runProductionCluster(t *testing.T, name string, replicaCount int, script func(*cluster)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		c := newCluster(1, nil)
		err := c.catchViolation(func() {
			s := buildProductionScenario(7, replicaCount, 6)
			s.clientCount, s.keyCount, s.readPercent, s.requestInterval = 1, 6, 60, 100*millisecond
			c.start(s)
			c.runFor(settlingTime)
			script(c)
			c.checkLinearizability()
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}

// limitReweights runs script and fails if any shard's table changes more than limit times meanwhile.
// The table with which a replica joins does not count, so a replacement is one change.
func (c *cluster) limitReweights(limit int, script func()) {
	var startIndexes []int
	for _, shard := range c.shards {
		startIndexes = append(startIndexes, len(shard.committed))
	}
	script()
	for id, shard := range c.shards {
		changeCount := 0
		for _, entry := range shard.committed[startIndexes[id]:] {
			if config := entry.config; config.position == entry.position && len(config.Table.Members) <= len(config.Old.Members) {
				changeCount++
			}
		}
		if changeCount > limit || limit == 0 && shard.getLastCommitted().config.Table.Epoch != shard.committed[startIndexes[id]-1].config.Table.Epoch {
			failf("shard %d changed %d times, expected at most %d; last reason: %s", id, changeCount, limit, shard.getLastCommitted().config.Reason)
		}
	}
}

// share is what one node has of all shards.
type share struct{ replicaCount, voteCount, leaderCount int }

func (c *cluster) measureShare(n *node) (measured share) {
	for _, shard := range c.shards {
		table := shard.getLastCommitted().config.Table
		if table.FindMember(n.id) >= 0 {
			measured.replicaCount++
		}
		measured.voteCount += table.GetVotes(n.id)
		if leader := c.findLeader(shard); leader != nil && leader.node == n {
			measured.leaderCount++
		}
	}
	return measured
}

func (c *cluster) waitForShare(n *node, timeout time.Duration, isExpected func(share) bool) {
	c.runUntil(timeout, func() string {
		if measured := c.measureShare(n); !isExpected(measured) {
			return fmt.Sprintf("%s has %+v", n.name, measured)
		}
		return ""
	})
}

func (c *cluster) findFirstLeader() *node { return c.findLeader(c.shards[1]).node }

var slowdowns = map[string]func(n *node, delay time.Duration){
	"network": func(n *node, delay time.Duration) { n.sendDelay = delay },
	"disk":    func(n *node, delay time.Duration) { n.diskDelay = delay },
}

func TestAlternatingNodeCausesAtMostFourReweights(t *testing.T) {
	for name, setDelay := range slowdowns {
		// 17 s is just above the first probation, so the node relapses as its votes return.
		for _, test := range []struct{ seconds, replicaCount int }{{1, 6}, {3, 6}, {10, 6}, {17, 5}, {17, 7}, {20, 6}, {30, 5}, {30, 6}, {30, 7}} {
			// period is the length of each slow and each healthy interval.
			period := time.Duration(test.seconds) * time.Second
			runProductionCluster(t, fmt.Sprint(name, " ", period, " ", test.replicaCount), test.replicaCount, func(c *cluster) {
				victim := c.findFirstLeader()
				c.limitReweights(4, func() {
					for elapsed := time.Duration(0); elapsed < 5*time.Minute; elapsed += period {
						setDelay(victim, [...]time.Duration{grayDelay, 0}[elapsed/period%2])
						c.runFor(min(period, 5*time.Minute-elapsed))
					}
				})
			})
		}
	}
}

func TestUniformConditionsCauseNoReweights(t *testing.T) {
	runProductionCluster(t, "healthy", 6, func(c *cluster) {
		c.limitReweights(0, func() { c.runFor(10 * time.Minute) })
	})
	for name, setDelay := range slowdowns {
		for _, delay := range []time.Duration{50 * millisecond, grayDelay} {
			runProductionCluster(t, fmt.Sprint(name, " ", delay), 6, func(c *cluster) {
				for _, n := range c.nodes {
					setDelay(n, delay)
				}
				c.runFor(time.Minute)
				c.limitReweights(0, func() { c.runFor(2 * time.Minute) })
			})
		}
	}
}

func TestSlowNodeLosesAndRegainsVotesAndLeaders(t *testing.T) {
	for name, setDelay := range slowdowns {
		for replicaCount := 5; replicaCount <= 7; replicaCount++ {
			runProductionCluster(t, fmt.Sprint(name, " ", replicaCount), replicaCount, func(c *cluster) {
				victim := c.findFirstLeader()
				initial := c.measureShare(victim)
				setDelay(victim, grayDelay)
				c.waitForShare(victim, 3*time.Second, func(s share) bool { return s.voteCount == 0 && s.leaderCount == 0 })
				c.runFor(settlingTime)
				setDelay(victim, 0)
				c.waitForShare(victim, time.Minute, func(s share) bool { return s == initial })
			})
		}
	}
}

func TestReplicasOfDeadNodeAreRebuilt(t *testing.T) {
	runProductionCluster(t, "six replicas", 6, func(c *cluster) {
		victim := c.findFirstLeader()
		victim.stop(powerLoss)
		c.waitForShare(victim, c.clusterMap.RebuildDelay+20*time.Second, func(s share) bool { return s == share{} })
		c.runFor(settlingTime)
		for _, n := range c.nodes {
			if measured := c.measureShare(n); n != victim && (measured.replicaCount != len(c.shards) || measured.voteCount < len(c.shards)) {
				failf("%s has %+v, expected a voting replica of all %d shards", n.name, measured, len(c.shards))
			}
		}
	})
}

func TestWipedNodeAwaitsNoSuppressedReplica(t *testing.T) {
	for replicaCount := 5; replicaCount <= 6; replicaCount++ {
		runProductionCluster(t, fmt.Sprint(replicaCount), replicaCount, func(c *cluster) {
			victim := c.findFirstLeader()
			for _, healthyDuration := range []time.Duration{25 * time.Second, 40 * time.Second} {
				victim.sendDelay = grayDelay
				c.runFor(settlingTime)
				victim.sendDelay = 0
				c.runFor(healthyDuration)
			}
			if !slices.ContainsFunc(c.findLeader(c.shards[1]).engine.GetStatus().Suppressions, func(suppression engine.Suppression) bool {
				return suppression.Shard == 1 && suppression.Node == victim.id && suppression.Remaining > 3*time.Minute
			}) {
				failf("the leader suppresses %+v, expected the return of %s", c.findLeader(c.shards[1]).engine.GetStatus().Suppressions, victim.name)
			}
			c.admitDamage(victim, false)
			victim.stop(powerLoss)
			victim.fs = memfs.New()
			victim.boot()
			c.runFor(settlingTime)
			status := victim.process.engine.GetStatus()
			if len(status.AwaitedReplicas) > 0 || slices.ContainsFunc(status.Shards, func(shard engine.ShardStatus) bool { return shard.Recovering }) {
				failf("%s awaits %d replicas and has %+v, expected none awaited or recovering", victim.name, len(status.AwaitedReplicas), status.Shards)
			}
			c.waitForShare(victim, damping.Window, func(s share) bool { return s.voteCount >= s.replicaCount && s.leaderCount > 0 })
		})
	}
}
