package sim

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func TestOnsetOfSlowMajorityFailsNoWrite(t *testing.T) {
	for name, injectDelay := range map[string]func(*node){
		"network": func(n *node) { n.sendDelay = grayDelay },
		"disk":    func(n *node) { n.diskDelay = grayDelay },
	} {
		for seed := range uint64(6) {
			t.Run(fmt.Sprint(name, " seed ", seed), func(t *testing.T) {
				t.Parallel()
				c := newCluster(seed, nil)
				if err := c.catchViolation(func() { c.checkSlowOnset(injectDelay) }); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

// checkSlowOnset delays five of nine nodes within 200 ms, under writes with the default timeout.
func (c *cluster) checkSlowOnset(injectDelay func(*node)) {
	s := buildProductionScenario(9, 6, 24)
	s.zoneCount, s.isOracleOff = 3, true
	c.start(s)
	c.runFor(time.Second)
	order, group := c.random.Perm(len(c.nodes)), c.newLoadGroup("account", Spread, 2, 5*time.Second)
	for _, r := range group.routers {
		r.home = c.nodes[order[len(order)-1]]
	}
	group.startOpenLoop(300, 6*time.Second)
	c.runFor(time.Second)
	for _, index := range order[:5] {
		c.schedule(c.drawDuration(200*millisecond), func() { injectDelay(c.nodes[index]) })
	}
	c.runFor(5 * time.Second)
	group.verifyBalances()
	for _, finished := range group.calls {
		if finished.status != command.StatusOK {
			failf("a call that started at %v gave %v at %v", finished.startedAt, finished.status, finished.endedAt)
		}
	}
}

// Fewer than three fast nodes are no reference, so no node becomes Slow and an election gains nothing.
func TestOnsetOfCellWideDelayKeepsLeaders(t *testing.T) {
	for _, slowCount := range []int{8, 9} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(slowCount, " slow nodes, seed ", seed), func(t *testing.T) {
				t.Parallel()
				c := newCluster(seed, nil)
				if err := c.catchViolation(func() { c.checkCellWideOnset(slowCount) }); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

func (c *cluster) sumTerms() (sum uint64) {
	for _, n := range c.nodes {
		for _, shard := range c.shards {
			if local := n.process.engine.InspectReplica(shard.id); local != nil {
				sum += local.Inspect().Term
			}
		}
	}
	return sum
}

func (c *cluster) checkCellWideOnset(slowCount int) {
	s := buildProductionScenario(9, 6, 24)
	s.zoneCount, s.isOracleOff = 3, true
	c.start(s)
	c.runFor(3 * time.Second)
	group := c.newLoadGroup("account", Spread, 1, 5*time.Second)
	group.routers[0].home = &node{cluster: c} // a machine whose frames are not delayed
	group.startOpenLoop(1000, 8*time.Second)
	c.runFor(time.Second)
	expectedSum := c.sumTerms()
	for _, index := range c.random.Perm(len(c.nodes))[:slowCount] {
		c.nodes[index].sendDelay = grayDelay
	}
	c.runFor(7 * time.Second)
	failedCount := 0
	for _, finished := range group.calls {
		if finished.status != command.StatusOK {
			failedCount++
		}
	}
	if sum := c.sumTerms(); sum != expectedSum || failedCount > 0 {
		failf("%d of %d calls failed and the sum of the terms is %d, expected 0 and %d", failedCount, len(group.calls), sum, expectedSum)
	}
	group.verifyBalances()
}
