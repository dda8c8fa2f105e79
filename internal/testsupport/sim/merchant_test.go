package sim

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const merchantRate, otherRate = 5000, 22500

// merchantRun is a cell of 1-, 2- and 4-core nodes in three zones, in which one key gets more writes than a 1-core node can lead.
type merchantRun struct {
	*cluster
	merchant, other *loadGroup
	shard           *shardOracle
}

func startMerchantRun(c *cluster) *merchantRun {
	s := buildProductionScenario(9, 6, 36)
	s.zoneCount, s.coreCounts, s.costs, s.isOracleOff = 3, []int{1, 1, 1, 2, 2, 2, 4, 4, 4}, buildCPUCosts(48), true
	s.networkLatency, s.diskLatency = 2*millisecond, 2*millisecond
	s.hasWeakLeaders = true
	c.start(s)
	c.runFor(time.Second)
	r := &merchantRun{cluster: c, merchant: c.newLoadGroup("merchant", OneKey, 2, settleTimeout), other: c.newLoadGroup("other", Spread, 2, settleTimeout)}
	// The map gives the merchant's shard a 1-core leader.
	for _, candidate := range r.merchant.accounts {
		if id := c.clusterMap.FindShard(command.HashKey(candidate.name)); c.findNode(c.clusterMap.Shards[id].Members[0]).countCores() == 1 && c.drawPercent(30) {
			r.shard, r.merchant.accounts = c.shards[id], []*account{candidate, candidate}
		}
	}
	return r
}

func (r *merchantRun) findHotLeader() *node {
	for _, n := range r.nodes {
		if status, _ := n.process.engine.GetShardStatus(r.shard.id); status.IsLeader && status.Serving {
			return n
		}
	}
	return nil
}

// reweight gives a random member 0 or 2 votes and the others 1. The vote policy refuses some of these tables.
func (r *merchantRun) reweight() {
	if leader := r.findHotLeader(); leader != nil {
		leader.process.post(func() {
			status, _ := leader.process.engine.GetShardStatus(r.shard.id)
			var members []quorum.Member
			for _, member := range status.Table.Members {
				members = append(members, quorum.Member{Node: member.Node, Votes: 1})
			}
			members[r.random.IntN(len(members))].Votes = pick(r.random, 0, 2)
			_, _ = leader.process.engine.Reweight(r.shard.id, members)
		})
	}
}

// runLoad calls step every 100 ms, and returns the latencies of the merchant's writes and of the other operations.
func (r *merchantRun) runLoad(duration time.Duration, step func()) (merchant, other CallSummary) {
	const interval = 100 * millisecond
	r.merchant.startOpenLoop(merchantRate, duration)
	r.other.startOpenLoop(otherRate, duration)
	startedAt := r.now
	for range duration / interval {
		step()
		r.runFor(interval)
	}
	return CallLog{r.merchant.calls, startedAt}.Summarize(0, duration), CallLog{r.other.calls, startedAt}.Summarize(0, duration)
}

// A leader that loses its votes hands over at once, and the next one may lose them before it has measured the shard's work.
func TestReweightedMerchantStaysOnStrongNodes(t *testing.T) {
	t.Parallel()
	c := newCluster(0, nil)
	if err := c.catchViolation(func() {
		r := startMerchantRun(c)
		r.runLoad(5*time.Second, func() {})
		merchant, other := r.runLoad(8*time.Second, func() {
			if leader := r.findHotLeader(); leader != nil && leader.countCores() == 1 {
				failf("%s has 1 core and leads the merchant's shard", leader.name)
			}
			r.reweight()
		})
		if merchant.FailureCount+merchant.RefusalCount > 0 || merchant.P99 > 3*other.P99 {
			failf("the merchant has %v, expected no failure and at most 3 times the p99 of the others: %v", merchant, other)
		}
		r.merchant.verifyBalances()
	}); err != nil {
		t.Fatal(err)
	}
}
