package sim

import (
	"fmt"
	"testing"
	"time"
)

// describeSlowShard names a shard whose leader is slow, or whose newest table needs a slow voter.
func (c *cluster) describeSlowShard() string {
	for _, shard := range c.shards {
		leader := c.findLeader(shard)
		if leader == nil || leader.sendDelay > 0 {
			return fmt.Sprintf("shard %d has no fast leader", shard.id)
		}
		table, fastVotes := shard.getLastCommitted().config.Table, 0
		for _, member := range table.Members {
			if c.findNode(member.Node).sendDelay == 0 {
				fastVotes += member.Votes
			}
		}
		if fastVotes < table.WriteThreshold {
			return fmt.Sprintf("shard %d has %d fast votes, expected %d", shard.id, fastVotes, table.WriteThreshold)
		}
	}
	return ""
}

func TestSlowMajorityRegainsAFastWriteQuorum(t *testing.T) {
	for replicaCount := 5; replicaCount <= 7; replicaCount++ {
		for _, slowCount := range []int{3, 4} {
			// With 4 of 6, seeds 5 and 7 give a slow former leader the chance to be elected.
			for _, seed := range []uint64{1, 5, 7} {
				t.Run(fmt.Sprint(slowCount, " of ", replicaCount, " seed ", seed), func(t *testing.T) {
					t.Parallel()
					checkSlowMajority(t, seed, replicaCount, slowCount)
				})
			}
		}
	}
}

func checkSlowMajority(t *testing.T, seed uint64, replicaCount, slowCount int) {
	c := newCluster(seed, nil)
	err := c.catchViolation(func() {
		s := buildProductionScenario(14, replicaCount, 60)
		s.clientCount, s.keyCount, s.readPercent, s.requestInterval = 8, 200, 20, 10*millisecond
		c.start(s)
		c.runFor(2 * time.Second)
		for _, id := range c.clusterMap.Shards[1].Members[:slowCount] {
			c.findNode(id).sendDelay = grayDelay
		}
		start := c.now
		c.runUntil(10*time.Second, c.describeSlowShard)
		t.Logf("every shard has a fast leader and write quorum after %v", c.now-start)
		c.checkLinearizability()
	})
	if err != nil {
		t.Fatal(err)
	}
}
