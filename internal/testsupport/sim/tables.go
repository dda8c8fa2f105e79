package sim

import (
	"slices"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// sumVotes is independent of quorum.Voters, which is under test.
func (c *cluster) sumVotes(table quorum.Table, set nodeSet) int {
	total := 0
	for _, member := range table.Members {
		if set.has(c.findNode(member.Node)) {
			total += member.Votes
		}
	}
	return total
}

func (c *cluster) hasQuorum(config *replica.Config, kind quorum.Kind, set nodeSet) bool {
	for _, table := range [...]quorum.Table{config.Table, config.Old} {
		if c.sumVotes(table, set) < [...]int{quorum.Read: table.GetEffectiveReadThreshold(), quorum.Write: table.WriteThreshold}[kind] {
			return false
		}
	}
	return true
}

func (c *cluster) toleratesLoss(table quorum.Table, lost nodeSet) bool {
	oldDiskCount := 0
	lostCount := 0
	for _, member := range table.Members {
		if lost.has(c.findNode(member.Node)) {
			lostCount++
		}
		if c.rolledBack.has(c.findNode(member.Node)) {
			oldDiskCount++
		}
	}
	votes := c.sumVotes(table, lost)
	// A replaced minority is tolerated whatever R the table has.
	return votes < table.WriteThreshold && (!c.hasSecondMachine || votes < table.ReadThreshold || 2*lostCount < len(table.Members)) &&
		(c.options.RecoveryTimeout == 0 || oldDiskCount <= 1 || 2*oldDiskCount < len(table.Members))
}

// findLeader returns the leader with the highest term, or nil.
func (c *cluster) findLeader(shard *shardOracle) *process {
	var leader *process
	for _, n := range c.nodes {
		if p := n.process; p != nil && p.replicas[shard.id].IsLeader && (leader == nil || p.replicas[shard.id].Term > leader.replicas[shard.id].Term) {
			leader = p
		}
	}
	return leader
}

// forceTable proposes a random table at any node that believes that it leads.
func (c *cluster) forceTable() {
	shard := c.drawShard()
	for _, n := range c.nodes {
		p := n.process
		if p == nil || !p.replicas[shard.id].IsLeader {
			continue
		}
		p.post(func() {
			status, _ := p.engine.GetShardStatus(shard.id)
			if !c.isInjecting || !status.IsLeader || status.Changing {
				return
			}
			table := c.drawTable(&status)
			if table.Validate() != nil || !c.toleratesLoss(table, c.damaged) {
				return
			}
			if _, err := p.engine.ForceTable(shard.id, table); err == nil {
				c.count("forced tables")
				if table.ReadThreshold < table.WriteThreshold {
					c.count("forced tables with R < W")
				}
			}
		})
	}
}

// drawTable changes members, votes and thresholds. The result may be invalid; Table.Validate decides.
func (c *cluster) drawTable(leader *engine.ShardStatus) quorum.Table {
	var table quorum.Table
	removalPercent, maxVotes := pick(c.random, 0, 0, 15, 50), pick(c.random, 1, 2, 3, 9)
	for _, n := range c.nodes {
		member := quorum.Member{Node: n.id}
		isMember := leader.Table.FindMember(n.id) >= 0
		if isMember && c.drawPercent(removalPercent) || !isMember && (c.clusterMap.FindNode(n.id) == nil || c.drawPercent(40)) {
			continue
		}
		if !c.drawPercent(20) {
			member.Votes = 1 + c.random.IntN(maxVotes)
		}
		if !slices.Contains(leader.Ready, n.id) {
			member.Votes = min(member.Votes, leader.Table.GetVotes(n.id))
		}
		table.Members = append(table.Members, member)
	}
	total := table.SumVotes()
	table.WriteThreshold = total/2 + 1
	if c.drawPercent(30) {
		table.WriteThreshold += c.random.IntN(total/2 + 1)
	}
	// Minimal overlap is the hardest case. One vote less must be refused.
	table.ReadThreshold = total - table.WriteThreshold + pick(c.random, 1, 1, 1, 1, 1, 2, 0)
	return table
}

// drawShard prefers the data shards, since clients do not use the system shard.
func (c *cluster) drawShard() *shardOracle {
	if c.drawPercent(10) {
		return c.shards[quorum.SystemShard]
	}
	return pick(c.random, c.shards[1:]...)
}
