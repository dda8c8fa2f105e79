package sim

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

func TestDamageAccounting(t *testing.T) {
	runProductionCluster(t, "a wiped member without votes stays damaged until it has caught up", 6, func(c *cluster) {
		victim := c.nodes[0]
		for _, shard := range c.shards {
			// The vote policy allows this table, so the planner leaves it.
			table := quorum.Table{ReadThreshold: 3, WriteThreshold: 3}
			for _, member := range shard.getLastCommitted().config.Table.Members {
				table.Members = append(table.Members, quorum.Member{Node: member.Node, Votes: 1})
			}
			index := table.FindMember(victim.id)
			if index < 0 {
				continue
			}
			table.Members[index].Votes = 0
			leader := c.findLeader(shard)
			leader.post(func() {
				_, err := leader.engine.ForceTable(shard.id, table)
				requireNoError("force a table", err)
			})
		}
		c.runFor(time.Second)
		c.waitForShare(victim, 0, func(measured share) bool { return measured.voteCount == 0 && measured.replicaCount > 0 })

		victim.stop(powerLoss)
		victim.fs = memfs.New()
		if victim.boot(); victim.process.hasRecovered() {
			failf("%s counts as recovered with an empty disk", victim.name)
		}
		c.runUntil(progressTimeout, func() string {
			if !victim.process.hasRecovered() {
				return victim.name + " does not count as recovered"
			}
			return ""
		})
	})
}
