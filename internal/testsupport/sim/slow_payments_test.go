package sim

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/onset"
)

const (
	// slowPaymentTimeout exceeds the duration of every payment that is not refused.
	slowPaymentTimeout = 20 * time.Second
	// slowPaymentMargin covers the local steps of a payment.
	slowPaymentMargin = onset.Delay / 2
)

// startPaymentCluster gives the embedded routers the timeout that they have in a node.
func (c *cluster) startPaymentCluster(nodeCount, shardCount int, pattern Pattern) *loadGroup {
	s := buildProductionScenario(nodeCount, 6, shardCount)
	s.zoneCount = onset.ZoneCount
	s.isOracleOff = true
	s.routedCreditTimeout = onsetTimeout
	c.start(s)
	c.runFor(2 * time.Second)
	load := c.newWalletLoad(accountsPerGroup).loadGroup
	load.pattern = pattern
	load.timeout = slowPaymentTimeout
	return load
}

// requireSuccessfulCalls ends every delay once the calls have ended, and checks the balances.
func (g *loadGroup) requireSuccessfulCalls() {
	c := g.cluster
	for g.inFlightCount > 0 {
		c.runFor(pollInterval)
	}
	for _, finished := range g.calls {
		if finished.status != command.StatusOK {
			failf("the call from %v to %v gave %v, expected a success", finished.startedAt, finished.endedAt, finished.status)
		}
	}
	for _, n := range c.nodes {
		n.sendDelay = 0
	}
	g.verifyBalances()
}

// A step between shards takes four delays, the coordinator's commit two, and the answer one.
func TestPaymentsAmongSlowNodesRepeatNoStep(t *testing.T) {
	const loadDuration, onsetDuration = 16 * time.Second, 6 * time.Second
	for pattern, delayCount := range map[Pattern]time.Duration{SpreadTransfers: 7, SpreadPayments: 11} {
		t.Run(string(pattern), func(t *testing.T) {
			t.Parallel()
			c := newCluster(1, nil)
			err := c.catchViolation(func() {
				load := c.startPaymentCluster(9, 9, pattern)
				onsetAt := c.now
				for _, n := range c.nodes {
					c.delayNode(n, false)
				}
				load.startOpenLoop(20, loadDuration)
				c.runFor(loadDuration)
				load.requireSuccessfulCalls()
				longest := findLatencyQuantile(load.calls, onsetAt+onsetDuration, onsetAt+loadDuration, 0.999)
				if limit := delayCount*onset.Delay + slowPaymentMargin; longest > limit {
					t.Errorf("the longest call after the onset took %v, expected at most %v", longest, limit)
				}
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestFirstPaymentsToSlowCellSucceed(t *testing.T) {
	for _, pattern := range []Pattern{SpreadTransfers, SpreadPayments} {
		// Without an earlier load, the embedded routers must first dial the slow nodes.
		for _, healthyDuration := range []time.Duration{0, 2 * time.Second} {
			t.Run(fmt.Sprint(pattern, " after ", healthyDuration), func(t *testing.T) {
				t.Parallel()
				checkPaymentsToSlowCell(t, 1, pattern, healthyDuration)
			})
		}
	}
}

func checkPaymentsToSlowCell(t *testing.T, seed uint64, pattern Pattern, healthyDuration time.Duration) {
	const slowDuration = 5 * time.Second
	c := newCluster(seed, nil)
	err := c.catchViolation(func() {
		load := c.startPaymentCluster(24, 24, pattern)
		load.startOpenLoop(50, healthyDuration+slowDuration)
		c.runFor(healthyDuration)
		for _, n := range c.nodes {
			if c.clusterMap.FindNode(n.id).Cell == 0 {
				c.delayNode(n, false)
			}
		}
		c.runFor(slowDuration)
		load.requireSuccessfulCalls()
	})
	if err != nil {
		t.Fatal(err)
	}
}
