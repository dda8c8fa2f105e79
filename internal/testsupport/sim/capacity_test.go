package sim

import (
	"slices"
	"testing"
	"time"
)

// cutLinksAroundLeader returns seven members, of which the first leads and reaches only the second and the last two.
// The second also reaches the third, and the third reaches every member but the first.
func (c *cluster) cutLinksAroundLeader(shard *shardOracle) []*node {
	c.waitForStableTable(shard, 0)
	c.runFor(2 * time.Second)
	leader := c.findLeader(shard).node
	members := append([]*node{leader}, slices.DeleteFunc(c.drawMembers(shard), func(n *node) bool { return n == leader })...)
	for index, unreachable := range []nodeSet{members[2].bit | members[3].bit | members[4].bit, members[3].bit | members[4].bit} {
		c.changeBlockCounts(members[index].bit, unreachable, 1)
		c.changeBlockCounts(unreachable, members[index].bit, 1)
	}
	c.runFor(8 * time.Second)
	return members
}

func TestLeaderWithoutCapacityHandsOverThroughRelay(t *testing.T) {
	for name, test := range map[string]struct {
		limitedIndexes   []int
		expectsCapacity  bool
		maxElectionCount int
	}{
		"the third member reaches a write quorum with room": {[]int{5, 6}, true, 0},
		// Each of two leaders hands over once per 15 s.
		"no member does": {[]int{3, 5, 6, 4}, false, 8},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(3) {
				c := newCluster(seed, nil)
				if err := c.catchViolation(func() {
					c.start(buildProductionScenario(7, 7, 1))
					shard := c.shards[1]
					members := c.cutLinksAroundLeader(shard)
					for _, index := range test.limitedIndexes {
						p := members[index].process
						p.post(func() { p.engine.SetResourceLimit("simulated disk limit") })
					}
					c.runFor(20 * time.Second)
					if leader := c.findLeader(shard); test.expectsCapacity && !leader.engine.InspectReplica(shard.id).HasCapacity() {
						failf("%s leads without capacity under %s", leader.name, c.describeConfig(&shard.getLastCommitted().config.Config))
					}
					termCount := len(shard.leaders)
					if c.runFor(time.Minute); len(shard.leaders)-termCount > test.maxElectionCount {
						failf("%d elections in a minute, expected at most %d", len(shard.leaders)-termCount, test.maxElectionCount)
					}
				}); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

// Of six members, the first leads and reaches only the last two, which become limited.
func TestLeaderWithoutCapacityHandsOverThroughLimitedMember(t *testing.T) {
	for name, test := range map[string]struct {
		furtherCuts      [][2]int
		expectsCapacity  bool
		maxElectionCount int
	}{
		"three members have room":                   {nil, true, 0},
		"only the other two reach one of the three": {[][2]int{{3, 4}, {3, 5}}, true, 0},
		// The two leaders hand over once per 15 s.
		"the three do not reach each other": {[][2]int{{1, 2}, {1, 3}, {2, 3}}, false, 10},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(3) {
				c := newCluster(seed, nil)
				if err := c.catchViolation(func() {
					c.start(buildProductionScenario(6, 6, 1))
					shard := c.shards[1]
					c.waitForStableTable(shard, 0)
					c.runFor(2 * time.Second)
					first := c.findLeader(shard).node
					members := append([]*node{first}, slices.DeleteFunc(c.drawMembers(shard), func(n *node) bool { return n == first })...)
					for _, cut := range append([][2]int{{0, 1}, {0, 2}, {0, 3}}, test.furtherCuts...) {
						c.changeBlockCounts(members[cut[0]].bit, members[cut[1]].bit, 1)
						c.changeBlockCounts(members[cut[1]].bit, members[cut[0]].bit, 1)
					}
					c.runFor(8 * time.Second)
					for _, limited := range members[4:] {
						p := limited.process
						p.post(func() { p.engine.SetResourceLimit("simulated disk limit") })
					}
					c.runFor(30 * time.Second)
					leader := c.findLeader(shard)
					if test.expectsCapacity && !leader.engine.InspectReplica(shard.id).HasCapacity() {
						failf("%s leads without capacity under %s", leader.name, c.describeConfig(&shard.getLastCommitted().config.Config))
					}
					termCount := len(shard.leaders)
					c.runFor(time.Minute)
					if len(shard.leaders)-termCount > test.maxElectionCount {
						failf("%d elections in a minute, expected at most %d", len(shard.leaders)-termCount, test.maxElectionCount)
					}
				}); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		})
	}
}
