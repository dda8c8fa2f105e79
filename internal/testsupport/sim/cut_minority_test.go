package sim

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// listMinorityWithoutLeader draws the most followers whose loss leaves the leader a write quorum.
func (c *cluster) listMinorityWithoutLeader(shard *shardOracle) (minority nodeSet) {
	leader, config := c.findLeader(shard), &shard.getLastCommitted().config.Config
	for _, member := range c.drawMembers(shard) {
		if member != leader.node && c.hasQuorum(config, quorum.Write, ^(minority|member.bit)) {
			minority |= member.bit
		}
	}
	return minority
}

func TestCutMinorityLeavesAWorkingLeaderItsTerm(t *testing.T) {
	faults := map[string]struct {
		isOneWay    bool
		cutCount    int
		cutDuration time.Duration
	}{
		"lasting one-way cut":  {true, 1, 15 * time.Second},
		"flapping one-way cut": {true, 15, 500 * millisecond},
		"flapping partition":   {false, 15, 500 * millisecond},
	}
	for name, fault := range faults {
		for seed := range uint64(9) {
			replicaCount := 5 + int(seed%3)
			t.Run(fmt.Sprint(name, " with ", replicaCount, " replicas, seed ", seed), func(t *testing.T) {
				t.Parallel()
				c := newCluster(seed+1, nil)
				err := c.catchViolation(func() {
					s := buildProductionScenario(replicaCount, replicaCount, 1)
					s.zoneCount, s.clientCount, s.keyCount, s.readPercent, s.requestInterval = 3, 2, 4, 50, 50*millisecond
					c.start(s)
					shard := c.shards[1]
					c.waitForStableTable(shard, 0)
					c.runFor(2 * time.Second)
					leader, minority := c.findLeader(shard), c.listMinorityWithoutLeader(shard)
					term := leader.replicas[shard.id].Term
					changeCut := func(change int) {
						c.changeBlockCounts(^minority, minority, change)
						if !fault.isOneWay {
							c.changeBlockCounts(minority, ^minority, change)
						}
					}
					for range fault.cutCount {
						changeCut(1)
						c.runFor(fault.cutDuration)
						if fault.cutCount == 1 {
							c.requireProgress(name, shard, ^minority)
						}
						changeCut(-1)
						c.runFor(500 * millisecond)
					}
					if current := leader.replicas[shard.id]; !current.IsLeader || current.Term != term {
						failf("%s led term %d, and is in term %d after the cuts of %v", leader.name, term, current.Term, c.describeNodes(minority))
					}
					c.checkLinearizability()
				})
				if err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

// The leader's side sees what it would if the others had turned slow, and so plans a table in which it has W votes.
func TestMajorityReplacesALeaderThatCannotHearIt(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(seed+1, nil)
			err := c.catchViolation(func() {
				s := buildProductionScenario(7, 7, 1)
				s.settings.MinWriteCopies, s.settings.FailureMargin = 3, 2
				s.zoneCount, s.clientCount, s.keyCount, s.readPercent, s.requestInterval = 3, 2, 4, 50, pick(c.random, 50*millisecond, time.Hour)
				c.start(s)
				shard := c.shards[1]
				c.waitForStableTable(shard, 0)
				c.runFor(2 * time.Second)
				minority, config := c.findLeader(shard).bit, shard.getLastCommitted().config.Config
				for _, member := range c.drawMembers(shard) {
					if c.hasQuorum(&config, quorum.Write, ^(minority | member.bit)) {
						minority |= member.bit
					}
				}
				c.changeBlockCounts(^minority, minority, 1)
				c.runFor(5 * time.Second)
				r := c.newRouter(pick(c.random, c.listNodes(^minority)...), nil, time.Minute)
				hasWritten := c.startRouterLivenessCheck(r, c.keys[0], livenessCommands[quorum.Write])
				// Unlike requireProgress, this accepts no table that was appended after the cut as an excuse.
				c.runUntil(outageProgressTimeout, func() string {
					if !*hasWritten {
						return fmt.Sprintf("no write completes while %v receive nothing from the others", c.describeNodes(minority))
					}
					return ""
				})
				c.checkLinearizability()
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}
