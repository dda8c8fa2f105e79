package sim

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/engine"
	"bunting.example/wqkv/internal/placement"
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
			// Seeds 5 and 7 each elected a slow former leader with 4 of 6.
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
		c.start(scenario{
			nodeCount: 14, zoneCount: 1, dataShardCount: 60, options: engine.DefaultOptions(),
			settings:       placement.Settings{ReplicaCount: replicaCount},
			networkLatency: millisecond / 2, diskLatency: millisecond, wakeLatency: millisecond / 2,
			clientCount: 8, keyCount: 200, readPercent: 20, requestInterval: 10 * millisecond,
		})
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
